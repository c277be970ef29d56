package cores

import (
	"runtime"
	"time"
)

const (
	// turn is the longest that anything waits behind courteous work.
	turn = 200 * time.Microsecond
	// It gives away at most generosity times what it has used, and saves up
	// for no more than the longest burst that live traffic makes.
	generosity, longestBurst = 3, 50 * time.Millisecond
)

// Courtesy returns a function for one goroutine's long work to call between its
// steps, with no lock held. Whatever else is ready to run then goes first, in
// this process or another. On a machine that is always busy, the work is slowed but never starved.
//
// A thread of low priority would do the same, but could be set aside while it
// holds a lock or holds up the collector, and so stall what it was meant to spare.
func Courtesy() (giveWay func()) {
	c := &courtesy{now: time.Now, yield: func() { runtime.Gosched(); yieldCore() }, resumed: time.Now(), credit: longestBurst}
	return c.giveWay
}

type courtesy struct {
	now     func() time.Time
	yield   func()
	resumed time.Time
	credit  time.Duration
}

func (c *courtesy) giveWay() {
	now := c.now()
	worked := now.Sub(c.resumed)
	if worked < turn {
		return
	}
	if c.resumed, c.credit = now, min(c.credit+generosity*worked, longestBurst); c.credit > 0 {
		c.yield()
		c.resumed = c.now()
		c.credit -= c.resumed.Sub(now)
	}
}
