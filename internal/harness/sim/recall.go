package sim

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/sim/audit"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/pricing/history"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const (
	skew = event.Millis(timing.Skew / ms)
	// lead is how far the date of a publication that is given out may be past the true time, while most clocks are right.
	lead = skew + board.Tick
)

// A showing is a publication that clients were given, from one true time to another.
type showing struct {
	board.Publication
	by          *region
	first, last event.Millis
	asOf        [2]event.Millis // the least and the greatest that came with it
	latestDate  event.Millis    // see run.latestDate
	labels      []labelled      // the first and the last read of each run of one label
	twinHad     event.Millis    // at the last read, the twin had the region's entries up to this commit time
}

// mayBeLost reports whether a loss since it was made may have taken its region's entries up to a commit time.
// It goes by its making too, as a range that outlives its log's entries gives their last publication again.
// The date alone would also excuse one that a slow clock has put before the loss.
func (s *showing) mayBeLost(through event.Millis) bool {
	return slices.ContainsFunc(s.by.lost, func(l loss) bool {
		return through > l.kept && min(s.first, max(s.Published, s.by.run.madeAt(&s.Quote))-lead) <= l.at
	})
}

// madeAt returns when a publication was first proposed. The log may have postponed the date that it had then.
func (r *run) madeAt(q *board.Quote) event.Millis { return cmp.Or(r.made[r.draftOf(q)], q.Published) }

// draftOf returns the zero value for a publication that was never proposed.
func (r *run) draftOf(q *board.Quote) making {
	for date := q.Published; date > q.Published-2*lease.CommitWithin(r.shape.cluster.Lease); date -= board.Tick {
		if key := (making{q.Cell, q.Version, date}); r.made[key] != 0 {
			return key
		}
	}
	return making{}
}

// making names a publication as it was drafted, under whatever epoch it is given.
type making struct {
	cell      event.Cell
	version   uint64
	published event.Millis
}

// noteMade records when each publication was first proposed.
func (r *run) noteMade(msg any) {
	proposal, _ := msg.(*leasepb.Proposal)
	for _, proposed := range proposal.GetSteps() {
		var step board.Step
		r.fail(step.Parse(proposed))
		for _, q := range step.Published {
			if key := (making{q.Cell, q.Version, q.Published}); r.made[key] == 0 {
				r.made[key] = r.Now()
				if to := r.regions[q.ZoneTerm.Owner()].aheadTo(); to != 0 {
					r.madeAhead[key] = to
				}
			}
		}
	}
}

// crossed reports whether the twin's log was seen to hold it, and has given up nothing since. It is then owed, whatever its own region has lost.
func (s *showing) crossed() bool {
	return slices.ContainsFunc(s.by.twin().twinPrices[s.Cell], func(held history.Record) bool { return sameQuote(&held.Quote, &s.Quote) })
}

// A spell is a span of true time in which half of a log's voters may have had wrong clocks. No node can know
// the time then, so the reads of a spell are held only to their as_of_ms: see journal/bugs/JUDGE-1-dated-ahead-by-a-wrong-clock.md.
type spell struct{ from, to event.Millis }

func (g *region) noteClocks() {
	nodes := g.present()
	right := slices.DeleteFunc(slices.Clone(nodes), (*server).clockIsWrong)
	now := g.run.Now()
	if len(right) < len(nodes) {
		g.run.wrongClocks = prolong(g.run.wrongClocks, now)
	}
	if len(nodes)-len(right) >= 2 {
		g.spells = prolong(g.spells, now)
	}
}

func prolong(spells []spell, now event.Millis) []spell {
	if n := len(spells) - 1; n < 0 || now > spells[n].to {
		spells = append(spells, spell{from: now})
	}
	spells[len(spells)-1].to = now + timing.Backlog // readings outlast their clocks
	return spells
}

// inSpell reports whether a true time lies in one.
func (g *region) inSpell(at event.Millis) bool {
	return slices.ContainsFunc(g.spells, func(s spell) bool { return s.from <= at && at <= s.to })
}

func (r *run) noteShown(read *priceRead) {
	shown := r.shown[read.got.Cell]
	if n := len(shown) - 1; n >= 0 && shown[n].Epoch == read.got.Epoch && shown[n].Quote == read.got.Quote {
		shown[n].last = read.now
		shown[n].twinHad = read.twinHad
		shown[n].asOf = [2]event.Millis{min(shown[n].asOf[0], read.got.AsOf), max(shown[n].asOf[1], read.got.AsOf)}
		shown[n].noteLabel(&read.got)
		return
	}
	r.shown[read.got.Cell] = append(shown, showing{read.got, read.n.region, read.now, read.now, [2]event.Millis{read.got.AsOf, read.got.AsOf}, r.latestDate(read),
		[]labelled{{read.got.AsOf, audit.LabelOf(&read.got)}}, read.twinHad})
	r.fail(r.checkSuccession(shown, read))
}

// checkSuccession wants a region that has taken a cell over to go on from the last publication that had crossed the link, or a later one.
func (r *run) checkSuccession(shown []showing, read *priceRead) error {
	if len(shown) == 0 {
		return nil
	}
	last, taker := shown[len(shown)-1], read.n.region
	if last.by == taker || r.prices.Disordered(read.at-time.Duration(read.now-last.last)*ms, read.at) {
		return nil
	}
	for _, s := range slices.Backward(shown) {
		lostSince := func(l loss) bool { return l.at >= s.first }
		if s.Epoch>>32 != last.Epoch>>32 || taker.unmended || slices.ContainsFunc(taker.lost, lostSince) {
			break
		}
		if s.Published > last.twinHad {
			continue
		}
		r.Reached["a new owner held to what had crossed"]++
		if forgotten := read.got.Published == 0 && s.Value == rule.Par; read.got.Published < s.Published && !forgotten {
			return fmt.Errorf("price reset: %s gave %+v, though its region had %+v", read.n.Name, read.got, s.Publication)
		}
		break
	}
	return nil
}

// aheadTo returns how far the region's logs have come, if it has had a spell and they are ahead of the true time. Otherwise it returns zero.
func (g *region) aheadTo() (to event.Millis) {
	for _, n := range g.nodes {
		if len(g.spells) == 0 || !n.Running() {
			continue
		}
		for _, replica := range n.Shards {
			if closed := replica.History().Extent().Head.Closed; closed > g.run.Now()+skew {
				to = max(to, closed)
			}
		}
	}
	return to
}

// latestDate bounds the time that a publication may name. Once a log has run ahead in a spell, that goes by how far it came.
// A cell's dates only rise, so each publication that follows may add to it.
// A lead that no read has met counts only for the publications that its region proposed meanwhile.
func (r *run) latestDate(read *priceRead) event.Millis {
	r.ranAheadTo = max(r.ranAheadTo, r.regions[0].aheadTo(), r.regions[1].aheadTo())
	aheadTo := max(r.ranAheadTo, r.madeAhead[r.draftOf(&read.got.Quote)])
	if aheadTo == 0 {
		return read.now + lead
	}
	var last board.Quote
	if shown := r.shown[read.got.Cell]; len(shown) > 0 {
		last = shown[len(shown)-1].Quote
	}
	const perVersion = 1000 // see board.Quote.Toward
	since := event.Millis(read.got.Version - min(last.Version, read.got.Version))
	return max(read.now, aheadTo+since*perVersion, last.Published+since*board.Tick) + lead
}

// recollection is one replica's history of a cell.
type recollection struct {
	history.View
	node   string
	listed []history.Record
}

// checkHistories holds every replica's history of each cell to the others', and to what clients were given.
func (r *run) checkHistories() error {
	for _, cell := range r.clients.cells {
		all, final, err := r.recall(cell)
		for i := 0; err == nil && i < len(all); i++ {
			if !slices.EqualFunc(all[0].listed, all[i].listed, sameRecord) {
				return fmt.Errorf("histories differ: %s has %+v, and %s has %+v", all[0].node, all[0].listed, all[i].node, all[i].listed)
			}
			err = r.checkRecalled(&all[i], cell, final)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func sameRecord(a, b history.Record) bool {
	return a.Epoch == b.Epoch && sameQuote(&a.Quote, &b.Quote) && a.Reaffirmed == b.Reaffirmed
}

// sameQuote goes by what a client sees.
func sameQuote(a, b *board.Quote) bool {
	return a.Version == b.Version && a.Published == b.Published && a.Value == b.Value && a.Previous == b.Previous &&
		a.Demand == b.Demand && a.Supply == b.Supply && a.Basis == b.Basis
}

// recall lists what each replica has of the span that all call whole, and returns the end of that.
func (r *run) recall(cell event.Cell) (all []recollection, final event.Millis, err error) {
	var start event.Millis
	final = math.MaxInt64
	id := r.shape.cluster.RangeOf(cell)
	for _, n := range r.nodes() {
		if view, marks, err := n.Prices.PriceHistory(id); err == nil && slices.Contains(n.region.plan.Ranges[id].Replicas, n.Name) {
			all = append(all, recollection{View: view, node: n.Name})
			start, final = max(start, view.Start()), min(final, marks.Least()-lease.CommitWithin(r.shape.cluster.Lease))
		}
	}
	for i := 0; err == nil && i < len(all); i++ {
		all[i].listed, err = all[i].Between(cell, start+1, final, math.MaxInt)
	}
	r.shown[cell] = slices.DeleteFunc(r.shown[cell], func(s showing) bool { return start > 0 && s.Published <= start })
	return all, final, err
}

// checkRecalled wants every publication that was given out, and for a past time the one that clients had then.
func (r *run) checkRecalled(h *recollection, cell event.Cell, final event.Millis) error {
	for _, s := range r.shown[cell] {
		r.excuses.Grant("clocks_dates", s.first+lead < s.Published && s.Published <= s.latestDate)
		if s.Published > s.latestDate {
			return fmt.Errorf("dated ahead: %+v was given out at %d", s.Publication, s.first)
		}
		if s.Published > final || r.excuses.Grant("lost_publication", s.mayBeLost(s.Published) && !s.crossed()) {
			continue
		}
		if s.Published != 0 && !slices.ContainsFunc(h.listed, func(l history.Record) bool { return sameQuote(&l.Quote, &s.Quote) }) {
			return fmt.Errorf("history lacks: %s has no %+v, which the %v gave out at %d", h.node, s.Publication, s.by.id, s.first)
		}
		if r.Reached["publication found in the history"]++; r.excuses.Grant("in_force_before_loss", s.mayBeLost(max(s.asOf[1], s.last)+lead+skew)) { // which was in force then is not known
			continue
		}
		if err := r.checkInForce(h, &s, final); err != nil {
			return err
		}
	}
	return nil
}

// checkInForce wants a publication to be in force at each as_of_ms that came with it, whatever the clocks read.
// It must also be in force at the true times of its first read and its last, but for the error of the clocks.
func (r *run) checkInForce(h *recollection, s *showing, final event.Millis) error {
	elapsedAt := func(t event.Millis) time.Duration { return r.Elapsed() - time.Duration(r.Now()-t)*ms }
	if r.excuses.Grant("in_force_unordered", r.prices.Disordered(elapsedAt(min(s.asOf[0], s.first)-lead-skew), elapsedAt(max(s.asOf[1], s.last)+lead+skew))) {
		return nil
	}
	const earlier, same, later = -1, 0, 1
	for _, c := range []struct {
		what    string
		at      event.Millis
		allowed int // besides the same
	}{
		{"its first as_of_ms", s.asOf[0], same},
		{"its last as_of_ms", s.asOf[1], same},
		{"its first read", s.first + r.clockError(s.first), later},
		{"its last read", s.last - r.clockError(s.last), earlier},
	} {
		if c.at > final || c.at <= h.Start() {
			continue
		}
		got, err := h.At(s.Cell, r.shape.cluster.Home(s.Cell.Zone()), c.at)
		if err != nil {
			return err
		}
		if got == nil {
			got = new(history.Record)
			got.Value = rule.Par
		}
		if got.Published > c.at {
			return fmt.Errorf("not in force: %s has %+v at %d, before it was published", h.node, *got, c.at)
		}
		order := earlier
		if sameQuote(&got.Quote, &s.Quote) || s.Published == 0 && got.Value == rule.Par {
			order = same
		} else if got.Epoch > s.Epoch || got.Epoch == s.Epoch && got.Version > s.Version {
			order = later
		} else if got.Region == s.by.id && got.Version > s.Version && got.Published > max(s.Published, s.asOf[1]) && r.madeAt(&got.Quote) <= s.last {
			// The epoch rose while a committed step waited for its date. Reads bear the new epoch, and the history the one that the step was made under.
			order = later
		}
		misdated := c.allowed == earlier && (s.by.inSpell(s.last) || r.regions[got.Region].inSpell(r.madeAt(&got.Quote))) || c.allowed == later && s.latestDate > s.first+lead
		// A log that ran ahead gave times that had yet to come when it was taken over. docs/guarantees.md excepts those.
		overruled := c.allowed == same && c.at > s.last+lead && r.prices.TakenOver(s.Cell, uint64(s.Epoch), uint64(got.Epoch))
		if order != same && order != c.allowed && !r.excuses.Grant("clocks_dates", misdated) && !r.excuses.Grant("overruled", overruled) {
			return fmt.Errorf("not in force at %s: %s has %+v at %d, and clients were given %+v from %d to %d", c.what, h.node, *got, c.at, s.Publication, s.first, s.last)
		}
		r.Reached["past price judged"]++
	}
	return r.checkLabels(h, s, final)
}

// clockError is how far from a true time the cluster's own may be, while most clocks are right.
func (r *run) clockError(at event.Millis) event.Millis {
	near := func(s spell) bool { return s.from-timing.Overloaded <= at && at <= s.to }
	if !r.excuses.Grant("clocks_margin", slices.ContainsFunc(r.wrongClocks, near)) {
		drift := min(r.shape.skew, r.shape.cluster.Lease*maxDrift/1000) // a holder whose clock is slow carries the log's time on by Uptime
		return event.Millis((r.shape.skew+drift)/ms) + 1
	}
	return lead + skew
}
