package window

import (
	"math/bits"
	"math/rand/v2"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/state/window/arena"
	"github.com/twinsurge/twinsurge/internal/state/window/piece"
)

// Slot numbers a cell that is in memory. Slots are small and dense, so that
// everything else about a cell can be kept in arrays. None is zero. A slot is
// used again once its cell has been idle for longer than any window.
type Slot uint32

const slotBits = 26

// The two sets of actors.
const (
	drivers = iota
	riders
)

// lowSums is one window of one cell, less what is in live.carries. Distinct actors
// need no more than 32 bits, as each has a place in memory.
type lowSums struct {
	counts   [event.Kinds]uint32
	distinct [piece.Roles]uint32
	fare     uint64
}

// cellState is all that a usual event touches: two cache lines.
type cellState struct {
	taken   [2][event.Kinds]uint16 // the low part of each region's totals
	latest  uint32                 // no tally or sighting of this cell is later
	cut     uint32                 // the number of the cut that covers its last event
	partial bool                   // its totals lack those in the base piece
	_       [7]byte
	windows [len(Lengths)]lowSums // ending with the present second
}

// wideTotals is the rest of a cell's totals.
type wideTotals struct {
	piece.Totals
	_ [8]byte
}

type indexEntry struct {
	cell event.Cell
	slot Slot
	_    [4]byte
}

// cellTable holds the cells that are in memory.
type cellTable struct {
	index    arena.Array[indexEntry] // open addressing, at most half full
	rebuilds int                     // of the index
	states   arena.Array[cellState]
	wide     arena.Array[wideTotals]
	// ids is on the heap because a Cut reads it without the lock. That is safe,
	// as a slot is not freed while an unsaved event names it.
	ids     []event.Cell
	free    []Slot
	used    slotSet
	changed slotSet // whose distinct counts moved since Changed last ran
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

// warm starts loading the way to every cell.
func (t *cellTable) warm() {
	t.index.Warm()
	t.states.Warm()
	t.wide.Warm()
	arena.PrefetchAll(t.changed)
}

// home returns where in the index the search for a cell starts.
func (t *cellTable) home(cell event.Cell) uint32 { return place(spread(uint64(cell)), t.index.Len()) }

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
	if 2*t.count() > t.index.Len() {
		t.reindex()
	} else {
		*t.probe(cell) = indexEntry{cell: cell, slot: s}
	}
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
	t.wide.Grow(uint32(len(t.ids)))
	t.used.grow(len(t.ids))
	t.changed.grow(len(t.ids))
}

func (t *cellTable) reindex() {
	t.rebuilds++
	t.index.Free()
	t.index.Grow(4*t.count() + 1)
	t.used.each(func(s Slot) { *t.probe(t.ids[s]) = indexEntry{cell: t.ids[s], slot: s} })
}

// evict forgets the cells that pass the test.
func (t *cellTable) evict(test func(Slot) bool) {
	before := len(t.free)
	t.used.each(func(s Slot) {
		if test(s) {
			*t.state(s), *t.wide.At(uint32(s)) = cellState{}, wideTotals{}
			t.used.remove(s)
			t.changed.remove(s)
			t.free = append(t.free, s)
		}
	})
	if len(t.free) > before {
		t.reindex()
	}
}

// totals returns the part of a cell's totals that is in memory.
func (t *cellTable) totals(s Slot) piece.Totals {
	totals := t.wide.At(uint32(s)).Totals
	for region, counts := range t.state(s).taken {
		for kind, n := range counts {
			totals[region][kind] += uint64(n)
		}
	}
	return totals
}

func (t *cellTable) bytes() int64 {
	return t.index.Bytes() + t.states.Bytes() + t.wide.Bytes() + int64(8*cap(t.ids)+4*cap(t.free))
}

func (t *cellTable) close() {
	t.index.Free()
	t.states.Free()
	t.wide.Free()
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
