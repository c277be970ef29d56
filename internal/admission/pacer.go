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
	// So much of the rate may be saved up, and so much of it counts as lately when clients are compared.
	pacedBurst, pacedMemory = timing.Beat / 2, time.Second
	// A timer may be timerSlack late on an idle machine. Any more time counts for one part in lateDiscount.
	timerSlack, lateDiscount = time.Millisecond, 10
)

// pacer limits the CPU that one kind of request may start, as a token bucket. It has
// no limit until it is given one, and then costs a request only an atomic addition.
//
// Cost is estimated, and is charged as a request's size becomes known, so the bucket may go into debt.
// Only the ratios of costs matter, since the Controller finds the rate by trial.
type pacer struct {
	yields  bool // it earns less while its timer is late
	limited atomic.Bool
	// Since the last call of drain, in nanoseconds: what was charged, and the part of that which ended in a refusal.
	spent, wasted atomic.Int64

	mu       sync.Mutex
	rate     float64 // cores
	credit   time.Duration
	earnedAt time.Time
	clients  Fair[backlog]
	due      time.Time // when a timer should call release, unless zero
	// Requests since the last call of drain, under a limit.
	admitted, turnedAway int
}

// usage is what a pacer has seen in one period.
type usage struct {
	spent, wasted time.Duration
	binding       bool // the limit has held some request back

	admitted, turnedAway int
}

// await reports whether a request may start, once it is its turn.
func (p *pacer) await(ctx context.Context, f Flow, cost time.Duration) bool {
	if !p.limited.Load() {
		p.spent.Add(int64(cost))
		return true
	}
	p.mu.Lock()
	now := time.Now()
	if p.earn(now); p.rate == 0 || p.credit > 0 && p.clients.Next() == nil {
		p.admit(f, cost)
		p.mu.Unlock()
		return true
	}
	if p.overflows(f) {
		p.mu.Unlock()
		return false
	}
	w, l := &waiter{since: now, ctx: ctx, cost: cost, slot: make(chan time.Duration, 1)}, &p.clients.Wait(f.Client).Backlog[f.Priority]
	l.overflowed = l.overflowed && len(l.waiters) > 0
	l.waiters = append(l.waiters, w)
	p.releaseLater()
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
	return true
}

func (p *pacer) admit(f Flow, cost time.Duration) {
	p.admitted++
	p.spent.Add(int64(cost))
	p.debit(f, cost)
}

func (p *pacer) turnAway(w *waiter) {
	p.turnedAway++
	close(w.slot)
}

// charge counts more work of a request that has started.
func (p *pacer) charge(f Flow, cost time.Duration) {
	if p.spent.Add(int64(cost)); p.limited.Load() {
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

// earn forgives a debt that would keep every waiter beyond its patience.
//
// A checkpoint or a collection fills the cores for less time than the Controller needs to notice.
// The pacer's own timer is late at once, so one that yields leaves such a burst the cores.
func (p *pacer) earn(now time.Time) {
	worth := func(d time.Duration) time.Duration { return time.Duration(p.rate * float64(d)) }
	elapsed := min(now.Sub(p.earnedAt), time.Second)
	if p.yields && !p.due.IsZero() {
		late := min(max(now.Sub(p.due)-timerSlack, 0), elapsed)
		elapsed -= late - late/lateDiscount
	}
	p.credit = min(max(p.credit, -worth(pacedPatience/2))+worth(elapsed), worth(pacedBurst))
	p.earnedAt = now
}

func (p *pacer) releaseLater() {
	if !p.due.IsZero() || p.clients.Next() == nil {
		return
	}
	wait := min(max(time.Duration(float64(-p.credit)/p.rate), time.Millisecond), timing.Beat)
	p.due = time.Now().Add(wait)
	time.AfterFunc(wait, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.due = time.Time{}
		p.release()
	})
}

// release starts as many waiters as there is credit for: first those of the client that has had the least.
func (p *pacer) release() {
	now := time.Now()
	p.earn(now)
	for s := p.clients.Next(); s != nil && (p.credit > 0 || p.rate == 0); s = p.clients.Next() {
		l, priority := s.Backlog.next()
		if l == nil {
			p.clients.Done(s)
		} else if w := l.take(l.overflowed); w.ctx.Err() != nil || now.Sub(w.since) > pacedPatience {
			p.turnAway(w)
		} else {
			p.admit(Flow{s.Client, priority}, w.cost)
			w.slot <- 0
		}
	}
	p.releaseLater()
}

// limit sets the rate, or with zero lifts the limit.
func (p *pacer) limit(rate float64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.earn(time.Now()); p.rate == 0 {
		p.credit = 0
	}
	p.rate = rate
	p.limited.Store(rate > 0)
	if p.release(); rate == 0 {
		p.clients = Fair[backlog]{}
	}
}

// drain returns the usage since its last call, and turns away whoever has waited too long.
func (p *pacer) drain() usage {
	p.mu.Lock()
	defer p.mu.Unlock()
	now, waiting := time.Now(), false
	for s := range p.clients.Waiting() {
		for i := range s.Backlog {
			l := &s.Backlog[i]
			for len(l.waiters) > 0 && now.Sub(l.waiters[0].since) > pacedPatience {
				p.turnAway(l.pop())
			}
			waiting = waiting || len(l.waiters) > 0
		}
	}
	u := usage{spent: time.Duration(p.spent.Swap(0)), wasted: time.Duration(p.wasted.Swap(0)), binding: waiting || p.turnedAway > 0,
		admitted: p.admitted, turnedAway: p.turnedAway}
	p.admitted = 0
	p.turnedAway = 0
	return u
}
