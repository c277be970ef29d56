package check

import (
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/harness/chaos/record"
)

const (
	// longestLag is how far behind an owner may be in a fault, and still publish.
	longestLag = 2 * time.Minute
	// promptly is so soon after a publication that its line has that publication's watermark.
	promptly = 500 * time.Millisecond
	// grain is how far published_ms may be rounded down from the moment of publication.
	grain = 250 * time.Millisecond
	// furthestAhead is how far published_ms may lead a right clock, so as to keep rising across owners.
	furthestAhead = time.Second
)

func vantageOf(by record.Time, watermarkMS int64) vantage {
	return vantage{by, [2]int64{watermarkMS, watermarkMS}}
}

// findings bounds what a target is made from.
type findings struct{ demand, supply, rides, free, signal bounds[int64] }

func inBounds(b bounds[int64], v int64) bool { return b.least <= v && v <= b.most }

// explain reports whether they allow what a formula has read. A publication that names no policy is blamed elsewhere.
func (f findings) explain(in record.Inputs, named []terms) bool {
	return len(named) == 0 || slices.ContainsFunc(named, func(t terms) bool {
		return (t.formula != record.RidesTarget || inBounds(f.rides, in.Requests60+in.Trips60)) && (t.formula != record.FreeTarget || inBounds(f.free, in.FreeDrivers)) &&
			(t.formula != record.SignalTarget || inBounds(f.signal, in.ETADistinct60))
	})
}

// inputs bounds what an owner could have found at some
// moment from from to to.
func (c *Checker) inputs(got record.Multiplier, v vantage, from, to record.Time) findings {
	from, to, v.by = from.Add(-c.setup.ClockSlack), to.Add(c.setup.ClockSlack), v.by.Add(c.setup.ClockSlack)
	// The windows end at one edge or the other of the second that was open.
	cell, firstEnd, lastEnd := c.ledger.cell(got.Cell), from.MS()/1000*1000, to.MS()/1000*1000+1000
	var free, signal bounds[int64]
	if c.steering.steered[got.Cell] {
		free = cell.freeDrivers(v, firstEnd, lastEnd, c.setup.PingLife)
		signal = cell.signals[0].measureWindow(v, windowSeconds[0], firstEnd, lastEnd).distinct()
	}
	w := cell.windows(v, firstEnd, lastEnd)
	least, most := w.least[0].counts, w.most[0].counts
	return findings{bounds[int64]{weigh(w.least, riderKind), weigh(w.most, riderKind)}, bounds[int64]{weigh(w.least, driverKind), weigh(w.most, driverKind)},
		bounds[int64]{least[riderKind] + least[tripKind], most[riderKind] + most[tripKind]}, free, signal}
}

// checkPublished holds a publication to the time that it names. A holder notices that its clock is wrong
// only by some seconds, and a cell's times may then stay that far ahead, since they only rise.
func (c *Checker) checkPublished(call *record.Call, got record.Multiplier, ownWatermark bool) {
	const unnoticed = 15 * time.Second
	published := record.FromMS(got.PublishedMS)
	switch ahead := published.Sub(call.End) - c.setup.ClockSlack; {
	case ahead > unnoticed, ahead > furthestAhead && !c.excuses.Grant("clocks_dates", c.timeline.mostClocksOff(call.End.Add(-time.Minute), call.End)):
		c.blame(call, PriceRate, "%+v is dated %v ahead", got, ahead)
	case ahead <= 0 && !c.excuses.Grant("clocks_inputs", c.timeline.mostClocksOff(published, call.End)):
		c.checkInputs(call, got, ownWatermark && isStream(call))
	}
}

// checkInputs recounts a publication's demand, supply and other inputs. A read doesn't give its
// own watermark, so a least value is known only if it was owed a fresh one. In a
// fault the owner's windows may lag, but they must be those of one moment since
// the fault began. A prompt line on a stream does give it, and is held to it.
func (c *Checker) checkInputs(call *record.Call, got record.Multiplier, line bool) {
	published, watermarkMS := record.FromMS(got.PublishedMS), int64(0)
	if from := published.Add(-partialAge); !c.excuses.Grant("inputs_in_fault", !c.timeline.throughout(from, published, connected)) {
		watermarkMS = min(from.Add(-c.setup.ClockSlack).MS(), got.WatermarkMS)
	}
	earliest := max(c.timeline.faultySince(published), published.Add(-longestLag))
	prompt := line && call.End.Sub(published) < promptly
	if prompt {
		watermarkMS = got.WatermarkMS
		earliest = max(earliest, min(record.FromMS(watermarkMS), published))
	}
	v := vantageOf(min(published.Add(grain), call.End), watermarkMS)
	c.checkNeighbours(call, got, v, earliest.Add(-partialAge))
	if c.recounts(call, got, v, earliest) {
		return
	}
	m := mismatch{call, got, v, c.inputs(got, v, published.Add(-time.Second), published)}
	if !prompt && c.recounts(call, got, vantageOf(v.by, 0), published.Add(-longestLag)) {
		c.mismatches = append(c.mismatches, m)
	} else {
		c.blameInputs(m)
	}
}

// recounts reports whether a publication has the inputs of some moment from earliest to its date.
func (c *Checker) recounts(call *record.Call, got record.Multiplier, v vantage, earliest record.Time) bool {
	named := c.steering.termsNamed(call, got)
	for at := record.FromMS(got.PublishedMS); at >= earliest; at = at.Add(-time.Second) {
		f := c.inputs(got, v, at.Add(-time.Second), at)
		if inBounds(f.demand, got.Demand) && inBounds(f.supply, got.Supply) && f.explain(got.Inputs, named) {
			return true
		}
	}
	return false
}

// A mismatch is a publication that lacks the inputs which it was owed. Each is a violation.
type mismatch struct {
	call    *record.Call
	got     record.Multiplier
	owed    vantage
	allowed findings
}

func (c *Checker) blameInputs(m mismatch) {
	c.blame(m.call, PriceInputs, "%+v, and the record allows %+v", m.got, m.allowed)
}

// blameMismatches names the rule for each mismatch that older inputs could explain. Only the history has a publication's
// own watermark. The publication was late if that watermark was partial and the inputs are right for it, and otherwise wrong.
func (c *Checker) blameMismatches() {
	for _, m := range c.mismatches {
		watermarkMS, listed := c.ownWatermark(m.got)
		watermark := record.FromMS(watermarkMS)
		age := record.FromMS(m.got.PublishedMS).Sub(watermark)
		if listed && partialAge <= age && age <= longestLag && c.recounts(m.call, m.got, vantageOf(m.owed.by, watermarkMS), watermark) {
			c.blame(m.call, Stale, "%+v was published from inputs %v old while nothing was broken", m.got, age)
		} else {
			c.blameInputs(m)
		}
	}
}

// ownWatermark returns the watermark with which the history lists a publication.
func (c *Checker) ownWatermark(got record.Multiplier) (watermarkMS int64, listed bool) {
	for _, call := range c.histories[got.Cell] {
		for _, m := range call.History.Publications {
			if m.Version == got.Version && valueOf(m) == valueOf(got) {
				return m.WatermarkMS, true
			}
		}
	}
	return 0, false
}

// checkStillRight holds a multiplier to its target, if its watermark shows that
// the owner has looked again since publishing it, and left it alone.
func (c *Checker) checkStillRight(call *record.Call, got record.Multiplier) {
	watermark := record.FromMS(got.WatermarkMS)
	// Within a second of a publication, the limit on steps may hold the next one back.
	if got.WatermarkMS < got.PublishedMS+1000 || call.End.Sub(watermark) > history || c.excuses.Grant("clocks_inputs", c.timeline.mostClocksOff(watermark, call.End)) {
		return
	}
	least, most := c.targets(call, got, vantageOf(call.End, got.WatermarkMS), watermark)
	if value := hundredths(got.Multiplier); value < least || value > most {
		c.blame(call, PriceStale, "%+v, and the record allows a target of %d to %d hundredths", got, least, most)
	}
}
