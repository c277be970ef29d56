package publisher

import (
	"iter"
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/feed"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/state/replica"
)

// Every exported method in this file may be called from any goroutine. Together they implement gateway.Areas.

var errBehindStream = refusal.New(refusal.Elsewhere, "this replica has yet to read the log as far as the stream has")

// Survey is Multiplier for every cell of an area that is in one range. Any replica can say that the region owns none of the area.
func (p *Publisher) Survey(id event.Range, q *board.Query) (board.Survey, error) {
	locked, served := p.State.Lock(id)
	if !served {
		return board.Survey{}, errNoLease
	}
	defer locked.Unlock()
	r := locked.Prices().(*priced)
	tenure := p.Leases.Tenure(id, r.load)
	s := board.Survey{Term: tenure.Term, Zones: latestZones(r, tenure)}
	locked.CountRead()
	books := p.latestBooks().neededBy(r)
	switch {
	case !s.Zones.Shares(q.Area, p.Cluster.Home, p.region):
		return s, nil
	case locked.Abstains():
		return board.Survey{}, errAbstains
	case !p.holds(id, locked, tenure) || books.Book == nil || p.awaitsClaim(r, tenure, s.Zones, q.Area):
		return board.Survey{}, errNoLease
	case p.missedItsStep(r, tenure):
		return board.Survey{}, errStepUnread
	}

	p.enter(id, r, locked, tenure)
	s.NextStep = r.applied + 1
	windows := min(locked.Watermark(), books.oldest().through, tenure.Sure(p.env.Uptime()))
	checkedAt, inTerm := r.checkedAt, r.checked.Book != nil
	for _, step := range slices.Backward(r.schedule.upcoming) { // until its date, an area that a step changes is as old as the check before
		for range step.within(q.Area) {
			checkedAt, inTerm = min(checkedAt, step.checkAt), step.checked.Book != nil
			s.Until = step.inForceBy()
			break
		}
	}
	s.Watermark = min(windows, checkedAt)
	if !p.standsStill(r, tenure) && p.worthAWait(r, checkedAt, windows, inTerm) {
		return board.Survey{}, errNoLease
	}
	if p.agedByStall(s.Watermark, p.env.Now()) {
		return board.Survey{}, errWaking
	}
	if books.unready && r.lacksARule() { // a read of such a cell vouches for no time
		s.Watermark = min(s.Watermark, 1)
	}
	if q.Limit == 0 {
		return s, nil
	}
	var at instant
	for _, price := range p.rank(r, q, &s) {
		if publication, err := p.multiplier(id, r, locked, tenure, &books, &at, price.Cell); err != nil {
			s.Unsettled = append(s.Unsettled, price.Cell)
		} else {
			s.Publications = append(s.Publications, publication)
		}
	}
	return s, nil
}

// within yields the indexes of the outgoing quotes that are in an area.
func (u *upcoming) within(area *event.Area) iter.Seq[int] {
	return area.Among(len(u.outgoing), func(i int) event.Cell { return u.outgoing[i].Cell })
}

// holds reports whether the node has a range's lease, and every step of the earlier holders.
func (p *Publisher) holds(id event.Range, locked replica.Locked, tenure lease.Tenure) bool {
	return tenure.Term != 0 && p.hasRead(id, locked, tenure, tenure.Since)
}

// latestZones returns the highest terms that a replica knows of. A zone that is leaving counts as the twin's.
func latestZones(r *priced, tenure lease.Tenure) zone.Table {
	latest := tenure.Zones
	for _, t := range [...]zone.Table{tenure.Leaving(), r.Zones()} {
		if t.Above(latest) != nil {
			latest = latest.Merge(t)
		}
	}
	return latest
}

// awaitsClaim reports whether the region has a zone of the area under a term that this holder has yet to publish under.
func (p *Publisher) awaitsClaim(r *priced, tenure lease.Tenure, latest zone.Table, area *event.Area) bool {
	for z := range zone.Samples(area, p.Cluster.Home, latest) {
		term := latest.Term(z, p.Cluster.Home(z))
		if granted, _ := p.owns(z, tenure); term.Owner() == p.region && (granted != term || r.ZoneTerm(z) != term) {
			return true
		}
	}
	return false
}

// rank returns the first cells whose price in force answers a query, and notes in s what must hold for the rest to be left out.
func (p *Publisher) rank(r *priced, q *board.Query, s *board.Survey) []board.Price {
	asked := func(cell event.Cell) bool {
		z := cell.Zone()
		return cell > q.After && cell.Product() == q.Product && s.Zones.Term(z, p.Cluster.Home(z)).Owner() == p.region
	}
	now, moving := p.env.Now(), r.schedule.moving
	for i := range q.Area.Among(len(moving), func(i int) event.Cell { return moving[i] }) {
		s.UnlessStep, s.DraftUntil = r.draftTerms(moving[i], now)
		break // the date is the same for all
	}

	// The Board is ahead of the prices in force by the upcoming steps, and by those of a predecessor or a claim.
	first := ranking{Query: q}
	replaced := slices.DeleteFunc(slices.Clone(r.inheritedAhead()), func(cell event.Cell) bool { return !q.Area.Contains(cell) })
	for _, step := range r.schedule.upcoming {
		for i := range step.within(q.Area) {
			replaced = append(replaced, step.outgoing[i].Cell)
		}
	}
	slices.Sort(replaced)
	replaced = slices.Compact(replaced)
	for _, cell := range replaced {
		if inForce, _, known := r.inForce(cell, now); (!known || inForce.Value > q.Above) && asked(cell) {
			first.add(board.Price{Cell: cell, Value: inForce.Value})
		}
	}

	surging := r.Surging()
	from, _ := slices.BinarySearchFunc(surging, board.Price{Cell: q.After}, new(board.Query).Compare)
	surging = surging[from:]
	for i := range q.Area.Among(len(surging), func(i int) event.Cell { return surging[i].Cell }) {
		if price := surging[i]; !first.admits(price) && !q.Highest {
			break
		} else if price.Value > q.Above && first.admits(price) && asked(price.Cell) {
			if _, found := slices.BinarySearch(replaced, price.Cell); !found {
				first.add(price)
			}
		}
	}
	first.trim()
	s.Last = first.last
	return first.prices
}

// ranking keeps the first prices by a query's rank, up to its limit.
type ranking struct {
	*board.Query
	prices []board.Price
	last   board.Price // zero until one has been dropped
}

func (k *ranking) admits(p board.Price) bool { return k.last.Cell == 0 || k.Compare(p, k.last) < 0 }

func (k *ranking) add(p board.Price) {
	if !k.admits(p) {
		return
	}
	if k.prices = append(k.prices, p); len(k.prices) > 2*k.Limit {
		k.trim()
	}
}

func (k *ranking) trim() {
	if len(k.prices) > k.Limit {
		slices.SortFunc(k.prices, k.Compare)
		k.prices = k.prices[:k.Limit]
		k.last = k.prices[k.Limit-1]
	}
}

// Progress says how lately this node has found a range's prices right, if it holds the lease.
// A replica that refuses still gives Zones, since a dormant region has no holder to ask.
func (p *Publisher) Progress(id event.Range) (progress board.Progress, err error) {
	err = errNoLease
	p.with(id, func(r *priced, locked replica.Locked) {
		tenure := p.Leases.Tenure(id, r.load)
		if progress.Zones = latestZones(r, tenure); p.holds(id, locked, tenure) && !locked.Abstains() {
			progress.Commit, progress.Watermark, err = r.Commit(p.region), r.checkedAt, nil
		}
	})
	return progress, err
}

// Excerpt copies an area's committed surges, of both regions, from a replica that has read the range's log up to a position.
func (p *Publisher) Excerpt(id event.Range, area *event.Area, product event.Product, from feed.Position) (x *board.Excerpt, err error) {
	err = errNotServed
	p.with(id, func(r *priced, locked replica.Locked) {
		if err = errBehindStream; locked.At()[id.LeaseShard(p.Cluster.Shards)].Reaches(from) && !locked.Strayed() {
			x, err = r.Excerpt(area, product, p.read(id, locked)), nil
		}
	})
	return x, err
}
