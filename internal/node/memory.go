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
	"github.com/twinsurge/twinsurge/internal/timing"
)

// assumedMemory stands in where the system doesn't say.
const assumedMemory = 8 << 30

// memoryGauge holds the latest measure of the node's memory, for actors, which may not read files.
type memoryGauge struct {
	told   int64 // by --memory, unless zero
	latest atomic.Pointer[budget.Memory]
}

func (g *memoryGauge) read() budget.Memory { return *g.latest.Load() }

func (g *memoryGauge) measure() {
	limit, available := memory.Measure(os.DirFS("/"))
	if limit = min(limit, debug.SetMemoryLimit(-1)); g.told > 0 {
		limit = min(limit, g.told)
	} else if limit == memory.Unknown {
		limit = assumedMemory
	}
	// The kernel would kill something before the last of it was gone.
	g.latest.Store(&budget.Memory{Limit: limit, Available: available - limit/64})
}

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
