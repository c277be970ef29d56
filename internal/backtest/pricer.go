package backtest

import (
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
	book   *rule.Book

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
		}
		if tick > through {
			break
		}
		r.tick = tick
		for ; len(requests) > 0 && requests[0].time < tick; requests = requests[1:] {
			r.tally.noteRequest(requests[0].time, r.prices[requests[0].cell].quote.Value)
		}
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
	if !r.prices[cell].stirred {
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
