package grid

import (
	"math"

	"github.com/uber/h3-go/v4"

	"github.com/twinsurge/twinsurge/internal/event"
)

// Circle is the points within a distance of a centre, along the earth's surface. It may hold a pole or cross the antimeridian.
type Circle struct {
	Centre h3.LatLng
	Km     float64
}

// How far from a cell's centre its corners can be, and its descendants', in mean edges of its resolution.
const cornerReach, descendantReach = 1.15, 1.3

var (
	// edgeKm has the mean length of a cell's edge, by resolution.
	edgeKm = func() (km [h3.MaxResolution + 1]float64) {
		for resolution := range km {
			km[resolution] = math.Sqrt(h3.HexagonAreaAvgKm2(resolution) * 2 / (3 * math.Sqrt(3)))
		}
		return km
	}()
	baseCells = func() (centres [h3.NumBaseCells]struct {
		cell   event.Cell
		centre h3.LatLng
	}) {
		for i, cell := range h3.Res0Cells() {
			centres[i].cell = event.Cell(cell)
			centres[i].centre = cell.LatLng()
		}
		return centres
	}()
)

// Cover returns cells of a resolution or coarser that hold every point of the circle. The rim is drawn with
// cells whose edge is at least a share of the radius, which bounds their number. It errs on the wide side.
func (c Circle) Cover(resolution int, share float64) []event.Cell {
	d := drawing{Circle: c, finest: resolution, reach: cornerReach}
	for d.finest > 0 && edgeKm[d.finest] < c.Km*share {
		d.finest--
		d.reach = descendantReach
	}
	for _, base := range baseCells {
		d.draw(base.cell, base.centre)
	}
	return d.cells
}

type drawing struct {
	Circle
	finest int
	reach  float64 // of the finest cells
	cells  []event.Cell
}

// draw adds what the circle touches of a cell, and reports whether that is the whole cell.
func (d *drawing) draw(cell event.Cell, centre h3.LatLng) (whole bool) {
	resolution := cell.Resolution()
	beyond, bound := h3.GreatCircleDistanceKm(d.Centre, centre)-d.Km, descendantReach*edgeKm[resolution]
	switch {
	case beyond > bound:
		return false
	case resolution == d.finest:
		whole = beyond <= d.reach*edgeKm[resolution]
	case beyond <= -bound:
		whole = true
	default:
		before := len(d.cells)
		if whole = d.drawChildren(cell); whole {
			d.cells = d.cells[:before]
		}
	}
	if whole {
		d.cells = append(d.cells, cell)
	}
	return whole
}

func (d *drawing) drawChildren(cell event.Cell) (whole bool) {
	whole = true
	below := cell.Resolution() + 1
	for digit := range 7 {
		if child := cell.Parent(below).WithDigit(below, digit); child.Valid() && !d.draw(child, h3.Cell(child).LatLng()) {
			whole = false
		}
	}
	return whole
}
