package node

import (
	"context"
	"os"
	"runtime/debug"
	"sync/atomic"
	"time"

	"github.com/twinsurge/twinsurge/internal/admission/budget"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/platform/memory"
	"github.com/twinsurge/twinsurge/internal/state/window/arena"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// assumedMemory stands in where the system doesn't say.
const assumedMemory = 8 << 30

// With less than leastGoMemory, the collector of a node under load would never rest.
const leastGoMemory = 256 << 20

// goMemLimit is GOMEMLIMIT, which the node takes for the limit of the whole process.
var goMemLimit = debug.SetMemoryLimit(-1)

// memoryGauge holds the latest measure of the node's memory, for actors, which may not read files.
type memoryGauge struct {
	told   int64 // by --memory, unless zero
	latest atomic.Pointer[budget.Memory]
}

func (g *memoryGauge) read() budget.Memory { return *g.latest.Load() }

func (g *memoryGauge) measure() {
	limit, available := memory.Measure(os.DirFS("/"))
	if limit = min(limit, goMemLimit); g.told > 0 {
		limit = min(limit, g.told)
	} else if limit == memory.Unknown {
		limit = assumedMemory
	}
	debug.SetMemoryLimit(goMemoryLimit(limit, arena.ResidentBytes()))
	// The kernel would kill something before the last of it was gone.
	g.latest.Store(&budget.Memory{Limit: limit, Available: available - limit/64})
}

// goMemoryLimit returns what is left for Go's heap and its garbage beside the windows, which lie outside that heap.
// The limit is soft, and leaves out the program's own pages, so an eighth is kept back.
func goMemoryLimit(limit, windows int64) int64 { return max(limit-limit/8-windows, leastGoMemory) }

// free returns the most that the node might yet take.
func (g *memoryGauge) free() int64 {
	m := g.read()
	return min(m.Available, m.Limit/2)
}

// period is long while a node is far from running out, since a measure reads up to ten files.
func (g *memoryGauge) period() time.Duration {
	if m := g.read(); m.Available > m.Limit/2 {
		return timing.Report
	}
	return timing.Heartbeat
}

func (g *memoryGauge) run(ctx context.Context, clock actor.Clock) {
	for {
		select {
		case <-time.After(actor.UntilBeat(clock, g.period())):
			g.measure()
		case <-ctx.Done():
			return
		}
	}
}
