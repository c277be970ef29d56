package check

import (
	"math"
	"slices"

	"github.com/uber/h3-go/v4"

	"github.com/twinsurge/twinsurge/internal/harness/chaos/record"
)

// Sums of six own targets stand for their mean, which keeps the arithmetic whole. No run's cell is a pentagon.
const sides = 6

func sumOf(mean float64) int64 { return int64(math.Round(mean * 100 * sides)) }

func (t terms) blend(own, neighbours int64) int64 {
	if t.smoothing == 0 {
		return max(own, t.floor)
	}
	mixed := ((100-t.smoothing)*sides*own + t.smoothing*neighbours) / (100 * sides)
	return min(max(t.onTick(max(mixed, floorPrice)), t.floor), t.max)
}

// targetOf works a publication's target out again, and reports whether its inputs are those that its terms call for.
func (c *Checker) targetOf(got record.Multiplier, t terms) (target int64, consistent bool) {
	in, want := got.Inputs, record.Inputs{}
	own := t.own(got.Demand, got.Supply, in.Requests60+in.Trips60, in.FreeDrivers, in.ETADistinct60)
	switch t.formula {
	case record.GapTarget:
		want.Riders60, want.Riders300, want.Riders900 = in.Riders60, in.Riders300, got.Demand-3*in.Riders60-2*in.Riders300
		want.Drivers60, want.Drivers300, want.Drivers900 = in.Drivers60, in.Drivers300, got.Supply-3*in.Drivers60-2*in.Drivers300
	case record.RidesTarget:
		want.Requests60, want.Trips60 = in.Requests60, in.Trips60
	case record.FreeTarget:
		want.FreeDrivers = in.FreeDrivers
	case record.SignalTarget:
		want.ETADistinct60 = in.ETADistinct60
	}
	if t.formula != "" || t.smoothing != 0 {
		want.OwnTarget = float64(own) / 100
	}
	// A drop to the rule's max doesn't wait for the neighbours, whose targets have no part in it.
	dropped := got.Cap == "" && hundredths(got.Multiplier) == t.max && got.Previous > got.Multiplier
	if t.smoothing != 0 && !c.excuses.Grant("drop_lacks_neighbours", dropped && in.NeighboursTarget == 0 && !c.heardNeighbours(got)) {
		want.NeighboursTarget = max(in.NeighboursTarget, 1)
	}
	return t.blend(own, sumOf(in.NeighboursTarget)), in == want
}

// heardNeighbours reports whether the cell had been smoothed, with nothing wrong, for long enough before a publication that its owner knew their targets.
func (c *Checker) heardNeighbours(got record.Multiplier) bool {
	published := record.FromMS(got.PublishedMS).Add(grain)
	since := published.Add(-MaxPause)
	policies := c.steering.allowed(published, func(h *change) bool { return h.ack != nil && h.ack.End < since })
	return c.timeline.throughout(since, published, connected) &&
		!slices.ContainsFunc(policies, func(p *policyState) bool { return p.termsOf(got.Cell)[0].smoothing == 0 })
}

// neighbours bounds the sum of the own targets around a cell, as an owner could have heard them from from to to.
// Each was announced from inputs that were fresh. In a fault a neighbour's last target stands, which may be from just before it.
func (c *Checker) neighbours(got record.Multiplier, v vantage, from, to record.Time) (sum bounds[int64]) {
	from = from.Add(-partialAge)
	watermarkMS := max(v.watermarks[0]-partialAge.Milliseconds(), 0)
	if !c.timeline.throughout(from, to, func(c record.Conditions) bool { return c.Mode != record.Faulty }) {
		from = max(c.timeline.heardBy(from), c.timeline.began(from))
		watermarkMS = min(watermarkMS, from.MS())
	}
	sound := func(c record.Conditions) bool { return nothingLost(c) && clocksRight(c) }
	if c.excuses.Grant("neighbours_in_fault", !c.timeline.throughout(from, to, sound)) {
		return bounds[int64]{sides * floorPrice, sides * ceilingPrice}
	}
	policies := c.steering.allowed(to, func(h *change) bool { return h.ack != nil && h.commitMS <= watermarkMS })
	cell, product := record.Split(got.Cell)
	for _, neighbour := range h3.Cell(h3.IndexFromString(cell)).GridDiskDistances(1)[1] {
		if got.Cell = record.Join(neighbour.String(), product); c.ledger.cells[got.Cell] == nil {
			sum = bounds[int64]{sum.least + floorPrice, sum.most + floorPrice}
			continue
		}
		f, own := c.inputs(got, vantageOf(v.by, watermarkMS), from, to), bounds[int64]{ceilingPrice, floorPrice}
		for _, p := range policies {
			for _, t := range p.termsOf(got.Cell) {
				one := t.ownWithin(f)
				own = bounds[int64]{min(own.least, one.least), max(own.most, one.most)}
			}
		}
		sum = bounds[int64]{sum.least + own.least, sum.most + own.most}
	}
	return sum
}

// checkNeighbours recounts the neighbours_target of a publication that was made from inputs no older than from.
func (c *Checker) checkNeighbours(call *record.Call, got record.Multiplier, v vantage, from record.Time) {
	if got.Inputs.NeighboursTarget == 0 {
		return
	}
	sum, allowed := sumOf(got.Inputs.NeighboursTarget), c.neighbours(got, v, from, record.FromMS(got.PublishedMS).Add(grain))
	if allowed.least > sides*floorPrice {
		c.verdict.SmoothedChecked++
	}
	if !inBounds(allowed, sum) {
		c.blame(call, PriceInputs, "%+v, and the record allows its neighbours' targets to add up to %v hundredths", got, allowed)
	}
}
