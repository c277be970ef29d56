package window

import (
	"runtime"
	"sync"
	"unsafe"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/digest"
	"github.com/twinsurge/twinsurge/internal/state/window/arena"
)

// grace is how long a window can still be read after it has left the history,
// so that a read which a gateway accepted doesn't fail on its way here.
const grace = 60

// busyEvents in a second make a range busy.
const busyEvents = 4096

// Range is the state of one range's cells. It is not safe for concurrent use:
// the owner locks it. No method that is called under that lock touches the
// disk; those that need the disk return a function to run without the lock.
//
// Every event is kept twice. It is summed into the windows around the present,
// in memory, which serve nearly all reads. And it is in the record that serves
// any other read, and a restart: the stored pieces, then the unsaved log.
type Range struct {
	live    *live
	cleanup runtime.Cleanup // frees live if the owner never calls Close; hence the KeepAlives
	due     event.Second    // the present, which live reaches when it is next used
	pending []event.Event   // applied, and counted in live when it is next used
	applied int             // events since the present last moved
	readAt  event.Second    // the present at the last read
	closed  event.Second
	history event.Second
	floor   event.Second // earlier seconds may be gone from the record

	disk    Disk
	pieces  []stored // replaced, never changed, so that reads can keep it
	base    base
	cuts    uint32 // the number of the next Cut
	partial []Slot // cells whose totals lack those in the base

	loaded   digest.Sum
	recounts *RecountSpace

	swept    event.Second // the closed time when idle cells were last evicted
	mayEvict func(Slot) bool
}

// Spans are the lengths of time that a cluster chooses. A checkpoint must always be loaded with the same.
type Spans struct {
	History  event.Second // how long before the closed time a window may end
	PingLife event.Second // how long a ping shows a driver as free, at most the longest window; zero for never
}

func newRange(disk Disk, spans Spans) *Range {
	r := &Range{live: new(live), disk: disk, history: spans.History, cuts: 1, recounts: &RecountSpace{Each: 32 << 20}}
	if spans.PingLife > 0 {
		r.live.fleet = &fleet{life: spans.PingLife, origin: -near - spans.PingLife, parts: newFleetParts(1)}
	}
	r.cleanup = runtime.AddCleanup(r, (*live).close, r.live)
	return r
}

// Advance moves the present, which says what is kept ready in memory, and the
// closed time, which alone says what may be forgotten. Neither moves back.
//
// A quiet range leaves the work to the next call that needs it. A busy one does
// it now: all ranges come due together, and the first reads of each second would
// otherwise pay for every one of them.
func (r *Range) Advance(present, closed event.Second) {
	defer runtime.KeepAlive(r)
	if due := event.Second(storedSecond(present)); due > r.due {
		busy := r.applied >= busyEvents
		if r.due, r.applied = due, 0; busy {
			r.catchUp()
			r.live.tidy()
		}
	}
	r.closed = max(r.closed, event.Second(storedSecond(closed)))
	r.floor = max(r.floor, r.closed-r.history-grace-longest)
}

// Distinct is a cell's distinct drivers and riders in each of the windows.
type Distinct struct {
	Drivers, Riders [len(Lengths)]uint32
}

// Change is a cell's Distinct in the windows that end with the present second.
type Change struct {
	Slot Slot
	Cell event.Cell
	Distinct
}

// Changed passes fn, a few at a time and in order of slot, each cell that is new or whose
// Distinct may differ from what the last call reported. After Load that is
// every cell with any. The work follows the cells that changed.
func (r *Range) Changed(fn func([]Change)) {
	defer runtime.KeepAlive(r)
	r.catchUp()
	r.live.resettle()
	cells := &r.live.cells
	if f := r.live.fleet; f != nil && f.watched {
		f.noteChanges(cells)
	}
	r.passOnSignalChanges()
	space := changeSpaces.Get().(*[batchEvents]Change)
	defer changeSpaces.Put(space)
	changes := space[:0]
	cells.changed.each(func(slot Slot) {
		cells.changed.remove(slot)
		if changes = append(changes, Change{Slot: slot}); len(changes) == batchEvents {
			fn(cells.describe(changes))
			changes = changes[:0]
		}
	})
	if len(changes) > 0 {
		fn(cells.describe(changes))
	}
}

var changeSpaces = sync.Pool{New: func() any { return new([batchEvents]Change) }}

func (t *cellTable) describe(changes []Change) []Change {
	var lines [batchEvents]unsafe.Pointer
	for i := range changes {
		lines[i] = unsafe.Pointer(t.state(changes[i].Slot))
	}
	arena.Prefetch(lines[:len(changes)])
	for i := range changes {
		c, state := &changes[i], (*cellState)(lines[i])
		c.Cell, c.Drivers, c.Riders = state.cell, state.distinct[drivers], state.distinct[riders]
	}
	return changes
}

func (s *cellState) present() Distinct { return Distinct{s.distinct[drivers], s.distinct[riders]} }

// Distinct returns a cell's counts in the windows that end with the present
// second, and its slot, which is zero if it is not in memory.
func (r *Range) Distinct(cell event.Cell) (Distinct, Slot) {
	defer runtime.KeepAlive(r)
	r.serve()
	slot := r.live.cells.find(cell)
	if slot == 0 {
		return Distinct{}, 0
	}
	return r.live.cells.state(slot).present(), slot
}

// Repeat has the next call to Changed report a cell, changed or not.
func (r *Range) Repeat(slot Slot) { r.live.cells.changed.add(slot) }

// Watch starts Changed afresh, for a new reader that keeps something for each
// slot. From now on a slot is taken from its cell only if release, which then
// must forget it, returns true.
func (r *Range) Watch(release func(Slot) bool) {
	r.mayEvict = release
	copy(r.live.cells.changed, r.live.cells.used)
}

// Unwatch undoes Watch.
func (r *Range) Unwatch() {
	r.mayEvict, r.live.ridesWatched = nil, false
	r.WatchFreeDrivers(false)
	r.WatchSignals(0)
}

// Slot returns a cell's slot, or zero if it is not in memory.
func (r *Range) Slot(cell event.Cell) Slot {
	defer runtime.KeepAlive(r)
	return r.live.cells.find(cell)
}

// Admit returns a cell's slot, and gives it one if its events have yet to arrive.
func (r *Range) Admit(cell event.Cell) Slot {
	defer runtime.KeepAlive(r)
	slot := r.live.cells.find(cell)
	if slot == 0 {
		r.live.cells.index.Grow(1)
		slot = r.entryFor(cell).slot
		r.live.cells.touched.add(slot) // as an event does, or it could be evicted while partial
	}
	return slot
}

// Cell returns the cell that has a slot.
func (r *Range) Cell(slot Slot) event.Cell { return r.live.cells.ids[slot] }

// CellCount returns about how many cells are in memory.
func (r *Range) CellCount() int { return int(r.live.cells.count()) }

// Cells returns the cells that are in memory.
func (r *Range) Cells() []event.Cell {
	defer runtime.KeepAlive(r)
	r.catchUp()
	cells := make([]event.Cell, 0, r.CellCount())
	r.live.cells.used.each(func(s Slot) { cells = append(cells, r.Cell(s)) })
	return cells
}

// MemoryBytes returns about how much memory the range holds.
func (r *Range) MemoryBytes() int64 {
	defer runtime.KeepAlive(r)
	return r.live.bytes() + r.UnsavedBytes() + int64(8*len(r.base.cells)+cap(r.pending)*int(unsafe.Sizeof(event.Event{})))
}

// UnsavedBytes returns the part of MemoryBytes that only a saved Cut frees.
func (r *Range) UnsavedBytes() int64 {
	return r.live.unsaved.bytes() + r.live.eventBytes + r.live.bandBytes()
}

// Close frees the range's memory. Functions that it has returned, and an open
// Cut's Encode, may still run; Saved and Abandon then only end the Cut.
func (r *Range) Close() {
	r.cleanup.Stop()
	r.live.close()
	*r = Range{live: r.live}
}
