package replica

import (
	"maps"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/pricing/lease"
	"github.com/twinsurge/twinsurge/internal/pricing/price"
)

const (
	// Ranges take their turns to be priced in slots through the second, so that
	// the work doesn't come all at once.
	slot  = 100 * time.Millisecond
	slots = int64(time.Second / slot)

	// clockJump is how far back the clock must go for pricing to follow it
	// instead of waiting for it.
	clockJump event.Millis = 2000

	// stepApart is how much later than a replica in step another may have taken its step.
	stepApart event.Millis = 1200

	rateSmoothing = 0.3
)

// pricing is the actor's record of a range's publishing.
type pricing struct {
	turn      event.Millis // the time given to the last step
	inStep    int          // steps in a row taken on time and level with the log
	steady    int          // those of them that had the twin's events too
	priced    event.Millis // how far the region's logs had been read at the last step
	levelAt   event.Millis // and at the last one that was level
	owed      event.Millis // if not zero, another node has priced this far, and these prices haven't
	missed    bool         // since it was last in step, it has lagged or skipped seconds
	outdated  bool         // and another node may have moved the prices on meanwhile
	nextLoad  uint64       // if not zero, the next step starts the prices afresh under this number
	steppedAt time.Duration
	heldAt    time.Duration // the last step under the lease
	fresh     []price.Quote // from that step, until subscribers have been told
	announced announced
}

type candidacy struct {
	sent   lease.Candidacy
	sentAt time.Duration
}

// keepTicking wakes the actor once in each slot, while it runs any range.
func (h *Host) keepTicking() {
	if h.ticking || len(h.running) == 0 {
		return
	}
	h.ticking = true
	h.env.After(actor.UntilBeat(h.env, slot), func() {
		h.ticking = false
		h.tick()
		h.keepTicking()
	})
}

func (h *Host) tick() {
	now, uptime, listening := h.env.Now(), h.env.Uptime(), h.audience.present()
	var due []*running
	var work uint64
	for _, r := range h.running {
		h.heedFloor(r)
		if r.measure(h.heads, uptime); r.takeTurn(now, uptime) {
			h.restartIfMissed(r, uptime)
			h.boundIdleQuotes(r)
			due, work = append(due, r), work+r.applied
		}
	}
	h.each(len(due), int(work), func(i int) { due[i].step(h.cfg.Policy, now, uptime, listening) })
	h.stand(now, uptime)
	h.publish()
	h.boundUnsaved()
	h.warnOfStrain(now, uptime)
}

// takeTurn reports whether r is to be priced now. Steps are a second apart, and
// carry the time at which their inputs were read, to within a slot. So a range
// that is out of its slot can't jump back: it slips one slot a step until it is there.
func (r *running) takeTurn(now event.Millis, uptime time.Duration) bool {
	p, current := &r.pricing, int64(uptime/slot)
	passed, due := current-int64(p.steppedAt/slot), slots+1
	if current%slots == int64(r.id)%slots {
		due = slots
	}
	early := p.turn + 1000 - now
	switch {
	case r.board == nil:
		p.turn = now
		return r.mayStart(now, uptime)
	case passed < due || early > event.Millis(slot.Milliseconds()) && early < clockJump:
		return false
	case early < clockJump:
		now += max(early, 0)
	}
	if p.inStep++; passed >= 2*slots || r.behind(now) {
		p.inStep = 0
	}
	if p.steady++; p.inStep == 0 || now-r.leastMark() > laggingBy {
		p.steady = 0
	}
	p.turn, p.missed = now, p.missed || passed >= 3*slots || r.behind(now)
	return true
}

// behind also goes by the clock, since a range that is cut off from the log hears of no newer head.
func (r *running) behind(now event.Millis) bool {
	return !r.progress.level || now-r.at.Least() > laggingBy
}

// heedFloor gives up a lease that came with word of later prices than r's. Heads
// are hearsay and clocks may be wrong, so nothing else need have told r that it is behind.
func (h *Host) heedFloor(r *running) {
	if floor := h.cfg.Leases.Floor(r.id); r.board != nil && r.pricing.owed == 0 && r.reach < floor {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.pricing.owed, r.reach = floor, 0
	}
}

// restartIfMissed has a standby that missed some steps start again at the
// targets, where the publisher will have got to. Were it handed the lease while
// still climbing there by itself, the price would seem to fall back. A publisher
// whose lease lapses for a moment is not outdated by that.
func (h *Host) restartIfMissed(r *running, uptime time.Duration) {
	p, holds := &r.pricing, h.cfg.Leases.Term(r.id, r.load) != 0
	if holds {
		p.heldAt = uptime
	}
	p.outdated = p.outdated || p.missed && uptime-p.heldAt > 2*h.cfg.Cluster.Lease
	own, caughtUp := r.at.Least(), !r.behind(p.turn)
	if r.progress.level { // if a shard stands still, it gets no nearer the clock than this
		caughtUp, p.levelAt = caughtUp || own-p.levelAt > laggingBy, own
	}
	if p.owed != 0 && own >= p.owed || p.owed == 0 && p.missed && caughtUp {
		if p.owed != 0 || p.outdated || !holds {
			p.nextLoad = h.env.Rand().Uint64() | 1
		}
		p.missed, p.outdated, p.owed = false, false, 0
	}
}

// awaitsRestart reports whether r's prices are outdated, and better ones are on
// their way. If the log itself stands still, or a clock is wrong, there are none.
func (r *running) awaitsRestart(now event.Millis) bool {
	return r.pricing.owed != 0 || r.pricing.outdated && (!r.progress.level || !r.behind(now))
}

// boundIdleQuotes keeps a range from remembering every cell that has ever surged.
// The prices go on as they were, but a new load gives up the lease and its epoch.
func (h *Host) boundIdleQuotes(r *running) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.board != nil && r.board.ForgetIdle() {
		r.load = h.env.Rand().Uint64() | 1
	}
}

// step prices the range, and the first time starts it serving.
func (r *running) step(policy price.Policy, now event.Millis, uptime time.Duration, listening bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	p := &r.pricing
	r.advance(now, 0)
	if p.nextLoad != 0 {
		r.load, r.board, p.nextLoad = p.nextLoad, nil, 0
	}
	if r.board == nil {
		r.board = price.NewBoard(policy, r.windows, p.turn)
	} else {
		r.board.Step(p.turn, func(q price.Quote) {
			if listening {
				p.fresh = append(p.fresh, q)
			}
		})
		rate := float64(r.applied) / max(uptime-p.steppedAt, time.Second).Seconds()
		r.eventRate += rateSmoothing * (rate - r.eventRate)
	}
	r.pricedAt, r.applied, p.steppedAt = r.leastMark(), 0, uptime
	if p.priced = r.at.Least(); p.owed == 0 {
		r.reach = max(r.reach, p.priced+stepApart*event.Millis(min(p.inStep, 1)))
	}
}

// stand tells the lease actor which ranges this node is fit to publish.
func (h *Host) stand(now event.Millis, uptime time.Duration) {
	c := &h.candidacy
	next := make(lease.Candidacy, len(h.running))
	for _, r := range h.running {
		if r.board != nil && !r.retired && !r.awaitsRestart(now) {
			next[r.id] = lease.Candidate{Load: r.load, Fitness: h.fitness(r), Priced: r.pricing.priced, Steady: r.pricing.steady >= h.stepsToAgree()}
		}
	}
	if uptime-c.sentAt >= h.cfg.Cluster.Lease/3 || !maps.Equal(next, c.sent) {
		c.sent, c.sentAt = next, uptime
		h.env.Send(h.env.Self().Sibling(actor.Lease, 0), maps.Clone(c.sent))
	}
}

// stepsToAgree is enough steps to cross the whole scale. Each price steps from
// the one before, so two replicas may differ until both have taken that many alike.
func (h *Host) stepsToAgree() int {
	policy := &h.cfg.Policy
	return int((policy.Max-policy.Min)/policy.MaxStep) + 2
}

// fitness has a range that was just loaded, or missed seconds, bid after one that has the holder's prices.
func (h *Host) fitness(r *running) lease.Fitness {
	steps := h.stepsToAgree()
	switch {
	case !r.progress.level:
		return lease.Lagging
	case h.cfg.Leases.Term(r.id, r.load) != 0: // its prices are the ones that count
		r.pricing.inStep = steps
	case r.pricing.inStep < steps:
		return lease.OutOfStep
	}
	return lease.InStep
}
