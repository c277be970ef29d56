package rule

import (
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
)

// KeepsTenths reports whether nothing in the Book can take a price of an area out of whole tenths, now or later.
// It counts a rule that several earlier ones hide between them.
func (b *Book) KeepsTenths(area *event.Area, product event.Product, now event.Millis) bool {
	if slices.ContainsFunc(b.caps, func(c Cap) bool { return !c.Max.InTenths() && c.meets(area, product) }) {
		return false
	}
	for i := range b.clauses {
		if c := &b.clauses[i]; c.meets(area, product) && !c.InTenths() && !c.endedBy(now) {
			return false
		} else if c.Hides() && c.holds(area, product) {
			break
		}
	}
	return true
}

func (s Scope) covers(product event.Product) bool { return s.Product == nil || *s.Product == product }

func (s Scope) meets(area *event.Area, product event.Product) bool {
	return s.covers(product) && (len(s.Areas) == 0 || slices.ContainsFunc(s.Areas, area.Meets))
}

func (s Scope) holds(area *event.Area, product event.Product) bool {
	return s.meets(area, product) && area.Within(s.Areas)
}
