package cli

import (
	"math"
	"slices"
	"testing"

	"github.com/uber/h3-go/v4"

	"github.com/twinsurge/twinsurge/internal/event"
)

func TestZonesAroundAPlace(t *testing.T) {
	const lat, lng, km, kmPerDegree = 47.6062, -122.3321, 40, 111.2
	at := func(north, east float64) event.Cell {
		point := h3.NewLatLng(lat+north/kmPerDegree, lng+east/kmPerDegree/math.Cos(lat*math.Pi/180))
		return event.Cell(h3.LatLngToCell(point, 9))
	}
	seattle := at(0, 0)
	if got := zonesAround(seattle, 0, 9); !slices.Equal(got, []event.Cell{seattle.Zone()}) {
		t.Errorf("at the place itself: %v", got)
	}
	var want []event.Cell
	for angle := 0.0; angle < 2*math.Pi; angle += 0.01 {
		want = append(want, at(km*math.Sin(angle), km*math.Cos(angle)).Zone())
	}
	slices.Sort(want)
	if got, want := zonesAround(seattle, km, 9), slices.Compact(want); len(want) < 2 || !slices.Equal(got, want) {
		t.Errorf("got %v, but the circle passes through %v", got, want)
	}
}
