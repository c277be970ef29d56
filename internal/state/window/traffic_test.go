package window_test

import (
	"math"
	"math/rand/v2"

	"github.com/twinsurge/twinsurge/internal/event"
)

// shape bends the standard load.
type shape struct {
	name      string
	flat      bool // all cells are equally popular
	moving    bool // the popular cells change every minute
	sparseIDs bool
	restless  bool    // drivers move three times as often
	crowd     int     // further events a second in one cell, each from a new person
	lateShare float64 // of events, each up to lateBy seconds late
	lateBy    int
	ahead     event.Millis // of the senders' clocks
}

var shapes = []shape{
	{name: "standard", lateShare: 0.01, lateBy: 60},
	{name: "flat", lateShare: 0.01, lateBy: 60, flat: true},
	{name: "moving", lateShare: 0.01, lateBy: 60, moving: true},
	{name: "sparse", lateShare: 0.01, lateBy: 60, sparseIDs: true},
	{name: "harsh", lateShare: 0.01, lateBy: 60, flat: true, sparseIDs: true, restless: true},
	{name: "concert", lateShare: 0.01, lateBy: 60, crowd: 50_000},
	{name: "late", lateShare: 0.5, lateBy: 1200},
	{name: "early", lateShare: 0.01, lateBy: 60, ahead: 30_000},
}

type driver struct {
	cell uint32
	kind event.Kind
}

// traffic is 2M events a second over 3M cells of Zipf popularity, times a
// scale: 90% pings from 3M drivers who move about once a minute, 8% requests
// from 40M riders, and 2% trips.
type traffic struct {
	shape
	random        *rand.Rand
	rate          int
	cells, riders int
	drivers       []driver
	strangers     uint64
}

func newTraffic(s shape, scale float64) *traffic { return newSeededTraffic(s, scale, rand.Uint64()) }

func newSeededTraffic(s shape, scale float64, seed uint64) *traffic {
	t := &traffic{shape: s, random: rand.New(rand.NewPCG(seed, 0)),
		rate: int(2e6 * scale), cells: int(3e6 * scale), riders: int(40e6 * scale)}
	t.drivers = make([]driver, t.cells)
	for i := range t.drivers {
		t.drivers[i] = t.placeDriver(0)
	}
	return t
}

// pickCell draws a rank by inverting the harmonic numbers' approximation.
func (t *traffic) pickCell(now event.Millis) uint32 {
	if t.flat {
		return t.random.Uint32N(uint32(t.cells))
	}
	const gamma = 0.5772
	rank := int(math.Exp(t.random.Float64()*(math.Log(float64(t.cells))+gamma)-gamma) - 0.5)
	if t.moving {
		rank += int(now/60_000) * 7919
	}
	return uint32(rank % t.cells)
}

// cellID numbers the resolution-9 cells of one base cell.
func cellID(n uint32) event.Cell {
	id := event.Cell(0x89280000003ffff)
	for digit := range 9 {
		id, n = id|event.Cell(n%7)<<(18+3*digit), n/7
	}
	return id
}

func (t *traffic) placeDriver(now event.Millis) driver {
	d := driver{cell: t.pickCell(now), kind: event.DriverBusy}
	if t.random.IntN(10) < 6 {
		d.kind = event.DriverAvailable
	}
	return d
}

func (t *traffic) next(now event.Millis) event.Event {
	e := event.Event{Time: now + t.ahead - event.Millis(t.random.IntN(150)), Origin: event.Origin(t.random.IntN(2))}
	if t.random.Float64() < t.lateShare {
		e.Time -= event.Millis(t.random.IntN(1000 * t.lateBy))
	}
	switch share := t.random.IntN(100); {
	case t.crowd > 0 && t.random.IntN(t.rate+t.crowd) < t.crowd:
		t.strangers++
		e.Cell, e.Kind, e.Actor = cellID(uint32(t.cells)), event.RideRequest, 1<<32+t.strangers
	case share < 90:
		id := t.random.IntN(len(t.drivers))
		if n := t.random.IntN(36); n == 0 || t.restless && n < 3 {
			t.drivers[id] = t.placeDriver(now)
		}
		e.Cell, e.Kind, e.Actor = cellID(t.drivers[id].cell), t.drivers[id].kind, uint64(id)
	case share < 98:
		e.Cell, e.Kind, e.Actor = cellID(t.pickCell(now)), event.RideRequest, uint64(t.random.IntN(t.riders))
	default:
		e.Cell, e.Kind, e.FareCents = cellID(t.pickCell(now)), event.TripCompleted, 500+t.random.Uint32N(5000)
	}
	if t.sparseIDs {
		e.Actor *= 0xd1342543de82ef95
	}
	return e
}
