package board

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/event/grid"
	"github.com/twinsurge/twinsurge/internal/pricing/board/boardpb"
	"github.com/twinsurge/twinsurge/internal/settings/rule"
)

// Rings holds the own targets that one region's log has announced for a range's cells and for their neighbours.
// Only a cell that is off par, or beside one that is, takes any memory.
//
// A target is announced when it changes, and again after each Age. One that nobody
// repeats lapses, so whatever an operator's override has lost is put right in time.
type Rings struct {
	region event.Region
	rings  map[event.Cell]Ring
}

// Ring is a cell's announcements, by grid.Side. The zero Ring is all at par.
type Ring [1 + grid.Sides]announced

// announced is how far a target is above par, and in the top two bits how many Ages it has seen.
type announced uint16

const (
	oneAge announced = 1 << 14
	lapsed           = 3 * oneAge
)

func (a announced) target() rule.Tenths { return rule.Par + rule.Tenths(a%oneAge) }

// Own returns the cell's own target, and whether it is due to be repeated.
func (r *Ring) Own() (_ rule.Tenths, due bool) {
	return r[grid.Centre].target(), r[grid.Centre] >= oneAge
}

// Neighbours returns the mean of the others.
func (r *Ring) Neighbours(cell event.Cell) rule.Mean {
	n := grid.Count(cell)
	sum := rule.Tenths(n) * rule.Par
	for _, a := range r[1:] {
		sum += a.target() - rule.Par
	}
	return rule.MeanOf(sum, n)
}

// KeepFor empties Rings that are another region's, as they are in a checkpoint that a rebuild has fetched.
func (t *Rings) KeepFor(region event.Region) {
	if t.region != region {
		*t = Rings{region: region}
	}
}

// Len returns the number of cells that have a Ring.
func (t *Rings) Len() int { return len(t.rings) }

// Of returns a cell's Ring.
func (t *Rings) Of(cell event.Cell) Ring { return t.rings[cell] }

// Cells yields those that have a Ring, in no order.
func (t *Rings) Cells(yield func(event.Cell) bool) { maps.Keys(t.rings)(yield) }

// Set takes an announcement.
func (t *Rings) Set(cell event.Cell, side grid.Side, target rule.Tenths) (was, is Ring) {
	was = t.rings[cell]
	is = was
	is[int(side)%len(is)] = announced(target-rule.Par) % oneAge
	t.put(cell, is)
	return was, is
}

func (t *Rings) put(cell event.Cell, r Ring) {
	if r == (Ring{}) {
		delete(t.rings, cell)
		return
	} else if t.rings == nil {
		t.rings = map[event.Cell]Ring{}
	}
	t.rings[cell] = r
}

// Age returns, in no order, the cells whose own targets are now due, or for which a neighbour's has lapsed.
func (t *Rings) Age() (stirred []event.Cell) {
	old := t.rings
	t.rings = nil // a map never gives its memory back
	for cell, r := range old {
		stir := r[grid.Centre] != 0
		for side, a := range r {
			switch {
			case a == 0:
			case grid.Side(side) == grid.Centre:
				r[side] = a | oneAge
			case a+oneAge >= lapsed:
				r[side], stir = 0, true
			default:
				r[side] = a + oneAge
			}
		}
		if t.put(cell, r); stir {
			stirred = append(stirred, cell)
		}
	}
	return stirred
}

func (t *Rings) memoryBytes() int64 {
	const bytesPerRing = 40 // with the map's spare room
	return bytesPerRing * int64(len(t.rings))
}

func (t *Rings) clone() Rings { return Rings{t.region, maps.Clone(t.rings)} }

func (t *Rings) pack() *boardpb.Rings {
	if len(t.rings) == 0 {
		return nil
	}
	pb, last := &boardpb.Rings{Region: uint32(t.region)}, event.Cell(0)
	for _, cell := range slices.Sorted(t.Cells) {
		pb.Rows, last = binary.AppendUvarint(pb.Rows, uint64(cell-last)), cell
		for _, a := range t.rings[cell] {
			pb.Rows = binary.AppendUvarint(pb.Rows, uint64(a<<2|a/oneAge))
		}
	}
	return pb
}

func (t *Rings) unpack(pb *boardpb.Rings) error {
	t.region = event.Region(pb.GetRegion())
	in, cell := reader{bytes: pb.GetRows()}, event.Cell(0)
	for in.left() > 0 {
		var r Ring
		cell += event.Cell(in.unsigned())
		for side := range r {
			a := announced(in.unsigned())
			r[side] = a>>2 | a%4*oneAge
		}
		if in.short {
			return errMalformed
		}
		t.put(cell, r)
	}
	return nil
}
