// Package arena hands out memory that the garbage collector doesn't see.
//
// The windows are gigabytes of pointer-free tables. On the Go heap they would
// take twice their size between collections, and each random access would miss
// the TLB as well as the cache. Here they lie in huge pages that all ranges
// share, cut into just two sizes so that nothing fragments.
//
// Memory must be freed exactly once, and never used after that.
package arena

import (
	"fmt"
	"math"
	"math/bits"
	"sync"
	"syscall"
	"unsafe"
)

const (
	blockBytes  = 1 << 10 // what a List grows by, and the unit of a ref
	pageShift   = 4
	pageBytes   = blockBytes << pageShift // what an Array grows by
	slabBytes   = 2 << 20                 // a huge page: it holds one size, and returns to the system whole
	regionBytes = 64 << 20                // mapped at once

	slabUnits   = slabBytes / blockBytes
	regionUnits = regionBytes / blockBytes
	// Up to this many times readySlabs are kept resident when empty, so that churn doesn't fault.
	spareFactor = 4
)

// ref is an address in units of blockBytes. Unlike a pointer, a slice of them
// costs the collector nothing.
type ref uint32

// regions is written under the heap's lock, before any ref into it exists.
var regions [1 << 32 / regionUnits]unsafe.Pointer

func (r ref) pointer() unsafe.Pointer {
	return unsafe.Add(regions[r/regionUnits], uintptr(r%regionUnits)*blockBytes)
}

// slab is cut into parts of one size. They are handed out lowest first, so
// that parts taken together lie together.
type slab struct {
	start ref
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
	blocks = pool{}
	pages  = pool{shift: pageShift}

	heap struct {
		sync.Mutex
		slabs           []*slab
		spare, released []*slab
		preparing       bool
	}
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

func (p *pool) free(refs []ref) {
	if len(refs) == 0 {
		return
	}
	heap.Lock()
	defer heap.Unlock()
	for _, r := range refs {
		s := heap.slabs[r/slabUnits]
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
	s.place = len(p.open)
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

// readySlabs is how many empty slabs are made resident ahead of need. A node
// with large windows also takes and frees them faster, above all in a drain.
func readySlabs() int { return 4 + (len(heap.slabs)-len(heap.released))/128 }

func emptySlab() *slab {
	if len(heap.spare) <= readySlabs() && !heap.preparing {
		heap.preparing = true
		go prepareSlabs()
	}
	if len(heap.spare) > 0 {
		return pop(&heap.spare)
	}
	return absentSlab()
}

// prepareSlabs takes the page faults that a range would otherwise take with its
// lock held. In a virtual machine, one on a huge page can last milliseconds, and
// far longer if the system must first evict files to find one.
func prepareSlabs() {
	heap.Lock()
	defer heap.Unlock()
	for len(heap.spare) < readySlabs() {
		s := absentSlab()
		heap.Unlock()
		populate(s.bytes())
		heap.Lock()
		heap.spare = append(heap.spare, s)
	}
	heap.preparing = false
}

func (s *slab) bytes() []byte { return unsafe.Slice((*byte)(s.start.pointer()), slabBytes) }

// absentSlab returns an empty slab that the system has yet to back.
func absentSlab() *slab {
	if len(heap.released) > 0 {
		return pop(&heap.released)
	}
	start := ref(len(heap.slabs) * slabUnits)
	if start%regionUnits == 0 {
		regions[start/regionUnits] = mapRegion()
	}
	s := &slab{start: start}
	heap.slabs = append(heap.slabs, s)
	return s
}

func retire(s *slab) {
	if len(heap.spare) < spareFactor*readySlabs() {
		heap.spare = append(heap.spare, s)
		return
	}
	release(s.bytes())
	heap.released = append(heap.released, s)
}

// mapRegion returns a region that starts on a huge page. Like the Go heap, it
// stops the process when the system has no memory left.
func mapRegion() unsafe.Pointer {
	memory, err := syscall.Mmap(-1, 0, regionBytes+slabBytes,
		syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_PRIVATE|syscall.MAP_ANON)
	if err != nil {
		panic(fmt.Sprintf("out of memory for the windows: %v", err))
	}
	preferHugePages(memory)
	return unsafe.Pointer(&memory[-uintptr(unsafe.Pointer(&memory[0]))%slabBytes])
}
