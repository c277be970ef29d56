package traffic

import (
	"math"
	"slices"
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/settings"
)

func TestTheNumberOfCities(t *testing.T) {
	for _, c := range []struct {
		scale, peak float64
		cells, want int
	}{
		{0.1, 0, 1000, 1}, {1, 0, 300_000, 1}, {1, 0, StandardCells, 1}, {1.5, 0, 4_500_000, 2},
		{20, 0, 20 * StandardCells, 20}, {5, 0, 300_000, 7}, {1, 2, 2 * StandardCells, 2}, {1e9, 0, 80, 10},
	} {
		if got := (Spec{Rate: c.scale * StandardRate, PeakRate: c.peak * StandardRate, Cells: c.cells}).cities(); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}

func TestAboveScaleOneNoCellIsHotter(t *testing.T) {
	const hottestAtScaleOne = 129_100 // events a second
	for shape, limit := range map[string]float64{"standard": hottestAtScaleOne, "metro": hottestAtScaleOne, "hot-spot": 0.3 * StandardRate} {
		tr, err := New(Spec{Seed: 7, Shape: shape, Rate: 20 * StandardRate, Cells: 300_000, Sources: 200, Parts: 1, From: from})
		if err != nil {
			t.Fatal(err)
		}
		perSecond := map[event.Cell]float64{}
		for _, s := range tr.sources[:tr.Sources] {
			for _, e := range s.Append(nil, 100) {
				perSecond[e.Cell] += 1 / Tick.Seconds()
			}
		}
		var hottest event.Cell
		for cell, rate := range perSecond {
			if rate > perSecond[hottest] {
				hottest = cell
			}
		}
		// One tick is a small sample, in which a driver pings several times.
		if rate := perSecond[hottest]; rate > 1.15*limit || shape == "standard" && (rate < 0.85*limit || !slices.Contains(tr.Checked(), hottest)) {
			t.Errorf("%s: the hottest cell has %.0f events a second, or isn't checked", shape, rate)
		}
	}
}

func TestCitiesShareNoCellAndOneTable(t *testing.T) {
	const cells, cities = 60_000_000, 2000 // in two areas
	var cluster settings.Cluster
	for _, shape := range []string{"standard", "metro"} {
		m := newMap(Areas-1, cells, cities, shapes[shape])
		if len(m.popular[0])+len(m.popular[1]) != cells/cities || len(m.MeetingCells()) != 2 || m.MeetingCells()[1] != newMap(0, minCells, 1, shapes[shape]).MeetingCell() {
			t.Fatalf("%s: the tables have %d and %d entries, and the meeting cells are %v", shape, len(m.popular[0]), len(m.popular[1]), m.MeetingCells())
		}
		seen := map[event.Cell]bool{}
		for owner := range event.Region(2) {
			last := len(m.popular[owner]) - 1
			if math.Ceil(float64((last+1)*cities)/float64(len(m.busy[owner]))) > cellsPerZone {
				t.Errorf("%s: the %v's zones are too few for its cells", shape, owner)
			}
			for _, nth := range []int{0, 1, 2, last / 2, last} {
				for city := range cities {
					cell := m.cellAt(place{owner, nth}, city)
					if seen[cell] || !cell.Valid() || !m.Contains(cell) || cluster.Home(cell.Zone()) != owner {
						t.Fatalf("%s: cell %d of city %d in the %v is %v", shape, nth, city, owner, cell)
					}
					seen[cell] = true
				}
			}
		}
	}
}
