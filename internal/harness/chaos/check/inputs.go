package check

import (
	"math"
	"time"

	"github.com/twinsurge/twinsurge/internal/harness/chaos/record"
)

const (
	// standbyLead is how far back the price that a new owner carries on from may go.
	standbyLead = 5 * time.Second
	// longestLag is how far behind an owner may be in a fault, and still publish.
	longestLag = 2 * time.Minute
	// promptly is so soon after a publication that its owner has not priced the cell again.
	promptly = 500 * time.Millisecond
)

func vantageOf(by record.Time, watermarkMS int64) vantage {
	return vantage{by, [2]int64{watermarkMS, watermarkMS}}
}

// inputs bounds the demand and supply that an owner could have found at some
// moment from from to to.
func (c *Checker) inputs(cell string, v vantage, from, to record.Time) (demand, supply bounds[int64]) {
	from, to, v.by = from.Add(-c.setup.ClockSlack), to.Add(c.setup.ClockSlack), v.by.Add(c.setup.ClockSlack)
	if !c.timeline.throughout(from, to, whole) {
		return bounds[int64]{0, math.MaxInt32}, bounds[int64]{0, math.MaxInt32}
	}
	// The windows end at one edge or the other of the second that was open.
	w := c.ledger.cell(cell).windows(v, from.MS()/1000*1000, to.MS()/1000*1000+1000)
	return bounds[int64]{weigh(w.least, riderKind), weigh(w.most, riderKind)}, bounds[int64]{weigh(w.least, driverKind), weigh(w.most, driverKind)}
}

// checkInputs recounts a publication's demand and supply. A read doesn't give its
// own watermark, so a least value is known only if it was owed a fresh one. In a
// fault the owner's windows may lag, but they must be those of one moment since
// the fault began. A prompt line on a stream does give it, and is held to it.
func (c *Checker) checkInputs(call *record.Call, got record.Multiplier) {
	published, watermarkMS := record.FromMS(got.PublishedMS), int64(0)
	if from := published.Add(-partialAge); c.timeline.throughout(from, published, connected) {
		watermarkMS = min(from.Add(-c.setup.ClockSlack).MS(), got.WatermarkMS)
	}
	earliest := max(c.timeline.faultySince(published), published.Add(-longestLag))
	if isStream(call) && call.End.Sub(published) < promptly {
		watermarkMS = got.WatermarkMS
		earliest = max(earliest, min(record.FromMS(watermarkMS), published))
	}
	v := vantageOf(published.Add(time.Millisecond), watermarkMS)
	for at := published; at >= earliest; at = at.Add(-time.Second) {
		demand, supply := c.inputs(got.Cell, v, at.Add(-time.Second), at)
		if demand.least <= got.Demand && got.Demand <= demand.most && supply.least <= got.Supply && got.Supply <= supply.most {
			return
		}
	}
	demand, supply := c.inputs(got.Cell, v, published.Add(-time.Second), published)
	c.blame(call, PriceInputs, "%+v, and the record allows demand %v and supply %v", got, demand, supply)
}

// checkStillRight holds a multiplier to its target, if its watermark shows that
// the owner has looked again since publishing it, and left it alone.
func (c *Checker) checkStillRight(call *record.Call, got record.Multiplier) {
	watermark := record.FromMS(got.WatermarkMS)
	// Within a second of a publication, the owner may not publish another.
	if got.WatermarkMS < got.PublishedMS+1000 || call.End.Sub(watermark) > history || !c.timeline.throughout(watermark, call.End, clocksRight) {
		return
	}
	demand, supply := c.inputs(got.Cell, vantageOf(call.End, got.WatermarkMS), watermark, call.End)
	least, most := target(demand.least, supply.most), target(demand.most, supply.least)
	if value := tenths(got.Multiplier); value < least || value > most {
		c.blame(call, PriceStale, "%+v, and the record allows a target of %d to %d tenths", got, least, most)
	}
}

// checkCarriedOn fails a new owner's price if it is more than a step outside
// both the old owner's and every target that there can have been since. An old
// watermark would widen those targets, so it is no excuse where the new owner had to wait for a better one.
func (c *Checker) checkCarriedOn(call *record.Call, h *priceHistory, got record.Multiplier) {
	from := h.lastAt.Add(-standbyLead)
	if !c.timeline.throughout(from, call.End, clocksRight) {
		return
	}
	watermarkMS := min(h.last.WatermarkMS-standbyLead.Milliseconds(), got.WatermarkMS)
	switch zoneTerm(got) - zoneTerm(h.last) {
	case 0: // the log has recorded how far the old owner had come before the fault
		calm := c.timeline.faultySince(h.lastAt).Add(-time.Millisecond)
		if owed := min(h.last.WatermarkMS, calm.MS()) - standbyLead.Milliseconds(); got.WatermarkMS < owed && c.timeline.throughout(calm, calm, connected) {
			c.blame(call, PriceReset, "%+v has seen less than %+v of %v", got, h.last, h.lastAt)
		}
	case 1: // a zone is moved only between regions that have had each other's events for ten seconds
		watermarkMS = max(watermarkMS, min(from.MS(), got.WatermarkMS))
	}
	demand, supply := c.inputs(got.Cell, vantageOf(call.End, watermarkMS), from, call.End)
	old := tenths(h.last.Multiplier)
	least, most := min(old, target(demand.least, supply.most)), max(old, target(demand.most, supply.least))
	if value := tenths(got.Multiplier); value < least-maxStep || value > most+maxStep {
		c.blame(call, PriceReset, "%+v follows %+v of %v, with targets since of %d to %d tenths", got, h.last, h.lastAt, least, most)
	}
}

// zoneTerm rises by one when a zone is moved, and leaps in a takeover or a rebuild.
func zoneTerm(m record.Multiplier) uint64 { return m.Epoch >> 32 }
