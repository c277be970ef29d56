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
)

// batchEvents is how many events go through each stage of Apply together, so
// that their cache misses overlap.
const batchEvents = 128

// batch is Apply's scratch space.
type batch struct {
	slots     [batchEvents]Slot
	addresses [2 * batchEvents]unsafe.Pointer
	// sightings is by kind. All kinds are collected, which saves a branch.
	sightings [event.Kinds][batchEvents]sighting
}

var batches = sync.Pool{New: func() any { return new(batch) }}

// maxPending bounds the events that wait to be counted, and so how long a read
// may spend on them.
const maxPending = 4096

// Apply counts events, of any age. Their order makes no difference.
//
// They may wait until something looks at the range. A range is cold in the
// cache whenever its turn comes, and warming it costs as much as a hundred events.
func (r *Range) Apply(events ...[]event.Event) {
	defer runtime.KeepAlive(r)
	for _, events := range events {
		if len(r.pending)+len(events) < maxPending {
			r.pending = append(r.pending, events...)
		} else {
			r.catchUp()
			r.count(events)
		}
	}
}

// catchUp does the work that Advance and Apply have put off.
func (r *Range) catchUp() {
	if r.live.present < r.due {
		r.live.advance(r.due)
	}
	if len(r.pending) > 0 {
		r.count(r.pending)
		r.pending = r.pending[:0]
	}
}

func (r *Range) count(events []event.Event) {
	b := batches.Get().(*batch)
	defer batches.Put(b)
	for len(events) > 0 {
		n := min(len(events), batchEvents)
		arena.PrefetchAll(events[:n])
		fares := r.findSlots(b, events[:n])
		seen := r.countEvents(b, events[:n], fares)
		r.live.sight(drivers, b.sightings[event.DriverAvailable][:seen[event.DriverAvailable]])
		r.live.sight(riders, b.sightings[event.RideRequest][:seen[event.RideRequest]])
		if events = events[n:]; len(events) == 0 || len(r.live.late) >= batchEvents || len(r.live.loose) > 0 {
			r.live.tidy()
		}
	}
}

// findSlots fills in the batch's slots, and starts loading their cells. It
// returns the number of events with a fare.
func (r *Range) findSlots(b *batch, events []event.Event) (fares int) {
	cells := &r.live.cells
	cells.index.Grow(1)
	for i := range events {
		e := &events[i]
		b.addresses[i] = unsafe.Pointer(cells.index.At(cells.home(e.Cell)))
	}
	arena.Prefetch(b.addresses[:len(events)])
	for i := range events {
		e := &events[i]
		slot := cells.probe(e.Cell).slot
		if slot == 0 {
			slot = r.admit(e.Cell)
		}
		state := cells.state(slot)
		b.slots[i] = slot
		b.addresses[2*i], b.addresses[2*i+1] = unsafe.Pointer(state), unsafe.Pointer(&state.windows[1])
		if e.FareCents != 0 || e.Origin.Echo() {
			arena.PrefetchLines(unsafe.Pointer(cells.wide.At(uint32(slot))), 2)
			fares += oneIf[int](e.FareCents != 0)
		}
	}
	arena.Prefetch(b.addresses[:2*len(events)])
	return fares
}

// admit brings a cell into memory. Its earlier totals, if it may have any,
// stay on disk until the next Cut fetches them.
func (r *Range) admit(cell event.Cell) Slot {
	slot := r.live.admit(cell)
	if r.base.cells.mayHold(cell) {
		r.live.cells.state(slot).partial = true
		r.partial = append(r.partial, slot)
	}
	return slot
}

// oneEvent holds the fields of the tally of one event of each kind.
var oneEvent = [event.Kinds]tally{
	event.DriverAvailable: countField(event.DriverAvailable, 1) | actorField(drivers, 1),
	event.DriverBusy:      countField(event.DriverBusy, 1),
	event.RideRequest:     countField(event.RideRequest, 1) | actorField(riders, 1),
	event.TripCompleted:   countField(event.TripCompleted, 1),
}

// countEvents does all but the distinct counts, for which it collects the
// sightings, and returns how many there are.
func (r *Range) countEvents(b *batch, events []event.Event, fares int) (seen [event.Kinds]int) {
	l := r.live
	log := r.unsaved.reserve(len(events) + fares)
	for i := range events {
		e := &events[i]
		slot, kind, at := b.slots[i], e.Kind%event.Kinds, storedSecond(e.Time.Second())
		state := (*cellState)(b.addresses[2*i])
		state.cut = r.cuts
		log = append(log, logEntry{value: e.Actor, at: at, tag: makeTag(slot, e.Origin, int(kind))})
		if e.FareCents != 0 {
			log = append(log, logEntry{value: uint64(e.FareCents), at: at, tag: makeTag(slot, e.Origin, piece.Fare)})
		}
		taken := &state.taken[e.Origin.Region()][kind]
		if *taken++; *taken == 0 || e.FareCents != 0 || e.Origin.Echo() {
			l.countRare(slot, e, *taken == 0)
			if e.Origin.Echo() {
				continue
			}
		}
		state.latest = max(state.latest, at)
		b.sightings[kind][seen[kind]%batchEvents] = sighting{actor: e.Actor, slot: slot, at: at}
		seen[kind]++
		t := emptyTally(slot) | oneEvent[kind]
		if uint64(l.present-event.Second(at)) >= shortest {
			l.count(event.Second(at), t)
			continue
		}
		l.record(event.Second(at), t)
		state.windows[0].counts[kind]++
		state.windows[1].counts[kind]++
		state.windows[2].counts[kind]++
	}
	r.unsaved.commit(log)
	return seen
}

// countRare does what few events need: a carry out of the low part of the
// totals, a fare, or an echo.
func (l *live) countRare(slot Slot, e *event.Event, carry bool) {
	totals := &l.cells.wide.At(uint32(slot)).Totals
	kind, cents := e.Kind%event.Kinds, uint64(e.FareCents)
	if carry {
		totals[e.Origin.Region()][kind] += math.MaxUint16 + 1
	}
	totals[e.Origin.Region()][piece.Fare] += cents
	if e.Origin.Echo() {
		totals[piece.Both][kind]++
		totals[piece.Both][piece.Fare] += cents
	} else if cents != 0 {
		l.count(event.Second(storedSecond(e.Time.Second())), fareTally(slot, cents))
	}
}

// storedSecond keeps a time within the years 1970 to 2106.
func storedSecond(s event.Second) uint32 { return uint32(max(0, min(s, math.MaxUint32))) }

// logEntry is an event, or its fare, that is not yet in a saved piece.
type logEntry struct {
	value uint64 // the actor, or the cents
	at    uint32
	tag   uint32 // the slot, the origin, and the place in piece.Counts
}

func makeTag(slot Slot, origin event.Origin, field int) uint32 {
	return uint32(slot)<<5 | uint32(origin&3)<<3 | uint32(field)
}

func (e *logEntry) slot() Slot           { return Slot(e.tag >> 5) }
func (e *logEntry) origin() event.Origin { return event.Origin(e.tag >> 3 & 3) }
func (e *logEntry) field() int           { return int(e.tag & 7) }

// amount is what the entry adds to its field.
func (e *logEntry) amount() uint64 {
	if e.field() == piece.Fare {
		return e.value
	}
	return 1
}

// role says whose sighting the entry is, if it is one.
func (e *logEntry) role() (role int, ok bool) { return e.field() / 2, e.field()&^2 == 0 }

// maxChunkEntries is small, so that a new chunk is still in the cache as it fills.
const maxChunkEntries = 2 << 10

// eventLog holds what was applied since the last saved Cut. An entry never
// changes once written, so a snapshot may be read without the lock.
type eventLog struct {
	chunks [][]logEntry
	open   []logEntry
}

// reserve returns the open chunk with room for n more entries. Pass it to commit.
func (l *eventLog) reserve(n int) []logEntry {
	if cap(l.open)-len(l.open) < n {
		size := max(n, min(2*cap(l.open), maxChunkEntries))
		l.seal()
		l.open = make([]logEntry, 0, size)
	} else {
		arena.PrefetchAll(l.open[len(l.open):][:n])
	}
	return l.open
}

func (l *eventLog) commit(open []logEntry) { l.open = open }

func (l *eventLog) seal() {
	if len(l.open) > 0 {
		l.chunks, l.open = append(l.chunks, l.open), l.open[len(l.open):]
	}
}

// snapshot returns all entries so far.
func (l *eventLog) snapshot() [][]logEntry { return append(slices.Clone(l.chunks), l.open) }

func (l *eventLog) bytes() int64 {
	entries := cap(l.open)
	for _, chunk := range l.chunks {
		entries += len(chunk)
	}
	return int64(entries) * int64(unsafe.Sizeof(logEntry{}))
}
