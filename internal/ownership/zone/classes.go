package zone

import (
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
)

// Samples yields zones of an area that stand for all of its zones: every other has, in each of the tables, the term of
// one of them. They are the zones that a table names, and one more of each home. So their number doesn't follow the area's size.
func Samples(area *event.Area, home func(event.Cell) event.Region, tables ...Table) func(yield func(event.Cell) bool) {
	return func(yield func(event.Cell) bool) {
		for _, t := range tables {
			for z := range t {
				if z > AllOf(event.West) && area.Touches(z) && !yield(z) {
					return
				}
			}
		}
		var found [2]bool
		for z := range area.Zones {
			h := home(z)
			if found[h] || slices.ContainsFunc(tables, func(t Table) bool { return t[z] != 0 }) {
				continue
			}
			if found[h] = true; !yield(z) || found[h.Twin()] {
				return
			}
		}
	}
}

// Shares reports whether r owns any of an area's zones.
func (t Table) Shares(area *event.Area, home func(event.Cell) event.Region, r event.Region) bool {
	for z := range Samples(area, home, t) {
		if t.Term(z, home(z)).Owner() == r {
			return true
		}
	}
	return false
}
