package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinsurge/twinsurge/internal/timing"
)

const (
	// A lane is full when it holds leastPaced requests, and as much work as the rate allows in laneSpan. It then
	// turns newcomers away at once, which costs far less than a wait, and is served newest first.
	leastPaced, laneSpan = 16, timing.Beat
	// No request waits longer than pacedPatience for its turn.
	pacedPatience = timing.Fresh / 4
	// So much of the rate may be saved up.
	pacedBurst = timing.Beat / 2
	// What another node has let in, and has made wait, may overdraw the bucket by so much of the rate.
	relayedDebt = timing.Beat
	// So much of the rate counts as lately when clients are compared.
	pacedMemory = time.Second
	// Without a limit, a pacer tells of each watchStep that is spent.
	watchStep = 2 * time.Millisecond
)

// pacer limits the CPU that one kind of request may start, as a token bucket. It has
// no limit until it is given one, and then costs a request only an atomic addition.
//
// Cost is estimated, and is charged as a request's size becomes known, so the bucket may go into debt.
// Only the ratios of costs matter, since the Controller finds the rate by trial.
// A pacer has no timer: while it has a limit, the Controller must keep calling pace.
type pacer struct {
	watch   func()
	limited atomic.Bool
	// In nanoseconds: all that was ever charged, and the part of that which ended in a refusal.
	spent, wasted atomic.Int64

	mu      sync.Mutex
	rate    float64 // cores
	credit  time.Duration
	clients Fair[backlog]
	// All requests that have come under a limit.
	admitted, turnedAway int
	shed                 time.Duration // the cost of those turned away
}

// usage is what a pacer has seen, ever or in one period.
type usage struct {
	spent, wasted, shed  time.Duration
	admitted, turnedAway int
	waiting              bool // some request is, at the end
}

func (u usage) since(earlier usage) usage {
	return usage{u.spent - earlier.spent, u.wasted - earlier.wasted, u.shed - earlier.shed, u.admitted - earlier.admitted, u.turnedAway - earlier.turnedAway, u.waiting}
}

// binding reports whether the limit has held some request back.
func (u usage) binding() bool { return u.waiting || u.turnedAway > 0 }

// worth returns the CPU time that so many cores have in a period.
func worth(cores float64, period time.Duration) time.Duration {
	return time.Duration(cores * float64(period))
}

// spend counts a cost. The caller must not hold mu.
func (p *pacer) spend(cost time.Duration) {
	if total := time.Duration(p.spent.Add(int64(cost))); total%watchStep < cost {
		p.watch()
	}
}

// await reports whether a request may start, once it is its turn.
func (p *pacer) await(ctx context.Context, f Flow, cost time.Duration) bool {
	if !p.limited.Load() {
		p.spend(cost)
		return true
	}
	p.mu.Lock()
	if p.rate == 0 || p.credit > 0 && p.clients.Next() == nil || f.Priority == Relayed && p.credit > -worth(p.rate, relayedDebt) {
		p.admit(f, cost)
		p.mu.Unlock()
		return true
	}
	if p.overflows(f) {
		p.mu.Unlock()
		return false
	}
	w, l := &waiter{since: time.Now(), ctx: ctx, cost: cost, slot: make(chan time.Duration, 1)}, &p.clients.Wait(f.Client).Backlog[f.Priority]
	l.overflowed = l.overflowed && len(l.waiters) > 0
	l.waiters = append(l.waiters, w)
	p.mu.Unlock()
	_, admitted := <-w.slot
	return admitted
}

// sheds reports whether await would turn a flow's request away at once.
func (p *pacer) sheds(f Flow) bool {
	if !p.limited.Load() {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.overflows(f)
}

// overflows reports whether a flow's lane is full, and if so notes that a request is turned away.
func (p *pacer) overflows(f Flow) bool {
	s := p.clients.shares[f.Client]
	if s == nil {
		return false
	}
	l := &s.Backlog[f.Priority]
	if len(l.waiters) < leastPaced || float64(len(l.waiters))*float64(l.waiters[0].cost) < p.rate*float64(laneSpan) {
		return false
	}
	l.overflowed = true
	p.turnedAway++
	p.shed += l.waiters[0].cost
	return true
}

func (p *pacer) admit(f Flow, cost time.Duration) {
	p.admitted++
	p.spent.Add(int64(cost))
	p.debit(f, cost)
}

func (p *pacer) turnAway(w *waiter) {
	p.turnedAway++
	p.shed += w.cost
	close(w.slot)
}

// charge counts more work of a request that has started.
func (p *pacer) charge(f Flow, cost time.Duration) {
	if p.spend(cost); p.limited.Load() {
		p.mu.Lock()
		defer p.mu.Unlock()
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

// pace sets the rate, or with zero lifts the limit, and if due starts as many waiters as have been earned.
// It forgives a debt that would keep every waiter beyond its patience.
func (p *pacer) pace(rate float64, earned time.Duration, due bool) {
	if rate == 0 && !p.limited.Load() {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.rate = rate
	p.limited.Store(rate > 0)
	p.credit = min(max(p.credit, -worth(rate, pacedPatience/2))+earned, max(worth(rate, pacedBurst), min(earned, worth(rate, timing.Poll))))
	if !due && rate > 0 {
		return
	}
	p.expire(time.Now())
	if p.release(); rate == 0 {
		p.clients = Fair[backlog]{}
	}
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
		} else if w := l.take(l.overflowed); w.ctx.Err() != nil {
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
	return usage{time.Duration(p.spent.Load()), time.Duration(p.wasted.Load()), p.shed, p.admitted, p.turnedAway, p.clients.Next() != nil}
}
