package rule

import (
	"math"
	"math/bits"

	"github.com/twinsurge/twinsurge/internal/event"
)

// Policy is a list of rules. The first that matches a cell prices it.
type Policy struct {
	Version uint64
	Clauses []Clause
}

// Clause is a rule for some areas, or for everywhere if it has none.
type Clause struct {
	Areas []event.Cell
	Rule
}

// Cap holds prices down in some areas, or everywhere if it has none.
type Cap struct {
	ID    uint64
	Areas []event.Cell
	Max   Tenths
}

// Book finds a cell's Terms in one map lookup for each resolution that some area
// has, however many rules and caps there are. It is never changed.
type Book struct {
	Version uint64 // of the policy

	rules       []Rule // the policy's, and then the default
	everywhere  match
	areas       map[event.Cell]match
	resolutions uint16 // a bit for each that occurs in areas
}

// match is the first rule and the lowest cap that name an area.
type match struct {
	rule    int
	ceiling Tenths
	cap     uint64
}

func (m match) with(o match) match {
	if o.ceiling < m.ceiling {
		m.ceiling, m.cap = o.ceiling, o.cap
	}
	m.rule = min(m.rule, o.rule)
	return m
}

// NewBook indexes valid rules, and the caps in force. Cells that no clause matches get the fallback.
func NewBook(fallback Rule, policy Policy, caps []Cap) *Book {
	none := match{rule: len(policy.Clauses), ceiling: math.MaxUint16}
	b := &Book{Version: policy.Version, everywhere: none, areas: map[event.Cell]match{}}
	for i, c := range policy.Clauses {
		b.rules = append(b.rules, c.Rule)
		b.add(c.Areas, match{rule: i, ceiling: none.ceiling})
	}
	b.rules = append(b.rules, fallback)
	for _, c := range caps {
		b.add(c.Areas, match{none.rule, c.Max, c.ID})
	}
	return b
}

func (b *Book) add(areas []event.Cell, m match) {
	if len(areas) == 0 {
		b.everywhere = b.everywhere.with(m)
	}
	for _, area := range areas {
		if earlier, ok := b.areas[area]; ok {
			b.areas[area] = earlier.with(m)
		} else {
			b.areas[area] = m
		}
		b.resolutions |= 1 << area.Resolution()
	}
}

// For returns the terms of a cell.
func (b *Book) For(cell event.Cell) Terms {
	m := b.everywhere
	for left := b.resolutions; left != 0; left &= left - 1 {
		if area, ok := b.areas[cell.Parent(bits.TrailingZeros16(left))]; ok {
			m = m.with(area)
		}
	}
	r := &b.rules[m.rule]
	if m.ceiling < r.Max {
		return Terms{r, m.ceiling, m.cap}
	}
	return Terms{r, r.Max, 0}
}
