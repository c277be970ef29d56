package publisher

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/feed"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
	"github.com/twinsurge/twinsurge/internal/platform/impossible"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/state/replica"
	"github.com/twinsurge/twinsurge/internal/state/window"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// draft adds a range's next step to a proposal, if it has one.
//
// A step is never sent again. If the last is still in flight, a new one is made from the
// same prices and under the same seq, and the leader lets in whichever comes first.
func (p *Publisher) draft(id event.Range, r *priced, locked replica.Locked, tenure lease.Tenure, books *books, d *draft) {
	if books.Book == nil || tenure.Term == 0 || locked.Abstains() || !p.hasRead(id, locked, tenure, max(tenure.Since, tenure.ZonesSince)) {
		return
	}
	capsUntil, fresh := p.capsUntil(books, id)
	if !fresh { // streams would give the step out
		return
	}
	r.resuming = tenure.FromVersionOne && r.Commit(p.region) == 0
	if p.clockAhead(tenure) || r.resuming && (locked.At().Least() < tenure.Since || p.standsStill(r, tenure)) {
		return
	}
	books = books.at(board.NextTick(r.schedule.draftedFor()))
	s := &p.step
	*s = board.Step{Region: p.region, Node: p.env.Self().Node, Watermark: min(locked.Watermark(), books.oldest().through), Published: s.Published[:0]}
	sure := tenure.Sure(p.env.Uptime())
	s.Watermark = min(s.Watermark, sure)
	still := p.standsStill(r, tenure)
	if books.unready || still { // whether or not it knows of a cell that waits: a silent one has no ring yet
		s.Watermark = min(s.Watermark, r.checkedAt)
	}
	// An override may have left the range's four replicas with different prices.
	s.Afresh = lease.Overridden(r.Term(p.region), tenure.Term)
	if own := tenure.Zones.OwnedBy(p.region); s.Afresh || own.Above(r.Zones()) != nil {
		s.Claim = tenure.Zones.Claim(p.region, p.Cluster.Home)
	}
	if now := (premises{books.Book, len(books.earlier), books.unready, tenure.Digest, r.Claims(), r.Rings.Sources()}); now != r.premises || s.Claims() {
		r.premises = now
		r.unsettleAll(locked.Windows())
		r.stirFloored(id, books.Book)
		WatchInputs(locked.Windows(), books.Book)
	}
	if p.notices = p.notices[:0]; s.Afresh {
		p.announceAfresh(id, r)
	}
	looked := r.checked
	if !still {
		looked = lookAt(books, min(locked.Watermark(), sure))
		p.moveAndDeclare(id, r, locked.Windows(), tenure, books)
	}
	if s.Claims() {
		owned := func(z event.Cell) bool { _, ok := p.owns(z, tenure); return ok }
		p.restate(s, r, owned)
	} else {
		p.reaffirm(s, r, tenure)
	}
	s.Follows = r.FollowingFor(s, books.Book)
	forgotten := r.Zones().Above(tenure.Zones)
	s.Whole = forgotten == nil && latestZones(r, tenure).Above(r.Zones()) == nil
	summary := r.summary(id, p.now()-locked.Watermark())
	if len(s.Published)+len(s.Reaffirmed)+len(p.notices)+len(summary) == 0 && !s.Claims() && s.Follows == nil && !r.inFlight() && forgotten == nil && !r.resuming {
		r.checkedAt = s.Watermark
		r.noteChecked(looked)
		return
	}
	if latest := min(locked.Watermark(), books.through, sure); latest > s.Watermark && !s.Claims() {
		s.Policy, s.PolicyWatermark = books.Version, latest
	}
	body := s.Body()
	if err := readBack(body); err != nil {
		impossible.Report(fmt.Sprintf("the next prices of range %d", id), err)
		r.premises = premises{} // so that the next draft looks at every cell again
		return
	}
	if d.Proposal == nil {
		*d = draft{Proposal: &leasepb.Proposal{ZonesSeen: tenure.Digest, StampMs: int64(tenure.Stamp), CapsUntilMs: int64(capsUntil)}, leader: tenure.Leader, heard: books.heard,
			date: board.NextTick(r.schedule.present)}
	}
	d.noteSurges(s.Published)
	d.noteSurges(s.Reaffirmed)
	r.schedule.noteDraft(s.Published, !r.inFlight())
	if r.inFlight() {
		d.leader = ""
	} else {
		r.drafted, r.draftedAt = looked, p.env.Uptime()
	}
	if forgotten != nil {
		d.Claimed = lease.MergeZones(d.Claimed, lease.EncodeZones(forgotten))
	}
	if r.proposed = r.applied + 1; d.ZonesSeen == tenure.Digest { // else a grant came in mid-tick, and the next tick tries again
		d.Steps = append(d.Steps, &leasepb.Step{Range: uint32(id), Term: tenure.Term, Seq: r.proposed, Body: body, Notices: bytes.Clone(p.notices), Summary: summary})
	}
}

// readBack parses a step as the replicas will. To the log it is only bytes.
func readBack(body []byte) error {
	parsed := spareSteps.Get().(*board.Step)
	defer spareSteps.Put(parsed)
	return parsed.Parse(&leasepb.Step{Body: body})
}

// standsStill reports whether the log has lately leapt to a time that is in doubt. A cell's dates can't come back from a wrong one,
// so no price moves until the senders have had time to confirm it. After that, prices move and are only partial.
func (p *Publisher) standsStill(r *priced, tenure lease.Tenure) bool {
	if since, inDoubt := tenure.SinceLeap(); inDoubt {
		return span(since) < timing.LeapHold
	}
	return r.schedule.present > tenure.LogTime(p.env.Uptime())+timing.Partial // the feed has brought a leap before a grant has
}

// moveAndDeclare ends the notices of a move by saying that they are complete, if that is due.
func (p *Publisher) moveAndDeclare(id event.Range, r *priced, windows *window.Range, tenure lease.Tenure, books *books) {
	policy, declaring := r.mustDeclare(id)
	if declaring {
		r.stirred = slices.AppendSeq(r.stirred, r.Rings.Announced)
	}
	if p.move(&p.step, r, windows, tenure, books, declaring); declaring {
		p.notices = feed.Complete(id, policy).Append(p.notices)
		r.declared = true
	}
}

// unsettleAll has the next move look at every cell that is in a window, off par, or beside one that is.
func (r *priced) unsettleAll(windows *window.Range) {
	r.settled, r.stirred = r.settled[:0], slices.AppendSeq(r.stirred, r.Rings.Cells)
	for q := range r.All {
		if q.Value != rule.Par {
			r.stirred = append(r.stirred, q.Cell)
		}
	}
	// A slot passes to another cell only when it is settled at par, as any new cell is.
	windows.Watch(func(slot window.Slot) bool { return int(slot) < len(r.settled) && r.settled[slot] == rule.Par })
}

// stirFloored adds the cells that have a floor, and may be in no window.
func (r *priced) stirFloored(id event.Range, book *rule.Book) {
	for _, cell := range book.Floors.In(id, r.partitioner) {
		if book.For(cell).Min > r.Quote(cell).Value {
			r.stirred = append(r.stirred, cell)
		}
	}
}

// changes passes fn the cells that have changed or were stirred, each once. One that is not in memory has the slot zero.
func (r *priced) changes(windows *window.Range, fn func([]window.Change)) {
	slices.Sort(r.stirred)
	silent := slices.DeleteFunc(slices.Compact(r.stirred), func(cell event.Cell) bool {
		_, slot := windows.Distinct(cell)
		if slot != 0 {
			r.repeat(windows, &window.Change{Slot: slot})
		}
		return slot != 0
	})
	r.stirred = nil
	reported := map[event.Cell]bool{} // a silent cell gets a slot here if a signal of its has changed
	windows.Changed(func(changes []window.Change) {
		for i := 0; i < len(changes) && len(silent) > 0; i++ {
			if _, stirred := slices.BinarySearch(silent, changes[i].Cell); stirred {
				reported[changes[i].Cell] = true
				r.unsettle(changes[i].Slot)
			}
		}
		fn(changes)
	})
	silent = slices.DeleteFunc(silent, func(cell event.Cell) bool { return reported[cell] })
	const together = 128 // so that what is prefetched for them stays in the cache
	batch := make([]window.Change, min(len(silent), together))
	for cells := range slices.Chunk(silent, together) {
		for i, cell := range cells {
			batch[i] = window.Change{Cell: cell}
		}
		fn(batch[:len(cells)])
	}
}

// repeat has the next move look at a cell.
func (r *priced) repeat(windows *window.Range, c *window.Change) {
	if c.Slot == 0 {
		r.stirred = append(r.stirred, c.Cell)
		return
	}
	r.unsettle(c.Slot)
	windows.Repeat(c.Slot)
}

func (r *priced) unsettle(slot window.Slot) {
	if int(slot) < len(r.settled) {
		r.settled[slot] = unsettled
	}
}

func (r *priced) settle(slot window.Slot, own rule.Hundredths) {
	if slot != 0 {
		r.settled[slot] = own
	}
}

// move fills in the publications of the cells that are off their targets, and the notices.
func (p *Publisher) move(s *board.Step, r *priced, windows *window.Range, tenure lease.Tenure, books *books, declaring bool) {
	now, announcing := r.schedule.draftedFor(), r.announcing()
	// The feed may be seconds behind that date. The windows can't come back, so a clock alone must not move them.
	windows.Advance(min(r.schedule.present, tenure.LogTime(p.env.Uptime())).Second(), 0)
	r.changes(windows, func(changes []window.Change) {
		aims := p.aim(r, windows, changes, tenure)
		cell := func(i int) event.Cell { return aims[i].Cell }
		r.Prefetch(len(aims), cell)
		r.Rings.Prefetch(len(aims), cell)
		for i := range aims {
			a := &aims[i]
			var ring board.Ring
			var off bool
			if announcing {
				ring = r.Rings.Of(a.Cell)
				off = p.announce(r, a, &ring, declaring)
			}
			if a.owned && books.waits(a.Cell, a.terms) {
				off = true
				approachUnsmoothed(s, r, windows, a, books, now)
			} else if a.owned {
				off = approach(s, r, windows, a, r.Rings.Around(a.Cell, ring, r.partitioner), a.terms.Ceiling, now) || off
			}
			if off || r.settled[a.Slot] == unsettled && r.inFlight() { // the step in flight may yet move it
				r.repeat(windows, a.Change)
			} else {
				r.settle(a.Slot, a.own)
			}
		}
	})
	s.Published.Order()
}

// approach adds a cell's next publication to a step if one is due, and reports whether the price is off its goal.
func approach(s *board.Step, r *priced, windows *window.Range, a *aim, neighbours rule.Mean, ceiling rule.Hundredths, now event.Millis) (off bool) {
	q := r.Quote(a.Cell)
	target, heldBy := a.terms.Target(a.own, neighbours)
	goal := min(a.terms.Goal(q.Value, target), ceiling)
	if goal == q.Value {
		return false
	}
	if next, moved := q.Toward(goal, a.terms, now); moved {
		if r.resuming && q.Published == 0 {
			next.Value, next.Previous = goal, goal
		}
		if next.Value == a.terms.Ceiling && (heldBy != 0 || q.Value > next.Value) {
			next.Cap = a.terms.Cap
		}
		s.Published = append(s.Published, a.explain(next, windows, neighbours))
	}
	return true
}

// approachUnsmoothed moves a price that waits for its neighbours by its earlier rule, if it has one.
// The latest rule's max needs no neighbours, and binds at once. So does a cap, even if there is no earlier rule to go by.
// After a rebuild there is none, and the neighbours' targets stand as the twin last heard them.
// Failing that, a drop to a cap keeps the policy and the inputs of the price that it lowers.
func approachUnsmoothed(s *board.Step, r *priced, windows *window.Range, a *aim, books *books, now event.Millis) {
	earlier, terms := books.of(a.Cell)
	if q := r.Quote(a.Cell); q.Value > a.terms.Ceiling && (a.terms.Cap == 0 || earlier.Book == nil) {
		next, _ := q.Toward(a.terms.Ceiling, a.terms, now)
		next.Cap = a.terms.Cap
		neighbours := r.Rings.Inherited(a.Cell, books.oldest().Version, r.partitioner)
		drop := a.explain(next, windows, neighbours)
		if next.Cap != 0 && neighbours == rule.Unheard {
			drop.Demand, drop.Supply = q.Demand, q.Supply
			drop.Policy, drop.Label = q.Policy, q.Label
			drop.Receipt = r.Receipt(a.Cell)
		}
		s.Published = append(s.Published, drop)
	} else if earlier.Book != nil {
		in := inputs(terms.Rule, windows, a.Change)
		approach(s, r, windows, &aim{a.Change, terms, earlier.Version, terms.Own(&in), a.zoneTerm, true}, rule.Unheard, a.terms.Ceiling, now)
	}
}

// explain adds to a quote what it was made from.
func (a *aim) explain(next board.Quote, windows *window.Range, neighbours rule.Mean) board.Dated {
	next.Demand, next.Supply, next.Policy = a.terms.Weigh(&a.Riders), a.terms.Weigh(&a.Drivers), a.policy
	next.Label = a.terms.Label
	in := inputs(a.terms.Rule, windows, a.Change)
	return board.Dated{Quote: next, ZoneTerm: a.zoneTerm, Receipt: a.terms.Receipt(&in, a.own, neighbours)}
}

// aim is a cell whose own target is new.
type aim struct {
	*window.Change
	terms    rule.Terms
	policy   uint64 // the version that terms are from
	own      rule.Hundredths
	zoneTerm zone.Term
	owned    bool
}

// aim returns the changed cells that may need a step. They are valid until the next call.
func (p *Publisher) aim(r *priced, windows *window.Range, changes []window.Change, tenure lease.Tenure) []aim {
	for len(r.settled) <= int(changes[len(changes)-1].Slot) {
		r.settled = append(r.settled, unsettled)
	}
	p.aims = p.aims[:0]
	announcing := r.announcing()
	for i := range changes {
		c := &changes[i]
		terms, own := r.premises.book.For(c.Cell), rule.Par
		if terms.Formula == nil {
			own = terms.Ratio(terms.Weigh(&c.Riders), terms.Weigh(&c.Drivers))
		} else if announcing || p.prices(c.Cell, tenure) { // else the formula is spared
			in := inputs(terms.Rule, windows, c)
			if own = terms.Own(&in); own == rule.Failed && p.prices(c.Cell, tenure) {
				p.failures.Add(1)
			}
		}
		if r.settled[c.Slot] == own {
			continue
		}
		if zoneTerm, owned := p.owns(c.Cell.Zone(), tenure); owned || announcing {
			p.aims = append(p.aims, aim{c, terms, r.premises.book.Version, own, zoneTerm, owned})
		} else {
			r.settle(c.Slot, own)
		}
	}
	return p.aims
}

func (p *Publisher) prices(cell event.Cell, tenure lease.Tenure) bool {
	_, owned := p.owns(cell.Zone(), tenure)
	return owned
}

// inputs returns at least those that a rule reads.
func inputs(by *rule.Rule, windows *window.Range, c *window.Change) rule.Inputs {
	in := rule.Inputs{Drivers: c.Drivers, Riders: c.Riders}
	if by.Formula != nil && by.Formula.Reads&rule.Rides != 0 {
		in.Requests, in.Trips = windows.Rides(c.Slot)
	}
	if by.Formula != nil && by.Formula.Reads.Has(rule.FreeDrivers) {
		in.FreeDrivers = windows.FreeDrivers(c.Slot)
	}
	if by.Formula != nil && len(by.Formula.Signals) > 0 {
		in.Signals = signalInputs(by.Formula.Signals, windows, c.Cell)
	}
	return in
}

func signalInputs(variables []rule.SignalVariable, windows *window.Range, cell event.Cell) []float64 {
	values := make([]float64, len(variables))
	var signal [len(window.Lengths)]window.SignalWindow
	for i := range variables {
		v := &variables[i]
		if i == 0 || v.Signal != variables[i-1].Signal {
			signal = windows.Signal(cell, v.Signal)
		}
		w := signal[v.Window]
		values[i] = v.From(w.Count, w.Sum, w.Distinct, w.Last)
	}
	return values
}

// owns returns a zone's term, and whether this region may publish under it.
func (p *Publisher) owns(z event.Cell, tenure lease.Tenure) (zone.Term, bool) {
	term, leaving := tenure.Zone(z, p.Cluster.Home(z))
	return term, term.Owner() == p.region && !leaving
}

// restate fills in the quotes that a claim would otherwise wipe.
func (p *Publisher) restate(s *board.Step, r *priced, owned func(zone event.Cell) bool) {
	for q := range r.All {
		restated := board.Dated{Quote: q, ZoneTerm: s.Claim.Term(q.Cell.Zone(), p.Cluster.Home(q.Cell.Zone()))}
		if s.Published.Find(q.Cell) != nil || !r.Yields(q.Cell.Zone(), s) {
			continue
		}
		if restated.Receipt = r.Receipt(q.Cell); owned(q.Cell.Zone()) {
			s.Restated = append(s.Restated, restated)
		} else {
			s.Carried = append(s.Carried, restated)
		}
	}
	s.Restated.Order()
	s.Carried.Order()
}

// reaffirm puts on record the prices of the cells whose history would otherwise end on a publication that was overruled.
func (p *Publisher) reaffirm(s *board.Step, r *priced, tenure lease.Tenure) {
	for _, cell := range r.Contradicted() {
		zoneTerm, owned := p.owns(cell.Zone(), tenure)
		q := board.Dated{Quote: r.Quote(cell), ZoneTerm: zoneTerm, Receipt: r.Receipt(cell)}
		if owned && s.Published.Find(cell) == nil && r.ZoneTerm(cell.Zone()) == zoneTerm {
			s.Reaffirmed = append(s.Reaffirmed, q)
		}
	}
}
