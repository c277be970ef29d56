package price

import (
	"maps"
	"slices"
	"unsafe"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/state/window"
	"github.com/twinsurge/twinsurge/internal/state/window/arena"
)

const (
	// recently is how long a return to par is still news.
	recently event.Millis = 60_000
	// A Board may remember this many idle cells, beyond one for each of its slots.
	spareIdle = 4096
)

// Quote is one publication of a cell's multiplier, with its inputs.
type Quote struct {
	Cell            event.Cell
	Value, Previous Tenths
	Demand, Supply  uint64
	Version         uint64 // rises with each change of Value, and never falls
	Published       event.Millis
}

// Board holds the current quotes of one range. It is locked with the range. A
// range has one Board at a time: a new one ends the use of the old.
type Board struct {
	policy Policy
	cells  *window.Range
	now    event.Millis // of the last step

	// Both are by slot. Most changes leave the price alone, and touch only values.
	values []Tenths
	quotes []Quote // version 0 where the cell has none
	// idle holds the last quote of each cell that surged and has since left
	// memory. Within an epoch its version may neither fall nor rise unpublished.
	idle map[event.Cell]Quote

	moves     []move // scratch
	addresses []unsafe.Pointer
}

// move is a change of price that is about to be published.
type move struct {
	slot           window.Slot
	value          Tenths
	demand, supply uint64
}

// EmptyBoard has no quotes, until it adopts another Board's. The policy is valid.
func EmptyBoard(policy Policy, r *window.Range) *Board {
	b := &Board{policy: policy, cells: r, idle: map[event.Cell]Quote{}}
	r.Watch(b.release)
	return b
}

// NewBoard prices a range that has just caught up. Each cell starts at its
// target, where the previous publisher would have brought it. The policy is valid.
func NewBoard(policy Policy, r *window.Range, now event.Millis) *Board {
	b := EmptyBoard(policy, r)
	b.policy.MaxStep = policy.Max
	b.Step(now, func(Quote) {})
	b.policy = policy
	for i := range b.quotes { // no step led here, so none may be claimed
		b.quotes[i].Previous = b.quotes[i].Value
	}
	return b
}

// Step moves each cell that is off its target toward it, and passes the new
// quotes to publish. Call it at most once a second, after Range.Advance.
func (b *Board) Step(now event.Millis, publish func(Quote)) {
	b.now = now
	b.cells.Changed(func(changes []window.Change) {
		b.cover(changes[len(changes)-1].Slot)
		for _, m := range b.decide(changes) {
			q := &b.quotes[m.slot]
			if q.Version == 0 {
				q.Cell = b.cells.Cell(m.slot)
				q.Version = b.idle[q.Cell].Version
				delete(b.idle, q.Cell)
			}
			q.Version++
			q.Value, q.Previous, q.Demand, q.Supply, q.Published = m.value, b.values[m.slot], m.demand, m.supply, now
			b.values[m.slot] = m.value
			publish(*q)
		}
	})
}

// Adopt takes a quote that another replica's Board made at or before its step
// of that time. The next Step goes on from it.
func (b *Board) Adopt(now event.Millis, q Quote) {
	b.now = now
	if !b.isNews(&q) && b.cells.Slot(q.Cell) == 0 {
		b.idle[q.Cell] = q
		return
	}
	slot := b.cells.Admit(q.Cell)
	if b.cover(slot); b.quotes[slot].Version == 0 {
		delete(b.idle, q.Cell)
	}
	b.values[slot], b.quotes[slot] = q.Value, q
	b.cells.Repeat(slot)
}

func (b *Board) cover(slot window.Slot) {
	for len(b.values) <= int(slot) {
		b.values, b.quotes = append(b.values, par), append(b.quotes, Quote{})
	}
}

// decide returns the prices that move, and starts loading their quotes.
func (b *Board) decide(changes []window.Change) []move {
	b.moves, b.addresses = b.moves[:0], b.addresses[:0]
	for i := range changes {
		c := &changes[i]
		demand, supply := b.policy.Weigh(&c.Riders), b.policy.Weigh(&c.Drivers)
		value, target := b.policy.Next(b.values[c.Slot], demand, supply)
		if value != target {
			b.cells.Repeat(c.Slot)
		}
		if value != b.values[c.Slot] {
			b.moves = append(b.moves, move{c.Slot, value, demand, supply})
			b.addresses = append(b.addresses, unsafe.Pointer(&b.quotes[c.Slot].Version))
		}
	}
	arena.Prefetch(b.addresses)
	return b.moves
}

// Quote returns a cell's current quote. A cell that never surged has version 0.
func (b *Board) Quote(cell event.Cell) Quote {
	if slot := int(b.cells.Slot(cell)); slot < len(b.quotes) && b.quotes[slot].Version != 0 {
		return b.quotes[slot]
	}
	if q, ok := b.idle[cell]; ok {
		return q
	}
	return Quote{Cell: cell, Value: par, Previous: par}
}

// All returns the quote of every cell that has ever surged, in no order.
func (b *Board) All() []Quote {
	all := slices.AppendSeq(make([]Quote, 0, len(b.idle)+len(b.quotes)), maps.Values(b.idle))
	for i := range b.quotes {
		if b.quotes[i].Version != 0 {
			all = append(all, b.quotes[i])
		}
	}
	return all
}

// Keeps reports whether a Step now would leave a cell's price at value, if that is where it is.
func (b *Board) Keeps(cell event.Cell, value Tenths) bool {
	d, _ := b.cells.Distinct(cell)
	next, _ := b.policy.Next(value, b.policy.Weigh(&d.Riders), b.policy.Weigh(&d.Drivers))
	return next == value
}

// Recent passes fn each quote that is not 1.0 or changed in the last minute:
// what a subscriber must be told when a new owner starts.
func (b *Board) Recent(fn func(Quote)) {
	for i := range b.quotes {
		if b.isNews(&b.quotes[i]) {
			fn(b.quotes[i])
		}
	}
}

func (b *Board) isNews(q *Quote) bool {
	return q.Version != 0 && (q.Value != par || b.now-q.Published < recently)
}

// ForgetIdle drops the idle cells' quotes if they have become too many, and
// reports whether it did. Their versions are then zero again, so the Board must
// never again be quoted under an epoch that it has had.
func (b *Board) ForgetIdle() bool {
	if len(b.idle) <= spareIdle+len(b.quotes) {
		return false
	}
	b.idle = map[event.Cell]Quote{}
	return true
}

// release gives up an idle cell's slot, unless its price has yet to come to rest.
func (b *Board) release(slot window.Slot) bool {
	if int(slot) >= len(b.quotes) {
		return true
	}
	q := &b.quotes[slot]
	if b.isNews(q) {
		return false
	}
	if q.Version != 0 {
		b.idle[q.Cell], *q = *q, Quote{}
	}
	return true
}
