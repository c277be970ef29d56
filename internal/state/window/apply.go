package window

import (
	"math"
	"runtime"
	"slices"
	"sync"
	"unsafe"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/state/window/arena"
	"github.com/twinsurge/twinsurge/internal/state/window/piece"
	"github.com/twinsurge/twinsurge/internal/state/window/roster"
)

const (
	// roundEvents is how many events go through each stage of Apply together, so that their cache misses overlap.
	roundEvents = 1024
	// batchEvents is the same for the rarer work, which touches more lines for each item.
	batchEvents = 128
)

// round is the scratch space of the stages.
type round struct {
	lines     [roundEvents]unsafe.Pointer // what the next stage reads
	nextLines [roundEvents]unsafe.Pointer
	lateLists [roundEvents]unsafe.Pointer
	away      [roundEvents]uint16 // see findEntries
	slots     [roundEvents]Slot   // by event

	// sightings is by kind. All kinds are collected, which saves a branch.
	sightings [event.Kinds][roundEvents]sighting
	sighted   [event.Kinds]int

	others, fared [roundEvents]uint16 // the events that countUsual left, and those of the rest that have a fare
	untimely      bool                // some event's second is not in the shortest window

	singles, fares []logEntry // see countApart
	claims         roster.Claims
	again          []sighting // of drivers who may become regulars

	keyed            []event.Event // see signalTable.keyed
	lasts, distincts []uint16
}

var rounds = sync.Pool{New: func() any { return new(round) }}

const (
	// maxPending bounds the events that wait to be counted, and so how long a read
	// may spend on them. A read of many cells pays that for every range.
	maxPending = 256
	// A range that nobody has read for unreadAfter counts in larger rounds, which cost less.
	maxPendingUnread = 1024
	unreadAfter      = 10
)

// Apply counts events, of any age. Their order makes no difference.
//
// A few may wait until something looks at the range. A range is cold in the
// cache whenever its turn comes, and warming it costs as much as a hundred events.
func (r *Range) Apply(events ...[]event.Event) {
	defer runtime.KeepAlive(r)
	limit := maxPending
	if r.due-r.readAt > unreadAfter {
		limit = maxPendingUnread
	}
	for _, events := range events {
		if r.applied += len(events); len(events) < limit {
			r.pending = append(r.pending, events...)
		} else {
			r.catchUp()
			r.count(events)
		}
	}
	if len(r.pending) >= limit { // only now, or the next read would warm the range again for the last few
		r.catchUp()
	}
	r.live.resettle()
}

// catchUp does the work that Advance and Apply have put off.
func (r *Range) catchUp() {
	if r.live.present < r.due {
		r.live.advance(r.due, func() {})
	}
	if len(r.pending) > 0 {
		r.count(r.pending)
		r.pending = r.pending[:0]
	}
}

// serve readies the range for a reader, and for more to come.
func (r *Range) serve() {
	r.readAt = r.due
	r.catchUp()
}

func (r *Range) count(all []event.Event) {
	b, l := rounds.Get().(*round), r.live
	defer rounds.Put(b)
	l.cells.index.Grow(1)
	l.makeWheel()
	if len(all) > maxPending {
		l.cells.warm()
		l.regulars.table.Warm()
	}
	for events := range slices.Chunk(all, roundEvents) {
		events = l.signals.keyed(b, events)
		b.sighted, b.untimely = [event.Kinds]int{}, false
		lateLists := l.fetchLateLists(b, events)
		away := l.cells.findEntries(b, events)
		fetchEnds(lateLists)
		others, fared := l.countUsual(b, events)
		for _, i := range b.away[:away] {
			l.cells.favour(events[i].Cell)
		}
		for _, i := range b.fared[:fared] {
			b.addFare(b.slots[i], &events[i])
		}
		r.countOthers(b, events, others)
		if b.untimely {
			l.exclude(b)
		}
		b.singles = l.countApart(piece.Singles, b.singles)
		b.fares = l.countApart(piece.Fares, b.fares)
		if l.ridesWatched {
			l.noteRideEvents(b.slots[:], events)
		}
		l.takeSamples(b, events)
		b.sightDistincts(events)
		if l.fleet != nil {
			l.logPings(b.slots[:], events)
			l.fleet.queueEvents(b.slots[:], events)
			l.fleet.flush()
		}
		for role, kind := range sightedKinds {
			l.sightAll(b, role, b.sightings[kind][:b.sighted[kind]], true)
		}
		l.tidy()
	}
}

// sightedKinds holds the kind of event that shows an actor in each role.
var sightedKinds = [piece.Roles]event.Kind{drivers: event.DriverAvailable, riders: event.RideRequest}

// findEntries fills the round's lines with each event's indexEntry, or an empty one if its cell has none. It touches one
// cold line for most events. It returns how many events it has put in away, as their entries were not in their home lines.
func (t *cellTable) findEntries(b *round, events []event.Event) (away int) {
	lines, index, size := b.lines[:len(events)], t.index.View(), t.index.Len()
	for i := range lines {
		lines[i] = unsafe.Pointer(index.At(homeIn(events[i].Cell, size)))
	}
	for i, line := range lines {
		arena.Ahead(lines, i)
		cell, pair := events[i].Cell, (*[2]indexEntry)(line)
		second := oneIf[int](pair[1].cell == cell)
		lines[i] = unsafe.Add(line, second*int(unsafe.Sizeof(pair[0])))
		b.away[away%roundEvents] = uint16(i)
		away += oneIf[int](pair[0].cell != cell) &^ second
	}
	nextLines := b.nextLines[:away]
	for j, i := range b.away[:away] {
		nextLines[j] = unsafe.Add(lines[i], 64)
	}
	for j, i := range b.away[:away] {
		arena.Ahead(nextLines, j)
		lines[i] = unsafe.Pointer(t.probe(events[i].Cell))
	}
	return away
}

// fetchLateLists starts loading the lists of the events that are late, which are surely not in the cache, and returns them.
func (l *live) fetchLateLists(b *round, events []event.Event) []unsafe.Pointer {
	recent, n := (l.present - sealAge).Millis(), 0
	for i := range events {
		b.others[n%roundEvents] = uint16(i)
		n += oneIf[int](events[i].Time < recent)
	}
	lists := b.lateLists[:n]
	for j, i := range b.others[:n] {
		lists[j] = unsafe.Pointer(l.events(events[i].Time.Second()))
	}
	arena.Prefetch(lists)
	return lists
}

// fetchEnds starts loading where those lists will be written.
func fetchEnds(lists []unsafe.Pointer) {
	for i, list := range lists {
		lists[i] = (*eventList)(list).Next()
	}
	arena.Prefetch(lists)
}

// countUsual counts the events whose cell is in memory, and whose second is on the wheel. It takes them in their
// order, wherever their entries lie, so that the same calls give the same checkpoints. It returns how many it has put in others, and in fared.
func (l *live) countUsual(b *round, events []event.Event) (others, fared int) {
	var untimely uint64
	for i, line := range b.lines[:len(events)] {
		e, entry := &events[i], (*indexEntry)(line)
		kind, at := e.Kind%event.Kinds, e.Time.Second()
		taken, list := &entry.taken[e.Origin.Region()][kind], l.events(at)
		if entry.slot == 0 || !l.onWheel(at) || uint64(at) > math.MaxUint32 || *taken == math.MaxUint16 || e.Origin.Echo() {
			b.others[others%roundEvents] = uint16(i)
			others++
			continue
		}
		if list.Full() {
			l.extendEvents(at)
		}
		*taken++
		entry.latest = max(entry.latest, uint32(at))
		list.Put(eventWord(entry.slot, kind, e.Origin.Region()))
		untimely |= oneIf[uint64](uint64(l.present-at) >= shortest)
		b.slots[i%roundEvents], b.fared[fared%roundEvents] = entry.slot, uint16(i)
		fared += oneIf[int](e.FareCents != 0)
		b.sightings[kind][b.sighted[kind]%roundEvents] = sighting{Actor: e.Actor, Slot: entry.slot, At: uint32(at)}
		b.sighted[kind]++
	}
	b.untimely = untimely != 0
	return others, fared
}

func (b *round) addFare(slot Slot, e *event.Event) {
	b.fares = append(b.fares, logEntry{value: e.Amount(), at: storedSecond(e.Time.Second()), tag: amountTag(slot, e.Origin, fareField)})
}

// countOthers counts any event.
func (r *Range) countOthers(b *round, events []event.Event, n int) {
	l := r.live
	for _, i := range b.others[:n] {
		e := &events[i]
		entry := r.entryFor(e.Cell)
		slot, kind, at := entry.slot, e.Kind%event.Kinds, event.Second(storedSecond(e.Time.Second()))
		if b.slots[i] = slot; e.FareCents != 0 {
			b.addFare(slot, e)
		}
		if e.Origin.Echo() || !l.onWheel(at) {
			b.singles = append(b.singles, logEntry{value: 1, at: uint32(at), tag: amountTag(slot, e.Origin, field(kind))})
		} else {
			l.take(entry, e.Origin.Region(), kind, at)
			b.untimely = b.untimely || uint64(l.present-at) >= shortest
		}
		if !e.Origin.Echo() {
			entry.latest = max(entry.latest, uint32(at))
			b.sightings[kind][b.sighted[kind]] = sighting{Actor: e.Actor, Slot: slot, At: uint32(at)}
			b.sighted[kind]++
		}
	}
}

// take counts an event whose second is on the wheel, in its cell's totals and so in every window.
func (l *live) take(entry *indexEntry, region event.Region, kind event.Kind, at event.Second) {
	taken, list := &entry.taken[region][kind], l.events(at)
	if *taken++; *taken == 0 {
		l.carryTaken(entry.slot, region, kind)
	}
	if list.Full() {
		l.extendEvents(at)
	}
	list.Put(eventWord(entry.slot, kind, region))
}

// exclude takes a round's events off the windows that don't hold their seconds.
func (l *live) exclude(b *round) {
	for w, length := range Lengths {
		offsets, n := l.cells.offsets[w].View(), 0
		var places [roundEvents]uint32
		for kind := range b.sightings {
			for _, s := range b.sightings[kind][:b.sighted[kind]] {
				at := event.Second(s.At)
				places[n%roundEvents] = uint32(s.Slot)*event.Kinds + uint32(kind)
				n += oneIf[int](uint64(l.present-at) >= uint64(length)) & oneIf[int](l.onWheel(at))
			}
		}
		if n == 0 { // nor will a longer window lack any
			return
		}
		lines := b.lines[:n]
		for i := range lines {
			lines[i] = unsafe.Pointer(offsets.At(places[i]))
		}
		for i, low := range lines {
			arena.Ahead(lines, i)
			l.offset((*int32)(low), w, places[i], -1)
		}
	}
}

// entryFor brings a cell into memory if need be. Its earlier totals, if it may
// have any, stay on disk until the next Cut fetches them. Entries may then move.
func (r *Range) entryFor(cell event.Cell) *indexEntry {
	cells := &r.live.cells
	if entry := cells.probe(cell); entry.slot != 0 {
		return entry
	}
	slot := r.live.admit(cell)
	if r.base.cells.mayHold(cell) {
		cells.aside(slot).partial = true
		r.partial = append(r.partial, slot)
	}
	return cells.probe(cell)
}

// countApart counts what an indexEntry and the wheel's lists can't: fares, echoes, repeats, and events from beyond the wheel. It returns the list, emptied.
func (l *live) countApart(set int, all []logEntry) []logEntry {
	var lines [2 * runRows]unsafe.Pointer
	for entries := range slices.Chunk(all, runRows) {
		for i := range entries {
			e := &entries[i]
			lines[2*i] = l.cells.rests.At(uint32(e.slot())).address(e.origin().Region(), e.field())
			lines[2*i+1] = unsafe.Pointer(l.cells.aside(e.slot()))
		}
		arena.Prefetch(lines[:2*len(entries)])
		l.unsaved.add(set, entries)
		for i := range entries {
			e := &entries[i]
			l.cells.touched.add(e.slot())
			l.cells.addTotal(e.slot(), int(e.origin().Region()), int(e.field()), e.value)
			if e.origin().Echo() {
				l.cells.addTotal(e.slot(), piece.Both, int(e.field()), e.value)
			} else {
				l.count(event.Second(e.at), makeTally(e.slot(), e.field(), int64(e.value)))
			}
		}
	}
	return all[:0]
}

// storedSecond keeps a time within the years 1970 to 2106.
func storedSecond(s event.Second) uint32 { return uint32(max(0, min(s, math.MaxUint32))) }
