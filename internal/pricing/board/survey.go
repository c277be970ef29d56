package board

import (
	"cmp"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
)

// Query asks for the cells of an area that are priced above some multiplier.
type Query struct {
	Area    *event.Area
	Product event.Product
	Above   rule.Hundredths // at least par
	After   event.Cell      // only the cells past this one
	Highest bool            // ranks the cells by price, and not by cell alone
	Limit   int             // only so many of each range, by rank
}

// Compare orders two prices by the query's rank.
func (q *Query) Compare(a, b Price) int {
	if q.Highest && a.Value != b.Value {
		return cmp.Compare(b.Value, a.Value)
	}
	return byCell(a, b)
}

// Survey is one range's answer to a Query. It speaks for the zones that Zones gives to the region that made it,
// and says as much by the cells that it leaves out as by those that it lists. So it needs a confirmation even if it lists none.
type Survey struct {
	Term      uint64 // the range's; zero unless the node holds the lease
	Zones     zone.Table
	Watermark event.Millis // for the cells that are left out

	// Publications are as a read of each cell would give them. Unsettled cells may belong with them, and must be read by themselves.
	Publications []Publication
	Unsettled    []event.Cell
	// Last is zero unless Limit has cut the answer short. Nothing is then known of the prices that rank after it.
	Last Price

	// These are as in a Publication, for the cells that are left out.
	UnlessStep, NextStep uint64
	Until, DraftUntil    event.Millis
}

// ConfirmedBy is Publication.ConfirmedBy for the cells that a region's survey of an area leaves out.
func (s *Survey) ConfirmedBy(c *lease.Confirmed, id event.Range, area *event.Area, r event.Region) bool {
	return c.CoversArea(id, s.Term, area, s.Zones, r) && c.Within(s.Until) && c.Within(s.DraftUntil) && c.Lacks(id, s.UnlessStep) &&
		(!c.TimeInDoubt() || s.Until == 0 && c.Lacks(id, s.NextStep))
}

// Progress is a holder's word that, with its region's steps up to Commit, every price of the zones that Zones gives
// to that region was right for the inputs at Watermark. No step says so of a range whose prices stand still.
type Progress struct {
	Zones     zone.Table
	Commit    event.Millis
	Watermark event.Millis
}

// Excerpt is the committed surges of an area, at one place in the range's log.
type Excerpt struct {
	// Steps restates each region's, with the commit time, term and node of that region's last step.
	Steps [2]Step
	Zones zone.Table // the terms that had been claimed
	// Lead is how long after that place in the log the last of them comes into force, and so does the end of any surge that is left out.
	Lead event.Millis
}

// Excerpt copies an area's surges. read is how far the Board has been given the log.
func (b *Board) Excerpt(area *event.Area, product event.Product, read event.Millis) *Excerpt {
	x := &Excerpt{Zones: b.zones, Lead: min(max(b.calmAt-read, 0), LongestLead)}
	for r, l := range b.last {
		x.Steps[r] = Step{Region: event.Region(r), Node: l.node, Term: l.term, Commit: l.commit, Watermark: b.vouched[r], Whole: true}
	}
	surging := b.Surging()
	for i := range area.Among(len(surging), func(i int) event.Cell { return surging[i].Cell }) {
		if cell := surging[i].Cell; cell.Product() == product {
			q := Dated{Quote: b.Quote(cell), ZoneTerm: b.ZoneTerm(cell.Zone()), Receipt: b.Receipt(cell)}
			step := &x.Steps[q.ZoneTerm.Owner()]
			step.Restated = append(step.Restated, q)
			x.Lead = max(x.Lead, min(q.Published-read, LongestLead))
		}
	}
	return x
}
