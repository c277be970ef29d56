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
	actors  actors
	fleet   *fleet
	carries map[counter]uint64 // the multiple of 2^32 in each window count that has one

	ridesWatched bool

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
			if 0 <= age && age < length && t.field() < actorsField {
				l.add(t.slot(), w, t.field(), t.amount())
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
		l.actors.close()
	}
	if l.fleet != nil {
		l.fleet.advance(to)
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
	if l.ridesWatched {
		l.noteRideTallies(w.tallies)
	}
	var batch sightBatches
	for role, sightings := range w.sightings {
		for part := range slices.Chunk(sightings, batchEvents) {
			for _, s := range part {
				batch.add(s)
			}
			l.sight(role, &batch)
		}
		w.sightings[role] = sightings[:0]
	}
	w.tallies, l.spare = w.tallies[:0], w
}

// step moves the present by a second. shift does the same to a copy of one cell.
func (l *live) step() {
	l.present++
	l.enter(l.sheet(l.present))
	for _, e := range *l.edgesAt(l.present) {
		l.cross(e)
	}
	for w, length := range Lengths {
		l.expire(w, l.sheet(l.present-length))
	}
	if l.ridesWatched {
		l.noteRideSheets()
	}
	l.discard(l.present - kept)
	*l.edgesAt(l.present + near) = emptied(*l.edgesAt(l.present + near))
	l.actors.tick(l.present)
}

// emptied keeps a slice's memory for use again, unless a rush has left it far too large.
func emptied[T any](s []T) []T {
	if cap(s) > 4*len(s)+256 {
		return nil
	}
	return s[:0]
}

// enter adds the events on a sheet to every window. Its actors enter by their edges.
func (l *live) enter(s *sheet) {
	for tallies := range s.loose.All {
		for _, t := range tallies {
			arena.PrefetchLines(unsafe.Pointer(l.cells.state(t.slot())), 2)
		}
		for _, t := range tallies {
			for w := 0; w < len(Lengths) && t.field() < actorsField; w++ {
				l.add(t.slot(), w, t.field(), t.amount())
			}
		}
	}
	l.eachRun(s, 0, func(r *rows, from, to int) {
		for w := range Lengths {
			l.addRows(r, from, to, w, actorsField, 1)
		}
	})
}

// expire takes a sheet off one window.
func (l *live) expire(w int, s *sheet) {
	for tallies := range s.loose.All {
		for _, t := range tallies {
			arena.PrefetchLines(unsafe.Pointer(&l.cells.state(t.slot()).windows[w]), 1)
		}
		for _, t := range tallies {
			l.add(t.slot(), w, t.field(), -t.amount())
			if t&sighted != 0 {
				l.add(t.slot(), w, actorsField+t.field()/2, ^uint64(0))
			}
			l.cells.changed.addIf(t.slot(), t&sighted != 0 || t.field() >= actorsField)
		}
	}
	l.eachRun(s, w, func(r *rows, from, to int) {
		if len(l.carries) > 0 {
			l.addRows(r, from, to, w, fields, -1)
		} else { // there is nothing to borrow
			for i := from; i < to; i++ {
				(*lowSums)(r.targets[i]).takeOff(r.sums[i])
			}
		}
		for i := from; i < to; i++ {
			l.cells.changed.addIf(r.slots[i], r.sums[i][actorsField+drivers]|r.sums[i][actorsField+riders] != 0)
		}
	})
}

func (s *lowSums) takeOff(row *sums) {
	s.counts[0] -= uint32(row[0])
	s.counts[1] -= uint32(row[1])
	s.counts[2] -= uint32(row[2])
	s.counts[3] -= uint32(row[3])
	s.distinct[drivers] -= uint32(row[actorsField+drivers])
	s.distinct[riders] -= uint32(row[actorsField+riders])
	s.fare -= row[fareField]
}

// addRows adds the first n fields of some rows, times sign, to one window.
func (l *live) addRows(r *rows, from, to, w int, n field, sign int64) {
	for i := from; i < to; i++ {
		for f := range n {
			l.add(r.slots[i], w, f, uint64(sign)*r.sums[i][f])
		}
	}
}

// runRows is how many rows' cells are asked for at once. A processor drops prefetches when too many are under way.
const runRows = 32

// eachRun passes fn a sheet's rows, a few at a time and aimed at one window. Meanwhile the cells of the next few are loading.
func (l *live) eachRun(s *sheet, w int, fn func(r *rows, from, to int)) {
	if s.packed.Len() == 0 {
		return
	}
	c := scratches.Get().(*scratch)
	defer scratches.Put(c)
	aimed, from, to := &c.rows[0], 0, 0
	for i := range s.packed.Len() {
		next := &c.rows[i%2]
		next.unpack(s.packed.Read(i))
		for start := 0; start < next.n; start += runRows {
			end := min(start+runRows, next.n)
			for j := start; j < end; j++ {
				next.targets[j] = unsafe.Pointer(&l.cells.state(next.slots[j]).windows[w])
			}
			arena.Prefetch(next.targets[start:end])
			fn(aimed, from, to)
			aimed, from, to = next, start, end
		}
	}
	fn(aimed, from, to)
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
func (l *live) shift(slot Slot, windows *[len(Lengths)]sums, at event.Second, sign int64) {
	if at <= l.present+near {
		entering := l.search(at, slot)
		for w := range windows {
			windows[w].addAll(&entering, actorsField, sign)
		}
		for _, e := range *l.edgesAt(at) {
			for w := 0; e.slot == slot && w < len(windows); w++ {
				windows[w][actorsField+field(e.role)] += uint64(sign * int64(e.change[w]))
			}
		}
	}
	for w, length := range Lengths {
		if at-length <= l.present+near {
			leaving := l.search(at-length, slot)
			windows[w].addAll(&leaving, fields, -sign)
		}
	}
}

func (l *live) bytes() int64 {
	if l.wheel == nil {
		return 0
	}
	total := l.cells.bytes() + l.actors.bytes() + l.fleet.bytes() + int64(unsafe.Sizeof(*l.wheel))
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
			l.wheel[i].free()
		}
	}
	l.cells.close()
	l.actors.close()
	if l.fleet != nil {
		l.fleet.table.Free()
	}
	*l = live{}
}
