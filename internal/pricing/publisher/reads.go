package publisher

import (
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/pricing/history"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/state/replica"
	"github.com/twinsurge/twinsurge/internal/state/window"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// Every exported method in this file may be called from any goroutine.

// readersTurn is how long after a step its prices are given whatever their age, unless the next is made. It is a gateway's longest pause between tries.
const readersTurn = timing.Poll

var (
	errNoLease    = refusal.New(refusal.Elsewhere, "this node doesn't hold the lease of the cell's range")
	errNotServed  = refusal.New(refusal.Elsewhere, "this node isn't serving the range")
	errNotOwner   = refusal.New(refusal.NotOwner, "the other region prices this cell; ask there")
	errCapUnheard = refusal.New(refusal.Elsewhere, "this node hasn't heard lately which caps are in force")
	errStepUnread = refusal.New(refusal.Elsewhere, "this node has yet to read its latest prices from the log")
	errNotInForce = refusal.New(refusal.Elsewhere, "the cell's latest publication comes into force in a moment")
	errAbstains   = refusal.New(refusal.Unsound, "the region that owns this cell has lost events, and gives no price until its zones are moved or it is rebuilt; see 'twinsurge status'")
)

// Multiplier is Multipliers for one cell.
func (p *Publisher) Multiplier(cell event.Cell) (out board.Publication, err error) {
	p.Multipliers([]event.Cell{cell}, func(_ int, got board.Publication, refused error) { out, err = got, refused })
	return out, err
}

// Multipliers implements gateway.Prices. The lease is checked under the range's lock, so for each cell
// there was a moment during the call at which this node owned the cell and the answer was in force.
func (p *Publisher) Multipliers(cells []event.Cell, answer func(i int, _ board.Publication, _ error)) {
	const indexBits = 32
	order := make([]uint64, len(cells))
	for i, cell := range cells {
		order[i] = uint64(p.Cluster.RangeOf(cell))<<indexBits | uint64(i)
	}
	slices.Sort(order)
	for len(order) > 0 {
		id := event.Range(order[0] >> indexBits)
		end, _ := slices.BinarySearch(order, (uint64(id)+1)<<indexBits)
		same, served := order[:end], false
		p.with(id, func(r *priced, locked replica.Locked) {
			served = true
			tenure, books := p.Leases.Tenure(id, r.load), p.latestBooks().neededBy(r)
			if tenure.Term != 0 && len(same) > 1 {
				cell := func(i int) event.Cell { return cells[uint32(same[i])] }
				r.Prefetch(len(same), cell)
				locked.Windows().PrefetchDistinct(len(same), cell)
			}
			var at instant
			for _, key := range same {
				got, err := p.multiplier(id, r, locked, tenure, &books, &at, cells[uint32(key)])
				answer(int(uint32(key)), got, err)
			}
		})
		for i := 0; i < len(same) && !served; i++ {
			answer(int(uint32(same[i])), board.Publication{}, errNoLease)
		}
		order = order[end:]
	}
}

// instant is what the clocks say for all the cells that are read under one hold of a range's lock. The first cell fills it in.
type instant struct {
	now, watermark, capsUntil event.Millis
	capsFresh                 bool
}

func (p *Publisher) multiplier(id event.Range, r *priced, locked replica.Locked, tenure lease.Tenure, books *books, at *instant, cell event.Cell) (board.Publication, error) {
	zoneTerm, owned := p.owns(cell.Zone(), tenure)
	switch {
	case zoneTerm.Owner() != p.region && max(zoneTerm, r.ZoneTerm(cell.Zone())).Owner() != p.region: // the log may know better than a grant, or the lack of one
		return board.Publication{}, errNotOwner
	case locked.Abstains():
		return board.Publication{}, errAbstains
	case !owned || tenure.Term == 0 || !p.hasRead(id, locked, tenure, tenure.Since) || r.ZoneTerm(cell.Zone()) != zoneTerm || books.Book == nil:
		return board.Publication{}, errNoLease
	case p.missedItsStep(r, tenure):
		return board.Publication{}, errStepUnread
	}

	edition, terms := books.of(cell)
	if edition.Book == nil {
		if !r.lacksARule() { // a rule is a moment away
			return board.Publication{}, errNoLease
		}
		// The cell's rule is too old to recall. Its price stands until the neighbours are heard, and vouches for no time.
		edition.Book = books.Book
		edition.through = 1
	}
	locked.CountRead()
	if at.now == 0 {
		at.now = p.env.Now()
		p.enter(id, r, locked, tenure)
		at.watermark = min(locked.Watermark(), tenure.Sure(p.env.Uptime()))
		at.capsUntil, at.capsFresh = p.capsUntil(books, id)
	}
	q, next, known := r.inForce(cell, at.now)
	if !known {
		return board.Publication{}, errNotInForce
	}
	out := board.Publication{Quote: q.Quote, Receipt: q.Receipt, Epoch: lease.EpochOf(zoneTerm, tenure.Term),
		Watermark: min(at.watermark, edition.through)}
	// A step that the range has yet to read is dated after its commit, and an upcoming one after the present.
	out.AsOf = max(out.Published, p.read(id, locked), r.foreseen)
	if next != nil {
		out.Until = next.inForceBy()
	}
	out.UnlessStep, out.DraftUntil = r.draftTerms(cell, at.now)
	out.NextStep = r.applied + 1
	ceiling := terms.Ceiling
	if books.scheduled() {
		terms, ceiling = scheduledTerms(books, cell, min(out.AsOf, r.schedule.present), r.schedule.present)
	} else if edition.Book != books.Book {
		ceiling = min(ceiling, books.For(cell).Ceiling)
	}
	if !r.label(&out, books.Book) {
		return board.Publication{}, errNoLease
	}
	c := &window.Change{Cell: cell}
	c.Distinct, c.Slot = locked.Windows().Distinct(cell)
	in := inputs(terms.Rule, locked.Windows(), c)
	own, neighbours := terms.Own(&in), r.Rings.Around(cell, r.Rings.Of(cell), r.partitioner)
	target, heldBy := terms.Target(own, neighbours)
	if out.Published == 0 {
		out.Demand, out.Supply, out.Policy = terms.Weigh(&c.Riders), terms.Weigh(&c.Drivers), edition.Version
		out.Receipt = terms.Receipt(&in, own, neighbours)
	}
	if out.Value > rule.Par {
		if out.CapsUntil = at.capsUntil; !at.capsFresh {
			return board.Publication{}, errCapUnheard
		}
		out.Heard = books.heard
	}
	goal := min(terms.Goal(out.Value, target), ceiling)
	checkedAt, inTerm := r.lastChecked(cell, next)
	// A label comes from the policy that the holder has followed, so the watermark must not pass a later one.
	followed := r.Followed(p.region) == board.ToFollow(books.Book)
	if followed && out.OnItsWayTo(goal, terms) { // it is still right, but only for its own date, so that a climb that stalls turns partial
		checkedAt = max(checkedAt, out.Published)
	}
	switch {
	case out.Value == target && out.Published == 0 && followed:
		out.Cap = heldBy
	case out.Value == goal && followed:
	case out.Value <= ceiling && (p.standsStill(r, tenure) || !p.worthAWait(r, checkedAt, out.Watermark, inTerm) && !p.worthItsDate(r, cell, checkedAt, next)):
		out.Watermark = min(out.Watermark, checkedAt)
		r.waits.noteTurn(p.env.Uptime())
	case out.Value <= ceiling && !r.waits.allow(p.env.Uptime()):
		out.Watermark = min(out.Watermark, checkedAt)
	default: // the holder's next step is a moment away, and spares the reader a partial answer, or one above a cap
		return board.Publication{}, errNoLease
	}
	if p.agedByStall(out.Watermark, at.now) {
		return board.Publication{}, errWaking
	}
	return out, nil
}

// missedItsStep reports whether the log has accepted a step that the holder should have had back by now. The leader says so only
// once, and the feed may be stuck. The history has that step in force from its date, so the prices before it must not be given.
func (p *Publisher) missedItsStep(r *priced, tenure lease.Tenure) bool {
	return r.term == tenure.Term && r.inFlight() && tenure.Steps > r.applied && p.env.Uptime()-r.draftedAt > timing.Silence
}

// worthAWait reports whether a price that is about to move should be given only after its next step. Until then it is
// as old as its last check, which is older than the windows by a tick and a commit, and at a new holder by the handover too.
// A reader gets its turn between one step and the next, and is never kept waiting for windows that are no fresher.
// Nor is it kept waiting because they have just caught up with the twin, which puts them further ahead than a step explains.
func (p *Publisher) worthAWait(r *priced, checked, windows event.Millis, inTerm bool) bool {
	if !inTerm && span(windows-checked) >= lateBy {
		return true
	}
	partial := p.env.Now() + timing.Lagging - timing.Partial // by the time that the answer has reached its reader
	if checked > partial || windows <= partial {
		return false
	}
	if inTerm && r.inFlight() {
		// The windows may have gone on since that step was made. Once it would be partial itself it may be stuck, and is no reason to wait.
		next := r.drafted.windows
		return windows-checked < timing.Overloaded || checked < next && next-checked < timing.Overloaded && p.env.Now()-next < timing.Partial
	}
	// A step that just missed a tick would otherwise be given, ever older, for the whole of the next.
	rested := p.env.Uptime() - r.confirmedAt
	return (!inTerm || readersTurn <= rested && rested < span(board.Tick)) && windows-checked < timing.Overloaded
}

// worthItsDate reports whether a price that is nearly partial should give way to the committed step that replaces it.
// That step must still be fresh after its date for long enough that a reader gets its turn. As in worthAWait, the end of a cut is no reason to wait.
func (p *Publisher) worthItsDate(r *priced, cell event.Cell, checked event.Millis, next *upcoming) bool {
	if next == nil {
		return false
	}
	const fresh = timing.Partial - timing.Lagging
	then, _ := r.lastChecked(cell, nil)
	return r.schedule.present-checked >= fresh && span(next.date-then)+readersTurn < span(fresh) && then-checked < timing.Overloaded
}

// Term returns the term under which this node holds a range's lease, or zero.
func (p *Publisher) Term(id event.Range) (term uint64) {
	p.with(id, func(r *priced, _ replica.Locked) { term = p.Leases.Tenure(id, r.load).Term })
	return term
}

// OnStandby reports whether this node serves a range, and has not held its lease lately.
func (p *Publisher) OnStandby(id event.Range) (idle bool) {
	p.with(id, func(r *priced, _ replica.Locked) { idle = r.heldAt == 0 || p.env.Uptime()-r.heldAt > timing.Fresh })
	return idle
}

// PriceHistory implements gateway.Prices.
func (p *Publisher) PriceHistory(id event.Range) (v history.View, marks replica.Watermarks, err error) {
	err = errNotServed
	p.with(id, func(r *priced, locked replica.Locked) {
		v, err = r.history.View(), nil
		marks, v.Lacking = locked.PriceWatermarks(p.region)
		if r.unreadableAt != 0 {
			marks, v.Lacking = replica.Watermarks{min(marks[0], r.unreadableAt-1), min(marks[1], r.unreadableAt-1)}, true
		}
		v.Scope = locked.Scope(p.region, v.Start())
		v.Watermarks, v.Labelled = marks, r.Labelled()
		v.Losses = locked.Losses()
	})
	return v, marks, err
}

// TargetFailures counts the times that a formula gave no target for a cell which this node was pricing.
func (p *Publisher) TargetFailures() uint64 { return p.failures.Load() }

// Levels counts the cells by their multipliers, whichever region prices them, over the ranges whose leases this node holds.
func (p *Publisher) Levels() map[rule.Hundredths]uint64 {
	levels := map[rule.Hundredths]uint64{}
	for id := range event.Range(p.Cluster.Ranges) {
		p.with(id, func(r *priced, locked replica.Locked) {
			if p.Leases.Tenure(id, r.load).Term == 0 {
				return
			}
			atPar := locked.Windows().CellCount()
			for q := range r.All {
				if q.Value != rule.Par {
					levels[q.Value]++
					atPar--
				}
			}
			levels[rule.Par] += uint64(max(atPar, 0))
		})
	}
	return levels
}
