package admission

import (
	"container/list"
	"sync"
	"time"

	"github.com/twinsurge/twinsurge/internal/timing"
)

// The limits on reads are fixed. journal/fixed-shares.md has the runs that chose them.
const (
	// Reads are sure of a share of the node's CPU time: roomyShare while its cores have room, readShare once
	// they are full, and floodShare while reads are also being refused.
	roomyShare, readShare, floodShare = 0.8, 0.35, 0.05
	// A node is taken to use at least leastUsed cores.
	leastUsed = 0.1
	// Beyond their share, reads may start turnWork on each core, and then wait until the node's other work has had a turn.
	turnWork = time.Millisecond / 2
	// They get nothing beyond it while the cores are full and events are behind, nor for catchUp after.
	// Events are behind once the ranges lag, or a log has taken lateCommit to store some.
	lateCommit, catchUp = timing.Beat, timing.Poll
	// A flood would keep commits that late for good, so it gives way sooner.
	floodLateCommit = lateCommit / 2
)

// readAllowance returns what reads may do in the turn that begins now, a period after the last. The caller holds mu.
func (c *Controller) readAllowance(now time.Time, period time.Duration) allowance {
	flooded, share, late := c.flooded(now), roomyShare, lateCommit
	if c.full && flooded {
		share, late = floodShare, floodLateCommit
	} else if c.full {
		share = readShare
	}
	rate, extra := share*max(c.used, leastUsed), time.Duration(c.cores)*turnWork
	a := allowance{rate: rate, earned: worth(rate, period), most: worth(rate, max(period, timing.Beat)) + extra, newestFirst: flooded}
	if c.lagging || c.commits.longestWait(now) >= late {
		c.behindAt = now
	}
	if c.full && now.Sub(c.behindAt) <= catchUp {
		c.readLimit = rate
	} else {
		c.readLimit = 0
		a.earned += extra
	}
	return a
}

// flooded reports whether a read has lately been refused. The caller holds mu.
func (c *Controller) flooded(now time.Time) bool { return now.Sub(c.refusedAt) < settling }

// commits holds the times at which this node's logs were given the events that they have yet to answer for.
type commits struct {
	mu    sync.Mutex
	began list.List // of time.Time, oldest first
}

// Committing tells that events have been given to one of this node's logs. Call done when it has answered.
func (c *Controller) Committing() (done func()) {
	l := &c.commits
	l.mu.Lock()
	defer l.mu.Unlock()
	entry := l.began.PushBack(time.Now())
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.began.Remove(entry)
	}
}

// longestWait forgets the events whose senders have given up.
func (l *commits) longestWait(now time.Time) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.began.Len() > 0 {
		if wait := now.Sub(l.began.Front().Value.(time.Time)); wait < timing.Stuck {
			return wait
		}
		l.began.Remove(l.began.Front())
	}
	return 0
}
