package admission

import (
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// Priority orders one client's own work. It never takes from another client's share.
type Priority int

// The priorities. Resumed work goes first, and the others share by their weights,
// so that none is shut out by another behind the same address.
const (
	Resumed    Priority = iota // it was let in before, so it is never refused
	Relayed                    // another node let it in, and refusing it wastes what it cost there
	SharedRead                 // a SmallRead of the Go client, which may stand for many, and isn't repeated at once
	SmallRead                  // a read of one cell, which shouldn't wait behind one of hundreds
	ListRead                   // a read of a few cells. It costs little more than one of one, so a flood of those mustn't shut it out.
	Read
	Stream // a write of a watch or a mirror
	Write
	Control // routes and an operator's calls. They compute little, and need no permit.
	priorities
)

var weights = [priorities]time.Duration{Resumed: 1, Relayed: 16, Write: 16, SharedRead: 8, SmallRead: 8, ListRead: 8, Read: 1, Stream: 1, Control: 1}

const (
	// timeSlice is how much work a slot does before it lets the rest of the node run.
	timeSlice = 10 * time.Millisecond
	// requestCost is about what a request costs outside its permit, in HTTP and system calls.
	requestCost = 100 * time.Microsecond
	// usageMemory is how much of each slot's work counts as lately.
	usageMemory = 250 * time.Millisecond
	// A lane that hasn't emptied for standingAfter is an overload, not a burst. No
	// one gap between permits counts for more than longestGap, so a stall isn't either.
	standingAfter, longestGap = timing.Fresh / 2, timing.Poll
	// Those who have waited standingPatience are sent away from such a lane, and after longestPatience from any.
	standingPatience, longestPatience = timing.Fresh / 10, timing.Failover
	// They are told to stay away for awayFactor times as long as they waited.
	awayFactor, longestAway = 4, 9 * time.Second
)

// Queue hands out permits to compute, a few at a time, fairly among clients.
//
// Go shares the CPU equally among goroutines, so a thousand handlers would leave
// a log's actor a thousandth, and it would miss its heartbeats. Parked here they
// cost nothing, and together weigh as much as one goroutine a slot. That is how
// the log comes before all requests. Waiters have no timers, whose firing would
// be a flood of its own.
//
// A permit is charged by the time that it took, whatever the request's size was.
// Nobody holds one while waiting for a client, a peer or a log.
type Queue struct {
	resource string
	memory   time.Duration

	mu             sync.Mutex
	free           []time.Duration // slots, each as how much of its slice is used
	slots, surplus int             // how many there should be, and how many more are still in use
	clients        Fair[backlog]
	clock          time.Duration // moves as permits end, by the time between them, except in stalls
	readAt         time.Time     // when clock was last moved
}

// backlog is one client's waiters, by priority.
type backlog [priorities]lane

type lane struct {
	waiters []*waiter
	since   time.Duration // Queue.clock when it was last empty
	used    time.Duration // by weight, relative to the client's other lanes

	overflowed bool // in a pacer: it has overflowed since it was last empty
}

type waiter struct {
	since time.Time
	slot  chan time.Duration // closed to send the waiter away

	// Only in a pacer.
	ctx  context.Context
	cost time.Duration
}

// NewQueue returns a queue whose refusals name resource.
func NewQueue(resource string, slots int) *Queue {
	return &Queue{resource: resource, memory: time.Duration(slots) * usageMemory, free: make([]time.Duration, slots), slots: slots}
}

// resize changes the number of slots. Those in use go as their permits end.
func (q *Queue) resize(slots int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for ; q.slots < slots; q.slots++ {
		q.pass(0, time.Now())
	}
	for ; q.slots > slots; q.slots-- {
		if len(q.free) > 0 {
			q.free = q.free[1:]
		} else {
			q.surplus++
		}
	}
}

// Permit is the right to compute. The zero value is none.
type Permit struct {
	queue    *Queue
	client   Client
	priority Priority
	start    time.Time
	slice    time.Duration // how much of its slot's was used before
}

// Join waits for a permit. It refuses a client that keeps asking for more than its share.
func (q *Queue) Join(c Client, p Priority) (Permit, *refusal.Error) {
	t, waited := q.wait(c, p)
	if t.Held() {
		return t, nil
	}
	refused := refusal.Exhausted(q.resource, "%v is asking for more than its share of this node's %s: wait a moment and send it again", c, q.resource)
	// A node that is slow even to refuse must be asked less often, or refusing is all that it will do.
	refused.Wait = min(awayFactor*waited, longestAway)
	return Permit{}, refused
}

// Resume waits for another permit for work that has had one.
func (q *Queue) Resume(c Client) Permit {
	t, _ := q.wait(c, Resumed)
	return t
}

// wait returns a permit, or else how long it waited in vain.
func (q *Queue) wait(c Client, p Priority) (Permit, time.Duration) {
	q.mu.Lock()
	if last := len(q.free) - 1; last >= 0 {
		slice := q.free[last]
		q.free = q.free[:last]
		q.mu.Unlock()
		return q.begin(c, p, slice), 0
	}
	w := &waiter{since: time.Now(), slot: make(chan time.Duration, 1)}
	b := &q.clients.Wait(c).Backlog
	if q.shed(b, w.since); len(b[p].waiters) == 0 {
		b[p].since = q.clock
	}
	b[p].waiters = append(b[p].waiters, w)
	q.mu.Unlock()
	if slice, ok := <-w.slot; ok {
		return q.begin(c, p, slice), 0
	}
	return Permit{}, time.Since(w.since)
}

// begin yields, permit in hand, if the slot's slice is used up. On one core that is
// also what forms a queue at all: handlers would otherwise wait in Go's scheduler.
func (q *Queue) begin(c Client, p Priority, slice time.Duration) Permit {
	if slice >= timeSlice {
		runtime.Gosched()
		slice = 0
	}
	return Permit{q, c, p, time.Now(), slice}
}

func (q *Queue) tick(now time.Time) {
	q.clock, q.readAt = q.clock+min(now.Sub(q.readAt), longestGap), now
}

// shed sends away those of a client's waiters that have waited too long.
func (q *Queue) shed(b *backlog, now time.Time) {
	for p := Resumed + 1; p < priorities; p++ {
		l, patience := &b[p], longestPatience
		if q.clock-l.since >= standingAfter {
			patience = standingPatience
		}
		for len(l.waiters) > 0 && now.Sub(l.waiters[0].since) > patience {
			close(l.pop().slot)
		}
	}
}

func (l *lane) pop() *waiter {
	w := l.waiters[0]
	l.waiters[0], l.waiters = nil, l.waiters[1:]
	return w
}

// take removes the oldest waiter, or the newest. A queue that stands serves its newest,
// whose clients are still there, so that those are quick and only the excess waits.
func (l *lane) take(newest bool) *waiter {
	if !newest {
		return l.pop()
	}
	last := len(l.waiters) - 1
	w := l.waiters[last]
	l.waiters[last], l.waiters = nil, l.waiters[:last]
	return w
}

// next returns the lane that is due, or nil if all are empty.
func (b *backlog) next() (next *lane, priority Priority) {
	if len(b[Resumed].waiters) > 0 {
		return &b[Resumed], Resumed
	}
	for p := range b {
		if len(b[p].waiters) > 0 && (next == nil || b[p].used < next.used) {
			next, priority = &b[p], Priority(p)
		}
	}
	if next != nil { // an idle lane saves nothing up
		served := next.used
		for p := range b {
			b[p].used = max(b[p].used-served, 0)
		}
	}
	return next, priority
}

// Held reports whether the permit has begun and not ended.
func (t *Permit) Held() bool { return t.queue != nil }

// End passes the permit on, unless it has been already, and returns how long it took.
func (t *Permit) End() (took time.Duration) {
	q := t.queue
	if q == nil {
		return 0
	}
	t.queue = nil
	q.mu.Lock()
	defer q.mu.Unlock()
	now := time.Now()
	if took = now.Sub(t.start); t.priority != Resumed {
		took += requestCost
	}
	if q.clients.Next() != nil { // what nobody else wanted is free
		q.tick(now)
		q.clients.Charge(t.client, int64(took), int64(q.memory))
		if s := q.clients.shares[t.client]; s != nil && t.priority != Resumed {
			s.Backlog[t.priority].used += took / weights[t.priority]
		}
	}
	q.pass(t.slice+took, now)
	return took
}

// pass gives a slot to the next waiter, if there is one.
func (q *Queue) pass(slice time.Duration, now time.Time) {
	if q.surplus > 0 {
		q.surplus--
		return
	}
	for s := q.clients.Next(); s != nil; s = q.clients.Next() {
		q.shed(&s.Backlog, now)
		l, priority := s.Backlog.next()
		if l == nil {
			q.clients.Done(s)
			continue
		}
		l.take(priority != Resumed && q.clock-l.since >= standingAfter).slot <- slice
		return
	}
	q.free = append(q.free, slice)
}
