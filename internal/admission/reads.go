package admission

import (
	"container/list"
	"sync"
	"time"

	"github.com/twinsurge/twinsurge/internal/timing"
)

// The limits on reads are fixed. journal/fixed-shares.md has the runs that chose them.
const (
	// Reads are sure of a share of the node's CPU time: roomyShare while its cores have room, and readShare once they are full.
	// It is then behindShare while the ranges lag or a commit has taken stuckCommit, and floodShare in a flood.
	roomyShare, readShare, behindShare, floodShare = 0.8, 0.35, 0.15, 0.05
	stuckCommit                                    = time.Duration(timing.Lagging) * time.Millisecond
	// A flood lasts until no read has been refused for floodSpan. Clients that were told to wait are back by then.
	floodSpan = 3 * time.Second
	// A node is taken to use at least leastUsed cores.
	leastUsed = 0.1
	// Beyond their share, reads may start turnWork on each core, and then wait until the node's other work has had a turn.
	turnWork = time.Millisecond / 2
	// On full cores they get nothing beyond it after a turn in which that work took over calmDelay, nor for catchUp after events were late.
	// Events are late once the ranges lag, or a commit has taken lateCommit.
	lateCommit, catchUp = timing.Beat, timing.Poll
	// A flood would keep commits that late for good, so it gives way sooner.
	floodLateCommit = lateCommit / 2
)

// readAllowance returns what reads may do in the turn that begins now, a period after the last. The caller holds mu.
func (c *Controller) readAllowance(now time.Time, period time.Duration) allowance {
	flooded, commit := c.flooded(now), c.commits.longestWait(now)
	share, late := readShare, lateCommit
	switch {
	case !c.full:
		share = roomyShare
	case flooded:
		share, late = floodShare, floodLateCommit
	case c.lagging || commit >= stuckCommit:
		share = behindShare
	}
	if c.lagging || commit >= late {
		c.behindAt = now
	}
	rate, extra := share*max(c.used, leastUsed), time.Duration(c.cores)*turnWork
	a := allowance{rate: rate, earned: worth(rate, period), most: worth(rate, max(period, timing.Beat)) + extra, newestFirst: flooded}
	slowTurn := !c.dueAt.IsZero() && now.Sub(c.dueAt) > calmDelay
	if c.full && (slowTurn || now.Sub(c.behindAt) <= catchUp) {
		c.readLimit = rate
	} else {
		c.readLimit = 0
		a.earned += extra
	}
	return a
}

// flooded reports whether a read has lately been refused. The caller holds mu.
func (c *Controller) flooded(now time.Time) bool { return now.Sub(c.refusedAt) < floodSpan }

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
