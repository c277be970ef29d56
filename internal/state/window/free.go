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

	table  arena.Array[driver] // with linear probing; entries expire by being left out of a rebuild
	room   int                 // entries that can be added before one
	origin event.Second        // of marks. Its own pings have expired, so the zero mark counts for nothing.

	queue    []cellPing                  // their places in the table are loading
	ahead    map[event.Second][]cellPing // later than present+near
	censuses []census

	watched  bool
	reported []uint32 // the census as Changed last saw it
}

const (
	fleetFullPercent, fleetRebuiltPercent = 80, 50
	maxCensuses                           = 2*near + 1
)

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
	for page := range f.table.Pages() {
		for i := range page {
			c.add(page[i].slot, c.counts(&page[i]))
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
		if len(f.queue) == min(batchEvents, f.room) {
			f.makeRoom()
		}
		home := f.home(slot, p.Actor)
		f.queue = append(f.queue, cellPing{p, slot, home})
		arena.PrefetchLines(unsafe.Pointer(f.table.At(home)), 2)
	}
}

// expired returns the latest second whose pings no read from memory needs.
func (f *fleet) expired() event.Second { return f.present - near - f.life }

func (f *fleet) makeRoom() {
	if f.flush(); f.room < batchEvents {
		f.rebuild(batchEvents)
	}
}

func (f *fleet) flush() {
	for i := range f.queue {
		p := &f.queue[i]
		d := f.probe(p.home, p.slot, p.Actor)
		d.actor, d.slot, f.room = p.Actor, p.slot, f.room-oneIf[int](d.slot == 0)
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

func (f *fleet) home(slot Slot, actor uint64) uint32 {
	return place(spread(actor+uint64(slot)*0xbf58476d1ce4e5b9), f.table.Len())
}

// probe returns a driver's entry, or the empty one where it belongs.
func (f *fleet) probe(i uint32, slot Slot, actor uint64) *driver {
	for {
		run := f.table.Run(i)
		for j := range run {
			if d := &run[j]; d.actor == actor && d.slot == slot || d.slot == 0 {
				return d
			}
		}
		i = (i + uint32(len(run))) % f.table.Len()
	}
}

// rebuild leaves out what has expired, moves the origin up, and makes room for at least so many more. The queue must be empty.
func (f *fleet) rebuild(more int) {
	old, shift := f.table, mark(min(piece.Start(f.expired()-f.origin), 1<<31))
	f.table, f.origin, f.censuses = arena.Array[driver]{}, f.expired(), nil
	defer old.Free()
	var left uint32
	for page := range old.Pages() {
		for _, d := range page {
			*old.At(left) = d
			left += oneIf[uint32](d.upTo[0] > shift)
		}
	}
	f.table.Grow(uint32((int(left) + more) * 100 / fleetRebuiltPercent))
	f.room = int(f.table.Len())*fleetFullPercent/100 - int(left)
	for i := range left {
		d := old.At(i)
		for j, m := range d.upTo {
			d.upTo[j] = m - min(m, shift)
		}
		*f.probe(f.home(d.slot, d.actor), d.slot, d.actor) = *d
	}
}

func (f *fleet) advance(present event.Second) {
	f.present = present
	f.censuses = slices.DeleteFunc(f.censuses, func(c census) bool { return c.last < present })
	if f.expired()-f.origin > max(f.life, shortest) { // frees memory after a rush, and keeps marks small
		f.rebuild(0)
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
	total := f.table.Bytes() + int64(4*len(f.reported))
	for _, c := range f.censuses {
		total += int64(4 * len(c.bySlot))
	}
	for _, pings := range f.ahead {
		total += int64(len(pings)) * int64(unsafe.Sizeof(cellPing{}))
	}
	return total
}
