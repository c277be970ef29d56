package board

import (
	"cmp"
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
)

// Price is a cell and its multiplier.
type Price struct {
	Cell  event.Cell
	Value rule.Hundredths
}

func byCell(a, b Price) int { return cmp.Compare(a.Cell, b.Cell) }

// surging indexes the cells above par. It exists only while areas are being read, and takes
// in the steps at the next read, so a step costs it an append for each publication.
type surging struct {
	sorted  []Price // by cell
	changes []Price // since sorted was made, the oldest first
}

// Surging returns the cells whose latest quote is above par, in order. The list is valid until the Board changes.
func (b *Board) Surging() []Price {
	if b.surging == nil {
		b.surging = new(surging)
		for i := range b.entries {
			if e := &b.entries[i]; e.Value > rule.Par {
				b.surging.sorted = append(b.surging.sorted, Price{e.Cell, e.Value})
			}
		}
		slices.SortFunc(b.surging.sorted, byCell)
	}
	b.surging.merge()
	return b.surging.sorted
}

// noteChange drops the index once making it afresh would be no dearer than catching up.
func (b *Board) noteChange(q *Quote) {
	if b.surging == nil {
		return
	}
	b.surging.changes = append(b.surging.changes, Price{q.Cell, q.Value})
	if len(b.surging.changes) > len(b.entries) {
		b.surging = nil
	}
}

func (s *surging) merge() {
	if len(s.changes) == 0 {
		return
	}
	slices.SortStableFunc(s.changes, byCell)
	merged, rest := make([]Price, 0, len(s.sorted)+len(s.changes)), s.sorted
	for i, change := range s.changes {
		if i+1 < len(s.changes) && s.changes[i+1].Cell == change.Cell {
			continue
		}
		at, known := slices.BinarySearchFunc(rest, change, byCell)
		merged = append(merged, rest[:at]...)
		if rest = rest[at:]; known {
			rest = rest[1:]
		}
		if change.Value > rule.Par {
			merged = append(merged, change)
		}
	}
	s.sorted = append(merged, rest...)
	s.changes = s.changes[:0]
}
