package window

import (
	"math"
	"runtime"
	"sync"
	"unsafe"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/state/window/arena"
	"github.com/twinsurge/twinsurge/internal/state/window/piece"
)

// batchEvents is how many events go through each stage of Apply together, so
// that their cache misses overlap.
const batchEvents = 128

// batch is the scratch space of the stages.
type batch struct {
	places  [batchEvents]unsafe.Pointer // in the index
	indexed int                         // the index's rebuilds when they were worked out
	slots   [batchEvents]Slot
	lines   [2 * batchEvents]unsafe.Pointer // of each slot's state
	fares   int                             // events that have one
	// sightings is by kind. All kinds are collected, which saves a branch.
	sightings [event.Kinds]sightBatches
}

var batches = sync.Pool{New: func() any { return new(batch) }}

const (
	// maxPending bounds the events that wait to be counted, and so how long a read
	// may spend on them. A read of many cells pays that for every range.
	maxPending = 256
	// A range that nobody has read for unreadAfter counts in larger rounds, which cost less.
	maxPendingUnread = 4096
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
		r.live.advance(r.due)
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

// count takes events through the stages a batch at a time. Each stage starts
// loading what the next will need, and three batches are under way at once, so
// that there is other work to do while the memory answers.
func (r *Range) count(events []event.Event) {
	b, l := batches.Get().(*batch), r.live
	defer batches.Put(b)
	part := func(i int) []event.Event {
		return events[max(0, min(i*batchEvents, len(events))):min((i+1)*batchEvents, len(events))]
	}
	pings, requests := &b.sightings[event.DriverAvailable], &b.sightings[event.RideRequest]
	l.cells.index.Grow(1)
	arena.PrefetchAll(events[:min(2*batchEvents, len(events))])
	if len(events) > maxPending {
		l.cells.warm()
		l.actors.warm(len(events))
	}
	r.aimAtIndex(b, part(0))
	for i := -1; i*batchEvents < len(events); i++ {
		r.countEvents(b, part(i))
		if l.ridesWatched {
			l.noteRideEvents(b, part(i))
		}
		if l.fleet != nil {
			l.fleet.queueEvents(b.slots[:], part(i))
		}
		l.aim(drivers, pings)
		l.aim(riders, requests)
		r.findSlots(b, part(i+1))
		l.sightRegulars(drivers, pings)
		l.sightRegulars(riders, requests)
		r.aimAtIndex(b, part(i+2))
		arena.PrefetchAll(part(i + 3))
		l.sightOthers(drivers, pings)
		l.sightOthers(riders, requests)
		if l.fleet != nil {
			l.fleet.flush()
		}
		if len(l.late) >= batchEvents || len(l.loose) > 0 {
			l.tidy()
		}
	}
	l.tidy()
}

func (r *Range) aimAtIndex(b *batch, events []event.Event) {
	cells := &r.live.cells
	for i := range events {
		b.places[i] = unsafe.Pointer(cells.index.At(cells.home(events[i].Cell)))
	}
	arena.Prefetch(b.places[:len(events)])
	b.indexed = cells.rebuilds
}

// findSlots fills in the batch's slots, and starts loading their cells.
func (r *Range) findSlots(b *batch, events []event.Event) {
	cells := &r.live.cells
	b.fares = 0
	for i := range events {
		e := &events[i]
		var slot Slot
		if first := (*indexEntry)(b.places[i]); b.indexed == cells.rebuilds && first.cell == e.Cell {
			slot = first.slot
		}
		if slot == 0 {
			slot = r.slotFor(e.Cell)
		}
		state := cells.state(slot)
		b.slots[i] = slot
		b.lines[2*i], b.lines[2*i+1] = unsafe.Pointer(state), unsafe.Pointer(&state.windows[1])
		if e.FareCents != 0 || e.Origin.Echo() {
			arena.PrefetchLines(unsafe.Pointer(cells.wide.At(uint32(slot))), 2)
			b.fares += oneIf[int](e.FareCents != 0)
		}
	}
	arena.Prefetch(b.lines[:2*len(events)])
}

// slotFor brings a cell into memory if need be. Its earlier totals, if it may
// have any, stay on disk until the next Cut fetches them.
func (r *Range) slotFor(cell event.Cell) Slot {
	slot := r.live.cells.probe(cell).slot
	if slot != 0 {
		return slot
	}
	slot = r.live.admit(cell)
	if r.base.cells.mayHold(cell) {
		r.live.cells.state(slot).partial = true
		r.partial = append(r.partial, slot)
	}
	return slot
}

// countEvents does all but the distinct counts, for which it collects the sightings.
func (r *Range) countEvents(b *batch, events []event.Event) {
	if len(events) == 0 {
		return
	}
	l, withMoments := r.live, r.live.fleet != nil
	log := r.unsaved.reserve(len(events)<<oneIf[int](withMoments) + b.fares)
	for i := range events {
		e := &events[i]
		slot, kind, at := b.slots[i], e.Kind%event.Kinds, storedSecond(e.Time.Second())
		state := (*cellState)(b.lines[2*i])
		state.cut = r.cuts
		log = append(log, logEntry{value: e.Actor, at: at, tag: makeTag(slot, e.Origin, int(kind))})
		if withMoments && isPing(e) {
			log = append(log, logEntry{value: uint64(momentOf(e)), at: at, tag: makeTag(slot, e.Origin, momentField)})
		}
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
		b.sightings[kind].add(sighting{actor: e.Actor, slot: slot, at: at})
		t := eventTally(slot, kind)
		if uint64(l.present-event.Second(at)) >= shortest {
			l.count(event.Second(at), t)
			continue
		}
		l.record(event.Second(at), t)
		short, middle, long := &state.windows[0].counts[kind], &state.windows[1].counts[kind], &state.windows[2].counts[kind]
		if *short == math.MaxUint32 || *middle == math.MaxUint32 || *long == math.MaxUint32 {
			for w := range Lengths {
				l.add(slot, w, field(kind), 1)
			}
			continue
		}
		*short, *middle, *long = *short+1, *middle+1, *long+1
	}
	r.unsaved.commit(log)
	b.sightings[event.DriverBusy].empty()
	b.sightings[event.TripCompleted].empty()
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
		l.count(event.Second(storedSecond(e.Time.Second())), makeTally(slot, fareField, int64(cents)))
	}
}

// storedSecond keeps a time within the years 1970 to 2106.
func storedSecond(s event.Second) uint32 { return uint32(max(0, min(s, math.MaxUint32))) }
