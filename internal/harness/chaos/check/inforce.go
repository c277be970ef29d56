package check

import (
	"time"

	"github.com/twinsurge/twinsurge/internal/harness/chaos/record"
)

// checkInForce holds the reads of one publication to the cell's history. The publication must be in force at each read's
// as_of_ms, whatever the clocks read. With right clocks it must also be in force at some time during each read.
func (c *Checker) checkInForce(call *record.Call, s sighting) {
	if s.firstAnswered == nil || c.mayBeLost(s) {
		return
	}
	c.verdict.InForceChecked++
	slack, first, last := c.setup.ClockSlack, s.firstAnswered, s.lastAsked
	if record.FromMS(s.PublishedMS) > first.end.Add(slack) && !c.excuses.Grant("clocks_dates", c.timeline.mostClocksOff(first.end.Add(-time.Minute), first.end)) {
		c.blame(call, HistoryAt, "%+v was read at %v, before it came into force", s.Multiplier, first.end)
	}
	for _, next := range call.History.Publications {
		switch {
		case next.PublishedMS <= s.PublishedMS || positionOf(next).compare(positionOf(s.Multiplier)) <= 0:
		case c.mayOverrule(next, s.Multiplier, last.end):
		case next.PublishedMS <= s.lastAsOfMS:
			c.blame(call, AsOf, "%+v was read as of %d, and by then the history has %+v", s.Multiplier, s.lastAsOfMS, next)
		case record.FromMS(next.PublishedMS) <= last.start.Add(-slack) && !c.excuses.Grant("clocks_dates", c.timeline.mostClocksOff(last.start, last.end.Add(time.Minute))):
			c.blame(call, HistoryAt, "%+v was read from %v on, and by then the history has %+v", s.Multiplier, last.start, next)
		default:
			return // the rest are later still
		}
	}
}

// checkAsOf wants at_ms to give the publication of the read whose as_of_ms was asked for.
func (c *Checker) checkAsOf(call *record.Call) {
	read, got := call.Past.Read, call.Past.Answer
	if !call.OK() || got.Partial || c.mayBeLost(sighting{Multiplier: read.Multiplier, at: read.At}) || c.mayOverrule(got, read.Multiplier, read.At) {
		return
	}
	c.verdict.PastChecked++
	if got.Cell != read.Cell || valueOf(got) != valueOf(read.Multiplier) || got.Label != read.Label && !c.mayRelabel(read.At) {
		c.blame(call, AsOf, "it gives %+v for the as_of_ms of %+v", got, read.Multiplier)
	}
}

// mayOverrule reports whether a takeover or a rebuild may lie between two publications, of which one was read at that time.
func (c *Checker) mayOverrule(a, b record.Multiplier, at record.Time) bool {
	return a.Epoch != b.Epoch && c.excuses.Grant("overruled", !c.timeline.throughout(at.Add(-lossSpan), at.Add(lossSpan), func(c record.Conditions) bool {
		return c.Overridden == "" && (c.Lost == "" || a.Epoch>>32 == b.Epoch>>32)
	}))
}
