package lease

import (
	"maps"
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
)

// A handover is final only when both logs have committed it. Until then a new life of either log, or a rebuild, can renew
// the zone under its old owner, above the handover's term. So the giver remembers each handover until the tables are level,
// and repeats one that a renewal has undone. A repeat is an ordinary handover, so it needs no rule of its own for terms.

// moves has, for each zone or zone.AllOf whose handover is not final, the floor at which that handover began.
type moves map[event.Cell]zone.Term

func decodeMoves(list []*leasepb.Move) moves {
	m := moves{}
	for _, move := range list {
		m[event.Cell(move.Zone)] = zone.Term(move.Floor)
	}
	return m
}

func (m moves) encode() (list []*leasepb.Move) {
	for _, z := range slices.Sorted(maps.Keys(m)) {
		list = append(list, &leasepb.Move{Zone: uint64(z), Floor: uint32(m[z])})
	}
	return list
}

// RepeatMoves adds to a change the handovers that a renewal has undone. The tables must be level.
// New homes come first, since they may call a handover off.
func (t *Table) RepeatMoves(c *leasepb.Change) {
	if len(t.moves) == 0 || len(t.leaving) > 0 || c.Rehomed != nil {
		return
	}
	for _, z := range slices.Sorted(maps.Keys(t.moves)) {
		if t.moves[z] < t.floor && t.Keeps(z) {
			c.HandOver = append(c.HandOver, uint64(z))
		}
	}
}

// movedAway reports whether a handover lacks only the twin's commit.
func (t *Table) movedAway() bool {
	for z := range t.moves {
		if !t.Keeps(z) {
			return true
		}
	}
	return false
}

// settleMoves forgets the handovers that the twin has committed. Every renewal follows a rise
// of the floor, so a zone that is back under the same floor was handed back by the twin.
func (t *Table) settleMoves(level bool) {
	maps.DeleteFunc(t.moves, func(z event.Cell, floor zone.Term) bool {
		if t.Keeps(z) {
			return floor == t.floor && len(t.leaving) == 0
		}
		return level
	})
}
