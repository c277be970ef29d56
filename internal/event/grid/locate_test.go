package grid

import (
	"flag"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/uber/h3-go/v4"

	"github.com/twinsurge/twinsurge/internal/event"
)

var spots = flag.Int("spots", 100, "how many places TestCellAtAgreesWithH3 tries")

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
