package board

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"unsafe"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/state/window/arena"
)

// table holds entries in the order in which they were added, and finds them by cell.
//
// A map would take three cache misses for each quote, one after another, and cost more
// than all the rest of pricing. Here the misses of many quotes can be taken together.
type table[E entry | ringEntry] struct {
	entries []E
	// index has open addressing, and is at most half full. An element's low bits, as many
	// as number the elements, are one more than a place in entries. The rest are of the cell's hash.
	index []uint32
}

// cellOf relies on every kind of entry beginning with its cell. A method would not be inlined.
func cellOf[E any](e *E) *event.Cell { return (*event.Cell)(unsafe.Pointer(e)) }

// scatter decides only where things lie in an index. It is random so that a sender can't aim cells at one place.
var scatter = rand.Uint64() | 1

func hashOf(cell event.Cell) uint32 {
	x := uint64(cell) * 0x9e3779b97f4a7c15
	return uint32((x ^ x>>32) * scatter >> 32)
}

// probe returns the element of the index that a cell has, or the empty one where it belongs.
func (t *table[E]) probe(cell event.Cell) (element *uint32, e *E) {
	hash, mask := hashOf(cell), uint32(len(t.index)-1)
	for i := hash; ; i++ {
		if element = &t.index[i&mask]; *element == 0 {
			return element, nil
		}
		if (*element^hash)&^mask == 0 && *cellOf(&t.entries[*element&mask-1]) == cell {
			return element, &t.entries[*element&mask-1]
		}
	}
}

// find returns a cell's entry, or nil.
func (t *table[E]) find(cell event.Cell) (e *E) {
	if len(t.entries) > 0 {
		_, e = t.probe(cell)
	}
	return e
}

// claim returns a cell's entry, which is blank if it had none.
func (t *table[E]) claim(cell event.Cell) *E {
	if 2*(len(t.entries)+1) > len(t.index) {
		t.reindex(len(t.entries) + 1)
	}
	element, e := t.probe(cell)
	if e == nil {
		t.entries = append(t.entries, *new(E))
		e = &t.entries[len(t.entries)-1]
		*cellOf(e) = cell
		*element = t.elementFor(len(t.entries) - 1)
	}
	return e
}

func (t *table[E]) elementFor(i int) uint32 {
	return hashOf(*cellOf(&t.entries[i]))&^uint32(len(t.index)-1) | uint32(i+1)
}

// reserve makes room for n more entries, and for the few that are likely to follow.
func (t *table[E]) reserve(n int) {
	if n > 0 {
		t.entries = slices.Grow(t.entries, n+n/8)
		t.reindex(len(t.entries) + n)
	}
}

// reindex makes an index that has room for n entries.
func (t *table[E]) reindex(n int) {
	t.index = make([]uint32, 2<<bits.Len(uint(n)))
	for i := range t.entries {
		element, _ := t.probe(*cellOf(&t.entries[i]))
		*element = t.elementFor(i)
	}
}

func (t *table[E]) drop(unwanted func(*E) bool) {
	kept := t.entries[:0]
	for i := range t.entries {
		if !unwanted(&t.entries[i]) {
			kept = append(kept, t.entries[i])
		}
	}
	if len(kept) < len(t.entries) {
		if t.entries = kept; len(kept) < cap(kept)/2 {
			t.entries = append([]E(nil), kept...)
		}
		t.reindex(len(kept))
	}
}

// prefetchCells is how many cells' misses are taken together.
const prefetchCells = 128

// Prefetch starts loading the entries of n cells, which makes a look at each much cheaper.
func (t *table[E]) Prefetch(n int, cell func(i int) event.Cell) {
	if n == 0 || len(t.entries) == 0 { // before the arrays are cleared
		return
	}
	var hashes [prefetchCells]uint32
	var lines [2 * prefetchCells]unsafe.Pointer
	mask := uint32(len(t.index) - 1)
	for from := 0; from < n; from += prefetchCells {
		hashes := hashes[:min(n-from, prefetchCells)]
		for i := range hashes {
			hashes[i] = hashOf(cell(from + i))
			lines[i] = unsafe.Pointer(&t.index[hashes[i]&mask])
		}
		arena.Prefetch(lines[:len(hashes)])
		for i, hash := range hashes {
			at := hash
			for t.index[at&mask] != 0 && (t.index[at&mask]^hash)&^mask != 0 {
				at++
			}
			e := &t.entries[max(t.index[at&mask]&mask, 1)-1]
			lines[2*i], lines[2*i+1] = unsafe.Pointer(e), unsafe.Add(unsafe.Pointer(e), unsafe.Sizeof(*e)-1)
		}
		arena.Prefetch(lines[:2*len(hashes)])
	}
}

func (t *table[E]) memoryBytes() int64 {
	return int64(cap(t.entries))*int64(unsafe.Sizeof(*new(E))) + 4*int64(len(t.index))
}
