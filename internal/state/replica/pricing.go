package replica

import (
	"maps"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/pricing/price"
)

const (
	// Ranges take their turns to be priced in slots through the second, so that
	// the work doesn't come all at once.
	slot  = 100 * time.Millisecond
	slots = int64(time.Second / slot)

	// A slot starts this long after the beat, when that beat's pulls have been answered.
	afterPulls = 10 * time.Millisecond

	// A step waits if the watermark has gained less than stalled since the last,
	// but not once the watermark of the last is patienceEnds old.
	stalled, patienceEnds event.Millis = 500, 1850

	// clockJump is how far back the clock must go for pricing to follow it
	// instead of waiting for it.
	clockJump event.Millis = 2000

	rateSmoothing = 0.3
)

// pricing is the actor's record of a range's publishing.
type pricing struct {
	turn      event.Millis  // the time given to the last step
	nextLoad  uint64        // if not zero, the next step starts the prices afresh under this number
	steppedAt time.Duration // written under the range's lock, for readers
	fresh     []price.Quote // from that step, until subscribers and deputies have been told
	announced announced
	briefings []*briefing
}

// nextStep returns the earliest Uptime at which the range may be stepped again.
func (p *pricing) nextStep() time.Duration { return p.steppedAt/slot*slot + time.Second }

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
	h.env.After(actor.UntilBeat(h.env, slot)+afterPulls, func() {
		h.ticking = false
		h.tick()
		h.keepTicking()
	})
}

func (h *Host) tick() {
	now, uptime, listening := h.env.Now(), h.env.Uptime(), h.audience.present()
	h.laggards.noteTick(uptime)
	var due []*running
	var work uint64
	for _, r := range h.running {
		h.heedFloor(r)
		h.watchPublisher(r, now, uptime)
		if r.measure(h.heads, uptime); !h.awaitsBulletin(r, uptime) && r.takeTurn(now, uptime) {
			h.restartIfMissed(r, uptime)
			h.boundIdleQuotes(r)
			due, work = append(due, r), work+r.applied
		}
	}
	h.each(len(due), int(work), func(i int) { due[i].step(h.cfg.Policy, now, uptime, listening) })
	h.stand(now, uptime)
	h.brief(due)
	h.publish()
	h.requestBriefings(now, uptime)
	h.boundUnsaved()
	h.warnIfBehind(now, uptime)
}

// takeTurn reports whether r is to be priced now. Steps are a second apart, and
// carry the time at which their inputs were read, to within a slot. So a range
// that is out of its slot can't jump back: it slips one slot a step until it is there.
func (r *running) takeTurn(now event.Millis, uptime time.Duration) bool {
	p, current := &r.pricing, int64(uptime/slot)
	passed, due := current-int64(p.steppedAt/slot), p.nextStep()
	if current%slots != int64(r.id)%slots {
		due += slot
	}
	early := p.turn + 1000 - now
	switch {
	case r.board == nil:
		p.turn = now
		return r.mayStart(now, uptime)
	case r.succession.owed != 0 && r.at.Least() >= r.succession.owed: // nobody publishes until it has restarted, under a new epoch
	case uptime < due || early > event.Millis(slot.Milliseconds()) && early < clockJump:
		return false
	case passed < 2*slots-2 && r.awaitsInputs(now):
		return false
	case early < clockJump:
		now += max(early, 0)
	}
	p.turn = now
	r.succession.noteTurn(r.footing(now), time.Duration(passed)*slot)
	return true
}

// awaitsInputs reports whether a log has paused, as when its leader moves. A price
// that is about to change has the watermark of its step for a whole second, so
// a step late in the pause would leave it older than waiting the pause out does.
func (r *running) awaitsInputs(now event.Millis) bool {
	return r.leastMark()-r.pricedAt < stalled && 0 < now-r.pricedAt && now-r.pricedAt < patienceEnds
}

func (h *Host) holdsLease(r *running) bool { return h.cfg.Leases.Term(r.id, r.load) != 0 }

// heedFloor gives up a lease that came with word of later prices than r's.
func (h *Host) heedFloor(r *running) {
	if floor := h.cfg.Leases.Floor(r.id); r.board != nil && r.succession.owed == 0 && !r.succession.reaches(floor) {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.succession.owe(floor)
	}
}

// restartIfMissed has the coming step start again at the targets, if the succession calls for that.
func (h *Host) restartIfMissed(r *running, uptime time.Duration) {
	holds := h.holdsLease(r)
	r.succession.noteLease(holds, uptime, 2*h.cfg.Cluster.Lease)
	if r.succession.settle(r.footing(r.pricing.turn), holds) {
		r.pricing.nextLoad = h.env.Rand().Uint64() | 1
	}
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
	r.deputy = deputy{} // its prices are its own from here on
	if p.nextLoad != 0 {
		r.load, r.board, p.nextLoad = p.nextLoad, nil, 0
	}
	atTargets := r.board == nil
	if atTargets {
		r.board = price.NewBoard(policy, r.windows, p.turn)
	} else {
		r.board.Step(p.turn, func(q price.Quote) {
			if listening || len(p.briefings) > 0 {
				p.fresh = append(p.fresh, q)
			}
		})
		r.noteRate(uptime)
	}
	r.pricedAt, r.applied, p.steppedAt = r.leastMark(), 0, uptime
	r.succession.noteStep(r.at.Least(), atTargets, stepsToAgree(&policy))
}

// noteRate takes in the events since the last step.
func (r *running) noteRate(uptime time.Duration) {
	rate := float64(r.applied) / max(uptime-r.pricing.steppedAt, time.Second).Seconds()
	r.eventRate += rateSmoothing * (rate - r.eventRate)
}

// stand tells the lease actor which ranges this node is fit to publish.
func (h *Host) stand(now event.Millis, uptime time.Duration) {
	c := &h.candidacy
	next := make(lease.Candidacy, len(h.running))
	for _, r := range h.running {
		if r.board == nil || r.retired {
			continue
		}
		if f := r.footing(now); !r.succession.awaitsRestart(f) {
			bid := r.succession.bid(r.load, f, h.holdsLease(r), stepsToAgree(&h.cfg.Policy))
			bid.Ahead = h.overtakes(r, bid.Fitness, uptime)
			next[r.id] = bid
		}
	}
	if uptime-c.sentAt >= h.cfg.Cluster.Lease/3 || !maps.Equal(next, c.sent) {
		c.sent, c.sentAt = next, uptime
		h.env.Send(h.env.Self().Sibling(actor.Lease, 0), maps.Clone(c.sent))
	}
}

// stepsToAgree is enough steps to cross the whole scale. Each price steps from
// the one before, so two that price apart may differ until both have taken that many alike.
func stepsToAgree(policy *price.Policy) int {
	return int((policy.Max-policy.Min)/policy.MaxStep) + 2
}
