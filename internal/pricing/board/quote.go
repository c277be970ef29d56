package board

import (
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
)

const (
	// Tick is the least time between two publications of a cell. Each is dated at a whole multiple of it.
	Tick           event.Millis = second / ticksPerSecond
	second                      = 1000
	ticksPerSecond              = 4

	// LongestLead is how far a date can be past a right clock: the next tick, one more if the cell's last publication took that, and timing.Skew.
	LongestLead = 3 * Tick
)

// NextTick returns the first date after a time.
func NextTick(after event.Millis) event.Millis { return (after/Tick + 1) * Tick }

// Quote is one publication of a cell's multiplier, with its inputs.
type Quote struct {
	numbers
	Basis
}

// Unpublished returns the quote of a cell that has never published.
func Unpublished(cell event.Cell) Quote {
	return Quote{numbers: numbers{Cell: cell, Value: rule.Par, Previous: rule.Par}}
}

// numbers is the part of a Quote that differs from cell to cell.
type numbers struct {
	Cell            event.Cell
	Demand, Supply  uint64
	Version         uint64 // counts the cell's publications, whoever made them
	Published       event.Millis
	Value, Previous rule.Hundredths
	// earlier travels with the quote, so that the limit on steps holds across owners.
	earlier moves
}

// moves is how far a price moved at each of the ticks before a publication, in its second. The latest is in the lowest bits.
type moves uint64

const (
	earlierTicks = ticksPerSecond - 1
	moveBits     = 64 / earlierTicks
)

func (m moves) at(i int) rule.Hundredths {
	return rule.Hundredths(m >> (i * moveBits) & (1<<moveBits - 1))
}

func (m moves) with(i int, size rule.Hundredths) moves {
	return m | moves(size)%(1<<moveBits)<<(i*moveBits)
}

// after returns the moves as they are seen some ticks later.
func (m moves) after(ticks event.Millis) moves {
	return m << (min(ticks, earlierTicks) * moveBits) & (1<<(earlierTicks*moveBits) - 1)
}

// Basis names what a Quote was priced by.
type Basis struct {
	Policy uint64 // the policy's version
	Cap    uint64 // the cap that held it down, or zero
	Label  string // of the rule or the arm
}

// Publication is a Quote as an owner gives it out.
type Publication struct {
	Quote
	Epoch     lease.Epoch
	Watermark event.Millis // of the latest inputs from which it was published or found still right
	Receipt   rule.Receipt
	// AsOf is a time at which the history has this publication in force. Records of the history leave it out.
	AsOf event.Millis
	// Relabel is the label in force at AsOf, or nil if that is the Quote's own.
	Relabel *string
	// UnlessStep is the seq of the owner's step in flight, if that has replaced the publication provided that the log has accepted it.
	UnlessStep uint64
	// Until is set if a committed step is about to replace the publication: a log that has passed this time shows that the owner's clocks have stood still.
	Until event.Millis
	// DraftUntil is the same for a step in flight, whose date has yet to come by the owner's clocks.
	DraftUntil event.Millis
	// NextStep is the seq of the first step that the owner has yet to apply. It is set only in the owner's answer to a read.
	NextStep uint64
	// CapsUntil is the commit time, in the lease's log, by which a cap may bind that the owner has not heard of.
	// It is set only in the owner's answer to a read, and only above par.
	CapsUntil event.Millis
	// Heard is the copy of the caps that the answer obeys. It is set likewise.
	Heard rule.Heard
}

// MaxPageBytes bounds the MessageBytes of a page of the API. A gRPC client takes 4 MiB unless it is told otherwise.
const MaxPageBytes = 7 << 19

// MessageBytes bounds the size in protobuf of a node's publication.
func (p *Publication) MessageBytes(node string) int {
	const otherFields = 256
	size := otherFields + len(node) + p.Receipt.MessageBytes() + len(p.Label)
	if p.Relabel != nil {
		size += len(*p.Relabel)
	}
	return size
}

// Surges reports whether this is an owner's answer that a cap might lower.
func (p *Publication) Surges() bool { return p.Heard != rule.Heard{} }

// Obeys reports whether the answer lacks no cap, on the word of the log that keeps them. No clock could say
// so, not even a log's: a hypervisor can stop them all between a cap's ack and its coming here.
func (p *Publication) Obeys(caps *lease.Confirmed) bool {
	return !p.Surges() || caps.KnownTo(p.Heard.Closed, p.Heard.Overridden, p.Heard.Digest)
}

// ConfirmedBy reports whether an answer may be given out, on the word of a question that left after it was asked for.
func (p *Publication) ConfirmedBy(c *lease.Confirmed) bool {
	return c.Covers(p.Cell, p.Epoch) && c.Within(p.CapsUntil) && c.Within(p.Until) && c.Within(p.DraftUntil) && c.LacksFor(p.Cell, p.UnlessStep) &&
		(!c.TimeInDoubt() || p.Until == 0 && c.LacksFor(p.Cell, p.NextStep))
}

// Toward returns the publication that follows q at the tick after now, on the way to
// the target, unless the price is there or may not move yet. The caller fills in its inputs.
//
// A second's allowance is spread over its ticks. A price that took it all at once would
// stand off its target for the rest of the second, under a watermark that grew old.
func (q *Quote) Toward(target rule.Hundredths, terms rule.Terms, now event.Millis) (next Quote, moved bool) {
	next.Cell, next.Version, next.Previous = q.Cell, q.Version+1, q.Value
	next.Published = max(NextTick(now), q.Published+Tick) // the last owner's clock may have been ahead
	if now < q.Published && q.Published <= now+second && q.Value <= terms.Ceiling {
		next.Value = q.Value
		return next, false // or a price that keeps moving would stay ahead of the time, and get further with each owner
	}
	rested := (next.Published-q.Published)/Tick - 1
	next.earlier = q.earlier.after(1).with(0, distance(q.Value, q.Previous)).after(rested)
	stride := min(next.longestStride(terms), distance(q.Value, target))
	if next.Value = q.Value + stride; target < q.Value {
		next.Value = min(q.Value-stride, terms.Ceiling)
	}
	if next.Value == q.Value && target != q.Value && q.Published > now+second {
		return q.Toward(target, terms, q.Published+second) // a clock was far ahead, and to wait for its time would freeze the price
	}
	return next, next.Value != q.Value
}

// longestStride returns how far q may be from its Previous, after the earlier moves of its second:
// an even share of what is left, rounded up to a tenth or to a finer tick.
func (q *Quote) longestStride(terms rule.Terms) rule.Hundredths {
	left, ticks := terms.Step, rule.Hundredths(ticksPerSecond)
	for i := range earlierTicks {
		size := q.earlier.at(i)
		left, ticks = left-min(left, size), ticks-min(size, 1)
	}
	grain := min(terms.Tick, rule.Tenth)
	return min((left+ticks*grain-1)/(ticks*grain)*grain, left)
}

// OnItsWayTo reports whether q is a whole stride toward a goal that lies beyond it, and so is what that goal would have made it.
func (q *Quote) OnItsWayTo(goal rule.Hundredths, terms rule.Terms) bool {
	between := min(q.Previous, goal) < q.Value && q.Value < max(q.Previous, goal)
	return between && distance(q.Value, q.Previous) == q.longestStride(terms)
}

// postpone moves a publication's date on, unless it is that late already.
func (q *numbers) postpone(to event.Millis) {
	if to <= q.Published {
		return
	}
	q.earlier = q.earlier.after((to - q.Published) / Tick)
	q.Published = to
}

func distance(a, b rule.Hundredths) rule.Hundredths { return max(a, b) - min(a, b) }
