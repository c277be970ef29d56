package traffic

import (
	"math"
	"math/bits"
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/settings"
)

const (
	zonesPerBaseCell = 7 * 7 * 7
	cellsPerZone     = zonesPerBaseCell * zonesPerBaseCell // from resolution 3 down to 9
	zonesPerArea     = 512
	quietZones       = 32 // in each region, kept for the probes and the concert
	stadiumCells     = 50
	cellsPerMetro    = 15_000 // 1,600 km²

	hottestChecked = 4
	warmChecked    = 100
	coldChecked    = 200
)

// Areas is the number of disjoint sets of zones. A run uses the one numbered by its seed modulo
// Areas, so runs with consecutive seeds can share a cluster. A run with more than maxAreaCells
// uses the next ones too.
const Areas = 110 * zonesPerBaseCell / zonesPerArea

// Map is the cells of a run: real H3 cells of resolution 9, in zones all over the world.
type Map struct {
	Cities int

	seed        uint64
	busy, quiet [2][]event.Cell // zones, by the region that owns them
	metros      int             // if not zero, the cells lie side by side in so many of each region's zones
	inArea      map[event.Cell]bool
	meetings    []event.Cell
	// popular holds cells if there is one city, which saves each event a call of cellAt. Otherwise it holds place.nth.
	popular [2]aliasTable
	sample  []event.Cell // the hottest first, then the warm, then the cold, then the hottest of each other city
	cold    []place      // those of the sample
}

// place is a position that every city has: the nth most popular of its cells that a region owns.
type place struct {
	owner event.Region
	nth   int
}

// newMap gives each of a city's cells, from the most popular down, to the region that has
// less so far. So the city follows the shape, and each region owns half of it.
func newMap(seed uint64, cells, cities int, shape Shape) *Map {
	m := &Map{Cities: cities, seed: seed, inArea: map[event.Cell]bool{}}
	for i := range uint64(1 + (cells-1)/maxAreaCells) {
		m.addZones((seed%Areas + i) % Areas)
	}
	if shape.clustered {
		m.metros = max(cities, 1+(cells-1)/(2*cellsPerMetro))
	}
	owned := new([2][]event.Cell)
	weights := new([2][]float64)
	var total [2]float64
	ranked := make([]place, cells/cities)
	for rank := range ranked {
		r := event.East
		if total[event.West] < total[event.East] {
			r = event.West
		}
		w := shape.popularity(rank + 1)
		ranked[rank] = place{r, len(owned[r])}
		entry := event.Cell(len(owned[r]))
		if cities == 1 {
			entry = m.cellAt(ranked[rank], 0)
		}
		owned[r], weights[r], total[r] = append(owned[r], entry), append(weights[r], w), total[r]+w
	}
	for r := range m.popular {
		m.popular[r] = newAliasTable(owned[r], weights[r], total[r])
	}
	m.chooseSample(ranked, dice(seed))
	return m
}

// cellAt returns a city's cell at a place.
func (m *Map) cellAt(p place, city int) event.Cell {
	zones, n := m.busy[p.owner], p.nth*m.Cities+city
	if m.metros == 0 {
		return nthCell(zones, n, m.seed)
	}
	metros := min(m.metros, len(zones))
	return descend(zones[n%metros], 6, n/metros)
}

// city draws one of the cities.
func (m *Map) city(random uint64) int { return int(below(scatter(random), uint64(m.Cities))) }

func (m *Map) addZones(area uint64) {
	var world []event.Cell
	for base := range event.Cell(122) {
		if first := descend(0x8001fffffffffff|base<<45, 3, 1); !first.Valid() {
			continue // a pentagon, which lacks some children
		}
		for i := range zonesPerBaseCell {
			world = append(world, descend(0x8001fffffffffff|base<<45, 3, i))
		}
	}
	var cluster settings.Cluster
	var quiet [2][]event.Cell
	for i := range uint64(zonesPerArea) {
		zone := world[i*Areas+area]
		m.inArea[zone] = true
		r := cluster.Home(zone)
		if own := &quiet[r]; len(*own) < quietZones {
			*own = append(*own, zone)
		} else {
			m.busy[r] = append(m.busy[r], zone)
		}
	}
	if m.meetings = append(m.meetings, descend(quiet[event.East][0], 6, 0)); len(m.meetings) == 1 {
		m.quiet = quiet
	}
}

// descend returns the n-th descendant of a hexagon, so many resolutions down.
func descend(parent event.Cell, levels, n int) event.Cell {
	cell := parent + event.Cell(levels)<<52
	for resolution := cell.Resolution(); resolution > parent.Resolution(); resolution, n = resolution-1, n/7 {
		shift := 3 * (15 - resolution)
		cell = cell&^(7<<shift) | event.Cell(n%7)<<shift
	}
	return cell
}

// nthCell numbers the cells of some zones, in a scattered order.
func nthCell(zones []event.Cell, n int, seed uint64) event.Cell {
	const stride = 72_707 // no multiple of 7, so it visits every cell of a zone
	zone := zones[n%len(zones)]
	return descend(zone, 6, (n/len(zones)*stride+int(below(hash(seed, uint64(zone)), cellsPerZone)))%cellsPerZone)
}

func (m *Map) chooseSample(ranked []place, d dice) {
	places := slices.Clone(ranked[:hottestChecked])
	span := float64(len(ranked)) / hottestChecked
	for range warmChecked {
		places = append(places, ranked[int(hottestChecked*math.Pow(span, fraction(d.roll())))%len(ranked)])
	}
	for range coldChecked {
		places = append(places, ranked[below(d.roll(), uint64(len(ranked)))])
	}
	m.cold = places[hottestChecked+warmChecked:]
	for i, p := range places {
		m.sample = append(m.sample, m.cellAt(p, i%m.Cities))
	}
	for city := 1; city < m.Cities; city++ {
		m.sample = append(m.sample, m.cellAt(ranked[0], city))
	}
}

// Hottest returns the most popular cell.
func (m *Map) Hottest() event.Cell { return m.sample[0] }

// Popular draws one of the cells that a region owns, by popularity.
func (m *Map) Popular(owner event.Region, random uint64) event.Cell {
	return m.cellOf(m.popular[owner].draw(random), owner, random)
}

// cellOf returns the cell that an entry of the owner's table stands for, in a city that random decides.
func (m *Map) cellOf(entry event.Cell, owner event.Region, random uint64) event.Cell {
	if m.Cities == 1 {
		return entry
	}
	return m.cellAt(place{owner, int(entry)}, m.city(random))
}

// Contains reports whether a cell lies in the run's area.
func (m *Map) Contains(cell event.Cell) bool { return m.inArea[cell.Zone()] }

// MeetingCell is where the parts of a run leave word for each other. It is the
// same for every run in the area, and gets no traffic.
func (m *Map) MeetingCell() event.Cell { return m.meetings[0] }

// MeetingCells returns that cell for each of the areas that the run uses.
func (m *Map) MeetingCells() []event.Cell { return m.meetings }

// ConcertCell is quiet until the concert. The east owns it.
func (m *Map) ConcertCell() event.Cell { return descend(m.quiet[event.East][0], 6, 1) }

// venue returns the cells of the crowd, ConcertCell first. A stadium's have one parent of resolution 6, and all but two of them one of 7.
func (t *Traffic) venue() []event.Cell {
	cells := []event.Cell{t.ConcertCell()}
	for t.Stadium && len(cells) < stadiumCells {
		cells = append(cells, descend(t.quiet[event.East][0], 6, 1+len(cells)))
	}
	return cells
}

// quietCell numbers the cells of a region that get nothing but probes.
func (m *Map) quietCell(owner event.Region, n int, seed uint64) event.Cell {
	return nthCell(m.quiet[owner][1:], n, seed)
}

// aliasTable draws from any distribution with one look-up (Walker's method).
type aliasTable []aliasColumn

type aliasColumn struct {
	split      uint64 // own is drawn below it
	own, alias event.Cell
}

func newAliasTable(cells []event.Cell, weights []float64, total float64) aliasTable {
	table := make(aliasTable, len(cells))
	var short, tall []int
	file := func(i int) {
		if weights[i] < 1 {
			short = append(short, i)
		} else {
			tall = append(tall, i)
		}
	}
	for i, cell := range cells {
		table[i] = aliasColumn{own: cell, alias: cell}
		weights[i] *= float64(len(cells)) / total
		file(i)
	}
	for len(short) > 0 && len(tall) > 0 {
		s, t := short[len(short)-1], tall[len(tall)-1]
		short, tall = short[:len(short)-1], tall[:len(tall)-1]
		table[s].split, table[s].alias = uint64(weights[s]*(1<<63))<<1, cells[t]
		weights[t] -= 1 - weights[s]
		file(t)
	}
	return table
}

func (t aliasTable) draw(random uint64) event.Cell {
	i, height := bits.Mul64(random, uint64(len(t)))
	column := &t[i]
	cell := column.alias
	if own := column.own; height < column.split {
		cell = own
	}
	return cell
}
