package board

import (
	"maps"
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
)

// A takeover overrules the publications that it missed, but the history lists them with the rest. If a cell
// then needs no further step, they would be the last word on it. So a Board notes the latest such quote of
// each cell, whether a claim wipes it or it comes after the claim, until the cell's owner has followed it.

// Contradicted returns, in order, the cells whose latest publication is overruled, and has another value than the one in force.
func (b *Board) Contradicted() []event.Cell {
	if len(b.overruled) == 0 {
		return nil
	}
	return slices.Sorted(maps.Keys(b.overruled))
}

// yielding returns the quotes that a claim replaces.
func (b *Board) yielding(s *Step) (quotes []numbers) {
	for i := range b.entries {
		if e := &b.entries[i]; b.Yields(e.Cell.Zone(), s) {
			quotes = append(quotes, e.numbers)
		}
	}
	return quotes
}

func (b *Board) overruleAll(quotes []numbers) {
	for _, q := range quotes {
		b.overrule(q)
	}
}

// Returned takes a publication that was lost, and has now joined the history.
func (b *Board) Returned(q *Quote) {
	if q.Published > b.overruled[q.Cell].Published {
		b.overrule(q.numbers)
	}
}

func (b *Board) overrule(q numbers) {
	switch inForce := b.Quote(q.Cell); {
	case q.Published <= inForce.Published:
	case q.Value == inForce.Value:
		delete(b.overruled, q.Cell)
	default:
		b.noteOverruled(q)
	}
}

func (b *Board) noteOverruled(q numbers) {
	if b.overruled == nil {
		b.overruled = map[event.Cell]numbers{}
	}
	b.overruled[q.Cell] = q
}

// settle follows a quote that has come into force.
func (b *Board) settle(q *Dated) {
	if len(b.overruled) > 0 && q.Published >= b.overruled[q.Cell].Published {
		delete(b.overruled, q.Cell)
	}
}

func (b *Board) listOverruled() (list []Dated) {
	for _, cell := range b.Contradicted() {
		list = append(list, Dated{Quote: Quote{numbers: b.overruled[cell]}})
	}
	return list
}
