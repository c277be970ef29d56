package piece

import (
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/state/window/layer"
)

// Cursor moves forward through the cells and totals of a base. It starts before the first. The zero Cursor has no cells.
type Cursor struct {
	Reader
	next    int           // the group after the open one
	cells   []event.Cell  // of the open group
	place   int           // among those
	rest    []layer.Tally // the totals from that place on, once they have been read
	hasRest bool
}

// Next moves to the next cell, and reports whether there is one.
func (c *Cursor) Next() bool {
	if c.place++; c.place < len(c.cells) {
		return c.err == nil
	}
	c.cells, c.place, c.hasRest = c.Cells(c.next), 0, false
	c.next++
	return len(c.cells) > 0
}

// Seek moves forward, if need be, to the first cell that is not less than cell, and reports whether there is one.
func (c *Cursor) Seek(cell event.Cell) bool {
	if group, _ := c.GroupsOf(cell); group >= c.next {
		c.next, c.cells = group, nil
	}
	for c.place >= len(c.cells) || c.Cell() < cell {
		if !c.Next() {
			return false
		}
	}
	return c.err == nil
}

// Find is Seek, and reports whether the cell is that very one.
func (c *Cursor) Find(cell event.Cell) bool { return c.Seek(cell) && c.Cell() == cell }

// Cell returns the current cell.
func (c *Cursor) Cell() event.Cell { return c.cells[c.place] }

// Totals returns the current cell's totals.
func (c *Cursor) Totals() (totals Totals) {
	if !c.hasRest {
		c.Read(c.next - 1)
		c.rest, c.hasRest = c.Reader.Totals(), true
	}
	for len(c.rest) > 0 && CellOf(c.rest[0].Place) < c.place {
		c.rest = c.rest[1:]
	}
	for i := 0; i < len(c.rest) && CellOf(c.rest[i].Place) == c.place; i++ {
		*totals.At(c.rest[i].Place) += uint64(c.rest[i].Amount)
	}
	return totals
}
