package shard

import (
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// clocksAgreeWithin is how near to a commit time a clock must be to support it. It covers timing.Skew and the age of a reading.
const clocksAgreeWithin = 2 * timing.Skew

// dissent decides whether a commit time is sure enough to date prices by.
//
// A log goes by the slower of its clocks, so a voter whose clock is ahead of the log may be the one that is right.
// While there is such a voter, prices move only if two clocks support the log: two voters', or one voter's and the twin's.
// Only readings from after the dissent began count. After a stall or a pause of the leader, all earlier ones are equally old.
type dissent struct {
	since time.Duration // zero while no voter's clock is ahead
}

// trusts must be called for every entry.
func (d *dissent) trusts(commit event.Millis, voters []event.Millis, twin *twinClock, now time.Duration) bool {
	if slices.Max(voters)-commit <= millis(timing.Skew) {
		d.since = 0
		return true
	}
	if d.since == 0 {
		d.since = now
	}
	return d.outvoted(commit, voters, twin, now)
}

// doubts reports whether the log's time may be so far behind that the dates of its steps have passed unseen.
func (d *dissent) doubts(commit event.Millis, voters []event.Millis, twin *twinClock, now time.Duration) bool {
	return farAhead(slices.Max(voters), commit) && (d.since == 0 || !d.outvoted(commit, voters, twin, now))
}

func farAhead(clock, commit event.Millis) bool { return clock-commit > millis(clocksAgreeWithin) }

func (d *dissent) outvoted(commit event.Millis, voters []event.Millis, twin *twinClock, now time.Duration) bool {
	supports := func(clock event.Millis) bool { return max(clock-commit, commit-clock) <= millis(clocksAgreeWithin) }
	support := 0
	for _, clock := range voters {
		if supports(clock) {
			support++
		}
	}
	if clock, known := twin.timeAskedAfter(d.since, now); known && supports(clock) {
		support++
	}
	return support >= 2 && now-d.since >= timing.Silence // a voter's reading counts for that long
}
