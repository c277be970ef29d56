package schema

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/uber/h3-go/v4"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

// away returns the point at a distance and a bearing from another.
func away(from h3.LatLng, km, bearing float64) h3.LatLng {
	const earthKm, degree = 6371.007180918475, math.Pi / 180
	lat, lng, arc := from.Lat*degree, from.Lng*degree, km/earthKm
	north, east := math.Sin(arc)*math.Cos(bearing), math.Sin(arc)*math.Sin(bearing)
	out, up := math.Cos(arc)*math.Cos(lat)-north*math.Sin(lat), math.Cos(arc)*math.Sin(lat)+north*math.Cos(lat)
	return h3.NewLatLng(math.Atan2(up, math.Hypot(out, east))/degree, math.Remainder((lng+math.Atan2(east, out))/degree, 360))
}

func TestACircleHoldsEveryPointInItAndLittleMore(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	centres := []h3.LatLng{{Lat: 40.75, Lng: -73.99}, {Lat: -16.5, Lng: 180}, {Lat: 90}, {Lat: -89.99, Lng: -180}, h3.Pentagons(9)[0].LatLng()}
	for range 20 {
		centres = append(centres, h3.NewLatLng(random.Float64()*180-90, random.Float64()*360-180))
	}
	for _, centre := range centres {
		for _, km := range []float64{0, 0.3, 5, 9.9, 10.1, 40, 300, 2000} {
			area, refused := Area("area", []string{fmt.Sprintf("%v,%v,%vkm", centre.Lat, centre.Lng, km)}, 9)
			if refused != nil || len(area.Parts()) >= 1000 {
				t.Fatalf("%v km around %v: %v, %d parts", km, centre, refused, len(area.Parts()))
			}
			slack := 0.5
			if km > 10 {
				slack = 0.15 * km
			}
			for range 300 {
				bearing := random.Float64() * 2 * math.Pi
				for distance, want := range map[float64]bool{km * random.Float64(): true, km * 0.9999: true, km + slack: false} {
					if cell := event.Cell(h3.LatLngToCell(away(centre, distance, bearing), 9)); area.Contains(cell) != want {
						t.Fatalf("%v km around %v: holding a point %v km away is not %v", km, centre, distance, want)
					}
				}
			}
		}
	}
}

func TestBadPlacesAreRefusedByName(t *testing.T) {
	for text, want := range map[string]string{
		"": "not an H3 cell", "nyc": "not an H3 cell", "8a2a100d2c37fff": "try 892a100d2c3ffff", "91,0": "latitude", "0,181": "longitude", "NaN,0": "latitude",
		"0,Inf,1km": "longitude", ",": "latitude", "40,-73,5": "m or km", "40,-73,5mi": "m or km", "40,-73,5nm": "m or km", "40,-73,-1km": "m or km",
		"40,-73,NaNkm": "m or km", "40,-73,2001km": "at most 2000km", "40,-73,1e300m": "at most 2000km", "40,75,-73,99,5km": "LAT,LNG,RADIUS",
	} {
		if _, refused := Area("area", []string{"852a100ffffffff", text}, 9); refused == nil || refused.Reason != refusal.Invalid ||
			!strings.HasPrefix(refused.Message, "area[1]: ") || !strings.Contains(refused.Message, want) {
			t.Errorf("%q: got %v, want %q", text, refused, want)
		}
	}
	for _, many := range [][]string{slices.Repeat([]string{"852a100ffffffff"}, maxAreas+1), slices.Repeat([]string{"40,-73,9km"}, 100),
		slices.Repeat([]string{"40,-73,1m"}, maxCircles+1)} {
		if _, refused := Area("area", many, 9); refused == nil || refused.Reason != refusal.TooLarge {
			t.Errorf("%d of %s: got %v", len(many), many[0], refused)
		}
	}
	if cell, refused := Location("cell", " 40.7505, -73.9934", 9); refused != nil || cell != event.Cell(h3.LatLngToCell(h3.NewLatLng(40.7505, -73.9934), 9)) {
		t.Errorf("got %v, %v", cell, refused)
	}
}

func BenchmarkCircle(b *testing.B) {
	for _, radius := range []string{"500m", "5km", "10km", "30km", "2000km"} {
		b.Run(radius, func(b *testing.B) {
			for b.Loop() {
				Area("area", []string{"40.75,-73.99," + radius}, 9)
			}
		})
	}
}
