package history

import (
	"maps"
	"slices"
	"sync"

	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/state/window"
)

// basisIndex is shared by a History's Views. It has what each stored segment names, as of the last call of Bases.
type basisIndex struct {
	mu      sync.Mutex
	byPiece map[window.PieceID][]board.Basis
}

// Bases adds to a set the policy and cap of every publication. It reads only the segments that no View has read before.
func (v View) Bases(set map[board.Basis]bool) (err error) {
	v.bases.mu.Lock()
	defer v.bases.mu.Unlock()
	byPiece := map[window.PieceID][]board.Basis{}
	for _, s := range slices.Concat(v.segments, v.returned) {
		bases, known := v.bases.byPiece[s.ID]
		if !known || s.data != nil {
			if bases, err = v.basesIn(&s); err != nil {
				return err
			}
		}
		if s.data == nil { // otherwise it has no ID yet
			byPiece[s.ID] = bases
		}
		for _, basis := range bases {
			set[basis] = true
		}
	}
	v.bases.byPiece = byPiece
	var steps []*leasepb.Step
	for _, u := range v.unsaved {
		steps = append(steps, u.Step)
	}
	return eachInSteps(steps, anyCell, func(r *Record) { set[r.Basis] = true })
}

// basesIn needs only the index of a segment that has been rewritten.
func (v View) basesIn(s *segment) ([]board.Basis, error) {
	set := map[board.Basis]bool{}
	if s.level == 0 || s.data != nil {
		err := s.each(v.disk, anyCell, func(r *Record) { set[r.Basis] = true })
		return slices.Collect(maps.Keys(set)), err
	}
	index, _, err := s.readIndex(v.disk.Piece(s.ID))
	if err != nil {
		return nil, err
	}
	origins, err := unpackOrigins(index)
	for _, o := range origins {
		set[o.Basis] = true
	}
	return slices.Collect(maps.Keys(set)), err
}
