// Package board holds the prices that the log has committed for a range, and their stored form.
package board

import (
	"maps"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/settings"
)

// Board is each cell's latest quote in one range, from either region. Only
// committed steps change it, so whatever is read from it is durable. It is locked with its range.
//
// A region begins to publish a zone with a claim: a step that names the zone's new term and
// restates all its quotes. The claim replaces what a Board had of the zone, and quotes under an
// earlier term are ignored from then on. So the regions' steps may be interleaved in any way, and
// all four replicas of a range end with the same prices, even after a takeover that missed some.
type Board struct {
	cluster *settings.Cluster

	table[entry]
	receipts  receipts
	surging   *surging
	bases     []Basis       // few, so that an entry needs only a place in it
	places    map[Basis]int // in bases
	lastBasis int           // the last that was put

	// Rings is the caller's to keep up. It is here to be saved with the prices.
	Rings Rings
	// So is Kept: by region, the commit times of its last steps from before overrides, until its log has said whether it has them.
	Kept [2][]event.Millis

	zones   zone.Table // the terms that have been claimed
	spared  zone.Table // see quotesTerm
	claims  int
	last    [2]last         // by region
	vouched [2]event.Millis // see Step.Vouch; it is not saved
	floor   uint64          // above the version of every quote that was forgotten
	calmAt  event.Millis    // the latest date of a fall to par, which Surging shows before that date

	overruled map[event.Cell]numbers // see Contradicted

	followed [2]uint64 // by region
	labelled bool

	edition int
}

type entry struct {
	numbers
	basis   uint32
	receipt uint32 // its place in receipts
}

type last struct {
	commit event.Millis
	term   uint64
	node   string
	// inherited is the commit time of the last step under an earlier term. It is not saved, as no term outlives a load.
	inherited event.Millis
}

// New returns a Board on which no cell has published.
func New(cluster *settings.Cluster) *Board {
	return &Board{cluster: cluster, places: map[Basis]int{}}
}

// Quote returns a cell's latest quote. One that has none is at par, and its Published is zero.
func (b *Board) Quote(cell event.Cell) Quote {
	if e := b.find(cell); e != nil {
		return b.quote(e)
	}
	return Quote{numbers: numbers{Cell: cell, Version: b.floor, Value: rule.Par, Previous: rule.Par}}
}

func (b *Board) quote(e *entry) Quote { return Quote{e.numbers, b.bases[e.basis]} }

// Receipt returns that of a cell's latest quote.
func (b *Board) Receipt(cell event.Cell) rule.Receipt {
	if e := b.find(cell); e != nil {
		return b.receipts.at(e.receipt)
	}
	return ""
}

// All yields every quote, in an order that depends only on the steps.
func (b *Board) All(yield func(Quote) bool) {
	for i := 0; i < len(b.entries) && yield(b.quote(&b.entries[i])); i++ {
	}
}

// Len returns the number of quotes.
func (b *Board) Len() int { return len(b.entries) }

// Zones returns the terms that have been claimed.
func (b *Board) Zones() zone.Table { return b.zones }

// ZoneTerm returns a zone's term in Zones.
func (b *Board) ZoneTerm(z event.Cell) zone.Term { return b.zones.Term(z, b.cluster.Home(z)) }

// Claims counts the claims that have been applied.
func (b *Board) Claims() int { return b.claims }

// Term returns the range's term in a region's last step.
func (b *Board) Term(r event.Region) uint64 { return b.last[r].term }

// Commit returns the commit time of a region's last step.
func (b *Board) Commit(r event.Region) event.Millis { return b.last[r].commit }

// Inherited returns the commit time of a region's last step before a term, which must be the latest.
func (b *Board) Inherited(r event.Region, term uint64) event.Millis {
	if b.last[r].term == term {
		return b.last[r].inherited
	}
	return b.last[r].commit
}

// Has reports whether a region's steps have been applied up to a commit time.
func (b *Board) Has(r event.Region, commit event.Millis) bool { return commit <= b.last[r].commit }

// Apply takes a committed step that the Board doesn't have. Each region's must come in their own order.
func (b *Board) Apply(s *Step) {
	b.last[s.Region] = last{s.Commit, s.Term, s.Node, b.Inherited(s.Region, s.Term)}
	s.Vouch(&b.vouched)
	b.follow(s)
	if s.Claims() || len(s.Carried) > 0 {
		b.edition++
	}
	if s.Claims() {
		defer b.overruleAll(b.yielding(s))
		b.surging = nil
		b.forget(func(e *entry) bool { return b.Yields(e.Cell.Zone(), s) })
		b.raiseTerms(s)
	}
	var z event.Cell
	var term zone.Term
	for _, list := range [][]Dated{s.Carried, s.Restated, s.Published} {
		b.Prefetch(len(list), func(i int) event.Cell { return list[i].Cell })
		for i := range list {
			q := &list[i]
			if q.Cell.Zone() != z {
				z, term = q.Cell.Zone(), b.quotesTerm(q.Cell.Zone())
			}
			if q.ZoneTerm >= term {
				b.put(q)
				b.settle(q)
			} else {
				b.overrule(q.numbers)
			}
		}
	}
	for i := range s.Reaffirmed {
		if q := &s.Reaffirmed[i]; q.ZoneTerm >= b.quotesTerm(q.Cell.Zone()) {
			delete(b.overruled, q.Cell)
		}
	}
}

// Yields reports whether a step's claim would replace the Board's quotes of a zone.
func (b *Board) Yields(z event.Cell, s *Step) bool {
	held, claimed := b.quotesTerm(z), s.Claim.Term(z, b.cluster.Home(z))
	return claimed.Owner() == s.Region && (claimed > held || claimed == held && s.Afresh)
}

func (b *Board) put(q *Dated) {
	if b.lastBasis >= len(b.bases) || b.bases[b.lastBasis] != q.Basis {
		b.lastBasis = b.placeOf(q.Basis)
	}
	e := b.claim(q.Cell)
	*e = entry{q.numbers, uint32(b.lastBasis), b.receipts.replace(e.receipt, q.Receipt)}
	b.noteChange(&q.Quote)
	if q.Value == rule.Par {
		b.calmAt = max(b.calmAt, q.Published)
	}
}

func (b *Board) placeOf(basis Basis) int {
	place, known := b.places[basis]
	if !known {
		place, b.bases = len(b.bases), append(b.bases, basis)
		b.places[basis] = place
	}
	return place
}

// Forget drops the quotes that have rested at par since before that time, and raises the version
// of every cell without one. No step that was made from this Board may still be on its way into the
// log, or it would bring a cell's version down again.
func (b *Board) Forget(before event.Millis) {
	maps.DeleteFunc(b.overruled, func(_ event.Cell, q numbers) bool { return q.Published < before })
	b.forget(func(e *entry) bool {
		rested := e.Value == rule.Par && e.Published < before
		if rested {
			b.floor, b.edition = max(b.floor, e.Version+1), b.edition+1
		}
		return rested
	})
}

func (b *Board) forget(unwanted func(*entry) bool) {
	b.drop(unwanted)
	b.receipts.compact(b.entries)
	if len(b.bases) > 1 {
		b.compactBases()
	}
}

// compactBases drops the bases that no quote has, which would otherwise grow by one with every policy.
func (b *Board) compactBases() {
	old, places := b.bases, make([]uint32, len(b.bases)) // each is one more than the new place, or zero
	b.bases = nil
	clear(b.places)
	for i := range b.entries {
		e := &b.entries[i]
		if places[e.basis] == 0 {
			places[e.basis] = uint32(b.placeOf(old[e.basis]) + 1)
		}
		e.basis = places[e.basis] - 1
	}
}

// MemoryBytes returns about how much memory it takes.
func (b *Board) MemoryBytes() int64 {
	return b.table.memoryBytes() + int64(cap(b.receipts)) + b.Rings.allMemoryBytes()
}
