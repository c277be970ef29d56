// Package cores keeps a lightly loaded process on one core.
//
// While a core is idle, Go wakes a thread for it whenever one goroutine hands
// work to another. A node's work is short chains of such hand-overs, and waking
// a thread costs more than most links do (journal/wake-ups.md). On one core a
// chain runs on the thread that is already awake, in a cache that is warm.
package cores

import (
	"context"
	"os"
	"runtime"
	"sync"
	"syscall"
	"time"

	"github.com/twinsurge/twinsurge/internal/platform/actor"
)

const (
	// sampleEvery is a beat on which the node wakes anyway.
	sampleEvery = 100 * time.Millisecond
	// One core is given up at once if more of it than crowded was used, or if a
	// sample is late. It is taken again after calmSamples that average under calm.
	crowded, calm = 0.5, 0.3
	late          = 20 * time.Millisecond
	calmSamples   = 5

	// spareThreads may run beyond one for each core. The kernel lets a thread that wakes go ahead of one
	// that computes; Go makes it wait its turn, and with no thread idle polls the network only every 10 ms.
	// A process that has a quota instead of its own cores gets none: it would only be throttled sooner.
	spareThreads = 3
)

// Governor sets GOMAXPROCS either to one, or wide: to what it was at the start, and as a rule spareThreads more.
type Governor struct {
	all, wide int
	set       func(procs int) int

	mu      sync.Mutex
	narrow  bool
	samples int     // since the process was last seen to be busy
	used    float64 // their sum
}

// NewGovernor changes nothing until Run.
func NewGovernor() *Governor {
	all := runtime.GOMAXPROCS(0)
	if runtime.NumCPU() == all && os.Getenv("GOMAXPROCS") == "" {
		return &Governor{all: all, wide: all + spareThreads, narrow: true, set: runtime.GOMAXPROCS}
	}
	return &Governor{all: all, wide: all, set: runtime.GOMAXPROCS}
}

// All returns how many cores the process may use.
func (g *Governor) All() int { return g.all }

// Widen gives the process all its cores now. Call it before work that computes
// for long: on one core, the network would be polled only every 10 ms meanwhile.
func (g *Governor) Widen() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.widen()
}

func (g *Governor) widen() {
	if g.samples, g.used = 0, 0; g.narrow {
		g.narrow = false
		g.set(g.wide)
	}
}

// Run follows the load until ctx ends.
func (g *Governor) Run(ctx context.Context, clock actor.Clock) {
	defer g.Widen()
	alarm := time.NewTimer(0)
	for at, cpu := clock.Uptime(), Used(); ; {
		due := at.Truncate(sampleEvery) + sampleEvery
		alarm.Reset(due - clock.Uptime())
		select {
		case <-alarm.C:
		case <-ctx.Done():
			return
		}
		now, total := clock.Uptime(), Used()
		g.observe(float64(total-cpu)/float64(now-at), now-due)
		at, cpu = now, total
	}
}

// observe takes a sample: the cores used since the last, and how late it was taken.
func (g *Governor) observe(used float64, delay time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if used > crowded || delay > late {
		g.widen()
		return
	}
	if g.samples, g.used = g.samples+1, g.used+used; g.samples < calmSamples {
		return
	}
	if g.used >= calm*calmSamples {
		g.widen()
		return
	}
	if g.samples, g.used = 0, 0; !g.narrow {
		g.narrow = true
		g.set(1)
	}
}

// Used returns the user and system time of the process so far.
func Used() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only on a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
