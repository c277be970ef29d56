package client

import (
	"sync"

	"github.com/twinsurge/twinsurge/internal/event"
)

// stamp orders a cell's multipliers.
type stamp struct{ epoch, version uint64 }

func (s stamp) below(t stamp) bool {
	return s.epoch < t.epoch || s.epoch == t.epoch && s.version < t.version
}

type channel bool

const fromRead, fromStream channel = false, true

type verdict int

const (
	admitted verdict = iota
	outdated
	unsure // only a read can tell
)

// versions remembers the highest stamp seen for each cell, in bounded memory.
//
// Forgetting a cell must not let it go back. Within an epoch the cluster keeps
// reads in order, so a read can be believed, and a stream, which may trail,
// is checked by a read. Across epochs a forced takeover can break the order,
// so the epoch is kept: all cells of one zone and range have the same, and
// there are only so many of those.
type versions struct {
	perGeneration int
	stripes       [64]stripe
}

type stripe struct {
	mu            sync.Mutex
	recent, older map[Cell]stamp
	forgotten     map[ownership]uint64 // the highest epoch among the cells dropped
}

type ownership struct {
	zone Cell
	r    event.Range
}

func newVersions(cells int) *versions {
	v := &versions{}
	v.perGeneration = max(1, cells/2/len(v.stripes))
	for i := range v.stripes {
		v.stripes[i] = stripe{recent: map[Cell]stamp{}, older: map[Cell]stamp{}, forgotten: map[ownership]uint64{}}
	}
	return v
}

func (v *versions) admit(cell Cell, p event.Partitioner, next stamp, via channel) verdict {
	s := &v.stripes[cell.Bucket(len(v.stripes))]
	s.mu.Lock()
	defer s.mu.Unlock()
	last, known := s.recent[cell]
	if known && last == next {
		return admitted
	} else if !known {
		last, known = s.older[cell]
	}
	if !known {
		epoch, forgot := s.forgotten[ownership{cell.Zone(), p.Range(cell)}]
		if forgot && via == fromStream && next.epoch <= epoch {
			return unsure
		}
		last.epoch = epoch
	}
	if next.below(last) {
		return outdated
	}
	if s.recent[cell] = next; len(s.recent) >= v.perGeneration {
		s.forgetOlder(p)
	}
	return admitted
}

// all yields the cells that are remembered. One may come twice.
func (v *versions) all(yield func(Cell, stamp) bool) {
	for i := range v.stripes {
		if !v.stripes[i].all(yield) {
			return
		}
	}
}

func (s *stripe) all(yield func(Cell, stamp) bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, generation := range [...]map[Cell]stamp{s.older, s.recent} {
		for cell, last := range generation {
			if !yield(cell, last) {
				return false
			}
		}
	}
	return true
}

func (s *stripe) forgetOlder(p event.Partitioner) {
	for cell, last := range s.older {
		if _, kept := s.recent[cell]; !kept {
			key := ownership{cell.Zone(), p.Range(cell)}
			s.forgotten[key] = max(s.forgotten[key], last.epoch)
		}
	}
	clear(s.older)
	s.recent, s.older = s.older, s.recent
}
