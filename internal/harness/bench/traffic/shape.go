package traffic

import (
	"maps"
	"math"
	"slices"
	"time"
)

// Shape is how a load differs from others of the same rate.
type Shape struct {
	skew, plateau float64 // the k-th cell's popularity is (k + plateau)^-skew
	late          odds
	lateBy        time.Duration
	hotSpot       odds    // the share of events in one cell that keeps changing
	dominant      float64 // the share of a region's events that its first source sends
	sparseIDs     bool
	clustered     bool          // the cells lie side by side in a few zones, and the most popular of each zone share a parent
	stay          time.Duration // a driver keeps its cell and status for about this long

	sourceEvents int // unless zero, every so many events are sent under a new source
}

const hotSpotStay = 10 * time.Second

var shapes = map[string]Shape{
	"standard":     standard(func(*Shape) {}),
	"city":         standard(func(s *Shape) { s.skew, s.plateau = 0.8, 200 }),
	"metro":        standard(func(s *Shape) { s.skew, s.plateau, s.clustered = 0.8, 200, true }),
	"flat":         standard(func(s *Shape) { s.skew = 0 }),
	"hot-spot":     standard(func(s *Shape) { s.hotSpot = chance(0.3) }),
	"one-source":   standard(func(s *Shape) { s.dominant = 0.8 }),
	"tiny-sources": standard(func(s *Shape) { s.sourceEvents = 10 }),
	"late":         standard(func(s *Shape) { s.late, s.lateBy = chance(0.5), 10*time.Minute }),
	"sparse-ids":   standard(func(s *Shape) { s.sparseIDs = true }),
	"harsh":        standard(func(s *Shape) { s.skew, s.sparseIDs, s.stay, s.sourceEvents = 0, true, 20*time.Second, 100 }),
}

func standard(change func(*Shape)) Shape {
	s := Shape{skew: 1, late: chance(0.01), lateBy: time.Minute, stay: time.Minute}
	change(&s)
	return s
}

// Shapes returns the names of the shapes.
func Shapes() []string { return slices.Sorted(maps.Keys(shapes)) }

// SourceEvents returns how many events each source name lasts, or 0 for the whole run.
func (t *Traffic) SourceEvents() int { return t.shape.sourceEvents }

func (s Shape) popularity(rank int) float64 { return math.Pow(float64(rank)+s.plateau, -s.skew) }
