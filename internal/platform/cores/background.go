package cores

import (
	"runtime"
	"runtime/metrics"
	"time"
)

const (
	// slice is the longest that anything waits behind background work.
	slice = 200 * time.Microsecond
	// If a slice or a yield took this much too long, others want the cores, and it rests.
	// Yielding alone leaves no core idle, so the kernel has nowhere to wake their threads.
	lateSlice, lateYield, rest = 800 * time.Microsecond, 100 * time.Microsecond, 4 * time.Millisecond
	// It gives away at most generosity times what it has used, and saves up no more than mostCredit.
	generosity, mostCredit = 7, 250 * time.Millisecond
)

// Background gives work background priority. It returns a function for one goroutine's long work to call between its
// steps, with no lock held. Whatever else is ready to run then goes first, in
// this process or another. The work has its full speed on a core that nobody
// wants, and an eighth of its fair share on a machine that is always busy.
//
// A thread of low priority could be set aside while it holds a lock or holds
// up the collector, and so stall what it was meant to spare.
func Background() (giveWay func()) {
	start := time.Now()
	c := &background{now: func() time.Duration { return time.Since(start) }, sleep: time.Sleep,
		yield: Yield, credit: mostCredit}
	return c.giveWay
}

// Yield lets the goroutines and threads that are ready to run go first. The caller should hold no lock.
func Yield() {
	if othersMayWait() {
		runtime.Gosched()
	}
	yieldCore()
}

// othersMayWait reports whether a goroutine is ready to run, or no thread is free to run the timers.
// Otherwise Gosched would wake an idle thread only to find no work for it, which costs over 10 µs.
func othersMayWait() bool {
	samples := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}, {Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/gomaxprocs:threads"}}
	metrics.Read(samples)
	runnable, running, threads := samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64()
	return runnable > 0 || running >= threads
}

type background struct {
	now   func() time.Duration
	sleep func(time.Duration)
	yield func()

	resumed, credit time.Duration
}

func (c *background) giveWay() {
	paused := c.now()
	worked := paused - c.resumed
	if worked < slice {
		return
	}
	if c.credit = min(c.credit+generosity*worked, mostCredit); c.credit > 0 {
		if c.yield(); c.now()-paused > lateYield || worked > slice+lateSlice {
			c.sleep(rest)
		}
	}
	c.resumed = c.now()
	c.credit -= c.resumed - paused
}
