package backtest

import (
	"cmp"
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/event/grid"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/pricing/publisher"
	"github.com/twinsurge/twinsurge/internal/state/window"
)

// part counts and prices some of the cells, as one range's holder does.
//
// Own targets depend on no price, so counting runs ahead by itself, and queues what it finds in order of tick.
// Pricing follows as far as every part has counted. So the parts meet once in thousands of changes, and not at each tick.
type part struct {
	*Backtest
	events  *Events
	merger  *merger
	windows *windows

	cells   []event.Cell
	indexes map[event.Cell]int32 // into cells
	bySlot  []int32              // likewise, or zero
	pricers []*pricer            // by policy

	tick      event.Millis // the next to count
	quietFrom event.Millis // when its last event has left every window
	counted   int64

	// These are queues, like each pricer's aims.
	requests []request
	notices  [][]notice // by the part that is to hear them
	readings []Reading

	heard     []notice
	published []Publication
}

// request is a ride request.
type request struct {
	time event.Millis
	cell int32
}

func (r request) due() event.Millis { return board.NextTick(r.time) }

// notice tells a cell that a neighbour's own target has changed.
type notice struct {
	tick    event.Millis // at which it is heard
	to      event.Cell
	cell    int32 // the index of that, once it is heard
	policy  int32
	was, is rule.Hundredths
}

func (n notice) due() event.Millis { return n.tick }

// dueBy returns how many of a queue are for the ticks up to one.
func dueBy[T interface{ due() event.Millis }](queue []T, tick event.Millis) int {
	n, _ := slices.BinarySearchFunc(queue, tick+1, func(item T, after event.Millis) int { return cmp.Compare(item.due(), after) })
	return n
}

func newPart(b *Backtest, events *Events, number int, span Span) (_ *part, err error) {
	p := &part{Backtest: b, events: events, merger: events.merger(number), indexes: map[event.Cell]int32{}, notices: make([][]notice, events.parts)}
	p.tick = p.merger.nextTick()
	var books []*rule.Book
	for i, policy := range b.Policies {
		p.pricers = append(p.pricers, &pricer{policy: i, book: policy.Book, counting: policy.Book, tally: newTally(span)})
		books = append(books, policy.Book)
	}
	if p.windows, err = newWindows(b.Cluster); err != nil {
		return nil, err
	}
	p.indexOf(0) // for the slots that have had no cell
	_, first, _ := events.Span()
	for _, r := range p.pricers {
		r.tick = board.NextTick(first) - board.Tick
		r.book = r.book.At(board.NextTick(first))
		r.turnAt = r.book.Until()
		for cell := range r.book.Floors.All {
			if events.partOf(cell) == number {
				r.stir(p.indexOf(cell))
			}
		}
	}
	p.windows.Watch(p.release)
	publisher.WatchInputs(p.windows.Range, books...)
	return p, nil
}

// release lets a slot go once its cell has been seen to fall silent.
func (p *part) release(slot window.Slot) bool {
	return int(slot) >= len(p.bySlot) || !slices.ContainsFunc(p.pricers, func(r *pricer) bool { return r.counted[p.bySlot[slot]].own != rule.Par })
}

func (p *part) indexOf(cell event.Cell) int32 {
	index, known := p.indexes[cell]
	if !known {
		index = int32(len(p.cells))
		p.indexes[cell] = index
		p.cells = append(p.cells, cell)
		for _, r := range p.pricers {
			r.addCell(cell)
		}
	}
	return index
}

// count goes from tick to tick until its queues have so many entries, or it has passed the end.
// It passes over the ticks at which its windows are empty, so that a stray date costs no time.
func (p *part) count(entries int, end event.Millis) error {
	for p.tick <= end && len(p.pricers[0].aims)+len(p.requests)+len(p.readings) < entries {
		if err := p.countTick(); err != nil {
			return err
		}
		if p.tick += board.Tick; p.tick > p.quietFrom {
			p.tick = p.merger.nextTick()
		}
	}
	return nil
}

// countTick takes in the events from before the tick.
func (p *part) countTick() error {
	events, err := p.merger.take(p.tick)
	if err != nil {
		return err
	}
	present := (p.tick - 1).Second()
	p.windows.Advance(present, present)
	if len(events) > 0 {
		p.windows.Apply(events)
		p.counted += int64(len(events))
		p.quietFrom = (present + window.Lengths[len(window.Lengths)-1] + 2).Millis()
	}
	for _, r := range p.pricers {
		if book := r.counting.At(p.tick); book != r.counting {
			r.counting = book
			p.windows.Watch(p.release) // so that every cell is aimed afresh
		}
	}
	p.windows.Changed(p.aim)
	for i := range events {
		if e := &events[i]; e.Kind == event.RideRequest {
			p.requests = append(p.requests, request{e.Time, p.indexOf(e.Cell)})
		}
	}
	if p.OnWindows != nil && p.tick%p.WindowsEvery.Millis() == 0 {
		if p.readings, err = p.windows.appendReadings(p.readings, p.tick); err != nil {
			return err
		}
	}
	if p.windows.UnsavedBytes() >= saveAt || p.eager && p.tick%7000 == 0 {
		return p.windows.save()
	}
	return nil
}

// aim works out the own targets of the cells whose windows have changed.
func (p *part) aim(changes []window.Change) {
	for len(p.bySlot) <= int(changes[len(changes)-1].Slot) {
		p.bySlot = append(p.bySlot, 0)
	}
	for i := range changes {
		if c := &changes[i]; p.cells[p.bySlot[c.Slot]] != c.Cell {
			p.bySlot[c.Slot] = p.indexOf(c.Cell)
		}
	}
	for _, r := range p.pricers {
		for i := range changes {
			c := &changes[i]
			a := aim{tick: p.tick, cell: p.bySlot[c.Slot], Distinct: c.Distinct}
			if by := r.counting.For(c.Cell).Rule; by.Formula == nil {
				a.own = by.Ratio(by.Weigh(&c.Riders), by.Weigh(&c.Drivers))
			} else {
				r.aimInputs = append(r.aimInputs, publisher.Inputs(by, p.windows.Range, c))
				a.own = by.Own(&r.aimInputs[len(r.aimInputs)-1])
				a.hasInputs = true
			}
			r.aims = append(r.aims, a)
			counted := &r.counted[a.cell]
			if counted.own = a.own; r.counting.Smooths && a.own != counted.announced && a.own != rule.Failed {
				p.announce(c.Cell, notice{tick: p.tick + board.Tick, policy: int32(r.policy), was: counted.announced, is: a.own})
				counted.announced = a.own
			}
		}
	}
}

func (p *part) announce(cell event.Cell, n notice) {
	for _, n.to = range grid.Around(cell) {
		if n.to != 0 && n.to != cell {
			queue := &p.notices[p.events.partOf(n.to)]
			*queue = append(*queue, n)
		}
	}
}

// price makes the publications up to a tick that all parts have counted. number is the part's own among those.
func (p *part) price(through event.Millis, parts []*part, number int) {
	p.heard = p.heard[:0]
	for _, from := range parts {
		queue := &from.notices[number]
		n := dueBy(*queue, through)
		p.heard = append(p.heard, (*queue)[:n]...)
		*queue = slices.Delete(*queue, 0, n)
	}
	for i := range p.heard {
		p.heard[i].cell = p.indexOf(p.heard[i].to)
	}
	slices.SortFunc(p.heard, func(a, b notice) int { return cmp.Compare(a.tick, b.tick) })
	requests := dueBy(p.requests, through)
	p.published = p.published[:0]
	for _, r := range p.pricers {
		p.published = r.price(p.published, through, p.requests[:requests], p.heard)
	}
	p.requests = slices.Delete(p.requests, 0, requests)
}
