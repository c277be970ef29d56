package backtest

import (
	"cmp"
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/event/grid"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/state/window"
)

// pricer has one policy's prices in one part.
type pricer struct {
	policy int
	// These have the rules and arms that match at the last tick to be priced, and to be counted.
	book, counting *rule.Book
	// turnAt is the next boundary of a schedule that may move a price.
	turnAt event.Millis

	// These are by the index of a cell. Only counted is as of the part's counting, which is ahead.
	counted []targets
	aimed   []aim
	inputs  []rule.Inputs // of the last aim, if that has any; it may be shorter than the others
	prices  []price

	aims      []aim         // a queue
	aimInputs []rule.Inputs // of those aims that have any

	tick    event.Millis // the last that was priced
	stirred []int32      // the cells that may be off their goals
	tally   tally
}

// targets are a cell's own target, and the last that didn't fail.
type targets struct{ own, announced rule.Hundredths }

// aim is a cell's own target from a tick on, and what that was made from.
type aim struct {
	tick event.Millis
	window.Distinct
	cell      int32
	own       rule.Hundredths
	hasInputs bool
}

func (a aim) due() event.Millis { return a.tick }

type price struct {
	quote           board.Quote
	around          rule.Hundredths // the sum of how far the neighbours' own targets are above par
	stirred, rising bool
	unreversed      []event.Millis // the dates of its last changes, which all went one way
}

func (r *pricer) addCell(cell event.Cell) {
	r.counted = append(r.counted, targets{rule.Par, rule.Par})
	r.aimed = append(r.aimed, aim{own: rule.Par})
	r.prices = append(r.prices, price{quote: board.Unpublished(cell)})
}

// price adds the publications up to a tick. The requests and the notices are all that are due by then, in order.
func (r *pricer) price(published []Publication, through event.Millis, requests []request, notices []notice) []Publication {
	aims, inputs := r.aims, r.aimInputs
	for {
		tick := firstDue(aims, firstDue(requests, firstDue(notices, through+1)))
		if len(r.stirred) > 0 {
			tick = r.tick + board.Tick
		} else if r.turnAt < tick {
			tick = board.NextTick(r.turnAt - 1)
		}
		if tick > through {
			break
		}
		r.tick = tick
		for ; len(requests) > 0 && requests[0].time < tick; requests = requests[1:] {
			r.noteRequest(requests[0])
		}
		r.turnTo(tick)
		for ; len(notices) > 0 && notices[0].tick == tick; notices = notices[1:] {
			if n := &notices[0]; int(n.policy) == r.policy {
				r.prices[n.cell].around += n.is - n.was
				r.stir(n.cell)
			}
		}
		for ; len(aims) > 0 && aims[0].tick == tick; aims = aims[1:] {
			inputs = r.take(&aims[0], inputs)
		}
		published = r.move(published)
	}
	r.aims = r.aims[:copy(r.aims, aims)]
	r.aimInputs = r.aimInputs[:copy(r.aimInputs, inputs)]
	return published
}

func (r *pricer) noteRequest(req request) {
	q := &r.prices[req.cell].quote
	r.tally.noteRequest(req.time, q.Value)
	if r.book.Labelled {
		read := board.Publication{Quote: *q}
		read.LabelAt(req.time, r.book.At(req.time).For(q.Cell).Rule)
		r.tally.noteLabel(req.time, *cmp.Or(read.Relabel, &q.Label), q.Value)
	}
}

// turnTo takes up the rules and arms that match at a tick. If those are others, it stirs each cell that they may move.
func (r *pricer) turnTo(tick event.Millis) {
	book := r.book.At(tick)
	if book == r.book {
		return
	}
	r.book, r.turnAt = book, book.UntilFloor()
	for i := range r.prices {
		p := &r.prices[i]
		if p.quote.Value != rule.Par || p.around != 0 || r.aimed[i].own != rule.Par || book.Floors != nil && i > 0 && book.For(p.quote.Cell).Min > rule.Par {
			r.stir(int32(i))
		}
	}
}

// firstDue returns the tick of a queue's head, unless that is after a limit.
func firstDue[T interface{ due() event.Millis }](queue []T, limit event.Millis) event.Millis {
	if len(queue) == 0 {
		return limit
	}
	return min(queue[0].due(), limit)
}

// take makes an aim its cell's own, and returns the inputs that are left for later aims.
func (r *pricer) take(a *aim, inputs []rule.Inputs) []rule.Inputs {
	if r.aimed[a.cell].own != a.own {
		r.stir(a.cell)
	}
	if r.aimed[a.cell] = *a; !a.hasInputs {
		return inputs
	}
	r.inputs = slices.Grow(r.inputs, len(r.aimed)-len(r.inputs))[:len(r.aimed)]
	r.inputs[a.cell] = inputs[0]
	return inputs[1:]
}

func (r *pricer) stir(cell int32) {
	if r.turnAt = r.book.Until(); !r.prices[cell].stirred {
		r.prices[cell].stirred = true
		r.stirred = append(r.stirred, cell)
	}
}

// move takes a step in each cell that is off its goal.
func (r *pricer) move(published []Publication) []Publication {
	stillOff := r.stirred[:0]
	for _, index := range r.stirred {
		a, price := &r.aimed[index], &r.prices[index]
		cell := price.quote.Cell
		terms, sides := r.book.For(cell), grid.Count(cell)
		neighbours := rule.MeanOf(rule.Hundredths(sides)*rule.Par+price.around, sides)
		target, _ := terms.Target(a.own, neighbours)
		if target == rule.Failed {
			r.tally.noteFailure(r.tick, cell)
		}
		goal := terms.Goal(price.quote.Value, target)
		if next, moved := price.quote.Toward(goal, terms, r.tick-1); moved {
			next.Demand = terms.Weigh(&a.Riders)
			next.Supply = terms.Weigh(&a.Drivers)
			next.Label = terms.Label
			price.quote = next
			var in rule.Inputs
			if a.hasInputs {
				in = r.inputs[index]
			}
			published = append(published, Publication{next, r.policy, terms.Receipt(&in, a.own, neighbours)})
			r.tally.noteChange(price)
		}
		if price.stirred = price.quote.Value != goal; price.stirred {
			stillOff = append(stillOff, index)
		}
	}
	r.stirred = stillOff
	return published
}
