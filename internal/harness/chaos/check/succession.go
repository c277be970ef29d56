package check

import (
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/harness/chaos/record"
)

const (
	// Within any span shorter than paceSpan, by published_ms, a cell publishes
	// at most maxPublications times and moves by at most maxStep in all.
	paceSpan        = 1000
	maxPublications = 4
	// forgettable is how long a cell must have rested at 1.0 to read as never published.
	forgettable = time.Hour
)

// checkSuccessions holds a new sighting against those on either side of it. A cell's
// versions count its publications across owners, so they tell how many went unseen.
func (c *Checker) checkSuccessions(call *record.Call, seen []sighting, i int) {
	for j := max(i, 1); j <= min(i+1, len(seen)-1); j++ {
		if seen[j-1].Epoch == seen[j].Epoch {
			c.checkOwner(call, seen[j-1].Multiplier, seen[j].Multiplier)
		} else {
			c.checkTakeover(call, seen, j)
		}
		if k := c.ancestor(seen, j); k >= 0 {
			c.checkSuccession(call, seen[k].Multiplier, seen[j].Multiplier)
		}
	}
	for j := i; j < len(seen) && distance(seen[j].PublishedMS, seen[i].PublishedMS) < paceSpan; j++ {
		c.checkPace(call, seen, j)
	}
}

// checkTakeover fails a leap of the zone's term while both regions' logs were running, unless as many moves were ordered.
// A new life of a log may raise the term, and moves no zone.
func (c *Checker) checkTakeover(call *record.Call, seen []sighting, i int) {
	earlier, later := seen[i-1], seen[i]
	from, to := changedBetween(seen, i)
	leap := int(zoneTerm(later.Multiplier) - zoneTerm(earlier.Multiplier))
	unexplained := func(c record.Conditions) bool {
		renewed := c.NewLife && (later.OwnerRegion == earlier.OwnerRegion || c.Moves > 0)
		return c.Lost == "" && c.Overridden == "" && c.Moves < leap && !renewed
	}
	if leap > 1 && !c.excuses.Grant("term_leaps", !c.timeline.throughout(from, to, unexplained)) {
		c.blame(call, TakenOver, "%+v follows %+v, and no region was lost", later.Multiplier, earlier.Multiplier)
	}
}

// ancestor returns the last sighting that seen[i] must have gone on from, or -1. That is the one before it,
// unless that one's region was lost. Then it is the last that is known to have crossed the link.
func (c *Checker) ancestor(seen []sighting, i int) int {
	if i == 0 || seen[i-1].Epoch == seen[i].Epoch {
		return i - 1
	}
	earlier, later := seen[i-1], seen[i]
	from, to := changedBetween(seen, i)
	switch {
	case c.excuses.Grant("price_jump", !c.timeline.throughout(from, to, whole(earlier.OwnerRegion))):
		return -1
	case zoneTerm(later.Multiplier)-zoneTerm(earlier.Multiplier) <= 1,
		c.timeline.throughout(from, to, func(c record.Conditions) bool { return c.Lost != earlier.OwnerRegion && c.Lost != record.Either }):
		return i - 1
	}
	crossed := c.lastCrossed(seen[:i])
	c.excuses.Grant("price_jump", crossed < i-1)
	return crossed
}

// changedBetween bounds when the epoch of seen[i] began: after the last read that gave an earlier one was made,
// and before it was seen. When a stream showed the earlier one says nothing, since a stream may trail by any amount.
func changedBetween(seen []sighting, i int) (from, to record.Time) {
	for j := i - 1; j >= 0 && from == 0; j-- {
		if last := seen[j].lastAsked; last != nil {
			from = last.start
		}
	}
	return min(from, seen[i].at), max(from, seen[i].at)
}

// zoneTerm rises by one when a zone is moved, and leaps in a takeover or a rebuild.
func zoneTerm(m record.Multiplier) uint64 { return m.Epoch >> 32 }

// lastCrossed goes by the twin's watermarks, from before the last read that the lost owner answered.
// A publication was committed before it was seen, and travels in the log that they describe.
func (c *Checker) lastCrossed(seen []sighting) int {
	lost := seen[len(seen)-1].OwnerRegion
	r, alive := slices.Index(record.Regions[:], lost), record.Time(0)
	for i := len(seen) - 1; i >= 0 && r >= 0 && seen[i].OwnerRegion == lost; i-- {
		if last := seen[i].lastAsked; last != nil {
			alive = max(alive, last.start)
		}
		crossed := record.FromMS(c.shown[1-r][r].before(alive).value).Add(-c.setup.ClockSlack)
		if seen[i].at < crossed && c.timeline.throughout(seen[i].at, alive, clocksRight) {
			return i
		}
	}
	return -1
}

// checkSuccession compares two sightings of one line of publications.
func (c *Checker) checkSuccession(call *record.Call, earlier, later record.Multiplier) {
	rule := PriceStep
	if earlier.Epoch != later.Epoch {
		rule = PriceReset
	}
	from, unseen := hundredths(earlier.Multiplier), int64(min(later.Version-earlier.Version-1, ceilingPrice))
	between := c.moved(later.Cell, from, hundredths(later.Previous), earlier.PublishedMS, later.PublishedMS)
	follows := between <= maxStep*unseen && (unseen != 1 || from != hundredths(later.Previous))
	switch {
	case later.PublishedMS == 0:
		follows = earlier.PublishedMS == 0 || call.End.Sub(record.FromMS(earlier.PublishedMS)) > forgettable
	case earlier.PublishedMS == 0: // its version may be above that of the last publication, if that was forgotten
		follows = between <= maxStep*unseen
	case later.Version <= earlier.Version:
		follows = later.Version == earlier.Version && valueOf(later) == valueOf(earlier)
	default:
		spans := (later.PublishedMS-earlier.PublishedMS)/paceSpan + 1
		moved := between + c.moveOf(later)
		if later.PublishedMS <= earlier.PublishedMS || moved > maxStep*spans {
			c.blame(call, PriceRate, "%+v came %d ms after %+v", later, later.PublishedMS-earlier.PublishedMS, earlier)
		}
	}
	if !follows {
		c.blame(call, rule, "%+v can't follow %+v", later, earlier)
	}
}

func (c *Checker) moveOf(m record.Multiplier) int64 {
	return c.moved(m.Cell, hundredths(m.Previous), hundredths(m.Multiplier), m.PublishedMS, m.PublishedMS)
}

// checkPace adds up the least that a cell can have moved in the span that ends with seen[i].
func (c *Checker) checkPace(call *record.Call, seen []sighting, i int) {
	last, first := seen[i].Multiplier, seen[i].Multiplier
	moved := c.moveOf(last)
	for i = c.ancestor(seen, i); i >= 0 && seen[i].PublishedMS != 0 && last.PublishedMS-seen[i].PublishedMS < paceSpan; i = c.ancestor(seen, i) {
		if earlier := seen[i].Multiplier; earlier.Version < first.Version { // not the same one under an earlier epoch
			moved, first = moved+c.moveOf(earlier)+c.moved(last.Cell, hundredths(earlier.Multiplier), hundredths(first.Previous), earlier.PublishedMS, first.PublishedMS), earlier
		}
	}
	if count := last.Version - first.Version + 1; count > maxPublications || count > 1 && moved > maxStep {
		c.blame(call, PriceRate, "%d publications moved by %d hundredths in %d ms, from %+v to %+v", count, moved, last.PublishedMS-first.PublishedMS, first, last)
	}
}
