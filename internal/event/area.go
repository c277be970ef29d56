package event

import (
	"cmp"
	"iter"
	"slices"
	"sort"
)

// Area is a set of a cluster's cells, for any product. It never changes.
//
// H3 numbers the descendants of a cell consecutively, so an Area is a sorted list of
// spans, and meets any sorted list of cells in a time that doesn't depend on its size.
type Area struct {
	resolution int
	parts      []Cell     // none lies within another
	spans      []cellSpan // in order, and no two adjacent
	outline    []Cell     // the parts, with those within a zone replaced by the zone
}

// cellSpan includes both of its ends.
type cellSpan struct{ first, last Cell }

// NewArea returns the cells of a resolution that lie in any of parts, which must be valid and no finer. No parts stand for everywhere.
func NewArea(parts []Cell, resolution int) *Area {
	parts = slices.Clone(parts)
	if len(parts) == 0 {
		for base := range Cell(baseCells) {
			parts = append(parts, 1<<59|base<<baseCellShift|digitsMask)
		}
	}
	a := &Area{resolution: resolution}
	slices.SortFunc(parts, func(p, q Cell) int {
		return cmp.Or(cmp.Compare(a.spanOf(p).first, a.spanOf(q).first), p.Resolution()-q.Resolution())
	})
	for _, part := range parts {
		if part.Resolution() > resolution {
			panic("event: an area is finer than the cluster's cells")
		}
		switch span, last := a.spanOf(part), len(a.spans)-1; {
		case last < 0 || span.first > a.spans[last].last+1:
			a.spans = append(a.spans, span)
		case span.first > a.spans[last].last:
			a.spans[last].last = span.last
		default:
			continue
		}
		a.parts = append(a.parts, part)
		a.outline = append(a.outline, part.Parent(min(part.Resolution(), zoneResolution)))
	}
	a.outline = slices.Compact(a.outline)
	return a
}

func (a *Area) spanOf(part Cell) cellSpan {
	first := part.Parent(a.resolution) &^ unusedDigits(a.resolution)
	return cellSpan{first, first | unusedDigits(part.Resolution())}
}

// Parts returns H3 cells from which NewArea makes the same Area. The caller must not change them.
func (a *Area) Parts() []Cell { return a.parts }

// spanFrom returns the index of the first span that doesn't end before c.
func (a *Area) spanFrom(c Cell) int {
	return sort.Search(len(a.spans), func(i int) bool { return a.spans[i].last >= c })
}

// Contains reports whether c is one of the area's cells.
func (a *Area) Contains(c Cell) bool { return a.ContainsAll(c, c) }

// ContainsAll reports whether every cell from one to another is the area's.
func (a *Area) ContainsAll(first, last Cell) bool {
	i := a.spanFrom(last)
	return i < len(a.spans) && a.spans[i].first <= first
}

// Among yields, in order, the indexes of the area's cells in a sorted list of n.
func (a *Area) Among(n int, cell func(i int) Cell) iter.Seq[int] {
	return func(yield func(int) bool) {
		for i := 0; i < n; {
			at := a.spanFrom(cell(i))
			if at == len(a.spans) {
				return
			}
			span, from := a.spans[at], i
			for i += sort.Search(n-from, func(j int) bool { return cell(from+j) >= span.first }); i < n && cell(i) <= span.last; i++ {
				if !yield(i) {
					return
				}
			}
		}
	}
}

// Touches reports whether any of the area's cells is in a zone.
func (a *Area) Touches(zone Cell) bool {
	span := a.spanOf(zone.Parent(min(zoneResolution, a.resolution)))
	i := a.spanFrom(span.first)
	return i < len(a.spans) && a.spans[i].first <= span.last && (a.resolution >= zoneResolution || zone.Parent(a.resolution).Zone() == zone)
}

// Meets reports whether the area has a cell in common with a valid H3 cell that is no finer than its own.
func (a *Area) Meets(part Cell) bool {
	span := a.spanOf(part)
	i := a.spanFrom(span.first)
	return i < len(a.spans) && a.spans[i].first <= span.last
}

// Within reports whether each of the area's Parts lies in one of some others, which are as for NewArea.
func (a *Area) Within(parts []Cell) bool {
	wider := NewArea(parts, a.resolution)
	return !slices.ContainsFunc(a.spans, func(s cellSpan) bool { return !wider.ContainsAll(s.first, s.last) })
}

// Zones yields the zones that the area touches. There may be 41,162.
func (a *Area) Zones(yield func(Cell) bool) {
	for _, part := range a.outline {
		if !descend(part, min(zoneResolution, a.resolution), func(c Cell) bool { return yield(c.Zone()) }) {
			return
		}
	}
}

// Cells yields the area's cells in order, for the default product. There may be billions.
func (a *Area) Cells(yield func(Cell) bool) {
	for _, part := range a.parts {
		if !descend(part, a.resolution, yield) {
			return
		}
	}
}

// descend passes yield c's descendants of a resolution, and reports whether it took them all.
func descend(c Cell, resolution int, yield func(Cell) bool) bool {
	if c.Resolution() >= resolution {
		return yield(c)
	}
	below := c.Resolution() + 1
	for digit := range 7 {
		if child := c.Parent(below).WithDigit(below, digit); child.Valid() && !descend(child, resolution, yield) {
			return false
		}
	}
	return true
}

// Ranges returns, in order, the ranges that may hold the area's cells for a product. Nothing else about areas depends on how cells are hashed.
func (a *Area) Ranges(product Product, p Partitioner) (touched []Range) {
	holds, looked := make([]bool, p.Ranges), 0
	hashedAt := cmp.Or(p.Resolution, a.resolution)
	few := true // with more hashed cells than ranges, most ranges have one
	for i := 0; few && i < len(a.parts); i++ {
		part := a.parts[i]
		if part.Resolution() >= hashedAt {
			holds[p.Range(part.Parent(a.resolution).For(product))] = true
			continue
		}
		few = descend(part, hashedAt, func(c Cell) bool {
			holds[p.Range(c.Parent(a.resolution).For(product))] = true
			looked++
			return looked <= p.Ranges
		})
	}
	for r := range Range(p.Ranges) {
		if holds[r] || !few {
			touched = append(touched, r)
		}
	}
	return touched
}
