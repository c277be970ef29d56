package check

import (
	"cmp"
	"math"
	"slices"

	"github.com/twinsurge/twinsurge/internal/harness/chaos/record"
)

// The default price, in tenths.
const (
	floorPrice   = 10
	ceilingPrice = 50
	maxStep      = 5
	smoothing    = 30
)

func target(demand, supply int64) int64 {
	return min(max(10*(demand+smoothing)/(supply+smoothing), floorPrice), ceilingPrice)
}

func tenths(multiplier float64) int64 { return int64(math.Round(multiplier * 10)) }

func weigh(windows [3]window, kind int) int64 {
	return 3*windows[0].distinct[kind] + 2*windows[1].distinct[kind] + windows[2].distinct[kind]
}

type position struct{ epoch, version uint64 }

func positionOf(m record.Multiplier) position { return position{m.Epoch, m.Version} }

func (p position) compare(q position) int {
	return cmp.Or(cmp.Compare(p.epoch, q.epoch), cmp.Compare(p.version, q.version))
}

type streamCell struct {
	stream int64
	cell   string
}

// A sighting is a multiplier as it was first seen.
type sighting struct {
	record.Multiplier
	// timed is true if its published_ms came from a clock that was right.
	timed bool
}

type priceHistory struct {
	seen     []sighting // in order of position
	returned staircase[position]
	// last is the highest that a read has returned, and lastAt when that read began.
	last   record.Multiplier
	lastAt record.Time
}

func (c *Checker) priceHistory(cell string) *priceHistory {
	if c.prices[cell] == nil {
		c.prices[cell] = &priceHistory{}
	}
	return c.prices[cell]
}

func (c *Checker) checkPrices(call *record.Call) {
	c.checkPriceForm(call)
	for _, got := range call.Price.Answers {
		c.verdict.ReadsChecked++
		c.checkPartial(call, got.Cell, got.WatermarkMS, got.Partial)
		c.checkPublication(call, got)
		if isStream(call) {
			c.checkStreamOrder(call, got)
			continue
		}
		c.checkReach(call, got)
		c.checkStillRight(call, got)
		c.checkReadOrder(call, got)
	}
}

func (c *Checker) checkPriceForm(call *record.Call) {
	var answered []string
	for _, got := range call.Price.Answers {
		answered = append(answered, got.Cell)
	}
	for _, refused := range call.Price.Refused {
		answered = append(answered, refused.Cell)
	}
	asked := call.Price.Cells
	right := slices.Equal(slices.Sorted(slices.Values(answered)), slices.Sorted(slices.Values(asked)))
	if isStream(call) {
		right = asked == nil || slices.Contains(asked, answered[0])
	}
	if !right {
		c.blame(call, Form, "asked for the multipliers of %v and got %v", asked, answered)
	}
}

func (c *Checker) checkStreamOrder(call *record.Call, got record.Multiplier) {
	c.verdict.StreamLines++
	key := streamCell{call.Price.Stream, got.Cell}
	if last, ok := c.streams[key]; ok && positionOf(got).compare(last) <= 0 {
		c.blame(call, WentBack, "a stream gave %+v after %+v", got, last)
	}
	c.streams[key] = positionOf(got)
}

func (c *Checker) checkReadOrder(call *record.Call, got record.Multiplier) {
	h := c.priceHistory(got.Cell)
	if floor := h.returned.before(call.Start); positionOf(got).compare(floor.value) < 0 {
		c.blame(call, WentBack, "got %+v, but %+v had been returned at %v", got, floor.value, floor.at)
	}
	h.returned.raise(call.End, positionOf(got), position.compare)
	if h.lastAt != 0 && got.Epoch > h.last.Epoch {
		c.verdict.EpochChanges++
		c.checkCarriedOn(call, h, got)
	}
	if positionOf(got).compare(positionOf(h.last)) >= 0 {
		h.last, h.lastAt = got, call.Start
	}
}

// checkReach fails a multiplier that could not rightly have come to this node.
func (c *Checker) checkReach(call *record.Call, got record.Multiplier) {
	if got.OwnerRegion != record.Regions[call.Region] && c.timeline.throughout(call.Start, call.End, isCut) {
		c.blame(call, AcrossCut, "got %+v in a cut", got)
	}
	if c.timeline.throughout(call.Start, call.End, func(c record.Conditions) bool { return c.Muted != "" && c.Muted == got.OwnerRegion }) {
		c.blame(call, AcrossCut, "got %+v from a region that was wholly down and has not heard from its twin", got)
	}
}

// checkPublication compares a multiplier with all others seen for its cell.
func (c *Checker) checkPublication(call *record.Call, got record.Multiplier) {
	h := c.priceHistory(got.Cell)
	i, known := slices.BinarySearchFunc(h.seen, positionOf(got), func(s sighting, p position) int {
		return positionOf(s.Multiplier).compare(p)
	})
	if known {
		c.checkOwner(call, h.seen[i].Multiplier, got)
		if first := h.seen[i].Multiplier; valueOf(first) != valueOf(got) {
			c.blame(call, TwoValues, "got %+v, and before that %+v", got, first)
		}
		return
	}
	published := record.FromMS(got.PublishedMS)
	timed := published > 0 && published <= call.End.Add(c.setup.ClockSlack) && c.timeline.throughout(published, call.End, clocksRight)
	h.seen = slices.Insert(h.seen, i, sighting{got, timed})
	if got.PublishedMS != 0 {
		c.verdict.Publications++
	}
	c.checkStep(call, got)
	if timed {
		c.checkInputs(call, got)
	}
	for j := max(i, 1); j <= min(i+1, len(h.seen)-1); j++ {
		if earlier, later := h.seen[j-1], h.seen[j]; earlier.Epoch == later.Epoch {
			c.checkOwner(call, earlier.Multiplier, later.Multiplier)
			c.checkSuccession(call, earlier, later)
		}
	}
}

func valueOf(m record.Multiplier) [5]int64 {
	return [5]int64{tenths(m.Multiplier), tenths(m.Previous), m.Demand, m.Supply, m.PublishedMS}
}

func (c *Checker) checkOwner(call *record.Call, a, b record.Multiplier) {
	if a.OwnerNode != b.OwnerNode || a.OwnerRegion != b.OwnerRegion || !slices.Contains(record.Regions[:], b.OwnerRegion) {
		c.blame(call, TwoOwners, "%+v and %+v", a, b)
	}
}

func (c *Checker) checkStep(call *record.Call, got record.Multiplier) {
	value, previous, goal := tenths(got.Multiplier), tenths(got.Previous), target(got.Demand, got.Supply)
	valid := math.Abs(got.Multiplier*10-float64(value)) < 1e-9 && floorPrice <= value && value <= ceilingPrice
	stepped := min(previous, goal) <= value && value <= max(previous, goal) && distance(value, previous) <= maxStep
	if !valid || !stepped {
		c.blame(call, PriceStep, "%+v, whose target is %d tenths", got, goal)
	}
}

func distance(a, b int64) int64 { return max(a-b, b-a) }

// checkSuccession compares two versions of one epoch, with none seen between.
func (c *Checker) checkSuccession(call *record.Call, earlier, later sighting) {
	from, to := tenths(earlier.Multiplier.Multiplier), tenths(later.Multiplier.Multiplier)
	steps := int64(min(later.Version-earlier.Version, ceilingPrice))
	if to == tenths(later.Previous) || distance(from, tenths(later.Previous)) > maxStep*(steps-1) {
		c.blame(call, PriceStep, "%+v can't follow %+v", later.Multiplier, earlier.Multiplier)
	}
	seconds := (later.PublishedMS - earlier.PublishedMS) / 1000
	if earlier.timed && later.timed && (seconds < 1 || distance(from, to) > maxStep*seconds) {
		c.blame(call, PriceRate, "%+v came %d ms after %+v", later.Multiplier, later.PublishedMS-earlier.PublishedMS, earlier.Multiplier)
	}
}
