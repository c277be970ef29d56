package cli

import (
	"maps"
	"slices"

	"github.com/uber/h3-go/v4"

	"github.com/twinsurge/twinsurge/internal/event"
)

// cellSet is a part of the map, as H3 cells of any resolution. A cell whose children are all in
// the set is in the set too, so it doesn't matter how an area was divided when it was written.
type cellSet map[event.Cell]bool

// cellSetOf returns the cells that a rule's areas cover. No areas stand for the whole world.
func cellSetOf(areas []string) cellSet {
	set := cellSet{}
	if len(areas) == 0 {
		for _, base := range h3.Res0Cells() {
			set[event.Cell(base)] = true
		}
	}
	for _, area := range areas {
		if cell, err := event.ParseCell(area); err == nil { // the cluster refuses a malformed area
			set.add(cell)
		}
	}
	return set
}

func (s cellSet) add(cell event.Cell) {
	missing := func(child h3.Cell) bool { return !s[event.Cell(child)] }
	s[cell] = true
	for cell.Resolution() > 0 {
		cell = cell.Parent(cell.Resolution() - 1)
		if slices.ContainsFunc(h3.Cell(cell).ImmediateChildren(), missing) {
			return
		}
		s[cell] = true
	}
}

func (s cellSet) addAll(other cellSet) {
	for cell := range other {
		s.add(cell)
	}
}

// holds reports whether all of a cell lies in the set.
func (s cellSet) holds(cell event.Cell) bool { return s[cell] || s.holdsAncestorOf(cell) }

func (s cellSet) holdsAncestorOf(cell event.Cell) bool {
	for resolution := range cell.Resolution() {
		if s[cell.Parent(resolution)] {
			return true
		}
	}
	return false
}

func (s cellSet) covers(other cellSet) bool {
	for cell := range other {
		if !s.holds(cell) {
			return false
		}
	}
	return true
}

func (s cellSet) equals(other cellSet) bool { return s.covers(other) && other.covers(s) }

// intersect returns the part of the map that is in both sets.
func (s cellSet) intersect(other cellSet) cellSet {
	both := cellSet{}
	for cell := range s {
		if other.holds(cell) {
			both.add(cell)
		}
	}
	for cell := range other {
		if s.holds(cell) {
			both.add(cell)
		}
	}
	return both
}

// areas returns the fewest cells that cover just the set, in hex.
func (s cellSet) areas() (areas []string) {
	for _, cell := range slices.Sorted(maps.Keys(s)) {
		if !s.holdsAncestorOf(cell) {
			areas = append(areas, cell.String())
		}
	}
	return areas
}
