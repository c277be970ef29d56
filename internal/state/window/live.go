package window

import (
	"cmp"
	"slices"
	"unsafe"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/state/window/arena"
	"github.com/twinsurge/twinsurge/internal/state/window/layer"
	"github.com/twinsurge/twinsurge/internal/state/window/piece"
	"github.com/twinsurge/twinsurge/internal/state/window/roster"
)

const (
	shortest, longest = 60, 900 // of Lengths

	// near is how far from the present, either way, a window's last second can
	// be for memory alone to answer. It covers clocks that disagree. A cell with no events further
	// ahead is answered for any later second, as when a stalled log holds the present back.
	near = 2
	// maxAhead is how far beyond the present the wheel holds seconds.
	maxAhead = 120
	// kept is the age at which a second is in none of those windows.
	kept = longest + near

	wheelSeconds = 1024 // more than kept + maxAhead
	edgeSeconds  = 8    // more than 2 * near
)

// live keeps every cell's windows, as of the present second, ready to be read.
//
// A cell is only its running sums. What must later come off them lies on a
// wheel with a sheet for each second, shared by the whole range, and each step
// of the present takes three sheets off. So a cell has no history of its own to
// allocate, grow or scan, and a hot cell is stored just as a cold one is.
//
// A usual event touches its cell's indexEntry, and adds four bytes to its second's list. A usual ping
// also moves the end of its driver's interval among the regulars. All else is done a second at a time.
type live struct {
	present event.Second
	cells   cellTable
	actors  [piece.Roles]roster.Roster
	fleet   *fleet
	signals signalTable
	carries map[counter]int64 // the multiple of 2^32 in each window count that has one
	// earlier has, while an actor's latest run began near the present, its sighting before that
	// run. Few actors have one, and few sightings come out of order to ask for it.
	earlier map[visitor]earlierSighting
	returns []earlierNote // on their way there, if it is ever asked

	regulars regulars
	bands    []*band
	unsaved  eventLog

	ridesWatched bool

	wheel      *wheel // nil until the first cell
	eventBytes int64
	sheetBytes int64
	settled    event.Second   // sheets up to this one have had their first packing
	loose      []event.Second // sheets that are due another
	stirred    []stirring     // old sheets that will be, oldest first; each at most once
	late       []lateTally

	edges [edgeSeconds][]edge       // seconds in (present-near, present+near]
	early map[event.Second]*waiting // later seconds
	spare *waiting                  // emptied, for the next second that needs one
}

// waiting is what can't yet be counted of a second that is not yet near.
type waiting struct {
	layers    [families][]layer.Tally // if it is beyond the wheel
	sightings [piece.Roles][]sighting
}

// admit gives a slot to a cell that has none.
func (l *live) admit(cell event.Cell) Slot {
	l.makeWheel()
	l.signals.noteKey(cell)
	return l.cells.add(cell)
}

func (l *live) makeWheel() {
	if l.wheel == nil {
		l.wheel = new(wheel)
	}
}

// count adds a tally of events, of any age.
func (l *live) count(at event.Second, t tally) {
	switch {
	case l.onWheel(at):
		l.record(at, t)
	case at > l.present:
		tallies := &l.waitingFor(at).layers[t.field().family()]
		*tallies = append(*tallies, layer.Tally{Place: t.field().place(t.slot()), Amount: t.amount()})
	}
	for w, length := range Lengths {
		if uint64(l.present-at) < uint64(length) {
			l.add(t.slot(), w, t.field(), t.amount())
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

// advance moves the present forward, and calls giveWay between short steps of the work.
func (l *live) advance(to event.Second, giveWay func()) {
	l.flushBandsFor(to + near)
	if to-l.regulars.floor >= maxFloorAge {
		l.sweepRegulars(to-regularGap, to)
	}
	for end := min(to, l.present+kept+maxAhead); l.wheel != nil && l.present < end; {
		l.stride(min(end, l.present+maxStride), giveWay)
	}
	if l.present < to { // everything has expired, so the remaining steps would find nothing
		l.present = to
		l.forgetActors()
	}
	if l.fleet != nil {
		l.fleet.advance(to)
	}
	l.signals.lasts.advance(to)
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
	for f := range family(families) {
		if len(w.layers[f]) > 0 && l.onWheel(at) {
			l.releaseLayer(at, f, w.layers[f])
		}
		w.layers[f] = w.layers[f][:0]
	}
	b := rounds.Get().(*round)
	defer rounds.Put(b)
	for role, sightings := range w.sightings {
		for part := range slices.Chunk(sightings, roundEvents) {
			l.sightAll(b, role, part, false)
		}
		w.sightings[role] = sightings[:0]
	}
	l.spare = w
}

func (l *live) releaseLayer(at event.Second, f family, tallies []layer.Tally) {
	c := scratches.Get().(*scratch)
	defer scratches.Put(c)
	tallies = c.amounts.Sum(tallies, f.places(len(l.cells.ids)))
	l.write(at, f, tallies)
	for w, length := range Lengths {
		if uint64(l.present-at) < uint64(length) {
			l.addLayer(f, w, tallies, 1)
		}
	}
}

// maxStride is the most seconds that expire together.
const maxStride = 32

// stride moves the present by some seconds, and takes them off one window at a time, whose sums then stay in the cache.
// shift does the same to a copy of one cell.
func (l *live) stride(to event.Second, giveWay func()) {
	from := l.present + 1
	for l.present < to {
		l.step()
	}
	for w, length := range Lengths {
		for at := from; at <= to; at++ {
			l.expire(w, at-length, at == from)
			giveWay()
		}
	}
	for at := from; at <= to; at++ {
		l.discard(at - kept)
	}
}

// step begins the next second.
func (l *live) step() {
	l.present++
	for _, age := range [...]event.Second{0, sealAge, settle + 1, Lengths[0], Lengths[1], Lengths[2], kept} {
		arena.PrefetchLines(unsafe.Pointer(l.sheet(l.present-age)), 3)
	}
	// The sheets that are about to expire are three dependent misses away. In a quiet range those are most of the work, so they are taken together.
	expiring := [...]event.Second{Lengths[0], Lengths[1], Lengths[2], kept}
	for _, age := range expiring {
		l.sheet(l.present - age).warm()
	}
	l.enter(l.present)
	l.seal(l.present - sealAge)
	for _, length := range Lengths {
		l.sheet(l.present - length).blocks.PrefetchFirst()
	}
	for _, e := range *l.edgesAt(l.present) {
		l.cross(e)
	}
	*l.edgesAt(l.present + near) = emptied(*l.edgesAt(l.present + near))
	l.tickActors()
}

// emptied keeps a slice's memory for use again, unless a rush has left it far too large.
func emptied[T any](s []T) []T {
	if cap(s) > 4*len(s)+256 {
		return nil
	}
	return s[:0]
}

// enter adds a second's events to every window. Its actors enter by their edges.
func (l *live) enter(at event.Second) {
	l.seal(at)
	l.pack(at, false)
	l.sheet(at).eachChunk(func(f family, tallies []layer.Tally) {
		for w := 0; w < len(Lengths) && f != endsFamily; w++ {
			l.addLayer(f, w, tallies, 1)
		}
	})
}

// expire takes a second off one window. Unless cold, it has just taken off another.
func (l *live) expire(w int, at event.Second, cold bool) {
	if n := l.unsealed(at); n >= lateEvents || l.ridesWatched {
		l.seal(at)
	} else if n > 0 {
		for some := range l.events(at).All {
			for _, word := range some {
				l.offset(l.cells.offsets[w].At(word>>1), w, word>>1, -1)
			}
		}
	}
	s := l.sheet(at)
	if cold && int(s.used) > (len(l.cells.ids)+arena.PageBytes/8)/8 { // reading all in order costs less than missing on so many
		l.cells.offsets[w].Fetch()
	}
	for tallies := range s.loose.All {
		for _, t := range tallies {
			l.add(t.slot(), w, t.field(), -t.amount())
			l.cells.changed.addIf(t.slot(), l.ridesWatched && isRide(t.field()))
		}
	}
	s.eachChunk(func(f family, tallies []layer.Tally) { l.addLayer(f, w, tallies, -1) })
}

// runRows is how many cells are asked for at once. A processor drops prefetches when too many are under way.
const runRows = 32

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
	return slot == 0 || event.Second(l.cells.entry(slot).latest) <= l.present+near
}

// windows returns a cell's windows with a last second that memory reaches.
func (l *live) windows(slot Slot, last event.Second) [len(Lengths)]sums {
	if last > l.present+near {
		l.flushBandsFor(last)
	}
	if last-shortest >= l.regulars.floor && l.regulars.used > 0 { // some may leave a window by then, so they need their tallies
		l.sweepRegulars(l.present+near+1, l.present)
	}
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
	total := l.cells.bytes() + l.actorBytes() + l.fleet.bytes() + l.signals.lasts.bytes() + int64(unsafe.Sizeof(*l.wheel))
	total += l.sheetBytes + l.regulars.table.Bytes()
	for _, edges := range l.edges {
		total += int64(cap(edges)) * int64(unsafe.Sizeof(edge{}))
	}
	for _, w := range l.early {
		sightings := cap(w.sightings[drivers]) + cap(w.sightings[riders])
		tallies := cap(w.layers[countsFamily]) + cap(w.layers[faresFamily])
		total += int64(tallies*int(unsafe.Sizeof(layer.Tally{})) + sightings*int(unsafe.Sizeof(sighting{})))
	}
	return total
}

func (l *live) close() {
	if l.wheel != nil {
		for i := range wheelSeconds {
			l.wheel.events[i].Free()
			l.wheel.sheets[i].free()
		}
	}
	l.unsaved.drop(len(l.unsaved.volumes))
	l.regulars.table.Free()
	for _, d := range l.bands {
		d.table.Free()
	}
	l.cells.close()
	l.signals.lasts.bySlot.Free()
	l.forgetActors()
	if l.fleet != nil {
		l.fleet.close()
	}
	*l = live{}
}
