package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinsurge/twinsurge/internal/timing"
)

const (
	// A lane is full when it holds leastPaced requests, and as much work as its allowance says. It then
	// turns newcomers away at once, which costs far less than a wait, and is served newest first.
	leastPaced = 16
	// No request waits longer than pacedPatience for its turn. Until then a wait is cheaper than a refusal, as its connection brings no other request.
	pacedPatience = timing.Fresh / 4
	// So much of the rate counts as lately when clients are compared.
	pacedMemory = time.Second
)

// pacer limits the CPU that one kind of request may start, as a token bucket that is shared fairly among clients.
//
// Cost is estimated, and is charged as a request's size becomes known, so the bucket may go into debt.
// A pacer has no timer: it calls refill when it is hungry, and the Controller then calls pace.
type pacer struct {
	refill  func()
	limited atomic.Bool // if not, a request costs only an atomic addition
	// In nanoseconds: all that was ever charged, and the part of that which ended in a refusal.
	spent, wasted atomic.Int64

	mu sync.Mutex
	allowance
	credit     time.Duration
	clients    Fair[backlog]
	turnedAway int  // ever
	refused    bool // since the last call of pace
}

// allowance is what a pacer may do until its next turn.
type allowance struct {
	rate         float64       // the cores that it is sure of, or zero for no limit
	earned, most time.Duration // what is added to its credit, and the most that it may have
	queue        time.Duration // the work that fills a lane, or zero if none does
	newestFirst  bool          // whose clients are the most likely to be there still
}

// usage is what a pacer has seen, ever or in one period.
type usage struct {
	spent, wasted time.Duration
	turnedAway    int
	waiting       bool // some request is, at the end
}

func (u usage) since(earlier usage) usage {
	return usage{u.spent - earlier.spent, u.wasted - earlier.wasted, u.turnedAway - earlier.turnedAway, u.waiting}
}

// binding reports whether the limit has held some request back.
func (u usage) binding() bool { return u.waiting || u.turnedAway > 0 }

// worth returns the CPU time that so many cores have in a period.
func worth(cores float64, period time.Duration) time.Duration {
	return time.Duration(cores * float64(period))
}

// await reports whether a request may start, once it is its turn.
func (p *pacer) await(ctx context.Context, f Flow, cost time.Duration) bool {
	if !p.limited.Load() {
		p.spent.Add(int64(cost))
		return true
	}
	p.mu.Lock()
	// What another node has let in, and has made wait, may overdraw the bucket.
	if p.rate == 0 || p.credit > 0 && p.clients.Next() == nil || f.Priority == Relayed && p.credit > -p.most {
		p.admit(f, cost)
		p.unlock()
		return true
	}
	if p.overflows(f) {
		p.mu.Unlock()
		return false
	}
	w, l := &waiter{since: time.Now(), ctx: ctx, cost: cost, slot: make(chan time.Duration, 1)}, &p.clients.Wait(f.Client).Backlog[f.Priority]
	l.overflowed = l.overflowed && len(l.waiters) > 0
	l.waiters = append(l.waiters, w)
	p.unlock()
	_, admitted := <-w.slot
	return admitted
}

// unlock is called once credit has been spent, or a request has begun to wait.
func (p *pacer) unlock() {
	hungry := p.low()
	if p.mu.Unlock(); hungry {
		p.refill()
	}
}

func (p *pacer) low() bool { return p.credit < p.most/2 || p.clients.Next() != nil }

// hungry reports whether requests wait for credit, or soon will.
func (p *pacer) hungry() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.low()
}

// overflows reports whether a flow's lane is full, and if so notes that a request is turned away.
func (p *pacer) overflows(f Flow) bool {
	s := p.clients.shares[f.Client]
	if s == nil {
		return false
	}
	l := &s.Backlog[f.Priority]
	if p.queue == 0 || len(l.waiters) < leastPaced || time.Duration(len(l.waiters))*l.waiters[0].cost < p.queue {
		return false
	}
	l.overflowed = true
	p.turnedAway++
	p.refused = true
	return true
}

func (p *pacer) admit(f Flow, cost time.Duration) {
	p.spent.Add(int64(cost))
	p.debit(f, cost)
}

func (p *pacer) turnAway(w *waiter) {
	p.turnedAway++
	p.refused = true
	close(w.slot)
}

// charge counts more work of a request that has started.
func (p *pacer) charge(f Flow, cost time.Duration) {
	if p.spent.Add(int64(cost)); p.limited.Load() {
		p.mu.Lock()
		defer p.unlock()
		p.debit(f, cost)
	}
}

func (p *pacer) debit(f Flow, cost time.Duration) {
	p.credit -= cost
	p.clients.Charge(f.Client, int64(cost), int64(max(p.rate, leastRate)*float64(pacedMemory)))
	if s := p.clients.shares[f.Client]; s != nil {
		s.Backlog[f.Priority].used += cost / weights[f.Priority]
	}
}

// pace starts as many waiters as have been earned, and reports whether any request has been refused since the last call.
// It forgives a debt that would keep every waiter beyond its patience.
func (p *pacer) pace(a allowance) (refused bool) {
	if a.rate == 0 && !p.limited.Load() {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.allowance = a
	p.limited.Store(a.rate > 0)
	p.credit = min(max(p.credit, -a.most-worth(a.rate, pacedPatience/2))+a.earned, a.most)
	p.expire(time.Now())
	if p.release(); a.rate == 0 {
		p.clients = Fair[backlog]{}
	}
	refused, p.refused = p.refused, false
	return refused
}

// expire turns away whoever has waited too long.
func (p *pacer) expire(now time.Time) {
	for s := range p.clients.Waiting() {
		for i := range s.Backlog {
			for l := &s.Backlog[i]; len(l.waiters) > 0 && now.Sub(l.waiters[0].since) > pacedPatience; {
				p.turnAway(l.pop())
			}
		}
	}
}

// release starts as many waiters as there is credit for: first those of the client that has had the least.
func (p *pacer) release() {
	for s := p.clients.Next(); s != nil && (p.credit > 0 || p.rate == 0); s = p.clients.Next() {
		l, priority := s.Backlog.next()
		if l == nil {
			p.clients.Done(s)
		} else if w := l.take(l.overflowed || p.newestFirst); w.ctx.Err() != nil {
			p.turnAway(w)
		} else {
			p.admit(Flow{s.Client, priority}, w.cost)
			w.slot <- 0
		}
	}
}

// total returns the usage so far.
func (p *pacer) total() usage {
	p.mu.Lock()
	defer p.mu.Unlock()
	return usage{time.Duration(p.spent.Load()), time.Duration(p.wasted.Load()), p.turnedAway, p.clients.Next() != nil}
}
