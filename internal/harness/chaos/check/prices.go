package check

import (
	"cmp"
	"math"
	"slices"

	"github.com/twinsurge/twinsurge/internal/harness/chaos/record"
)

// The default price, in hundredths.
const (
	floorPrice   = 100
	ceilingPrice = 500
	maxStep      = 50
	tenth        = 10
	cushion      = 30
)

func hundredths(multiplier float64) int64 { return int64(math.Round(multiplier * 100)) }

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
	at record.Time
	// Of the reads that gave it, if any did.
	firstAnswered, lastAsked *priceRead
	lastAsOfMS               int64
}

type priceHistory struct {
	seen     []sighting // in order of position
	returned staircase[position]
	last     record.Multiplier // the highest that a read has returned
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
		c.checkCeilings(call, got)
		sighted := c.checkPublication(call, got)
		if isStream(call) {
			c.checkStreamOrder(call, got)
			continue
		}
		sighted.note(&priceRead{call.Start, call.End, got})
		sighted.lastAsOfMS = max(sighted.lastAsOfMS, got.AsOfMS)
		if got.AsOfMS < max(got.PublishedMS, 1) {
			c.blame(call, AsOf, "%+v is as of a time before it came into force", got)
		}
		c.noteAge(call, got)
		c.checkReach(call, got)
		c.checkStillRight(call, got)
		c.checkReadOrder(call, got)
	}
}

// note must be called in order of the reads' ends.
func (s *sighting) note(read *priceRead) {
	s.firstAnswered = cmp.Or(s.firstAnswered, read)
	if s.lastAsked == nil || read.start > s.lastAsked.start {
		s.lastAsked = read
	}
}

// noteAge measures to the end of the read, so it errs on the old side.
func (c *Checker) noteAge(call *record.Call, got record.Multiplier) {
	if c.timeline.throughout(call.Start, call.End, connected) {
		mode := c.timeline.at(call.End).Mode
		c.verdict.OldestPriceMS[mode] = max(c.verdict.OldestPriceMS[mode], call.End.MS()-got.WatermarkMS)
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
	if h.last.Epoch != 0 && got.Epoch > h.last.Epoch {
		c.verdict.EpochChanges++
	}
	if positionOf(got).compare(positionOf(h.last)) >= 0 {
		h.last = got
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
func (c *Checker) checkPublication(call *record.Call, got record.Multiplier) *sighting {
	h := c.priceHistory(got.Cell)
	i, known := slices.BinarySearchFunc(h.seen, positionOf(got), func(s sighting, p position) int {
		return positionOf(s.Multiplier).compare(p)
	})
	if known {
		c.checkOwner(call, h.seen[i].Multiplier, got)
		if first := h.seen[i].Multiplier; valueOf(first) != valueOf(got) {
			c.blame(call, TwoValues, "got %+v, and before that %+v", got, first)
		}
		return &h.seen[i]
	}
	h.seen = slices.Insert(h.seen, i, sighting{Multiplier: got, at: call.End})
	c.checkStep(call, got)
	c.checkSuccessions(call, h.seen, i)
	if repeated := i > 0 && valueOf(h.seen[i-1].Multiplier) == valueOf(got); got.PublishedMS != 0 && !repeated {
		c.verdict.Publications++
		// An owner's first line may repeat its predecessor's publication, with a watermark of its own.
		c.checkPublished(call, got, i > 0 && h.seen[i-1].Epoch == got.Epoch)
	}
	return &h.seen[i]
}

type value struct {
	multiplier, previous, demand, supply, publishedMS int64
	inputs                                            record.Inputs
	label                                             string
}

// valueOf leaves out the inputs of a cell that has never published, which are those of the present.
func valueOf(m record.Multiplier) value {
	if m.PublishedMS == 0 {
		m.Demand, m.Supply, m.Inputs = 0, 0, record.Inputs{}
	}
	return value{hundredths(m.Multiplier), hundredths(m.Previous), m.Demand, m.Supply, m.PublishedMS, m.Inputs, publishedLabel(m)}
}

func (c *Checker) checkOwner(call *record.Call, a, b record.Multiplier) {
	if a.OwnerNode != b.OwnerNode || a.OwnerRegion != b.OwnerRegion || !slices.Contains(record.Regions[:], b.OwnerRegion) {
		c.blame(call, TwoOwners, "%+v and %+v", a, b)
	}
}

func (c *Checker) checkStep(call *record.Call, got record.Multiplier) {
	value, previous := hundredths(got.Multiplier), hundredths(got.Previous)
	valid := math.Abs(got.Multiplier*100-float64(value)) < 1e-9 && (value%tenth == 0 || c.steering.fine[got.Cell]) && floorPrice <= value && value <= ceilingPrice
	stepped := value == floorPrice && previous == floorPrice
	if got.PublishedMS != 0 {
		stepped = value != previous && c.followsTerms(call, got)
	}
	if !valid || !stepped {
		c.blame(call, PriceStep, "%+v, whose policy has %+v", got, c.steering.termsNamed(call, got))
	}
}

func distance(a, b int64) int64 { return max(a-b, b-a) }
