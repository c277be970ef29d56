package board

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/event/grid"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/pricing/board/boardpb"
)

// Rings holds the own targets that one region's log has announced for a range's cells and for their neighbours.
// Only a cell that is off par, or beside one that is, takes any memory beyond the next Age.
//
// A target is announced when it changes, and again whenever its range says that it is Complete. An operator's override may lose
// announcements, so a range then retracts all of its own and makes them anew. Before cluster version 3 it can't, and there is only
// the slower way: a target that is left out three times lapses. Silence lapses nothing.
type Rings struct {
	region event.Region
	table[ringEntry]
	policies []uint64 // by range: the version of the highest under which it has announced all its targets
	known    []uint64 // by range: the higher of that and the version of its borrowed targets
	least    uint64   // of known
	atLeast  int      // how many of known are that
	heard    []bool   // by range: it has been Complete since the neighbours' targets last aged

	borrowed *Rings // see Borrow. It is nil unless some range's are under a higher policy than its own
	sources  int    // counts the changes of borrowed

	inherited uint64 // the policy that the other region's were complete for, when KeepFor emptied them
	former    *Rings // those, until these are complete. They never change, and may be nil
}

type ringEntry struct {
	cell event.Cell
	Ring
}

// Ring is a cell's announcements, by grid.Side. The zero Ring is all at par.
type Ring [1 + grid.Sides]announced

// announced is how far a target is above par, and in the top two bits how many Ages it has seen.
type announced uint32

const (
	oneAge announced = 1 << 30
	lapsed           = 3 * oneAge
)

func (a announced) target() rule.Hundredths { return rule.Par + rule.Hundredths(a%oneAge) }

// Own returns the cell's own target, and how many Ages it has seen, up to two.
func (r *Ring) Own() (_ rule.Hundredths, ages int) {
	return r[grid.Centre].target(), int(r[grid.Centre] / oneAge)
}

// Neighbours returns the mean of the others.
func (r *Ring) Neighbours(cell event.Cell) rule.Mean {
	n := grid.Count(cell)
	sum := rule.Hundredths(n) * rule.Par
	for _, a := range r[1:] {
		sum += a.target() - rule.Par
	}
	return rule.MeanOf(sum, n)
}

// KeepFor empties Rings that are another region's, as they are in a checkpoint that a rebuild has fetched.
func (t *Rings) KeepFor(region event.Region) {
	if t.region == region {
		return
	}
	former := t.former
	if t.least != 0 {
		former = new(*t)
	}
	*t = Rings{region: region, inherited: t.Reached(), former: former}
}

// Inherited returns the mean around a cell as the other region last heard it, or rule.Unheard unless that was under a policy from this one on.
func (t *Rings) Inherited(cell event.Cell, policy uint64, p event.Partitioner) rule.Mean {
	if t.former == nil || t.former.least < policy {
		return rule.Unheard
	}
	return t.former.Around(cell, t.former.Of(cell), p)
}

// Disinherit frees what Inherited goes by.
func (t *Rings) Disinherit() { t.former = nil }

// Reached returns the latest policy that they, or those that KeepFor emptied, were complete for.
// The range's prices have left every earlier rule behind.
func (t *Rings) Reached() uint64 { return max(t.least, t.inherited) }

// Len returns the number of cells that have a Ring.
func (t *Rings) Len() int { return len(t.entries) }

// Of returns a cell's Ring.
func (t *Rings) Of(cell event.Cell) Ring {
	if e := t.find(cell); e != nil {
		return e.Ring
	}
	return Ring{}
}

// Cells yields those that have a Ring, or a borrowed target beside them. One may come twice.
func (t *Rings) Cells(yield func(event.Cell) bool) {
	for rings := t; rings != nil; rings = rings.borrowed {
		for i := range rings.entries {
			if !yield(rings.entries[i].cell) {
				return
			}
		}
	}
}

// Announced yields the cells whose own targets are off par.
func (t *Rings) Announced(yield func(event.Cell) bool) {
	for i := range t.entries {
		if e := &t.entries[i]; e.Ring[grid.Centre] != 0 && !yield(e.cell) {
			return
		}
	}
}

// Set takes an announcement.
func (t *Rings) Set(cell event.Cell, side grid.Side, target rule.Hundredths) (was, is Ring) {
	e := t.claim(cell)
	was = e.Ring
	e.Ring[int(side)%len(was)] = announced(target-rule.Par) % oneAge
	return was, e.Ring
}

// Retract drops the targets of the neighbours that match, and returns the cells that have lost one.
func (t *Rings) Retract(match func(neighbour event.Cell) bool) (stirred []event.Cell) {
	for i := range t.entries {
		e := &t.entries[i]
		was, around := e.Ring, grid.Around(e.cell)
		for side := 1; side < len(was); side++ {
			if was[side] != 0 && match(around[side]) {
				e.Ring[side] = 0
			}
		}
		if e.Ring != was {
			stirred = append(stirred, e.cell)
		}
	}
	return stirred
}

// Complete notes that one of so many ranges has announced all its targets under a policy.
// A new holder that is late to hear of one takes nothing back. The policy zero does: the range has stopped announcing.
func (t *Rings) Complete(r event.Range, ranges int, policy uint64) {
	if t.extend(ranges); int(r) >= ranges {
		return
	}
	if t.heard[r] = policy != 0; policy == 0 || t.policies[r] < policy {
		t.policies[r] = policy
		t.repay(r, policy)
		t.reckonFor(r)
	}
}

func (t *Rings) extend(ranges int) {
	t.policies = append(t.policies, make([]uint64, max(ranges-len(t.policies), 0))...)
	t.heard = append(t.heard, make([]bool, max(ranges-len(t.heard), 0))...)
}

// reckonFor is reckon after a change of one range's. Each range hears from every other, so a search of them all each time would cost the cube of their number.
func (t *Rings) reckonFor(r event.Range) {
	if len(t.known) == len(t.policies) {
		if t.known[r] == t.least {
			t.atLeast--
		}
		if t.known[r] = t.policies[r]; t.borrowed != nil {
			t.known[r] = max(t.known[r], t.borrowed.policies[r])
		}
		if t.known[r] == t.least {
			t.atLeast++
		}
		if t.atLeast > 0 && t.known[r] >= t.least {
			return
		}
	}
	t.reckon()
}

// reckon brings known and least up to date.
func (t *Rings) reckon() {
	t.known = append(t.known[:0], t.policies...)
	if t.borrowed != nil {
		for r, policy := range t.borrowed.policies {
			t.known[r] = max(t.known[r], policy)
		}
	}
	if len(t.known) > 0 {
		t.least = slices.Min(t.known)
	}
	t.atLeast = 0
	for _, policy := range t.known {
		if policy == t.least {
			t.atLeast++
		}
	}
	if t.least != 0 {
		t.Disinherit()
	}
}

// CompleteFor returns the highest policy that Complete has noted for a range, or zero.
func (t *Rings) CompleteFor(r event.Range) uint64 {
	if int(r) >= len(t.policies) {
		return 0
	}
	return t.policies[r]
}

// CompleteByRange returns the policy under which each range's targets are known, borrowed or not, or nothing if none has been noted.
// Complete and Borrow change the result in place.
func (t *Rings) CompleteByRange() []uint64 { return t.known }

// CompleteForAll returns the lowest of CompleteByRange.
func (t *Rings) CompleteForAll() uint64 { return t.least }

// Age returns the cells whose own targets are now due, or for which a neighbour's has lapsed.
// Those age only once every range has been heard again.
func (t *Rings) Age() (stirred []event.Cell) {
	allHeard := len(t.heard) > 0 && !slices.Contains(t.heard, false)
	if allHeard {
		clear(t.heard)
	}
	t.drop(func(e *ringEntry) bool {
		if e.age(allHeard) {
			stirred = append(stirred, e.cell)
		}
		return e.Ring == Ring{}
	})
	return stirred
}

func (r *Ring) age(neighbours bool) (stirred bool) {
	for side, a := range r {
		switch {
		case a == 0:
		case grid.Side(side) == grid.Centre:
			r[side], stirred = a%oneAge+min(a/oneAge+1, 2)*oneAge, true
		case !neighbours:
		case a+oneAge >= lapsed:
			r[side], stirred = 0, true
		default:
			r[side] = a + oneAge
		}
	}
	return stirred
}

// encode is hardly slower than a copy would be, and its result is under half the size.
func (t *Rings) encode() *boardpb.Rings {
	if t == nil || len(t.entries)+len(t.policies) == 0 && t.inherited == 0 {
		return nil
	}
	const usualBytes = 11
	rows := make([]byte, 0, usualBytes*len(t.entries))
	for i := range t.entries {
		e := &t.entries[i]
		sides := e.offPar()
		if sides != 0 {
			rows = append(binary.LittleEndian.AppendUint64(rows, uint64(e.cell)), sides)
		}
		for ; sides != 0; sides &= sides - 1 {
			a := e.Ring[bits.TrailingZeros8(sides)]
			rows = binary.AppendUvarint(rows, uint64(rule.Hundredths(a%oneAge).Code())<<2|uint64(a/oneAge))
		}
	}
	return &boardpb.Rings{Region: uint32(t.region), Rows: rows, Policies: slices.Clone(t.policies), Inherited: t.inherited, Former: t.former.encode(), Borrowed: t.borrowed.encode()}
}

// offPar has a bit for each side with an announcement. Which those are is too random for a branch.
func (r *Ring) offPar() (sides uint8) {
	for side, a := range r {
		sides |= uint8(-uint64(a)>>63) << side
	}
	return sides
}

func (t *Rings) restore(pb *boardpb.Rings) error {
	*t = Rings{region: event.Region(pb.GetRegion()), policies: pb.GetPolicies(), inherited: pb.GetInherited()}
	if pb.GetBorrowed() != nil {
		t.borrowed = new(Rings)
		if err := t.borrowed.restore(pb.Borrowed); err != nil || len(t.borrowed.policies) != len(t.policies) {
			return errMalformed
		}
	}
	t.reckon()
	if pb.GetFormer() != nil {
		t.former = new(Rings)
		if err := t.former.restore(pb.Former); err != nil {
			return err
		}
	}
	const cellBytes = 8
	for rows := pb.GetRows(); len(rows) > 0; {
		if len(rows) <= cellBytes {
			return errMalformed
		}
		e, sides := t.claim(event.Cell(binary.LittleEndian.Uint64(rows))), rows[cellBytes]
		in := reader{bytes: rows[cellBytes+1:]}
		for side := range e.Ring {
			if sides&(1<<side) != 0 {
				a := announced(in.unsigned())
				e.Ring[side] = announced(rule.Code(a>>2).Price())%oneAge | a%4*oneAge
			}
		}
		if in.short {
			return errMalformed
		}
		rows = rows[len(rows)-in.left():]
	}
	return nil
}
