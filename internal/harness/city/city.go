// Package city simulates a busy night on which drivers drive and take trips, and measures how good
// the prices are that a cluster makes of it. docs/guides/city.md has the measures.
package city

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/uber/h3-go/v4"

	"github.com/twinsurge/twinsurge/internal/event"
)

// Lengths are in metres, and times in seconds.
const (
	latitude, longitude     = 40.7505, -73.9934 // of the middle
	metresNorth, metresEast = 111_320, 84_330   // in a degree there
	resolution              = 9
	rings                   = 11 // 397 cells
	radius                  = 3200

	fleet           = 2500
	pingEvery       = 4
	cruising, hired = 3.0, 7.0 // speeds
	pickupReach     = 1200

	requestsPerSecond = 5.0 // nearly what the fleet can carry
	patience          = 180
	askAgainEvery     = 30
	hotspots          = 14

	crowdPerSecond = 40
	crowdSpread    = 200
)

type point struct{ x, y float64 }

func (p point) distance(q point) float64 { return math.Hypot(p.x-q.x, p.y-q.y) }

func (p point) cell() event.Cell {
	return event.Cell(h3.LatLngToCell(h3.NewLatLng(latitude+p.y/metresNorth, longitude+p.x/metresEast), resolution))
}

// A hotspot is a bar street or a station. Its pull swells and ebbs.
type hotspot struct {
	point
	spread, pull, period, phase float64
}

type driver struct {
	point
	route []point // a free driver's has one place to cruise to, and a hired one's the pickup and the destination
	fare  uint32  // zero while free
}

type rider struct {
	point
	id    uint64
	since event.Second
}

// City is the same for the same seed. Its people don't react to prices, so every policy meets the same night.
type City struct {
	Cells []event.Cell
	Venue event.Cell // of the concert

	random   *rand.Rand
	hotspots []hotspot
	venue    point
	drivers  []driver
	waiting  []rider
	riders   uint64
	age      event.Second

	now    event.Second
	events []event.Event
}

// New returns a city that has been going for long enough to have forgotten how it began.
func New(seed uint64) *City {
	c := &City{random: rand.New(rand.NewPCG(seed, 0)), riders: fleet}
	for _, cell := range h3.Cell(point{}.cell()).GridDisk(rings) {
		c.Cells = append(c.Cells, event.Cell(cell))
	}
	for range hotspots {
		c.hotspots = append(c.hotspots, hotspot{c.near(point{}, radius/2.5), c.between(150, 500), c.between(0.3, 2), c.between(600, 2400), c.between(0, 2*math.Pi)})
	}
	c.venue = c.near(point{}, radius/5)
	c.Venue = c.venue.cell()
	for range fleet {
		c.drivers = append(c.drivers, driver{point: c.anywhere(), route: []point{c.anywhere()}})
	}
	for range 900 {
		c.Step(0, false)
	}
	return c
}

func (c *City) between(low, high float64) float64 { return low + (high-low)*c.random.Float64() }

func (c *City) near(centre point, spread float64) point {
	for {
		if p := (point{centre.x + spread*c.random.NormFloat64(), centre.y + spread*c.random.NormFloat64()}); p.distance(point{}) < radius {
			return p
		}
	}
}

func (c *City) anywhere() point { return c.near(point{}, radius) }

// busyPlace is at a hotspot more often than not.
func (c *City) busyPlace() point {
	for c.random.Float64() < 0.85 {
		h := c.hotspots[c.random.IntN(hotspots)]
		if c.between(0, 4) < h.pull*(1+math.Sin(h.phase+2*math.Pi*float64(c.age)/h.period)) {
			return c.near(h.point, h.spread)
		}
	}
	return c.anywhere()
}

// Step plays one second, in which the concert's crowd may be leaving, and returns its events.
func (c *City) Step(now event.Second, concert bool) []event.Event {
	c.now, c.age, c.events = now, c.age+1, nil
	for at := c.random.ExpFloat64(); at < requestsPerSecond; at += c.random.ExpFloat64() {
		c.hail(c.busyPlace())
	}
	for i := 0; concert && i < crowdPerSecond; i++ {
		c.hail(c.near(c.venue, crowdSpread))
	}
	c.waiting = slices.DeleteFunc(c.waiting, func(r rider) bool {
		if (c.age-r.since)%askAgainEvery == 0 {
			c.report(r.point, event.RideRequest, r.id, 0)
		}
		return c.dispatch(r) || c.age-r.since >= patience
	})
	for id := range c.drivers {
		c.drive(&c.drivers[id], uint64(id))
	}
	return c.events
}

func (c *City) hail(at point) {
	c.riders++
	c.waiting = append(c.waiting, rider{at, c.riders, c.age})
}

// dispatch hires the nearest free driver, if one is within reach. A rider who is waiting is tried now and then.
func (c *City) dispatch(r rider) bool {
	if (c.age-r.since)%pingEvery != 0 {
		return false
	}
	var nearest *driver
	reach := float64(pickupReach)
	for i := range c.drivers {
		if d := &c.drivers[i]; d.fare == 0 && d.distance(r.point) < reach {
			nearest, reach = d, d.distance(r.point)
		}
	}
	if nearest != nil {
		destination := c.near(r.point, 1500)
		nearest.route, nearest.fare = []point{r.point, destination}, 500+uint32(r.distance(destination)/3)
	}
	return nearest != nil
}

func (c *City) drive(d *driver, id uint64) {
	speed, kind := cruising, event.DriverAvailable
	if d.fare != 0 {
		speed, kind = hired, event.DriverBusy
	}
	// Streets run north and east.
	dx := min(max(d.route[0].x-d.x, -speed), speed)
	rest := speed - math.Abs(dx)
	d.x, d.y = d.x+dx, d.y+min(max(d.route[0].y-d.y, -rest), rest)
	if (uint64(c.age)+id)%pingEvery == 0 {
		c.report(d.point, kind, id, 0)
	}
	if d.distance(d.route[0]) > 1 {
		return
	} else if d.route = d.route[1:]; len(d.route) == 0 {
		if d.fare != 0 {
			c.report(d.point, event.TripCompleted, id, d.fare)
		}
		d.route, d.fare = []point{c.busyPlace()}, 0
	}
}

func (c *City) report(at point, kind event.Kind, actor uint64, fare uint32) {
	c.events = append(c.events, event.Event{Time: event.Millis(c.now)*1000 + event.Millis(c.random.IntN(1000)), Cell: at.cell(), Kind: kind, Actor: actor, FareCents: fare})
}
