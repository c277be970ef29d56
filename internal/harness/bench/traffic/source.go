package traffic

import (
	"fmt"
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
)

// Tick is how often a source sends.
const Tick = 50 * time.Millisecond

const crowdRate = 50_000

var (
	strayOdds     = chance(0.05) // of entering at the region that doesn't own the cell
	pingOdds      = chance(0.90)
	tripOdds      = chance(0.02 / 0.10) // of what isn't a ping
	availableOdds = chance(0.60)
)

// Source is one sender. Sources come in pairs, one in each region, and a pair
// has a fleet of people to itself: half of them live in the cells of each
// region. So the same person is seen by both regions, but distinct counts can
// be recounted a fleet at a time, in little memory.
type Source struct {
	Index  int
	Name   string
	Region event.Region
	Crowd  bool // it sends the concert and nothing else

	t               *Traffic
	seed            uint64
	phase           time.Duration
	perTick         float64
	drivers, riders people
}

// people is a fleet's share of the drivers or of the riders.
type people struct {
	first, each uint64 // the fleet has the indexes from first on: each in the east, then each in the west
	base, all   uint64 // ids run from base to base+all
}

func (p *people) id(home event.Region, n uint64) uint64 {
	const prime = 2_147_483_647 // spreads a fleet over all the ids
	return p.base + (p.first+uint64(home)*p.each+n)*prime%p.all
}

func (t *Traffic) addSources() {
	fleets := t.Sources / 2
	var drivers, riders people
	for fleet := range fleets {
		share := t.fleetShare(fleet, fleets)
		drivers = people{first: drivers.first + 2*drivers.each, each: max(1, uint64(share*float64(t.Cells)/2))}
		riders = people{first: riders.first + 2*riders.each, each: max(1, uint64(share*float64(t.Cells)*40/3/2))}
		for range 2 {
			s := t.addSource(t.Rate * share / 2)
			s.drivers, s.riders = drivers, riders
		}
	}
	for _, s := range t.sources {
		s.drivers.all = drivers.first + 2*drivers.each
		s.riders.base, s.riders.all = s.drivers.all, riders.first+2*riders.each
	}
	t.addSource(crowdRate * 0.95).Crowd = true
	t.addSource(crowdRate * 0.05).Crowd = true
}

func (t *Traffic) fleetShare(fleet, fleets int) float64 {
	switch {
	case t.shape.dominant == 0:
		return 1 / float64(fleets)
	case fleet == 0:
		return t.shape.dominant
	}
	return (1 - t.shape.dominant) / float64(fleets-1)
}

func (t *Traffic) addSource(rate float64) *Source {
	i := len(t.sources)
	s := &Source{Index: i, Name: fmt.Sprintf("%s-%d", t.Name(), i), Region: event.Region(i % 2),
		t: t, seed: hash(t.Seed, uint64(i)), perTick: rate * Tick.Seconds()}
	s.phase = time.Duration(below(s.seed, uint64(Tick)))
	t.sources = append(t.sources, s)
	return s
}

// Due returns when a tick's events are to be sent.
func (s *Source) Due(tick int64) time.Time {
	return Time(s.t.From).Add(s.phase + time.Duration(tick+1)*Tick)
}

// Len returns the number of events in a tick.
func (s *Source) Len(tick int64) int {
	return int(s.perTick*s.factor(Millis(s.Due(tick))) + fraction(hash(^s.seed, uint64(tick))))
}

// Append adds the events that happened in a tick.
func (s *Source) Append(dst []event.Event, tick int64) []event.Event {
	due, d, n := Millis(s.Due(tick)), dice(hash(s.seed, uint64(tick))), s.Len(tick)
	dst = slices.Grow(dst, n)[:len(dst)+n]
	if events := dst[len(dst)-n:]; s.Crowd {
		s.fillCrowd(events, due, &d)
	} else {
		s.fill(events, due, uint64(float64(tick)*s.perTick*s.factor(due))+s.seed>>32, &d)
	}
	return dst
}

func (s *Source) factor(due event.Millis) float64 {
	schedule := s.t.Schedule()
	switch {
	case !s.Crowd:
		return schedule.Factor(due)
	case due < schedule.Crowd:
		return 0
	}
	return 1
}

// fill makes ordinary events. Drivers ping in turn, from the turn-th on.
func (s *Source) fill(events []event.Event, due event.Millis, turn uint64, d *dice) {
	shape := &s.t.shape
	turn %= s.drivers.each
	for i := range events {
		e, luck, home := &events[i], d.roll(), s.Region
		*e = event.Event{Time: due - event.Millis(uint64(len(events)-1-i)*uint64(Tick.Milliseconds())/uint64(len(events)))}
		if shape.late.hit(luck) {
			e.Time -= event.Millis(below(d.roll(), uint64(shape.lateBy.Milliseconds())))
		}
		if strayOdds.hit(luck >> 16) {
			home = home.Twin()
		}
		if turn++; turn == s.drivers.each {
			turn = 0
		}
		if pingOdds.hit(luck >> 32) {
			s.ping(e, home, turn)
		} else {
			s.ride(e, home, d)
		}
		if shape.sparseIDs {
			e.Actor = scatter(e.Actor + s.t.Seed)
		}
	}
	s.t.lookUp(events)
	if shape.hotSpot > 0 {
		s.gather(events)
	}
	if s.t.Signals > 0 {
		s.measure(events, d)
	}
	for i := 0; s.t.Products > 0 && i < len(events); i++ {
		events[i].Cell = events[i].Cell.For(s.t.Product(hash(^s.t.Seed, events[i].Actor)))
	}
}

// draft stands in for a cell until it is looked up: a random word, with the owner in its lowest bit.
func draft(home event.Region, random uint64) event.Cell { return event.Cell(random&^1 | uint64(home)) }

// lookUp replaces each draft with the cell that Popular gives for it. The table is read in a
// pass of its own, so that the cache misses overlap.
func (m *Map) lookUp(events []event.Event) {
	var entries [256]event.Cell
	for some := range slices.Chunk(events, len(entries)) {
		for i := range some {
			entries[i] = m.popular[some[i].Cell&1].draw(uint64(some[i].Cell))
		}
		for i := range some {
			some[i].Cell = m.cellOf(entries[i], event.Region(some[i].Cell&1), uint64(some[i].Cell))
		}
	}
}

func (s *Source) ping(e *event.Event, home event.Region, driver uint64) {
	e.Actor = s.drivers.id(home, driver)
	habit := hash(s.t.Seed, e.Actor)
	mean := uint64(s.t.shape.stay.Milliseconds())
	stay := hash(habit, (uint64(e.Time)+habit&0xffffff)/(mean*3/4+below(habit, mean/2)))
	e.Cell, e.Kind = draft(home, stay), event.DriverBusy
	if availableOdds.hit(stay >> 1) {
		e.Kind = event.DriverAvailable
	}
}

func (s *Source) ride(e *event.Event, home event.Region, d *dice) {
	luck := d.roll()
	e.Actor, e.Cell, e.Kind = s.riders.id(home, below(luck, s.riders.each)), draft(home, d.roll()), event.RideRequest
	if tripOdds.hit(luck) {
		e.Kind, e.FareCents = event.TripCompleted, 500+uint32(below(d.roll(), 4500))
	}
}

// gather draws some people to their city's hot spot of the moment, a cold cell that is checked in one of the cities.
func (s *Source) gather(events []event.Event) {
	for i := range events {
		e := &events[i]
		if spell := uint64(e.Time) / uint64(hotSpotStay.Milliseconds()); s.t.shape.hotSpot.hit(hash(e.Actor, spell)) {
			e.Cell = s.t.cellAt(s.t.cold[spell%coldChecked], s.t.city(e.Actor))
		}
	}
}

// fillCrowd makes requests from people who are never seen again.
func (s *Source) fillCrowd(events []event.Event, due event.Millis, d *dice) {
	first := 1<<40 + uint64(s.Region)<<39 + uint64(due-s.t.From)*crowdRate/1000
	venue := s.t.venue()
	for i := range events {
		at := due - event.Millis(below(d.roll(), uint64(Tick.Milliseconds())))
		events[i] = event.Event{Time: at, Cell: venue[i%len(venue)], Kind: event.RideRequest, Actor: first + uint64(i)}
	}
}

func (s *Source) replay(skipped []Ticks, visit func([]event.Event)) {
	var events []event.Event
	for tick := int64(0); Millis(s.Due(tick)) < s.t.Schedule().End; tick++ {
		if len(skipped) > 0 && tick >= skipped[0].First {
			tick, skipped = max(tick, skipped[0].Last), skipped[1:]
			continue
		}
		events = s.Append(events[:0], tick)
		visit(events)
	}
}
