package arena

import (
	"fmt"
	"sync"
	"syscall"
	"time"
	"unsafe"
)

// spareFor is how long an empty slab stays resident at least. It outlasts a round
// of checkpoints, which frees what the next will take again.
const spareFor = 20 * time.Second

// heap holds the slabs, and its lock covers the pools too.
//
// Callers hold a range's lock, so memory comes from the system and goes back to it
// only in the background, with this lock let go. In a virtual machine either can take
// tens of milliseconds a slab, and longer if the system must first evict files.
var heap struct {
	sync.Mutex
	slabs           []*slab
	spare, released []*slab // empty: resident, and not
	unneeded        int     // the fewest that have been spare since the last shrink

	preparing, shrinking bool
}

// ResidentBytes returns how much of the system's memory all arenas hold. Go's collector knows nothing of it.
func ResidentBytes() int64 {
	heap.Lock()
	defer heap.Unlock()
	return int64(len(heap.slabs)-len(heap.released)) * slabBytes
}

// readySlabs is how many empty slabs are made resident ahead of need. A node
// with large windows also takes them faster, above all in a drain.
func readySlabs() int { return 4 + (len(heap.slabs)-len(heap.released))/64 }

func emptySlab() *slab {
	if len(heap.spare) <= readySlabs() && !heap.preparing {
		heap.preparing = true
		go prepareSlabs()
	}
	if len(heap.spare) == 0 {
		return absentSlab()
	}
	heap.unneeded = min(heap.unneeded, len(heap.spare)-1)
	return pop(&heap.spare)
}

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

func retire(s *slab) {
	heap.spare = append(heap.spare, s)
	shrinkLater()
}

func shrinkLater() {
	if len(heap.spare) > readySlabs() && !heap.shrinking {
		heap.shrinking, heap.unneeded = true, len(heap.spare)
		time.AfterFunc(spareFor, shrink)
	}
}

// shrink gives back the slabs that nobody has needed since it was planned.
func shrink() {
	heap.Lock()
	defer heap.Unlock()
	for heap.unneeded > readySlabs() {
		heap.unneeded--
		s := pop(&heap.spare)
		heap.Unlock()
		release(s.bytes())
		heap.Lock()
		heap.released = append(heap.released, s)
	}
	heap.shrinking = false
	shrinkLater()
}

// KeepSpare has the slabs that are empty stay resident through the next shrink. It is for a caller who knows that they will be needed again.
func KeepSpare() {
	heap.Lock()
	defer heap.Unlock()
	heap.unneeded = 0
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
