package grid

import (
	"cmp"
	"math"
	"sync/atomic"

	"github.com/uber/h3-go/v4"

	"github.com/twinsurge/twinsurge/internal/event"
)

// CellAt returns the cell around a point, exactly as H3 does. The degrees must be within ±90 and ±180.
//
// H3 takes about a microsecond. But over a tile a dozen cells wide its lattice is very nearly a quadratic image of
// latitude and longitude, so a busy tile gets that map and a table of its cells. The map's error is measured
// at every cell's centre, and H3 still decides each point that is within a multiple of that error of an edge.
func CellAt(lat, lng float64, resolution int) event.Cell {
	if cell := lookUp(lat, lng, resolution); cell != 0 {
		return cell
	}
	return event.Cell(h3.LatLngToCell(h3.NewLatLng(lat, lng), resolution))
}

const (
	tileEdges     = 24   // a tile's side, in lengths of a cell's edge
	tableReach    = 15   // how many lattice steps a tile's table extends from its middle, which is well past the tile
	worthATable   = 1024 // misses: a table costs about half of what H3 takes for those
	safetyFactor  = 8    // of the margin over the measured error; 3 would do if the error were nowhere greater than at the centres
	metresADegree = 111_195

	// H3 takes an arc cosine of nearly 1 at the centre of each face of the icosahedron.
	// In finer cells than these, its rounding there moves an edge by more than the least margin.
	finestCached = 12

	// The cache is direct-mapped, so tiles within 300 km of each other at resolution 9 never meet. Full, it has 34 MB.
	cacheRows, cacheColumns = 64, 64
)

var cache [cacheRows * cacheColumns]struct {
	lattice atomic.Pointer[lattice]
	misses  atomic.Uint32
}

var tilesADegree = func() (byResolution [h3.MaxResolution + 1]float64) {
	for resolution := range byResolution {
		byResolution[resolution] = metresADegree / (tileEdges * h3.HexagonEdgeLengthAvgM(resolution))
	}
	return byResolution
}()

type tile struct{ resolution, row, column uint32 }

// lattice maps degrees to H3's local IJ coordinates, relative to the cell in a tile's middle. One that has only its tile knows no cell.
type lattice struct {
	tile         tile
	centre       h3.LatLng
	i, j         h3.LatLng // each coordinate's rise by a degree of latitude, and of longitude
	bendI, bendJ bend
	margin       float64
	cells        [2*tableReach + 1][2*tableReach + 1]event.Cell
}

// bend is by how much the linear part of a coordinate overshoots.
type bend struct{ ii, jj, ij float64 }

// bendOf takes the overshoots at one step along i, along j, and along both.
func bendOf(alongI, alongJ, alongBoth float64) bend {
	return bend{alongI, alongJ, alongBoth - alongI - alongJ}
}

func (b *bend) at(i, j float64) float64 { return (b.ii*i+b.ij*j)*i + b.jj*j*j }

// lookUp returns zero if it isn't sure.
func lookUp(lat, lng float64, resolution int) event.Cell {
	if resolution > finestCached {
		return 0
	}
	scale := tilesADegree[resolution]
	at := tile{uint32(resolution), uint32((lat + 90) * scale), uint32((lng + 180) * scale)}
	slot := &cache[at.row%cacheRows*cacheColumns+at.column%cacheColumns]
	if l := slot.lattice.Load(); l != nil && l.tile == at {
		return l.lookUp(lat, lng)
	}
	if slot.misses.Add(1)%worthATable == 0 {
		middle := h3.NewLatLng((float64(at.row)+0.5)/scale-90, (float64(at.column)+0.5)/scale-180)
		l := cmp.Or(fitLattice(h3.LatLngToCell(middle, resolution)), new(lattice))
		l.tile = at
		slot.lattice.Store(l)
	}
	return 0
}

// fitLattice returns nil where no such map will do: at a pole, a pentagon, an edge of the icosahedron or the 180th meridian.
func fitLattice(origin h3.Cell) *lattice {
	at := h3.CellToLocalIJ(origin, origin)
	cellAt := func(i, j int) h3.Cell { return h3.LocalIJToCell(origin, h3.CoordIJ{I: at.I + i, J: at.J + j}) }
	step := func(i, j int) h3.LatLng {
		ahead := cellAt(i, j).LatLng()
		behind := cellAt(-i, -j).LatLng()
		return h3.NewLatLng((ahead.Lat-behind.Lat)/2, (ahead.Lng-behind.Lng)/2)
	}
	alongI := step(1, 0)
	alongJ := step(0, 1)
	determinant := alongI.Lat*alongJ.Lng - alongJ.Lat*alongI.Lng
	l := &lattice{centre: origin.LatLng(), margin: 1e-4,
		i: h3.NewLatLng(alongJ.Lng/determinant, -alongJ.Lat/determinant),
		j: h3.NewLatLng(-alongI.Lng/determinant, alongI.Lat/determinant)}
	overshoot := func(i, j int) (float64, float64) {
		centre := cellAt(i, j).LatLng()
		x, y := l.project(centre.Lat, centre.Lng)
		return x - float64(i), y - float64(j)
	}
	xI, yI := overshoot(1, 0)
	xJ, yJ := overshoot(0, 1)
	xBoth, yBoth := overshoot(1, 1)
	l.bendI = bendOf(xI, xJ, xBoth)
	l.bendJ = bendOf(yI, yJ, yBoth)
	for i := -tableReach; i <= tableReach; i++ {
		for j := max(i, 0) - tableReach; j <= min(i, 0)+tableReach; j++ {
			cell := cellAt(i, j)
			centre := cell.LatLng()
			x, y := l.project(centre.Lat, centre.Lng)
			l.margin = max(l.margin, safetyFactor*math.Abs(x-float64(i)), safetyFactor*math.Abs(y-float64(j)))
			if !event.Cell(cell).Valid() || !(l.margin < 0.5) {
				return nil
			}
			l.cells[i+tableReach][j+tableReach] = event.Cell(cell)
		}
	}
	return l
}

func (l *lattice) project(lat, lng float64) (i, j float64) {
	lat -= l.centre.Lat
	lng -= l.centre.Lng
	i = l.i.Lat*lat + l.i.Lng*lng
	j = l.j.Lat*lat + l.j.Lng*lng
	return i - l.bendI.at(i, j), j - l.bendJ.at(i, j)
}

// lookUp finds the nearest lattice point. With axes at 120°, the hexagon of the origin is where 2i-j, 2j-i and i+j are all within ±1.
func (l *lattice) lookUp(lat, lng float64) event.Cell {
	x, y := l.project(lat, lng)
	if math.Abs(x) >= tableReach-1 || math.Abs(y) >= tableReach-1 || math.Abs(x-y) >= tableReach-1 {
		return 0
	}
	const shift = 2 * tableReach // so that all three are positive, and round down
	x += shift
	y += shift
	i := (int(2*x-y) + int(x+y) + 2) / 3
	j := (int(2*y-x) + int(x+y) + 2) / 3
	x -= float64(i)
	y -= float64(j)
	if inside := 1 - l.margin; math.Abs(x+y) < inside && math.Abs(2*x-y) < inside && math.Abs(2*y-x) < inside {
		return l.cells[i-shift+tableReach][j-shift+tableReach]
	}
	return 0
}
