package check

import (
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/harness/chaos/record"
)

// The rules on areas, snapshots and mirrors.
const (
	AreaLacks   Rule = "area_lacks"
	StreamGap   Rule = "stream_gap"
	MirrorWrong Rule = "mirror_wrong"
	MirrorStale Rule = "mirror_stale"
)

const (
	// claimsWait is how long after a claim the publications around it have been seen.
	claimsWait = 5 * time.Second
	// clockGrain is how far the observer's clock may drift from the time of day that a mirror reads.
	clockGrain = 50 * time.Millisecond
)

// areas is what the checker keeps of reads of areas, of streams with a snapshot, and of mirrors.
type areas struct {
	claims    []claim // in order of their calls' ends
	followers map[int64]*follower
	// refusing has, by client, when its mirror began to refuse.
	refusing map[int64]record.Time
	// given has what each client has last returned.
	given map[streamCell]position
}

func newAreas() areas {
	return areas{followers: map[int64]*follower{}, refusing: map[int64]record.Time{}, given: map[streamCell]position{}}
}

// A claim says that at some moment from a time to the end of a call, a cell's price was within bounds, in hundredths.
type claim struct {
	call  *record.Call
	rule  Rule
	cell  string
	from  record.Time
	price bounds[int64]
}

// A follower is one stream with a snapshot.
type follower struct {
	cells       []string // nil until the snapshot is done
	last        map[string]record.Multiplier
	watermarkMS int64
}

// checkAreas reports whether it has dealt with all of a call.
func (c *Checker) checkAreas(call *record.Call) (done bool) {
	c.settleClaims(call.End.Add(-claimsWait))
	switch price := call.Price; price.Part {
	case "":
		if price.Area != nil {
			c.checkAreaRead(call)
		}
		return false
	case record.Look, record.LenientLook, record.OwnRead:
		c.checkMirror(call)
	default:
		c.checkFollowed(call)
	}
	return call.Price.Part != record.Change // which is also judged as a line of any stream
}

// checkAreaRead judges what the answer leaves out. What it lists is judged as any read is.
func (c *Checker) checkAreaRead(call *record.Call) {
	area := call.Price.Area
	c.verdict.AreaReads++
	if area.Lacking && !area.Partial {
		c.blame(call, Partial, "an area that lacks %v is not partial", call.Price.Refused)
	} else if !area.Lacking {
		c.checkPartial(call, "the area", area.WatermarkMS, area.Partial)
	}
	for i, got := range call.Price.Answers {
		if got.Multiplier <= area.Above || i > 0 && got.Multiplier > call.Price.Answers[i-1].Multiplier || got.WatermarkMS < area.WatermarkMS {
			c.blame(call, Form, "%+v is out of place in %+v", got, area)
		}
	}
	for _, cell := range area.Absent {
		c.areas.claims = append(c.areas.claims, claim{call, AreaLacks, cell, call.Start, bounds[int64]{floorPrice, hundredths(area.Above)}})
	}
}

func (c *Checker) checkFollowed(call *record.Call) {
	id := call.Price.Stream
	if c.areas.followers[id] == nil {
		c.areas.followers[id] = &follower{last: map[string]record.Multiplier{}}
	}
	f := c.areas.followers[id]
	if call.Price.Part == record.SnapshotDone {
		c.verdict.Snapshots++
		f.cells = call.Price.Cells
		return
	}
	got := call.Price.Answers[0]
	switch call.Price.Part {
	case record.InSnapshot:
		c.checkStreamOrder(call, got)
		c.checkPartial(call, got.Cell, got.WatermarkMS, got.Partial)
		c.checkHeld(call, got)
		if hundredths(got.Multiplier) == floorPrice {
			c.blame(call, Form, "a snapshot has %+v", got)
		}
	case record.Change:
		if last, known := f.last[got.Cell]; !follows(last, known, got) {
			c.blame(call, StreamGap, "a stream gave %+v after %+v", got, last)
		}
	case record.Watermark:
		c.checkToldWatermark(call, f, got)
		return
	}
	f.last[got.Cell] = got
}

// follows reports whether a change is the cell's next publication, or the same under a new owner. No fault excuses any other.
func follows(last record.Multiplier, known bool, got record.Multiplier) bool {
	restated := got.AsOfMS > got.PublishedMS
	switch {
	case !known:
		return restated || hundredths(got.Previous) == floorPrice
	case got.Version == last.Version:
		return valueOf(got) == valueOf(last)
	}
	forgotten := hundredths(last.Multiplier) == floorPrice && time.Duration(got.PublishedMS-last.PublishedMS)*time.Millisecond > forgettable
	return hundredths(got.Previous) == hundredths(last.Multiplier) && (got.Version == last.Version+1 || forgotten)
}

// checkToldWatermark holds every price that a stream has given, or left at 1.0, to a watermark that has risen.
func (c *Checker) checkToldWatermark(call *record.Call, f *follower, got record.Multiplier) {
	c.checkPartial(call, "the stream", got.WatermarkMS, got.Partial)
	if f.cells == nil {
		c.blame(call, Form, "a watermark came before the end of the snapshot")
	}
	if got.WatermarkMS <= f.watermarkMS {
		return
	}
	f.watermarkMS = got.WatermarkMS
	for _, cell := range f.cells {
		held, known := f.last[cell]
		if !known {
			held = record.Multiplier{Cell: cell, Multiplier: 1}
		}
		held.WatermarkMS = got.WatermarkMS
		c.checkHeld(call, held)
	}
}

func (c *Checker) checkMirror(call *record.Call) {
	price := call.Price
	for _, got := range price.Answers {
		key := streamCell{price.Stream, got.Cell}
		if last := c.areas.given[key]; positionOf(got).compare(last) < 0 {
			c.blame(call, WentBack, "a client's %s gave %+v after %+v", price.Part, got, last)
		}
		if c.areas.given[key] = positionOf(got); price.Part == record.OwnRead {
			continue
		}
		c.checkHeld(call, got)
		old := call.Start.Sub(record.FromMS(got.WatermarkMS)) >= partialAge+clockGrain
		if old && !got.Partial || got.Partial && price.Part == record.Look {
			c.blame(call, MirrorStale, "a mirror gave %+v", got)
		}
	}
	if price.Part != record.OwnRead {
		c.checkMirrorServes(call)
	}
}

// checkMirrorServes fails a mirror that stays stale while nothing is broken.
func (c *Checker) checkMirrorServes(call *record.Call) {
	id, answers := call.Price.Stream, call.Price.Answers
	stale := len(answers) == 0 || slices.ContainsFunc(answers, func(m record.Multiplier) bool { return m.Partial })
	if stale {
		c.verdict.StaleLooks++
	}
	switch since := c.areas.refusing[id]; {
	case !stale || c.excuses.Grant("stale_in_fault", !c.timeline.throughout(call.Start, call.End, connected)):
		delete(c.areas.refusing, id)
	case since == 0 || !c.timeline.throughout(since, call.End, connected):
		c.areas.refusing[id] = call.End
	case call.End.Sub(since) > MaxPause:
		c.blame(call, Stale, "a mirror has been stale since %v while nothing is broken: %s", since, call.Message)
	}
}

// checkHeld judges a price that a snapshot or a mirror holds as right for its watermark.
func (c *Checker) checkHeld(call *record.Call, got record.Multiplier) {
	c.checkCeilings(call, got)
	seen := c.priceHistory(got.Cell).seen
	if i, known := slices.BinarySearchFunc(seen, positionOf(got), func(s sighting, p position) int { return positionOf(s.Multiplier).compare(p) }); known {
		c.checkOwner(call, seen[i].Multiplier, got)
		if got.Inputs = seen[i].Inputs; valueOf(got) != valueOf(seen[i].Multiplier) { // a mirror has no inputs
			c.blame(call, TwoValues, "got %+v, and before that %+v", got, seen[i].Multiplier)
		}
	}
	value := hundredths(got.Multiplier)
	c.areas.claims = append(c.areas.claims, claim{call, MirrorWrong, got.Cell, min(record.FromMS(got.WatermarkMS), call.Start), bounds[int64]{value, value}})
}

// settleClaims judges the claims whose calls had ended by a time.
func (c *Checker) settleClaims(by record.Time) {
	for ; len(c.areas.claims) > 0 && c.areas.claims[0].call.End < by; c.areas.claims = c.areas.claims[1:] {
		k := &c.areas.claims[0]
		from, to := k.from.Add(-c.setup.ClockSlack), k.call.End.Add(c.setup.ClockSlack+furthestAhead)
		dated := c.timeline.throughout(from.Add(-lossSpan), by.Add(claimsWait), func(c record.Conditions) bool {
			return mostClocksRight(c) && nothingLost(c)
		})
		inForce := c.priceHistory(k.cell).between(from, to)
		if inForce == nil || c.excuses.Grant("held_price_undated", !dated) {
			continue
		}
		c.verdict.HeldChecked++
		if !slices.ContainsFunc(inForce, func(s sighting) bool { return inBounds(k.price, hundredths(s.Multiplier.Multiplier)) }) {
			c.blame(k.call, k.rule, "%s was held to be at %d to %d hundredths at some time from %v on, and its %d publications of then begin with %+v",
				k.cell, k.price.least, k.price.most, k.from, len(inForce), inForce[0].Multiplier)
		}
	}
}

// between returns the publications that were in force from one time to another, or nil if some may have gone unseen.
func (h *priceHistory) between(from, to record.Time) []sighting {
	first := len(h.seen) - 1
	for first >= 0 && record.FromMS(h.seen[first].PublishedMS) > from {
		first--
	}
	for i := first; i >= 0 && i < len(h.seen); i++ {
		s := &h.seen[i]
		if i > first && (s.Version-h.seen[i-1].Version > 1 || zoneTerm(s.Multiplier)-zoneTerm(h.seen[i-1].Multiplier) > 1) {
			return nil
		} else if record.FromMS(s.PublishedMS) > to {
			return h.seen[first:i]
		} else if s.lastAsked != nil && s.lastAsked.start > to {
			return h.seen[first : i+1]
		}
	}
	return nil
}
