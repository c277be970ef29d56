package replica

import (
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/pricing/lease"
)

// stepApart is how much later than a replica in step another may have taken its step.
const stepApart event.Millis = 1200

// lineage decides whether a replica's prices may follow the last owner's.
//
// Every replica prices, and each price steps from the one before. So one that
// missed steps holds prices from the past, and to publish them would look like a
// reset. The rule is that it first catches up and then restarts at the targets,
// where the publisher will have got to. Two things can tell it to:
//
//   - Its own record: it lagged or skipped seconds (missed). If it also held no
//     lease lately, another node may have moved the prices on (outdated).
//   - The lease's floor, which says how far the last holder had priced (owed).
//     Heads are hearsay and clocks may be wrong, so this may be its only warning.
//
// These hold:
//
//   - Nothing is published under a floor above reach.
//   - While a floor is owed, reach is zero and the range doesn't bid. Only a
//     restart, at or past that floor, ends this.
//   - outdated implies missed, and both end on catching up. The prices survive
//     that only in a lease holder that was never outdated: they are the ones that count.
//
// journal/ownership.md has the failures behind each.
type lineage struct {
	inStep int // steps in a row taken on time and level with the log
	steady int // the last of them that had the twin's events too

	missed, outdated bool
	heldAt           time.Duration // the last step under the lease
	levelAt          event.Millis  // how far the region's logs had been read at the last step that was level

	priced event.Millis // how far they had been read at the last step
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
func (l *lineage) noteTurn(f footing, gap time.Duration) {
	if l.inStep++; gap >= 2*time.Second || f.behind {
		l.inStep = 0
	}
	if l.steady++; l.inStep == 0 || f.withoutTwin {
		l.steady = 0
	}
	l.missed = l.missed || gap >= 3*time.Second || f.behind
}

// noteLease records whether the step is under the lease. A publisher whose lease
// lapses for no longer than grace is not outdated by that.
func (l *lineage) noteLease(holds bool, uptime, grace time.Duration) {
	if holds {
		l.heldAt = uptime
	}
	l.outdated = l.outdated || l.missed && uptime-l.heldAt > grace
}

// settle closes a gap once the range has caught up, and reports whether the step must restart the prices.
func (l *lineage) settle(f footing, holds bool) (restart bool) {
	caughtUp := !f.behind
	if f.level { // if a shard stands still, it gets no nearer the clock than this
		caughtUp, l.levelAt = caughtUp || f.read-l.levelAt > laggingBy, f.read
	}
	switch {
	case l.owed != 0 && f.read >= l.owed:
		restart = true
	case l.owed == 0 && l.missed && caughtUp:
		restart = l.outdated || !holds
	default:
		return false
	}
	l.missed, l.outdated, l.owed = false, false, 0
	return restart
}

// noteStep records a step made from the logs as far as read. A replica in step
// may be one step short of a floor, or every planned handover would pause.
func (l *lineage) noteStep(read event.Millis) {
	l.priced = read
	switch {
	case l.owed != 0:
	case l.inStep > 0:
		l.reach = max(l.reach, read+stepApart)
	default:
		l.reach = max(l.reach, read)
	}
}

func (l *lineage) reaches(floor event.Millis) bool { return l.reach >= floor }

func (l *lineage) owe(floor event.Millis) { l.owed, l.reach = floor, 0 }

// awaitsRestart reports whether better prices are on their way, so that these must
// not bid. If the log itself stands still, or a clock is wrong, there are none.
func (l *lineage) awaitsRestart(f footing) bool {
	return l.owed != 0 || l.outdated && (!f.level || !f.behind)
}

// bid has a range that was just loaded, or missed seconds, come after one that has
// the holder's prices. Any two agree once they have taken stepsToAgree steps alike.
func (l *lineage) bid(load uint64, f footing, holds bool, stepsToAgree int) lease.Candidate {
	fitness := lease.InStep
	switch {
	case !f.level:
		fitness = lease.Lagging
	case holds: // it agrees with itself, and still will if the lease lapses
		l.inStep = stepsToAgree
	case l.inStep < stepsToAgree:
		fitness = lease.OutOfStep
	}
	return lease.Candidate{Load: load, Fitness: fitness, Priced: l.priced, Steady: l.steady >= stepsToAgree}
}
