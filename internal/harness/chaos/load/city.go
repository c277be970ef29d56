package load

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/uber/h3-go/v4"

	"github.com/twinsurge/twinsurge/internal/harness/chaos/record"
)

const (
	zoneCount    = 6
	cellsPerZone = 32
)

// A Zone is an H3 cell of resolution 3, and the run's cells in it.
type Zone struct {
	Name  string
	Cells []string
}

// A place is a cell with a character of its own.
type place struct {
	cell string
	// The share of riders swings about its mean, which keeps the price moving.
	riders, swing float64
	period        time.Duration
	// crowd is how many people are about at one time.
	crowd uint64
}

// A city is the cells of a run. Events whose fate may stay unknown are kept to
// the fringe, so that the bounds stay tight everywhere else.
type city struct {
	zones  []Zone
	places []place
	fringe []place
	all    []string // also has cells that never get an event
}

func newCity(random *rand.Rand, products bool) (c city) {
	for i := range zoneCount {
		somewhere := h3.NewLatLng(random.Float64()*100-50, float64(i*60-180)+random.Float64()*40)
		parent := h3.LatLngToCell(somewhere, 3)
		z := Zone{Name: parent.String()}
		for _, cell := range parent.CenterChild(9).GridDisk(4)[:cellsPerZone] {
			z.Cells = append(z.Cells, cell.String())
		}
		if products {
			shareCells(z.Cells)
			z.Cells = append(z.Cells, record.Join(z.Cells[cellsPerZone-2], record.Products[0])) // for a reuse on the fringe
		}
		c.zones, c.all = append(c.zones, z), append(c.all, z.Cells...)
		for _, cell := range z.Cells[:cellsPerZone-2] {
			c.places = append(c.places, newPlace(random, cell))
		}
		c.fringe = append(c.fringe, newPlace(random, z.Cells[cellsPerZone-2]))
	}
	random.Shuffle(len(c.places), func(i, j int) { c.places[i], c.places[j] = c.places[j], c.places[i] })
	return c
}

func newPlace(random *rand.Rand, cell string) place {
	return place{
		cell: cell, riders: 0.35 + 0.55*random.Float64(), swing: 0.4 * random.Float64(),
		period: 20*time.Second + upTo(random, 10*time.Minute), crowd: 8 << random.IntN(10),
	}
}

// popular picks a place, some far more often than others.
func (c *city) popular(random *rand.Rand) place {
	return c.places[int(math.Pow(random.Float64(), 2.5)*float64(len(c.places)))]
}

func (c *city) otherFringe(cell string) string {
	if c.fringe[0].cell == cell {
		return c.fringe[1].cell
	}
	return c.fringe[0].cell
}

func (p place) event(random *rand.Rand, at record.Time) record.Event {
	// The crowd turns over in about ten minutes. Cells and kinds share people.
	person := uint64(at.MS()/1000)*p.crowd/600 + random.Uint64N(p.crowd)
	event := record.Event{TimeMS: at.MS(), Cell: p.cell, Kind: record.DriverAvailable, Actor: person * 0x9e3779b97f4a7c15}
	riders := p.riders + p.swing*math.Sin(2*math.Pi*float64(at.MS())/float64(p.period.Milliseconds()))
	switch draw := random.Float64(); {
	case draw < 0.1:
		event.Kind = record.DriverBusy
	case draw < 0.2:
		event.Kind, event.FareCents = record.TripCompleted, random.Uint32N(10_000)
	case random.Float64() < riders:
		event.Kind = record.RideRequest
	}
	switch random.IntN(200) {
	case 0:
		event.Actor = 0
	case 1:
		event.Actor = math.MaxUint64
	case 2:
		event.FareCents = math.MaxUint32
	case 3, 4:
		event.TimeMS -= event.TimeMS%1000 + random.Int64N(2) // on either side of a window's edge
	}
	return event
}
