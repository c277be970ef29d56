// Package arena hands out memory that the garbage collector doesn't see.
//
// The windows are gigabytes of pointer-free tables. On the Go heap they would
// take twice their size between collections, and each random access would miss
// the TLB as well as the cache. Here they lie in huge pages that all ranges
// share, cut into just three sizes. What is soon freed lies apart from what lasts,
// so that a rush leaves no half-empty huge pages behind.
//
// Memory must be freed exactly once, and never used after that.
package arena

import (
	"math"
	"math/bits"
	"unsafe"
)

const (
	// BlockBytes is what a Shelf or a short List grows by, and the unit of a ref.
	BlockBytes  = 256
	stripeShift = 4
	stripeBytes = BlockBytes << stripeShift // what a long List grows by
	pageShift   = 6
	PageBytes   = BlockBytes << pageShift // what an Array grows by
	slabBytes   = 2 << 20                 // a huge page: it holds one size, and returns to the system whole
	regionBytes = 64 << 20                // mapped at once

	slabUnits   = slabBytes / BlockBytes
	regionUnits = regionBytes / BlockBytes
)

// ref is an address in units of BlockBytes. Unlike a pointer, a slice of them
// costs the collector nothing.
type ref uint32

// regions is written under the heap's lock, before any ref into it exists.
var regions [1 << 32 / regionUnits]unsafe.Pointer

func (r ref) pointer() unsafe.Pointer {
	return unsafe.Add(regions[r/regionUnits], uintptr(r%regionUnits)*BlockBytes)
}

// slab is cut into parts of one size. They are handed out lowest first, so
// that parts taken together lie together.
type slab struct {
	start ref
	pool  *pool
	taken [slabUnits / 64]uint64 // a bit for each part
	first int                    // no earlier word of taken has a zero
	used  int
	place int // in its pool's open list
}

// pool holds the slabs of one size that have room.
type pool struct {
	shift uint // a part is 1<<shift units
	open  []*slab
}

var (
	blocks, stripes = pool{}, pool{shift: stripeShift}
	pages, padPages = pool{shift: pageShift}, pool{shift: pageShift}
)

// take returns memory with any contents.
func (p *pool) take() ref {
	heap.Lock()
	defer heap.Unlock()
	if len(p.open) == 0 {
		p.add(emptySlab())
	}
	s := p.open[len(p.open)-1]
	for s.taken[s.first] == math.MaxUint64 {
		s.first++
	}
	bit := bits.TrailingZeros64(^s.taken[s.first])
	s.taken[s.first] |= 1 << bit
	if s.used++; p.full(s) {
		p.remove(s)
	}
	return s.start + ref(64*s.first+bit)<<p.shift
}

func free(refs []ref) {
	if len(refs) == 0 {
		return
	}
	heap.Lock()
	defer heap.Unlock()
	for _, r := range refs {
		s := heap.slabs[r/slabUnits]
		p := s.pool
		if p.full(s) {
			p.add(s)
		}
		part := int(r-s.start) >> p.shift
		s.taken[part/64] &^= 1 << (part % 64)
		s.first = min(s.first, part/64)
		if s.used--; s.used == 0 {
			p.remove(s)
			retire(s)
		}
	}
}

func (p *pool) full(s *slab) bool { return s.used<<p.shift == slabUnits }

func (p *pool) add(s *slab) {
	s.pool, s.place = p, len(p.open)
	p.open = append(p.open, s)
}

func (p *pool) remove(s *slab) {
	last := pop(&p.open)
	if last != s {
		p.open[s.place], last.place = last, s.place
	}
}

func pop(slabs *[]*slab) *slab {
	s := (*slabs)[len(*slabs)-1]
	*slabs = (*slabs)[:len(*slabs)-1]
	return s
}
