package window

import (
	"math/bits"
	"math/rand/v2"
	"unsafe"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/state/window/arena"
	"github.com/twinsurge/twinsurge/internal/state/window/piece"
	"github.com/twinsurge/twinsurge/internal/state/window/roster"
)

// Slot numbers a cell that is in memory. Slots are small and dense, so that
// everything else about a cell can be kept in arrays. None is zero. A slot is
// used again once its cell has been idle for longer than any window.
type Slot = roster.Slot

const slotBits = 26

// The two sets of actors.
const (
	drivers = iota
	riders
)

// cellState is what a price depends on. Distinct actors need no more than 32 bits, as each has a place in memory.
type cellState struct {
	distinct [piece.Roles][len(Lengths)]uint32 // in the windows that end with the present second
	cell     event.Cell
}

// aside is what few of a cell's events touch.
type aside struct {
	fares   [len(Lengths)]uint64 // in the windows that end with the present second
	cut     uint32               // the number of a cut that covers its events, unless it is in cellTable.touched
	partial bool                 // its totals lack those in the base piece
}

// indexEntry is all of a cell that a usual event touches. A cache line holds two.
type indexEntry struct {
	cell   event.Cell
	slot   Slot
	latest uint32                 // no tally or sighting of this cell is later
	taken  [2][event.Kinds]uint16 // the low part of each region's totals
}

// cellTable holds the cells that are in memory.
type cellTable struct {
	index   arena.Array[indexEntry] // open addressing, at most half full
	states  arena.Array[cellState]
	offsets [len(Lengths)]arena.Array[int32] // by place: see sums.go
	asides  arena.Array[aside]
	rests   arena.Array[restOfTotals]
	echoes  arena.Array[lowCounts] // as far as the last slot that has any
	excess  map[Slot]*piece.Totals // what the rests have no room for
	// ids is on the heap because a Cut reads it without the lock. That is safe,
	// as a slot is not freed while an unsaved event names it.
	ids     []event.Cell
	free    []Slot
	used    slotSet
	touched slotSet // with events since a Cut last made a base
	changed slotSet // which are new, or whose distinct counts moved, since Changed last ran
}

// scatter decides only where things lie in hash tables, never a result or a
// size. It is random so that a sender can't aim ids at one place.
var scatter = rand.Uint64() | 1

// spread is a bijection whose high bits depend on all of x.
func spread(x uint64) uint64 {
	x *= 0x9e3779b97f4a7c15
	return (x ^ x>>32) * 0xd6e8feb86659fd93
}

// place maps a hash to one of n places.
func place(hash uint64, n uint32) uint32 {
	return uint32((hash ^ hash>>32) * scatter >> 32 * uint64(n) >> 32)
}

func (t *cellTable) state(s Slot) *cellState { return t.states.At(uint32(s)) }

func (t *cellTable) aside(s Slot) *aside { return t.asides.At(uint32(s)) }

// fetch starts loading all of a cell.
func (t *cellTable) fetch(s Slot) {
	place := uint32(s) * event.Kinds
	rest := t.rests.At(uint32(s))
	lines := [...]unsafe.Pointer{unsafe.Pointer(rest), rest.address(event.West, fareField), unsafe.Pointer(t.state(s)), unsafe.Pointer(t.aside(s)),
		unsafe.Pointer(t.offsets[0].At(place)), unsafe.Pointer(t.offsets[1].At(place)), unsafe.Pointer(t.offsets[2].At(place))}
	arena.Prefetch(lines[:])
}

// reserve makes the index large enough for so many cells.
func (t *cellTable) reserve(cells int) { t.reindex(uint32(cells)) }

// warm starts loading the way to every cell.
func (t *cellTable) warm() {
	t.index.Warm()
	t.states.Warm()
	arena.PrefetchAll(t.changed)
}

// home returns where in the index the search for a cell starts.
func (t *cellTable) home(cell event.Cell) uint32 { return homeIn(cell, t.index.Len()) }

// homeIn returns the first entry of a cache line.
func homeIn(cell event.Cell, entries uint32) uint32 {
	x := uint64(cell) * scatter
	return uint32((x^x>>32)*0x9e3779b97f4a7c15>>32*uint64(entries)>>32) &^ 1
}

// probe returns the cell's entry, or the empty one where it belongs.
func (t *cellTable) probe(cell event.Cell) *indexEntry {
	for i, n := t.home(cell), t.index.Len(); ; i++ {
		if i == n {
			i = 0
		}
		if e := t.index.At(i); e.cell == cell || e.slot == 0 {
			return e
		}
	}
}

// favour moves an entry into its home line if one there has been idle for longer, so that busy cells are there, whichever came first.
func (t *cellTable) favour(cell event.Cell) {
	pair := (*[2]indexEntry)(unsafe.Pointer(t.index.At(t.home(cell))))
	e, idler := t.probe(cell), &pair[oneIf[int](pair[1].latest < pair[0].latest)]
	if e.latest > idler.latest && e != &pair[0] && e != &pair[1] {
		*e, *idler = *idler, *e // both are still within their searches, as no entry between them is empty
	}
}

func (t *cellTable) entry(s Slot) *indexEntry { return t.probe(t.state(s).cell) }

// find returns a cell's slot, or zero.
func (t *cellTable) find(cell event.Cell) Slot {
	if t.index.Len() == 0 {
		return 0
	}
	return t.probe(cell).slot
}

// add gives a slot to a cell that has none.
func (t *cellTable) add(cell event.Cell) Slot {
	if len(t.free) == 0 {
		t.extend()
	}
	s := t.free[len(t.free)-1]
	t.free, t.ids[s] = t.free[:len(t.free)-1], cell
	t.used.add(s)
	t.changed.add(s) // a watcher releases no slot that it has never seen
	t.state(s).cell = cell
	if 2*t.count() > t.index.Len() {
		t.reindex(t.count() + t.count()/4)
	}
	*t.probe(cell) = indexEntry{cell: cell, slot: s}
	return s
}

func (t *cellTable) count() uint32 { return uint32(max(len(t.ids)-1-len(t.free), 0)) }

func (t *cellTable) extend() {
	if len(t.ids) == 0 {
		t.ids = append(t.ids, 0)
	}
	if len(t.ids) == 1<<slotBits {
		panic("one range holds 67 million active cells: the cluster needs more ranges")
	}
	t.free, t.ids = append(t.free, Slot(len(t.ids))), append(t.ids, 0)
	t.states.Grow(uint32(len(t.ids)))
	t.rests.Grow(uint32(len(t.ids)))
	t.asides.Grow(uint32(len(t.ids)))
	for w := range t.offsets {
		t.offsets[w].Grow(uint32(len(t.ids)) * event.Kinds)
	}
	t.used.grow(len(t.ids))
	t.changed.grow(len(t.ids))
	t.touched.grow(len(t.ids))
}

// reindex makes the index anew for so many cells, with the entries whose slots are in use.
func (t *cellTable) reindex(cells uint32) {
	old := t.index
	defer old.Free()
	t.index = arena.Array[indexEntry]{}
	t.index.Grow(2*cells + cells/4 + 1)
	for page := range old.Pages() {
		for _, e := range page {
			if t.used.has(e.slot) {
				*t.probe(e.cell) = e
			}
		}
	}
}

// evict forgets the cells that pass the test.
func (t *cellTable) evict(test func(Slot) bool) {
	before := len(t.free)
	t.used.each(func(s Slot) {
		if test(s) {
			*t.state(s), *t.aside(s) = cellState{}, aside{}
			t.clearTotals(s)
			for w := range t.offsets {
				clear(t.offsets[w].Run(uint32(s) * event.Kinds)[:event.Kinds])
			}
			t.used.remove(s)
			t.changed.remove(s)
			t.free = append(t.free, s)
		}
	})
	if len(t.free) > before {
		t.reindex(t.count())
	}
}

func (t *cellTable) bytes() int64 {
	return t.index.Bytes() + t.asides.Bytes() + int64(len(t.offsets))*t.offsets[0].Bytes() + t.states.Bytes() + t.rests.Bytes() + t.echoes.Bytes() +
		int64(len(t.excess))*int64(unsafe.Sizeof(flatTotals{})) + int64(8*cap(t.ids)+4*cap(t.free))
}

func (t *cellTable) close() {
	t.index.Free()
	t.states.Free()
	t.rests.Free()
	t.echoes.Free()
	t.asides.Free()
	for w := range t.offsets {
		t.offsets[w].Free()
	}
}

// slotSet is a bitmap of slots.
type slotSet []uint64

func (set *slotSet) grow(slots int) {
	for 64*len(*set) < slots {
		*set = append(*set, 0)
	}
}

func (set slotSet) add(s Slot)    { set[s/64] |= 1 << (s % 64) }
func (set slotSet) remove(s Slot) { set[s/64] &^= 1 << (s % 64) }

func (set slotSet) has(s Slot) bool { return set[s/64]>>(s%64)&1 != 0 }

func (set slotSet) addIf(s Slot, condition bool) { set[s/64] |= oneIf[uint64](condition) << (s % 64) }

// each calls fn with the members, in order. fn may remove the one it is given.
func (set slotSet) each(fn func(Slot)) {
	for i, word := range set {
		for ; word != 0; word &= word - 1 {
			fn(Slot(64*i + bits.TrailingZeros64(word)))
		}
	}
}
