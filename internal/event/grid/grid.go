// Package grid finds a point's cell, and a cell's neighbours. It is apart from event, which must build without C.
package grid

import (
	"slices"

	"github.com/uber/h3-go/v4"

	"github.com/twinsurge/twinsurge/internal/event"
)

// Side numbers a cell's neighbours, from 1 to Sides. Stored data depends on the numbering.
type Side uint8

// Centre stands for the cell itself.
const Centre Side = 0

// Sides is how many a hexagon has.
const Sides = 6

// Neighbours yields the cells around c, which are of its product, each with the Side at which it has c.
func Neighbours(c event.Cell) func(yield func(event.Cell, Side) bool) {
	return func(yield func(event.Cell, Side) bool) {
		ring, walked := ringOf(c)
		for i, n := range ring {
			back := Sides - i // H3 numbers opposite directions so that they add up to seven
			if n != 0 && walked&(1<<i) == 0 {
				theirs, _ := ringOf(n)
				back = 1 + slices.Index(theirs[:], c)
			}
			if n != 0 && !yield(n, Side(back)) {
				return
			}
		}
	}
}

// Around returns c's neighbours by Side, with c itself at the Centre. A pentagon has zero at one.
func Around(c event.Cell) (cells [1 + Sides]event.Cell) {
	ring, _ := ringOf(c)
	cells[Centre] = c
	copy(cells[1:], ring[:])
	return cells
}

// Count returns how many neighbours c has: five for the twelve pentagons, and else six.
func Count(c event.Cell) int {
	if c.InPentagon() && c.Parent(0).Parent(c.Resolution()) == c.For(0) {
		return Sides - 1
	}
	return Sides
}

// ringOf returns c's neighbours by Side, and a bit for each that walk found. The library, which is far
// slower, fills in the rest: those in another base cell, and all in one that is a pentagon.
func ringOf(c event.Cell) (ring [Sides]event.Cell, walked uint8) {
	for i := 0; i < Sides && !c.InPentagon(); i++ {
		if ring[i] = walk(c, i+1); ring[i] != 0 {
			walked |= 1 << i
		}
	}
	if walked == 1<<Sides-1 {
		return ring, walked
	}
	disk := h3.GridDisk(h3.Cell(c.For(0)), 1)
	slices.Sort(disk)
	for _, found := range disk {
		if n := event.Cell(found).For(c.Product()); found != 0 && n != c && !slices.Contains(ring[:], n) {
			ring[slices.Index(ring[:], 0)] = n
		}
	}
	return ring, walked
}

// walk adds a direction to c's digits, with carries. It returns zero if that leaves the base cell.
func walk(c event.Cell, direction int) event.Cell {
	for resolution := c.Resolution(); direction != 0; resolution-- {
		if resolution == 0 {
			return 0
		}
		s := sums[resolution%2][c.Digit(resolution)][direction]
		c, direction = c.WithDigit(resolution, int(s.digit)), int(s.carry)
	}
	return c
}

// sums has, for even and for odd resolutions, a digit plus a direction: a child, and the way to its parent.
var sums = func() (sums [2][8][7]struct{ digit, carry uint8 }) {
	// A digit's three bits are steps along three axes, which add up to nothing.
	type vector struct{ x, y int }
	along := func(axes [3]vector, digit int) (v vector) {
		for bit, axis := range axes {
			v.x, v.y = v.x+digit>>bit&1*axis.x, v.y+digit>>bit&1*axis.y
		}
		return v
	}
	children := [3]vector{{-1, -1}, {0, 1}, {1, 0}}
	parents := [2][3]vector{{{-2, -3}, {-1, 2}, {3, 1}}, {{-3, -2}, {1, 3}, {2, -1}}} // in children's steps
	for parity := range sums {
		for i := range 7 * 7 * 7 * 7 {
			from, direction, digit, carry := i%7, i/7%7, i/49%7, i/343
			a, b, c, d := along(children, from), along(children, direction), along(children, digit), along(parents[parity], carry)
			if a.x+b.x == c.x+d.x && a.y+b.y == c.y+d.y {
				sum := &sums[parity][from][direction]
				sum.digit, sum.carry = uint8(digit), uint8(carry)
			}
		}
	}
	return sums
}()
