package city

import (
	"cmp"
	"slices"
	"sort"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/event/grid"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
)

const (
	reversedWithin event.Millis    = 60_000
	concertPrice   rule.Hundredths = 300
)

// Change is a publication.
type Change struct {
	At       event.Millis
	From, To rule.Hundredths
}

func (c Change) rises() bool { return c.To > c.From }

// Prices has each cell's changes, the oldest first.
type Prices map[event.Cell][]Change

// At returns the price that was in force.
func (p Prices) At(cell event.Cell, t event.Millis) rule.Hundredths {
	if i := sort.Search(len(p[cell]), func(i int) bool { return p[cell][i].At > t }); i > 0 {
		return p[cell][i-1].To
	}
	return rule.Par
}

// Night is the span that is measured. Prices must go on for reversedWithin after it.
type Night struct{ From, Concert, To event.Millis }

func (n Night) holds(c Change) bool { return n.From <= c.At && c.At <= n.To }

// Quality says how good one policy's prices were.
type Quality struct {
	Policy string `json:"policy"`
	// The most that two neighbours differed by at any moment, and at any before the concert.
	LargestGap      float64 `json:"largest_gap"`
	LargestUsualGap float64 `json:"largest_gap_before_concert"`
	// A change is reversed if the price moves the other way within a minute.
	Changes  int     `json:"changes"`
	Reversed float64 `json:"reversed_share"`
	// How long the concert's cell took to reach 3.0, or -1 if it never did.
	ConcertS float64 `json:"concert_s"`
	// Of all cells as the concert begins. They show a policy that is smooth only because it never surges.
	Surging float64 `json:"surging_share"`
	Highest float64 `json:"highest_before_concert"`
}

// Measure looks at every publication.
func (c *City) Measure(p Prices, n Night) (q Quality) {
	var reversed, surging int
	for _, cell := range c.Cells {
		q.note(p, n, cell, n.From)
		for _, change := range p[cell] {
			if n.holds(change) {
				q.note(p, n, cell, change.At)
			}
		}
		all, some := p.count(cell, n)
		if q.Changes, reversed = q.Changes+all, reversed+some; p.At(cell, n.Concert) > rule.Par {
			surging++
		}
	}
	q.Reversed, q.Surging, q.ConcertS = float64(reversed)/float64(cmp.Or(q.Changes, 1)), float64(surging)/float64(len(c.Cells)), -1
	for t := n.To; t >= n.Concert; t -= 50 {
		if p.At(c.Venue, t) >= concertPrice {
			q.ConcertS = float64(t-n.Concert) / 1000
		}
	}
	return q
}

// note takes a cell's price at one moment, and its gaps to its neighbours.
func (q *Quality) note(p Prices, n Night, cell event.Cell, t event.Millis) {
	own, gap := p.At(cell, t), 0.0
	for neighbour := range grid.Neighbours(cell) {
		if _, inCity := p[neighbour]; inCity {
			theirs := p.At(neighbour, t)
			gap = max(gap, (max(own, theirs) - min(own, theirs)).Float())
		}
	}
	if q.LargestGap = max(q.LargestGap, gap); t < n.Concert {
		q.LargestUsualGap, q.Highest = max(q.LargestUsualGap, gap), max(q.Highest, own.Float())
	}
}

func (p Prices) count(cell event.Cell, n Night) (changes, reversed int) {
	for i, c := range p[cell] {
		if !n.holds(c) {
			continue
		}
		changes++
		if slices.ContainsFunc(p[cell][i+1:], func(l Change) bool { return l.rises() != c.rises() && l.At-c.At <= reversedWithin }) {
			reversed++
		}
	}
	return changes, reversed
}
