package rule

import (
	"math"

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

// Book finds a cell's Terms by walking down H3's hierarchy for as long as any area lies
// ahead, so the time doesn't depend on how many rules and caps there are. It is never changed.
type Book struct {
	Version uint64 // of the policy
	// CountsEvents says that some rule's Formula does.
	CountsEvents bool

	rules []Rule   // the policy's, and then the default
	caps  []uint64 // their IDs, after a zero for none

	// A trie. Node 0 is the whole world, and so no node's child.
	bases    [128]int32 // by Cell.Base
	children [][8]int32
	matches  []match
}

// match is the first rule and the lowest cap that hold an area.
type match struct {
	rule, cap int32
	ceiling   Tenths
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
	none := match{rule: int32(len(policy.Clauses)), ceiling: math.MaxUint16}
	b := &Book{Version: policy.Version, caps: []uint64{0}, children: make([][8]int32, 1), matches: []match{none}}
	add := func(areas []event.Cell, m match) {
		if len(areas) == 0 {
			b.matches[0] = b.matches[0].with(m)
		}
		for _, area := range areas {
			node := b.grow(area, none)
			b.matches[node] = b.matches[node].with(m)
		}
	}
	for i, c := range policy.Clauses {
		b.rules = append(b.rules, c.Rule)
		b.CountsEvents = b.CountsEvents || c.Formula != nil && c.Formula.CountsEvents
		add(c.Areas, match{rule: int32(i), ceiling: none.ceiling})
	}
	b.rules = append(b.rules, fallback)
	for _, c := range caps {
		b.caps = append(b.caps, c.ID)
		add(c.Areas, match{none.rule, int32(len(b.caps) - 1), c.Max})
	}
	b.handDown(0, b.bases[:])
	return b
}

// grow returns an area's node, and makes the way to it.
func (b *Book) grow(area event.Cell, none match) (node int32) {
	for resolution := range area.Resolution() + 1 {
		link := &b.bases[area.Base()]
		if resolution > 0 {
			link = &b.children[node][area.Digit(resolution)]
		}
		if node = *link; node == 0 {
			node = int32(len(b.matches))
			*link = node
			b.children, b.matches = append(b.children, [8]int32{}), append(b.matches, none)
		}
	}
	return node
}

// handDown gives each node what holds its ancestors.
func (b *Book) handDown(parent int32, children []int32) {
	for _, child := range children {
		if child != 0 {
			b.matches[child] = b.matches[parent].with(b.matches[child])
			b.handDown(child, b.children[child][:])
		}
	}
}

// For returns the terms of a cell.
func (b *Book) For(cell event.Cell) Terms {
	node, next := int32(0), b.bases[cell.Base()]
	for resolution := 1; next != 0; resolution++ {
		if node = next; resolution > cell.Resolution() {
			break
		}
		next = b.children[node][cell.Digit(resolution)]
	}
	m := b.matches[node]
	r := &b.rules[m.rule]
	if m.ceiling < r.Max {
		return Terms{r, m.ceiling, b.caps[m.cap]}
	}
	return Terms{r, r.Max, 0}
}
