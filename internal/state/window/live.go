package window

import (
	"cmp"
	"slices"
	"unsafe"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/state/window/arena"
	"github.com/twinsurge/twinsurge/internal/state/window/piece"
)

const (
	shortest, longest = 60, 900 // of Lengths

	// near is how far from the present, either way, a window's last second can
	// be for memory alone to answer. It covers clocks that disagree.
	near = 2
	// maxAhead is the same for a cell with no events that far ahead. It keeps
	// reads off the disk while a stalled log holds the present back.
	maxAhead = 120
	// kept is the age at which a second is in none of those windows.
	kept = longest + near

	wheelSeconds = 1024 // more than kept + near
	edgeSeconds  = 8    // more than 2 * near
)

// live keeps every cell's windows, as of the present second, ready to be read.
//
// A cell is only its running sums. What must later come off them lies on a
// wheel with a sheet for each second, shared by the whole range, and each step
// of the present takes three sheets off. So a cell has no history of its own to
// allocate, grow or scan, and a hot cell is stored just as a cold one is.
type live struct {
	present event.Second
	cells   cellTable
	actors  [piece.Roles]actorTable
	carries map[counter]uint64 // the multiple of 2^32 in each window count that has one

	wheel      *[wheelSeconds]sheet // seconds in (present-kept, present+near]; nil until the first cell
	sheetBytes int64
	settled    event.Second   // sheets up to this one have had their first combining
	loose      []event.Second // sheets that are due another
	stirred    []stirring     // old sheets that will be, oldest first; each at most once
	late       []lateTally

	edges [edgeSeconds][]edge       // seconds in (present-near, present+near]
	early map[event.Second]*waiting // later seconds
	spare *waiting                  // emptied, for the next second that needs one
}

// waiting is what is known of a second that is not yet near.
type waiting struct {
	tallies   []tally
	sightings [piece.Roles][]sighting
}

// admit gives a slot to a cell that has none.
func (l *live) admit(cell event.Cell) Slot {
	if l.wheel == nil {
		l.wheel = new([wheelSeconds]sheet)
	}
	return l.cells.add(cell)
}

// count adds a tally of any age. Each actor that it counts must be passed to sight.
func (l *live) count(at event.Second, t tally) {
	age := l.present - at
	switch {
	case age < -near:
		w := l.waitingFor(at)
		w.tallies = append(w.tallies, t)
	case age < kept:
		l.record(at, t)
		for w, length := range Lengths {
			if 0 <= age && age < length {
				l.add(w, t.events(), 1)
			}
		}
	}
}

func (l *live) waitingFor(at event.Second) *waiting {
	if w := l.early[at]; w != nil {
		return w
	}
	if l.early == nil {
		l.early = map[event.Second]*waiting{}
	}
	l.early[at], l.spare = cmp.Or(l.spare, new(waiting)), nil
	return l.early[at]
}

// advance moves the present forward.
func (l *live) advance(to event.Second) {
	for end := min(to, l.present+kept+near); l.wheel != nil && l.present < end; {
		l.step()
	}
	if l.present < to { // everything has expired, so the remaining steps would find nothing
		l.present = to
		l.actors[drivers].close()
		l.actors[riders].close()
	}
	l.spare = nil
	var due []event.Second
	for at := range l.early {
		if at <= to+near {
			due = append(due, at)
		}
	}
	slices.Sort(due)
	for _, at := range due {
		l.release(at)
		l.tidy()
	}
}

// release counts a second that has been waiting.
func (l *live) release(at event.Second) {
	w := l.early[at]
	delete(l.early, at)
	for _, t := range w.tallies {
		l.count(at, t)
	}
	var batch sightBatch
	for role, sightings := range w.sightings {
		for part := range slices.Chunk(sightings, batchEvents) {
			batch.n = copy(batch.sightings[:], part)
			l.sight(role, &batch)
		}
		w.sightings[role] = sightings[:0]
	}
	w.tallies, l.spare = w.tallies[:0], w
}

// step moves the present by a second. shift does the same to a copy of one cell.
func (l *live) step() {
	l.present++
	for tallies := range l.sheet(l.present).tallies.From(0) {
		for _, t := range tallies {
			arena.PrefetchLines(unsafe.Pointer(l.cells.state(t.slot())), 2)
		}
		for _, t := range tallies {
			for w := range Lengths {
				l.add(w, t.events(), 1)
			}
		}
	}
	for _, e := range *l.edgesAt(l.present) {
		l.cross(e)
	}
	for w, length := range Lengths {
		l.expire(w, l.sheet(l.present-length))
	}
	l.discard(l.present - kept)
	*l.edgesAt(l.present + near) = (*l.edgesAt(l.present + near))[:0]
	l.actors[drivers].tick(l.present)
	l.actors[riders].tick(l.present)
}

func enter(windows *[len(Lengths)]sums, t tally, sign int32) {
	for w := range windows {
		windows[w].add(t.events(), sign)
	}
}

// expire takes a sheet off one window. While one block of tallies is taken off,
// the cells of the next are loading.
func (l *live) expire(w int, s *sheet) {
	var targets [2][arena.BlockWords]unsafe.Pointer
	var aimed []tally
	now, next := &targets[0], &targets[1]
	for tallies := range s.tallies.From(0) {
		for i, t := range tallies {
			next[i] = unsafe.Pointer(&l.cells.state(t.slot()).windows[w])
		}
		arena.Prefetch(next[:len(tallies)])
		l.takeOff(w, aimed, now)
		aimed, now, next = tallies, next, now
	}
	l.takeOff(w, aimed, now)
}

func (l *live) takeOff(w int, tallies []tally, targets *[arena.BlockWords]unsafe.Pointer) {
	changed := l.cells.changed
	for i, t := range tallies {
		if len(l.carries) == 0 { // so there is nothing to borrow
			(*lowSums)(targets[i]).add(t, -1)
		} else {
			l.add(w, t, -1)
		}
		changed[t.slot()/64] |= oneIf[uint64](t&actorFields != 0) << (t.slot() % 64)
	}
}

// oneIf stands in for a branch that the processor couldn't predict.
func oneIf[N ~int | ~uint32 | ~uint64](condition bool) N {
	if condition {
		return 1
	}
	return 0
}

// reaches reports whether memory alone has a cell's windows with that last second.
func (l *live) reaches(slot Slot, last event.Second) bool {
	if last <= l.present+near {
		return last >= l.present-near
	}
	return slot == 0 || last <= l.present+maxAhead && event.Second(l.cells.state(slot).latest) <= l.present+near
}

// windows returns a cell's windows with a last second that memory reaches.
func (l *live) windows(slot Slot, last event.Second) [len(Lengths)]sums {
	windows := l.wholeSums(slot)
	for at := l.present + 1; at <= last; at++ {
		l.shift(slot, &windows, at, 1)
	}
	for at := l.present; at > last; at-- {
		l.shift(slot, &windows, at, -1)
	}
	return windows
}

// shift does to one cell's windows what the step to a second does, or with a
// sign of -1 undoes it.
func (l *live) shift(slot Slot, windows *[len(Lengths)]sums, at event.Second, sign int32) {
	if at <= l.present+near {
		l.search(at, slot, func(t tally) { enter(windows, t, sign) })
		for _, e := range *l.edgesAt(at) {
			if e.slot == slot {
				applyEdge(e, windows, sign)
			}
		}
	}
	for w, length := range Lengths {
		if at-length <= l.present+near {
			l.search(at-length, slot, func(t tally) { windows[w].add(t, -sign) })
		}
	}
}

func (l *live) bytes() int64 {
	if l.wheel == nil {
		return 0
	}
	total := l.cells.bytes() + l.actors[drivers].bytes() + l.actors[riders].bytes() + int64(unsafe.Sizeof(*l.wheel))
	total += l.sheetBytes
	for _, edges := range l.edges {
		total += int64(cap(edges)) * int64(unsafe.Sizeof(edge{}))
	}
	for _, w := range l.early {
		sightings := cap(w.sightings[drivers]) + cap(w.sightings[riders])
		total += int64(8*cap(w.tallies) + sightings*int(unsafe.Sizeof(sighting{})))
	}
	return total
}

func (l *live) close() {
	if l.wheel != nil {
		for i := range l.wheel {
			l.wheel[i].tallies.Free()
		}
	}
	l.cells.close()
	l.actors[drivers].close()
	l.actors[riders].close()
	*l = live{}
}
