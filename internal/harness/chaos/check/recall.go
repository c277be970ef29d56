package check

import (
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/harness/chaos/record"
)

// lossSpan is how long before a region is declared wiped or overridden its last publications may have been made.
const lossSpan = 10 * time.Second

// checkHistory holds a cell's history, read at the end, to every multiplier that was given out and to the other region's.
func (c *Checker) checkHistory(call *record.Call) {
	listed := call.History
	calls := c.histories[listed.Cell]
	if c.histories[listed.Cell] = calls; !call.OK() || listed.Partial {
		return
	}
	c.histories[listed.Cell] = append(calls, call)
	if other := c.histories[listed.Cell][0]; !slices.Equal(other.History.Publications, listed.Publications) {
		c.blame(call, HistoryDiverged, "it has %d publications of %s, and %s %d or other ones", len(listed.Publications), listed.Cell, other.Node, len(other.History.Publications))
	}
	type publication struct {
		version, policy uint64
		cap             string
		value           value
	}
	identify := func(m record.Multiplier) publication {
		return publication{m.Version, m.PolicyVersion, m.Cap, valueOf(m)}
	}
	kept := map[publication]bool{}
	for _, m := range listed.Publications {
		if kept[identify(m)] = true; m.Cell != listed.Cell {
			c.blame(call, Form, "the history of %s has %+v", listed.Cell, m)
		}
		c.checkStep(call, m)
	}
	c.verdict.HistoryChecked += int64(len(listed.Publications))
	for _, s := range c.priceHistory(listed.Cell).seen {
		if listed.FromMS <= s.PublishedMS && s.PublishedMS <= listed.ToMS && !kept[identify(s.Multiplier)] && !c.mayBeLost(s) {
			c.blame(call, HistoryLacks, "%+v, which was given out at %v, is not among the cell's %d publications", s.Multiplier, s.at, len(listed.Publications))
		}
		c.checkInForce(call, s)
	}
}

// checkPast wants the last publication that the history lists by the time in question. Near a takeover or an abandon, that one may have been overruled.
func (c *Checker) checkPast(call *record.Call) {
	past, histories := call.Past, c.histories[call.Past.Cell]
	if past.Read != nil {
		c.checkAsOf(call)
	}
	if !call.OK() || past.Answer.Partial || len(histories) == 0 {
		return
	}
	var last record.Multiplier
	for _, m := range histories[0].History.Publications {
		if inForceFrom(last) < inForceFrom(m) && inForceFrom(m) <= past.AtMS {
			last = m
		}
	}
	from, at := record.FromMS(last.PublishedMS).Add(-furthestAhead), record.FromMS(past.AtMS)
	if last.PublishedMS == 0 || c.excuses.Grant("clocks_dates", c.timeline.mostClocksOff(from, at.Add(furthestAhead+time.Minute))) {
		return
	}
	if c.verdict.PastChecked++; past.Answer.Cell != past.Cell || valueOf(past.Answer) != valueOf(last) && !c.mayOverrule(past.Answer, last, at) {
		c.blame(call, HistoryAt, "it gives %+v for %d, and the history has %+v", past.Answer, past.AtMS, last)
	}
}

func inForceFrom(m record.Multiplier) int64 { return max(m.PublishedMS, m.ReaffirmedMS) }

func nothingLost(c record.Conditions) bool {
	return c.Lost == "" && c.Overridden == "" && c.Wiped == ""
}

// mayBeLost reports whether a publication may have been only on disks that were then destroyed.
func (c *Checker) mayBeLost(s sighting) bool {
	published := min(record.FromMS(s.PublishedMS), s.at)
	return c.excuses.Grant("lost_publication", !c.timeline.throughout(published, published.Add(lossSpan), func(c record.Conditions) bool {
		return c.Wiped != s.OwnerRegion && c.Wiped != record.Either && c.Overridden != s.OwnerRegion
	}))
}

// checkHistoriesCover requires both regions to have given a whole history of every cell that was asked for.
func (c *Checker) checkHistoriesCover() {
	for cell, calls := range c.histories {
		for region, name := range record.Regions {
			if !slices.ContainsFunc(calls, func(call *record.Call) bool { return call.Region == region }) {
				c.fail(HistoryLacks, "%s gave no whole history of %s", name, cell)
			}
		}
	}
}
