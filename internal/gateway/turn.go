package gateway

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"
)

const (
	// turnSlice is how much work a turn does before it lets the rest of the node run.
	turnSlice = 10 * time.Millisecond
	// turnOverhead is about what a request costs outside its turn, in HTTP and system calls.
	turnOverhead = 100 * time.Microsecond
	// A line that hasn't emptied in this many slices of each turn is an overload, not a burst.
	standingSlices = 50
	// Those who have waited turnPatience leave such a line; nobody waits longer than turnLimit.
	turnPatience, turnLimit = 200 * time.Millisecond, 3 * time.Second
)

// line lets one kind of request use the CPU, as many at once as there are cores.
//
// Go shares the CPU equally among goroutines, so a thousand handlers would leave
// a log's actor a thousandth, and it would miss its heartbeats. Parked in a line
// they cost nothing, and together weigh as much as one goroutine a core.
//
// A turn is for computing. Nobody holds one while waiting for a client, a peer or a log.
type line struct {
	turns   chan time.Duration // the free ones, each with how much of its slice is used
	front   chan struct{}      // held by the one newcomer that is next
	waiting atomic.Int64       // newcomers
	slices  atomic.Int64       // ended since there were none
}

func newLine(cores int) *line {
	l := &line{turns: make(chan time.Duration, cores), front: make(chan struct{}, 1)}
	for range cores {
		l.turns <- 0
	}
	return l
}

// lines keeps each kind of work apart, so that a flood of one leaves the others
// their share. Work from peers is a kind of its own: it was let in there, and
// refusing it for a newcomer would waste what it has cost.
type lines struct {
	writes, relayedWrites *line
	reads, relayedReads   *line
	recounts              *line // reads that may wait for the disk
}

func newLines(cores int) lines {
	// A recount of a hot cell computes for 100 ms on end, so they get only half of the cores.
	return lines{newLine(cores), newLine(cores), newLine(cores), newLine(cores), newLine(max(cores/2, 1))}
}

// turn is the right to compute. The zero value is none.
type turn struct {
	line  *line
	start time.Time
	used  time.Duration
}

// join waits for a turn. It reports false if the line is overloaded, or ctx has ended.
func (l *line) join(ctx context.Context) (turn, bool) {
	if l.waiting.Load() == 0 {
		select {
		case used := <-l.turns:
			return l.begin(used + turnOverhead), true
		default:
		}
	}
	l.waiting.Add(1)
	defer func() {
		if l.waiting.Add(-1) == 0 {
			l.slices.Store(0)
		}
	}()
	if !l.reachFront(ctx) {
		return turn{}, false
	}
	used := <-l.turns
	<-l.front
	return l.begin(used + turnOverhead), true
}

func (l *line) reachFront(ctx context.Context) bool {
	// The sender that a channel has kept longest goes first, so giving up is decided aside.
	giveUp := make(chan struct{})
	start, left := time.Now(), atomic.Bool{}
	defer left.Store(true)
	var review func()
	review = func() {
		switch {
		case left.Load():
		case l.standing() || time.Since(start) >= turnLimit:
			close(giveUp)
		default:
			time.AfterFunc(turnPatience, review)
		}
	}
	defer time.AfterFunc(turnPatience, review).Stop()
	select {
	case l.front <- struct{}{}:
		return true
	case <-giveUp:
	case <-ctx.Done():
	}
	return false
}

// standing counts work done and not time passed, so a stall of the machine refuses nobody.
func (l *line) standing() bool { return l.slices.Load() >= int64(standingSlices*cap(l.turns)) }

// rejoin waits for a turn ahead of the newcomers, for work that was let in before.
func (l *line) rejoin() turn { return l.begin(<-l.turns) }

// begin yields, turn in hand, if its slice is used up. On one core that is also
// what forms a line at all: handlers would otherwise queue in Go's scheduler.
func (l *line) begin(used time.Duration) turn {
	if used >= turnSlice {
		runtime.Gosched()
		if used = 0; l.waiting.Load() > 0 {
			l.slices.Add(1)
		}
	}
	return turn{l, time.Now(), used}
}

// end passes the turn on, unless it has been already.
func (t *turn) end() {
	if t.line != nil {
		t.line.turns <- t.used + time.Since(t.start)
		t.line = nil
	}
}
