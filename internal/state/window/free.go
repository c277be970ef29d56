package window

import (
	"runtime"
	"slices"
	"unsafe"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/state/window/arena"
	"github.com/twinsurge/twinsurge/internal/state/window/piece"
)

// FreeDrivers returns a cell's free drivers at the end of the present
// second. It goes with the last call to Changed or Distinct.
func (r *Range) FreeDrivers(slot Slot) uint32 {
	defer runtime.KeepAlive(r)
	return r.live.fleet.free(slot, r.live.present)
}

// WatchFreeDrivers says whether Changed also reports the cells whose FreeDrivers may differ, until Unwatch.
func (r *Range) WatchFreeDrivers(on bool) {
	if f := r.live.fleet; f != nil {
		f.watched, f.reported = on, nil
	}
}

// fleet knows which drivers are free in each cell. It is nil unless pings have a life.
//
// A driver's state in a cell is the greatest of its pings there, so their order of arrival
// can't matter. Nothing is scheduled to expire. The first reader of each second takes a census
// of the table, which pings then keep up to date, and so a standby only takes pings in.
type fleet struct {
	life, present event.Second

	parts  []fleetPart  // one, until the range has had a crowd
	origin event.Second // of marks. Its own pings have expired, so the zero mark counts for nothing.

	queue    []cellPing                  // their places in the table are loading
	ahead    map[event.Second][]cellPing // later than present+near
	censuses []census

	watched  bool
	reported []uint32 // the census as Changed last saw it
}

const maxCensuses = 2*near + 1

// ping is a driver's word on whether it is free.
type ping struct {
	Actor uint64
	piece.Moment
}

type cellPing struct {
	ping
	slot Slot
	home uint32 // in the queue: where the search for its driver starts
}

// mark is a piece.Moment, counted from the fleet's origin.
type mark uint32

func (m mark) second() event.Second { return piece.Moment(m).Second() }

// driver is one actor in one cell.
type driver struct {
	actor uint64
	slot  Slot // zero in an empty entry
	// upTo[i] is the latest ping that is at least i seconds older than the very latest.
	// As that is no later than present+near, they answer for any second from present-near on.
	upTo [2*near + 1]mark
}

func (d *driver) add(m mark) {
	ahead := m.second() - d.upTo[0].second()
	if ahead <= 0 {
		for i := range min(1-ahead, event.Second(len(d.upTo))) {
			d.upTo[i] = max(d.upTo[i], m)
		}
		return
	}
	for i := event.Second(len(d.upTo)) - 1; i > 0; i-- {
		d.upTo[i] = d.upTo[max(i-ahead, 0)]
	}
	d.upTo[0] = m
}

// census counts each cell's free drivers at the end of one second.
type census struct {
	last     event.Second
	from, to mark // a driver is free if its latest ping before to is at from or later, and says so
	bySlot   []uint32
}

func (c *census) counts(d *driver) uint32 {
	m := d.upTo[0]
	if m >= c.to {
		m = d.upTo[min(m.second()-c.to.second()+1, 2*near)]
	}
	return oneIf[uint32](m >= c.from) & oneIf[uint32](!piece.Moment(m).Busy())
}

func (c *census) add(slot Slot, n uint32) {
	if int(slot) >= len(c.bySlot) {
		c.bySlot = append(c.bySlot, make([]uint32, int(slot)+1-len(c.bySlot))...)
	}
	c.bySlot[slot] += n
}

func (f *fleet) mark(m piece.Moment) mark { return mark(m - piece.Start(f.origin)) }

// free returns a cell's free drivers at the end of a second that memory reaches.
func (f *fleet) free(slot Slot, last event.Second) uint32 {
	if f == nil || slot == 0 {
		return 0
	}
	return freeIn(f.census(last), slot)
}

func freeIn(bySlot []uint32, slot Slot) uint32 {
	if int(slot) < len(bySlot) {
		return bySlot[slot]
	}
	return 0
}

func (f *fleet) census(last event.Second) []uint32 {
	if i := slices.IndexFunc(f.censuses, func(c census) bool { return c.last == last }); i >= 0 {
		return f.censuses[i].bySlot
	}
	c := census{last: last, from: f.mark(piece.Start(last + 1 - f.life)), to: f.mark(piece.Start(last + 1)), bySlot: make([]uint32, len(f.reported))}
	for p := range f.parts {
		for page := range f.parts[p].table.Pages() {
			for i := range page {
				c.add(page[i].slot, c.counts(&page[i]))
			}
		}
	}
	f.censuses = append(f.censuses[:min(len(f.censuses), maxCensuses-1)], c)
	return c.bySlot
}

// noteChanges marks the cells whose free drivers are not as at the last call.
func (f *fleet) noteChanges(cells *cellTable) {
	now := f.census(f.present) // shorter than reported, if a reader had it taken ahead of its second
	f.reported = append(f.reported, make([]uint32, max(len(now)-len(f.reported), 0))...)
	for slot, was := range f.reported {
		if n := freeIn(now, Slot(slot)); n != was {
			f.reported[slot] = n
			cells.changed.addIf(Slot(slot), cells.used.has(Slot(slot)))
		}
	}
}

// isPing reports whether an event says if a driver is free, and has not been counted before.
func isPing(e *event.Event) bool { return e.Kind%event.Kinds <= event.DriverBusy && !e.Origin.Echo() }

func momentOf(e *event.Event) piece.Moment {
	return piece.MomentOf(event.Second(storedSecond(e.Time.Second())), uint64(e.Time)%1000, e.Kind%event.Kinds == event.DriverBusy)
}

func (f *fleet) queueEvents(slots []Slot, events []event.Event) {
	for i := range events {
		if e := &events[i]; isPing(e) {
			f.enqueue(slots[i], ping{Actor: e.Actor, Moment: momentOf(e)})
		}
	}
}

// enqueue takes a ping of any age. It counts once flush has been called.
func (f *fleet) enqueue(slot Slot, p ping) {
	switch at := p.Second(); {
	case at > f.present+near:
		if f.ahead == nil {
			f.ahead = map[event.Second][]cellPing{}
		}
		f.ahead[at] = append(f.ahead[at], cellPing{ping: p, slot: slot})
	case at > f.expired():
		hash := driverHash(slot, p.Actor)
		if len(f.queue) >= min(batchEvents, f.part(hash).room) {
			f.flush()
			f.makeRoom(hash)
		}
		part := f.part(hash)
		home := part.home(hash)
		f.queue = append(f.queue, cellPing{p, slot, home})
		arena.PrefetchLines(unsafe.Pointer(part.table.At(home)), 2)
	}
}

// expired returns the latest second whose pings no read from memory needs.
func (f *fleet) expired() event.Second { return f.present - near - f.life }

func (f *fleet) flush() {
	for i := range f.queue {
		p := &f.queue[i]
		part := f.part(driverHash(p.slot, p.Actor))
		d := part.probe(p.home, p.slot, p.Actor)
		d.actor, d.slot, part.room = p.Actor, p.slot, part.room-oneIf[int](d.slot == 0)
		for i := range f.censuses {
			f.censuses[i].add(p.slot, -f.censuses[i].counts(d))
		}
		d.add(f.mark(p.Moment))
		for i := range f.censuses {
			f.censuses[i].add(p.slot, f.censuses[i].counts(d))
		}
	}
	f.queue = f.queue[:0]
}

func (f *fleet) advance(present event.Second) {
	f.present = present
	f.censuses = slices.DeleteFunc(f.censuses, func(c census) bool { return c.last < present })
	if f.expired()-f.origin > max(f.life, shortest) { // frees memory after a rush, and keeps marks small
		f.moveOrigin()
	}
	for at, pings := range f.ahead {
		if at <= present+near {
			delete(f.ahead, at)
			for _, p := range pings {
				f.enqueue(p.slot, p.ping)
			}
		}
	}
	f.flush()
}

func (f *fleet) bytes() int64 {
	if f == nil {
		return 0
	}
	total := int64(4 * len(f.reported))
	for p := range f.parts {
		total += f.parts[p].table.Bytes()
	}
	for _, c := range f.censuses {
		total += int64(4 * len(c.bySlot))
	}
	for _, pings := range f.ahead {
		total += int64(cap(pings)) * int64(unsafe.Sizeof(cellPing{}))
	}
	return total
}
