package publisher

import (
	"cmp"
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/settings/rule"
	"github.com/twinsurge/twinsurge/internal/state/replica"
	"github.com/twinsurge/twinsurge/internal/state/window"
)

// draft adds a range's next step to a proposal, if it has one.
//
// A step is never sent again. If the last is still in flight, a new one is made from the
// same prices and under the same seq, and the leader lets in whichever comes first.
func (p *Publisher) draft(id event.Range, r *priced, locked replica.Locked, tenure lease.Tenure, d *draft) {
	book, through := p.Rules.Current()
	if tenure.Term == 0 || book == nil || p.read(id, locked) < max(tenure.Since, tenure.ZonesSince) {
		return
	}
	s := &p.step
	*s = board.Step{Region: p.region, Node: p.env.Self().Node, Watermark: min(locked.Watermark(), through), Published: s.Published[:0]}
	// An override may have left the range's four replicas with different prices.
	s.Afresh = lease.Overridden(r.Term(p.region), tenure.Term)
	if own := tenure.Zones.OwnedBy(p.region); s.Afresh || own.Above(r.Zones()) != nil {
		s.Claim = own
	}
	if now := (premises{book, tenure.Digest, r.Claims()}); now != r.premises || s.Claims() {
		r.premises = now
		r.unsettleAll(locked.Windows())
		locked.Windows().WatchRides(book.CountsEvents)
	}
	p.move(s, r, locked.Windows(), tenure)
	if s.Claims() {
		owned := func(z event.Cell) bool { _, ok := p.owns(z, tenure); return ok }
		p.restate(s, r, owned)
	}
	forgotten := r.Zones().Above(tenure.Zones)
	if len(s.Published) == 0 && !s.Claims() && !r.inFlight() && forgotten == nil {
		r.checked, r.checkedAt = true, s.Watermark
		return
	}
	if d.Proposal == nil {
		*d = draft{&leasepb.Proposal{ZonesSeen: tenure.Digest, StampMs: int64(tenure.Stamp)}, tenure.Leader}
	}
	if r.inFlight() {
		d.leader = ""
	}
	if forgotten != nil {
		d.Claimed = lease.MergeZones(d.Claimed, lease.EncodeZones(forgotten))
	}
	if r.proposed = r.applied + 1; d.ZonesSeen == tenure.Digest { // else a grant came in mid-tick, and the next tick tries again
		d.Steps = append(d.Steps, &leasepb.Step{Range: uint32(id), Term: tenure.Term, Seq: r.proposed, Body: s.Body()})
	}
}

// unsettleAll has the next move look at every cell that is in a window, or off par.
func (r *priced) unsettleAll(windows *window.Range) {
	r.settled = r.settled[:0]
	for q := range r.All {
		if q.Value != rule.Par {
			windows.Admit(q.Cell)
		}
	}
	// A slot passes to another cell only when it is settled at par, as any new cell is.
	windows.Watch(func(slot window.Slot) bool { return int(slot) < len(r.settled) && r.settled[slot] == rule.Par })
}

// move fills in the publications of the cells that are off their targets.
func (p *Publisher) move(s *board.Step, r *priced, windows *window.Range, tenure lease.Tenure) {
	// The log's time is no upper bound for a wrong clock: after an outage it can trail right ones by as long as that lasted.
	now := max(p.env.Now(), tenure.Stamp)
	windows.Changed(func(changes []window.Change) {
		aims := p.aim(r, windows, changes, tenure)
		r.Prefetch(len(aims), func(i int) event.Cell { return aims[i].cell })
		for i := range aims {
			a := &aims[i]
			q := r.Quote(a.cell)
			goal := a.terms.Goal(q.Value, a.target)
			if q.Value == goal && (r.settled[a.slot] != unsettled || !r.inFlight()) { // or the step in flight may yet move it
				r.settled[a.slot] = a.target
				continue
			}
			r.settled[a.slot] = unsettled
			windows.Repeat(a.slot)
			if next, moved := q.Toward(goal, a.terms, now); moved {
				next.Demand, next.Supply, next.Policy = a.demand, a.supply, r.premises.book.Version
				if next.Value == a.terms.Ceiling && (a.capped || q.Value > next.Value) {
					next.Cap = a.terms.Cap
				}
				s.Published = append(s.Published, board.Dated{Quote: next, ZoneTerm: a.zoneTerm})
			}
		}
	})
	slices.SortFunc(s.Published, byCell)
}

// aim is the target of an owned cell, and its reasons.
type aim struct {
	slot           window.Slot
	cell           event.Cell
	zoneTerm       zone.Term
	terms          rule.Terms
	demand, supply uint64
	target         rule.Tenths
	capped         bool
}

// aim returns the changed cells that may need a step. They are valid until the next call.
func (p *Publisher) aim(r *priced, windows *window.Range, changes []window.Change, tenure lease.Tenure) []aim {
	for len(r.settled) <= int(changes[len(changes)-1].Slot) {
		r.settled = append(r.settled, unsettled)
	}
	p.aims = p.aims[:0]
	for i := range changes {
		c := &changes[i]
		terms := r.premises.book.For(c.Cell)
		demand, supply := terms.Weigh(&c.Riders), terms.Weigh(&c.Drivers)
		target, heldBy := terms.Target(demand, supply)
		if terms.Formula != nil {
			target, heldBy = p.evaluate(terms, windows, c, tenure)
		}
		if r.settled[c.Slot] == target {
			continue
		}
		if zoneTerm, owned := p.owns(c.Cell.Zone(), tenure); owned {
			p.aims = append(p.aims, aim{c.Slot, c.Cell, zoneTerm, terms, demand, supply, target, heldBy != 0})
		} else {
			r.settled[c.Slot] = target
		}
	}
	return p.aims
}

// evaluate spares the formula the cells that the twin prices.
func (p *Publisher) evaluate(terms rule.Terms, windows *window.Range, c *window.Change, tenure lease.Tenure) (target rule.Tenths, heldBy uint64) {
	if _, owned := p.owns(c.Cell.Zone(), tenure); !owned {
		return rule.Par, 0
	}
	if target, heldBy = terms.Evaluate(inputs(windows, c.Slot, c.Distinct)); target == rule.Failed {
		p.failures.Add(1)
	}
	return target, heldBy
}

func inputs(windows *window.Range, slot window.Slot, distinct window.Distinct) rule.Inputs {
	requests, trips := windows.Rides(slot)
	return rule.Inputs{Drivers: distinct.Drivers, Riders: distinct.Riders, Requests: requests, Trips: trips}
}

func byCell(a, b board.Dated) int { return cmp.Compare(a.Cell, b.Cell) }

// owns returns a zone's term, and whether this region may publish under it.
func (p *Publisher) owns(z event.Cell, tenure lease.Tenure) (zone.Term, bool) {
	term, leaving := tenure.Zone(z, p.Cluster.Home(z))
	return term, term.Owner() == p.region && !leaving
}

// restate fills in the quotes that a claim would otherwise wipe.
func (p *Publisher) restate(s *board.Step, r *priced, owned func(zone event.Cell) bool) {
	for q := range r.All {
		restated := board.Dated{Quote: q, ZoneTerm: s.Claim.Term(q.Cell.Zone(), p.Cluster.Home(q.Cell.Zone()))}
		if _, moved := slices.BinarySearchFunc(s.Published, restated, byCell); moved || !r.Yields(q.Cell.Zone(), s) {
			continue
		}
		if owned(q.Cell.Zone()) {
			s.Restated = append(s.Restated, restated)
		} else {
			s.Carried = append(s.Carried, restated)
		}
	}
	slices.SortFunc(s.Restated, byCell)
	slices.SortFunc(s.Carried, byCell)
}
