package replica

import (
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
)

// stepApart is how much later than a replica in step another may have taken its step.
const stepApart event.Millis = 1200

// A gap between steps is the node's own fault if it is longer than a deputy waits for a bulletin.
const ownFault = overdue + 3*slot

// succession decides whether a replica's prices may follow the last owner's.
//
// A deputy's may, since they are the owner's. Any other replica prices by itself,
// and each price steps from the one before. So one that missed steps holds prices
// from the past, and to publish them would look like a reset. The rule is that it
// first catches up and then restarts at the targets, where the publisher will
// have got to. Two things can tell it to:
//
//   - Its own record: it lagged or skipped seconds (missed). If it also held no
//     lease lately, another node may have moved the prices on (outdated).
//   - The lease's floor, which says how far the last holder had priced (owed).
//     Heads are hearsay and clocks may be wrong, so this may be its only warning.
//
// While the log stands still nobody catches up and no floor rises, but prices go on
// towards their targets. So an outdated replica that slept through some of those
// steps restarts at once, and again when it has caught up.
//
// These hold:
//
//   - Nothing is published under a floor above reach.
//   - A few steps of its own don't extend reach. Another holder may have
//     started at the targets meanwhile, while these are still on their way.
//   - While a floor is owed, reach is zero and the range doesn't bid. Only a
//     restart, at or past that floor, ends this.
//   - outdated implies missed, and both end on catching up. The prices survive
//     that only in a lease holder that was never outdated: they are the ones that count.
//
// journal/ownership.md has the failures behind each.
type succession struct {
	inStep int // steps in a row taken on time and level with the log
	steady int // the last of them that had the twin's events too
	calm   int // steps, its own or a publisher's, since it loaded, stalled or lagged

	missed, outdated bool
	slept            bool          // it has skipped seconds since its prices were last started or confirmed
	held, adopted    bool          // the last step was under the lease, or a publisher's
	heldAt           time.Duration // the last under the lease
	levelAt          event.Millis  // how far the region's logs had been read at the last step that was level

	priced event.Millis // how far they had been read at the last step
	sure   event.Millis // how far when the prices were last known to be any holder's
	reach  event.Millis // the highest floor under which the prices may be published
	owed   event.Millis // a floor beyond reach, or zero
}

// footing is how a range stands at some moment.
type footing struct {
	read        event.Millis // how far the region's logs have been read
	level       bool         // with their heads
	behind      bool         // the heads, or the clock: a range that is cut off from the log hears of no newer head
	withoutTwin bool         // it lacks recent events of either region
}

func (r *running) footing(now event.Millis) footing {
	read, level := r.at.Least(), r.progress.level
	return footing{read: read, level: level, behind: !level || now-read > laggingBy, withoutTwin: now-r.leastMark() > laggingBy}
}

// noteTurn records that a step is due, gap after the last. They should be a second apart.
func (s *succession) noteTurn(f footing, gap time.Duration) {
	if s.inStep++; gap >= 2*time.Second || f.behind {
		s.inStep = 0
	}
	if s.steady++; s.inStep == 0 || f.withoutTwin {
		s.steady = 0
	}
	if s.calm++; gap >= ownFault || f.behind {
		s.calm = 0
	}
	s.slept = s.slept || gap >= 3*time.Second
	s.missed = s.missed || s.slept || f.behind
}

// noteLease records whether the step is under the lease. A publisher whose lease
// lapses for no longer than grace is not outdated by that.
func (s *succession) noteLease(holds bool, uptime, grace time.Duration) {
	if !holds && (s.held || s.adopted) { // only steps of its own make it agree with whoever publishes next
		s.inStep = min(s.inStep, 1)
	}
	if s.held, s.adopted = holds, false; holds {
		s.heldAt = uptime
	}
	s.outdated = s.outdated || s.missed && uptime-s.heldAt > grace
}

// settle closes a gap once the range has caught up, and reports whether the step must restart the prices.
func (s *succession) settle(f footing, holds bool) (restart bool) {
	caughtUp := !f.behind
	if f.level { // if a shard stands still, it gets no nearer the clock than this
		caughtUp, s.levelAt = caughtUp || f.read-s.levelAt > laggingBy, f.read
	}
	switch {
	case s.owed != 0 && f.read >= s.owed:
		restart = true
	case s.owed == 0 && s.missed && caughtUp:
		restart = s.outdated || !holds
	case s.owed == 0 && s.slept && s.outdated && f.level:
		s.slept = false
		return true
	default:
		return false
	}
	s.missed, s.outdated, s.slept, s.owed = false, false, false, 0
	return restart
}

// noteStep records a step made from the logs as far as read, or a start at the targets.
// A replica in step may be one step short of a floor, or every planned handover would pause.
func (s *succession) noteStep(read event.Millis, atTargets bool, stepsToAgree int) {
	s.priced = read
	switch {
	case s.inStep >= stepsToAgree:
		s.sure = max(s.sure, read+stepApart)
	case s.held || atTargets:
		s.sure = max(s.sure, read)
	}
	if s.inStep > 0 {
		read += stepApart
	}
	if s.owed == 0 {
		s.reach = max(s.reach, min(read, s.sure))
	}
}

// mayAdopt reports whether the range could go on from the publisher's prices.
func (s *succession) mayAdopt(f footing) bool { return s.owed == 0 && !f.behind }

// adopt records that the prices are now the publisher's, who had read the logs as
// far as priced and was steady for so many steps. Nothing is left of this range's own.
//
// It counts as in step only for as long as it has been calm. Otherwise a
// node that keeps failing would take the lease back each time, and fail with it.
func (s *succession) adopt(f footing, priced event.Millis, steady int) {
	if f.withoutTwin {
		steady = 0
	}
	*s = succession{inStep: s.calm + 1, calm: s.calm + 1, steady: steady, adopted: true, heldAt: s.heldAt, levelAt: f.read,
		priced: priced, sure: priced + stepApart, reach: min(priced, f.read) + stepApart}
	if !s.reaches(priced) { // it would only have to give the lease back
		s.inStep, s.calm = 0, 0
	}
}

func (s *succession) reaches(floor event.Millis) bool { return s.reach >= floor }

func (s *succession) owe(floor event.Millis) { s.owed, s.reach = floor, 0 }

// awaitsRestart reports whether better prices are on their way, so that these must
// not bid. If the log itself stands still, or a clock is wrong, there are none.
func (s *succession) awaitsRestart(f footing) bool {
	return s.owed != 0 || s.outdated && (!f.level || !f.behind)
}

// bid has a range that was just loaded, or missed seconds, come after one that has
// the holder's prices. Any two agree once they have taken stepsToAgree steps alike.
func (s *succession) bid(load uint64, f footing, holds bool, stepsToAgree int) lease.Candidate {
	fitness := lease.InStep
	switch {
	case !f.level:
		fitness = lease.Lagging
	case holds || s.held && s.inStep > 0: // it agrees with itself, also while the lease lapses between two steps
	case s.inStep < stepsToAgree:
		fitness = lease.OutOfStep
	}
	return lease.Candidate{Load: load, Fitness: fitness, Priced: s.priced, Steady: s.steady >= stepsToAgree}
}
