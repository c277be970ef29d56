package grid

import (
	"flag"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/uber/h3-go/v4"

	"github.com/twinsurge/twinsurge/internal/event"
)

var spots = flag.Int("spots", 100, "how many places each test of CellAt tries")

// The spots are pentagons, points between two of those (where the icosahedron's edges are), the poles, the 180th meridian, and anywhere.
func TestCellAtAgreesWithH3(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var sure, asked int
	for n := range *spots {
		resolution := []int{9, 9, 7, random.IntN(h3.MaxResolution + 1)}[random.IntN(4)]
		spot := h3.NewLatLng(180*random.Float64()-90, 360*random.Float64()-180)
		pentagon := func() h3.LatLng { return h3.Pentagons(resolution)[random.IntN(12)].LatLng() }
		switch n % 10 {
		case 0:
			spot = pentagon()
		case 1, 2, 3, 4:
			spot = between(pentagon(), pentagon(), random.Float64())
		case 5:
			spot.Lng = 180
		case 6:
			spot.Lat = math.Copysign(90-random.Float64(), spot.Lat)
		}
		for range 12_000 {
			lat := max(-90, min(90, spot.Lat+(random.Float64()-0.5)/tilesADegree[resolution]))
			lng := math.Remainder(spot.Lng+(random.Float64()-0.5)/tilesADegree[resolution], 360)
			asked++
			if got := lookUp(lat, lng, resolution); got != 0 {
				sure++
				if want := event.Cell(h3.LatLngToCell(h3.NewLatLng(lat, lng), resolution)); got != want {
					t.Fatalf("%v,%v is in %v, not %v", lat, lng, want, got)
				}
			}
		}
	}
	if t.Logf("sure of %d points in %d", sure, asked); sure < asked/10 {
		t.Error("the tables were hardly tried")
	}
}

// Random points seldom come near an edge. These are the last that a table is sure of, at the centre or on an edge of a face of the icosahedron.
func TestCellAtAgreesWithH3AtItsMargin(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	faceCentre := h3.LatLngToCell(h3.NewLatLng(28.17, 23.03), 0).LatLng()
	corners := h3.Pentagons(0)
	tried := 0
	for n := range *spots {
		resolution, spot := h3.MaxResolution-n/2%10, faceCentre
		if n%2 == 1 {
			spot = between(corners[0].LatLng(), corners[1].LatLng(), 0.5+0.05*random.NormFloat64())
		}
		nearby := func() h3.LatLng {
			return h3.NewLatLng(spot.Lat+(random.Float64()-0.5)/tilesADegree[resolution], spot.Lng+(random.Float64()-0.5)/tilesADegree[resolution])
		}
		for range 4 * worthATable {
			inside, outside := nearby(), nearby()
			got := lookUp(inside.Lat, inside.Lng, resolution)
			if got == 0 {
				continue
			}
			for range 30 {
				if middle := h3.NewLatLng((inside.Lat+outside.Lat)/2, (inside.Lng+outside.Lng)/2); lookUp(middle.Lat, middle.Lng, resolution) == got {
					inside = middle
				} else {
					outside = middle
				}
			}
			tried++
			if want := event.Cell(h3.LatLngToCell(inside, resolution)); got != want {
				t.Fatalf("%v,%v is in %v, not %v", inside.Lat, inside.Lng, want, got)
			}
		}
	}
	if tried < 100**spots {
		t.Errorf("only %d points were tried", tried)
	}
}

// between returns a point on the great circle from a to b.
func between(a, b h3.LatLng, share float64) h3.LatLng {
	var x, y, z float64
	for i, p := range []h3.LatLng{a, b} {
		weight := math.Abs(float64(i) - share)
		x += weight * math.Cos(p.Lat*h3.DegsToRads) * math.Cos(p.Lng*h3.DegsToRads)
		y += weight * math.Cos(p.Lat*h3.DegsToRads) * math.Sin(p.Lng*h3.DegsToRads)
		z += weight * math.Sin(p.Lat*h3.DegsToRads)
	}
	return h3.NewLatLng(math.Atan2(z, math.Hypot(x, y))*h3.RadsToDegs, math.Atan2(y, x)*h3.RadsToDegs)
}

func BenchmarkCellAt(b *testing.B) {
	for name, cellAt := range map[string]func(lat, lng float64){
		"h3":     func(lat, lng float64) { h3.LatLngToCell(h3.NewLatLng(lat, lng), 9) },
		"cached": func(lat, lng float64) { CellAt(lat, lng, 9) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				cellAt(40.5+0.4*rand.Float64(), -74.2+0.5*rand.Float64())
			}
		})
	}
}
