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
		*d = draft{&leasepb.Proposal{ZonesSeen: tenure.Digest}, tenure.Leader}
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
		for len(r.settled) <= int(changes[len(changes)-1].Slot) {
			r.settled = append(r.settled, unsettled)
		}
		for i := range changes {
			c := &changes[i]
			cell := windows.Cell(c.Slot)
			terms := r.premises.book.For(cell)
			demand, supply := terms.Weigh(&c.Riders), terms.Weigh(&c.Drivers)
			target, heldBy := terms.Target(demand, supply)
			was := r.settled[c.Slot]
			if was == target {
				continue
			}
			zoneTerm, owned := p.owns(cell.Zone(), tenure)
			if !owned {
				r.settled[c.Slot] = target
				continue
			}
			q := r.Quote(cell)
			if q.Value == target && (was != unsettled || !r.inFlight()) { // or the step in flight may yet move it
				r.settled[c.Slot] = target
				continue
			}
			r.settled[c.Slot] = unsettled
			windows.Repeat(c.Slot)
			if next, moved := q.Toward(target, terms, now); moved {
				next.Demand, next.Supply, next.Policy = demand, supply, r.premises.book.Version
				if next.Value == terms.Ceiling && (heldBy != 0 || q.Value > next.Value) {
					next.Cap = terms.Cap
				}
				s.Published = append(s.Published, board.Dated{Quote: next, ZoneTerm: zoneTerm})
			}
		}
	})
	slices.SortFunc(s.Published, byCell)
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
