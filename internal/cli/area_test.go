package cli

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/uber/h3-go/v4"
)

func TestACircleHoldsEveryPointInItAndLittleMore(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	centres := []h3.LatLng{{Lat: 40.75, Lng: -73.99}, {Lat: -16.5, Lng: 179.99}, h3.Pentagons(9)[0].LatLng()}
	for _, centre := range centres {
		for _, km := range []float64{0, 0.3, 5, 40, 300} {
			areas, err := parseAreas([]string{fmt.Sprintf("%f,%f,%vkm", centre.Lat, centre.Lng, km)}, 9)
			if err != nil || len(areas) > 600 {
				t.Fatalf("%v km around %v: %d areas, %v", km, centre, len(areas), err)
			}
			for range 3000 {
				angle, degrees := random.Float64()*2*math.Pi, km/111*(0.8+0.8*random.Float64())
				point := h3.NewLatLng(centre.Lat+degrees*math.Sin(angle), centre.Lng+degrees*math.Cos(angle)/math.Cos(centre.Lat*math.Pi/180))
				cell, held := h3.LatLngToCell(point, 9), false
				for resolution := range 10 {
					held = held || slices.Contains(areas, cell.Parent(resolution).String())
				}
				if away := h3.GreatCircleDistanceKm(centre, point); !held && away <= km || held && away > 1.35*km+0.5 {
					t.Fatalf("%v km around %v: a point %v km away is held: %v", km, centre, away, held)
				}
			}
		}
	}
	for _, bad := range []string{"40,-73", "40,-73,5", "40,-73,5k", "40,-73,-1km", "91,0,1km", "40,-73,NaNm"} {
		if _, err := parseAreas([]string{bad}, 9); err == nil {
			t.Errorf("%s was taken", bad)
		}
	}
}

func TestAreasAreComparedAsSetsOfCells(t *testing.T) {
	const parent, children = "882a100d21fffff", "892a100d203ffff 892a100d207ffff 892a100d20bffff 892a100d20fffff 892a100d213ffff 892a100d217ffff"
	for areas, same := range map[string]bool{
		"882A100D21FFFFF " + parent: true, children + " " + parent: true, "892a100d21bffff " + children: true,
		children: false, "": false,
	} {
		if cellSetOf([]string{parent}).equals(cellSetOf(strings.Fields(areas))) != same {
			t.Errorf("%q: want %v", areas, same)
		}
	}
}
