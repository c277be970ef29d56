package rule

import (
	"math"
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
)

// Policy is a list of rules. The first that matches a cell prices it.
type Policy struct {
	Version uint64
	Clauses []Clause
	Floors  *Floors // nil if no clause has one
}

// Past says when the latest policies took over. Each Succession's predecessor is the next, with no policy left out between.
type Past []Succession

// Succession is one policy's. That of the version zero stands for the time before any.
type Succession struct {
	Version uint64
	Commit  event.Millis
}

// Through returns the last commit time before any policy above a version, or zero if the Past doesn't go back that far.
func (p Past) Through(version uint64) event.Millis {
	first := event.Millis(math.MaxInt64)
	for _, s := range p {
		if s.Version <= version {
			return first - 1
		}
		first = min(first, s.Commit)
	}
	return 0
}

// Scope is what a rule or a cap covers.
type Scope struct {
	Areas   []event.Cell   // none means everywhere
	Product *event.Product // nil means all
}

// Clause is a rule with what it covers and when.
type Clause struct {
	Scope
	Rule
	Schedule
}

// Cap holds prices down.
type Cap struct {
	ID uint64
	Scope
	Max Hundredths
}

// Book finds a cell's Terms by walking down H3's hierarchy for as long as any area lies
// ahead, so the time doesn't depend on how many rules and caps there are. It is never changed.
type Book struct {
	Version  uint64          // of the policy
	Reads    Set             // by any rule's Formula
	Signals  event.SignalSet // likewise
	Smooths  bool            // some rule has Smoothing
	Labelled bool            // or a Label
	Floors   *Floors
	Past     Past
	// LostProducts are named by rules or caps, and not declared, so those match no cell.
	LostProducts []string
	// Recall indexes one of the Past's policies, without caps. It returns nil if this node can't price by it.
	Recall func(version uint64) *Book

	clauses []Clause // the policy's, and then the default
	caps    []Cap    // after a zero one for none

	timetable *timetable // nil unless some clause has a Schedule
	period    period     // for which the tries hold
	forAll    trie
	byProduct map[event.Product]*trie // those that name one
}

// trie has what holds each area. Node 0 is the whole world, and so no node's child.
type trie struct {
	bases    [128]int32 // by Cell.Base
	children [][8]int32
	matches  []match
}

// match is the first rule and the lowest cap that hold an area.
type match struct {
	rule, cap int32
	ceiling   Hundredths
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
	b := &Book{Version: policy.Version, Floors: policy.Floors, clauses: append(slices.Clip(policy.Clauses), Clause{Rule: fallback}), caps: append([]Cap{{}}, caps...)}
	for i := range policy.Clauses {
		c := &policy.Clauses[i]
		b.Smooths, b.Labelled = b.Smooths || c.Smoothing != 0, b.Labelled || c.Label != ""
		if c.Formula != nil {
			b.Reads |= c.Formula.Reads
			for _, v := range c.Formula.Signals {
				b.Signals = b.Signals.With(v.Signal)
			}
		}
		if c.Schedule != (Schedule{}) && b.timetable == nil {
			b.timetable = new(timetable)
		}
	}
	b.index(0)
	return b
}

// index makes the tries of the caps, and of the clauses that match at a time.
func (b *Book) index(at event.Millis) {
	none := match{rule: int32(len(b.clauses) - 1), ceiling: math.MaxUint32}
	b.period, b.forAll, b.byProduct = always, newTrie(none), map[event.Product]*trie{}
	add := func(s Scope, m match) {
		t := &b.forAll
		if s.Product != nil {
			if t = b.byProduct[*s.Product]; t == nil {
				t = new(newTrie(none))
				b.byProduct[*s.Product] = t
			}
		}
		t.add(s.Areas, m, none)
	}
	for i := range none.rule {
		c := &b.clauses[i]
		if b.period.narrow(&c.Schedule, at); c.matchesAt(at) {
			add(c.Scope, match{rule: i, ceiling: none.ceiling})
		}
	}
	for i, c := range b.caps[1:] {
		add(c.Scope, match{none.rule, int32(i + 1), c.Max})
	}
	b.forAll.handDown(0, b.forAll.bases[:])
	for _, t := range b.byProduct {
		t.handDown(0, t.bases[:])
	}
}

func newTrie(none match) trie { return trie{children: make([][8]int32, 1), matches: []match{none}} }

func (t *trie) add(areas []event.Cell, m, none match) {
	if len(areas) == 0 {
		t.matches[0] = t.matches[0].with(m)
	}
	for _, area := range areas {
		node := t.grow(area, none)
		t.matches[node] = t.matches[node].with(m)
	}
}

// grow returns an area's node, and makes the way to it.
func (t *trie) grow(area event.Cell, none match) (node int32) {
	for resolution := range area.Resolution() + 1 {
		link := &t.bases[area.Base()]
		if resolution > 0 {
			link = &t.children[node][area.Digit(resolution)]
		}
		if node = *link; node == 0 {
			node = int32(len(t.matches))
			*link = node
			t.children, t.matches = append(t.children, [8]int32{}), append(t.matches, none)
		}
	}
	return node
}

// handDown gives each node what holds its ancestors.
func (t *trie) handDown(parent int32, children []int32) {
	for _, child := range children {
		if child != 0 {
			t.matches[child] = t.matches[parent].with(t.matches[child])
			t.handDown(child, t.children[child][:])
		}
	}
}

func (t *trie) find(cell event.Cell) match {
	node, next := int32(0), t.bases[cell.Base()]
	for resolution := 1; next != 0; resolution++ {
		if node = next; resolution > cell.Resolution() {
			break
		}
		next = t.children[node][cell.Digit(resolution)]
	}
	return t.matches[node]
}

// For returns the terms of a cell.
func (b *Book) For(cell event.Cell) Terms {
	m := b.find(cell)
	return b.terms(&b.clauses[m.rule].Rule, m)
}

// Capped returns a cell's terms by b's caps, and a rule from elsewhere.
func (b *Book) Capped(cell event.Cell, r *Rule) Terms { return b.terms(r, b.find(cell)) }

func (b *Book) find(cell event.Cell) match {
	m := b.forAll.find(cell)
	if len(b.byProduct) > 0 {
		if own := b.byProduct[cell.Product()]; own != nil {
			m = m.with(own.find(cell))
		}
	}
	return m
}

func (b *Book) terms(r *Rule, m match) Terms {
	if m.ceiling < r.Max {
		return Terms{r, m.ceiling, b.caps[m.cap].ID}
	}
	return Terms{r, r.Max, 0}
}
