package demo

import (
	"math"
	"math/rand/v2"

	"github.com/uber/h3-go/v4"

	"github.com/twinsurge/twinsurge/internal/event"
)

const (
	cityRings    = 15 // 721 cells, about 10 km across
	cityDrivers  = 6000
	cityRiders   = 1_000_000
	pingsPerMove = 60 // a driver changes cell and status about this often
	resolution   = 9
	crowdPerTick = 20 // few, so that the stadium's price is still rising in the cut
	crowdReach   = 40 // cells, on average, that lie nearer the stadium than someone leaving it
)

// city makes up the traffic around a stadium, thickest near the middle.
type city struct {
	name    string
	home    event.Region
	cells   []event.Cell // by distance from the stadium, which is first
	drivers []driver
	firstID uint64
}

type driver struct {
	cell event.Cell
	kind event.Kind
}

func newCity(name string, home event.Region, lat, lng float64) *city {
	c := &city{name: name, home: home, firstID: uint64(home+1) << 40}
	for _, ring := range h3.GridDiskDistances(h3.LatLngToCell(h3.NewLatLng(lat, lng), resolution), cityRings) {
		for _, cell := range ring {
			c.cells = append(c.cells, event.Cell(cell))
		}
	}
	for range cityDrivers {
		c.drivers = append(c.drivers, c.placeDriver())
	}
	return c
}

func (c *city) stadium() event.Cell { return c.cells[0] }

func (c *city) somewhere() event.Cell {
	return c.cells[int(math.Pow(rand.Float64(), 1.2)*float64(len(c.cells)))]
}

func (c *city) placeDriver() driver {
	if rand.IntN(10) < 6 {
		return driver{c.somewhere(), event.DriverAvailable}
	}
	return driver{c.somewhere(), event.DriverBusy}
}

// everyday returns n events: mostly pings, and about as many riders as there are drivers for.
func (c *city) everyday(now event.Millis, n int) []event.Event {
	events := make([]event.Event, n)
	for i := range events {
		switch dice := rand.IntN(100); {
		case dice < 2:
			events[i] = c.request(now, c.somewhere())
		case dice < 4:
			events[i] = event.Event{Time: now, Cell: c.somewhere(), Kind: event.TripCompleted,
				Actor: c.firstID + rand.Uint64N(cityDrivers), FareCents: 800 + rand.Uint32N(4000)}
		default:
			events[i] = c.ping(now)
		}
	}
	return events
}

// crowd returns the requests of people leaving a concert, most of them near the stadium.
func (c *city) crowd(now event.Millis) []event.Event {
	events := make([]event.Event, crowdPerTick)
	for i := range events {
		events[i] = c.request(now, c.cells[int(rand.ExpFloat64()*crowdReach)%len(c.cells)])
	}
	return events
}

func (c *city) ping(now event.Millis) event.Event {
	id := rand.IntN(len(c.drivers))
	if rand.IntN(pingsPerMove) == 0 {
		c.drivers[id] = c.placeDriver()
	}
	return event.Event{Time: now, Cell: c.drivers[id].cell, Kind: c.drivers[id].kind, Actor: c.firstID + uint64(id)}
}

func (c *city) request(now event.Millis, cell event.Cell) event.Event {
	return event.Event{Time: now, Cell: cell, Kind: event.RideRequest, Actor: c.firstID + cityDrivers + rand.Uint64N(cityRiders)}
}

// etaSignal is the wait that each rider is quoted, in seconds.
const etaSignal = "eta"

// quotes returns an event of that signal for each request. A rider waits longer behind others who ask in the same cell at the same moment.
func quotes(events []event.Event, eta event.Kind) (quoted []event.Event) {
	ahead := map[event.Cell]int32{}
	for _, e := range events {
		if e.Kind == event.RideRequest {
			e.Kind = eta
			e.SetValue(120 + rand.Int32N(120) + 90*ahead[e.Cell])
			quoted = append(quoted, e)
			ahead[e.Cell]++
		}
	}
	return quoted
}
