package grid

import (
	"math/rand/v2"
	"testing"

	"github.com/uber/h3-go/v4"
)

func TestNoCornerIsBeyondItsReach(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		point := h3.NewLatLng(random.Float64()*180-90, random.Float64()*360-180)
		cell := h3.LatLngToCell(point, h3.MaxResolution)
		for resolution := range h3.MaxResolution {
			parent := cell.Parent(resolution)
			if km := h3.GreatCircleDistanceKm(parent.LatLng(), parent.Boundary()[0]); km > cornerReach*edgeKm[resolution] {
				t.Fatalf("%v has a corner %v mean edges away", parent, km/edgeKm[resolution])
			}
			if km := h3.GreatCircleDistanceKm(parent.LatLng(), point); km > descendantReach*edgeKm[resolution] {
				t.Fatalf("%v holds a point %v mean edges away", parent, km/edgeKm[resolution])
			}
		}
	}
}
