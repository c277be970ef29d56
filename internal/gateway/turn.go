package gateway

import (
	"context"
	"runtime"
	"sync"
	"time"
)

const (
	// turnSlice is how much work a turn does before it lets the rest of the node run.
	turnSlice = 10 * time.Millisecond
	// turnOverhead is about what a request costs outside its turn, in HTTP and system calls.
	turnOverhead = 100 * time.Microsecond
	// A line that hasn't emptied for standingAfter is an overload, not a burst. No
	// one gap between turns counts for more than longestGap, so a stall isn't either.
	standingAfter, longestGap = time.Second, 100 * time.Millisecond
	// Those who have waited turnPatience are sent away from such a line, and after turnLimit from any.
	turnPatience, turnLimit = 200 * time.Millisecond, 3 * time.Second
)

// line lets one kind of request use the CPU, as many at once as there are cores.
//
// Go shares the CPU equally among goroutines, so a thousand handlers would leave
// a log's actor a thousandth, and it would miss its heartbeats. Parked in a line
// they cost nothing, and together weigh as much as one goroutine a core. They
// have no timers, whose firing would be a flood of its own.
//
// A turn is for computing. Nobody holds one while waiting for a client, a peer or a log.
type line struct {
	mu        sync.Mutex
	free      []time.Duration // turns, each as how much of its slice is used
	returning []*waiter       // work that was let in before, and goes first
	newcomers []*waiter
	stood     time.Duration // since there were no newcomers
	movedAt   time.Time     // when a turn last ended
}

type waiter struct {
	since time.Time
	turn  chan time.Duration // closed to send the waiter away
}

func newLine(cores int) *line { return &line{free: make([]time.Duration, cores)} }

// lines keeps each kind of work apart, so that a flood of one leaves the others
// their share. Work from peers is a kind of its own: it was let in there, and
// refusing it for a newcomer would waste what it has cost.
type lines struct {
	writes, relayedWrites *line
	reads, relayedReads   *line
	glances               *line // reads of a few cells, which would otherwise wait behind those of hundreds
	recounts              *line // reads that may wait for the disk
}

func newLines(cores int) lines {
	// A recount of a hot cell computes for 100 ms on end, so they get only half of the cores.
	return lines{newLine(cores), newLine(cores), newLine(cores), newLine(cores), newLine(cores), newLine(max(cores/2, 1))}
}

// turn is the right to compute. The zero value is none.
type turn struct {
	line  *line
	start time.Time
	used  time.Duration
}

// join waits for a turn. It reports false if the line is overloaded, or ctx has ended meanwhile.
func (l *line) join(ctx context.Context) (turn, bool) {
	t, ok := l.wait(&l.newcomers)
	if t.used += turnOverhead; ctx.Err() != nil {
		t.end()
		return turn{}, false
	}
	return t, ok
}

// rejoin waits for a turn ahead of the newcomers.
func (l *line) rejoin() turn {
	t, _ := l.wait(&l.returning)
	return t
}

func (l *line) wait(queue *[]*waiter) (turn, bool) {
	l.mu.Lock()
	if last := len(l.free) - 1; last >= 0 {
		used := l.free[last]
		l.free = l.free[:last]
		l.mu.Unlock()
		return l.begin(used), true
	}
	w := &waiter{time.Now(), make(chan time.Duration, 1)}
	l.review(w.since)
	*queue = append(*queue, w)
	l.mu.Unlock()
	used, ok := <-w.turn
	if !ok {
		return turn{}, false
	}
	return l.begin(used), true
}

// review sends away those who have waited too long.
func (l *line) review(now time.Time) {
	if len(l.newcomers) == 0 {
		l.stood = 0
	}
	patience := turnLimit
	if l.stood >= standingAfter {
		patience = turnPatience
	}
	for len(l.newcomers) > 0 && now.Sub(l.newcomers[0].since) > patience {
		close(pop(&l.newcomers).turn)
	}
}

func pop(queue *[]*waiter) *waiter {
	w := (*queue)[0]
	(*queue)[0], *queue = nil, (*queue)[1:]
	return w
}

// begin yields, turn in hand, if its slice is used up. On one core that is also
// what forms a line at all: handlers would otherwise queue in Go's scheduler.
func (l *line) begin(used time.Duration) turn {
	if used >= turnSlice {
		runtime.Gosched()
		used = 0
	}
	return turn{l, time.Now(), used}
}

// end passes the turn on, unless it has been already.
func (t *turn) end() {
	l := t.line
	if l == nil {
		return
	}
	t.line = nil
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	used := t.used + now.Sub(t.start)
	if len(l.newcomers) > 0 {
		l.stood += min(now.Sub(l.movedAt), now.Sub(l.newcomers[0].since), longestGap)
	}
	l.movedAt = now
	switch l.review(now); {
	case len(l.returning) > 0:
		pop(&l.returning).turn <- used
	case len(l.newcomers) > 0:
		pop(&l.newcomers).turn <- used
	default:
		l.free = append(l.free, used)
	}
}
