package check

import (
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/harness/chaos/record"
)

const (
	partialAge    = 2 * time.Second
	watermarkWait = 2 * time.Second
	history       = 15 * time.Minute
)

func (c *Checker) checkRead(call *record.Call) {
	read := call.Read
	if call.Status == 400 {
		c.checkReadRefusal(call)
	}
	if !call.OK() {
		return
	}
	if !slices.EqualFunc(read.Cells, read.Answers, wellFormed) {
		c.blame(call, Form, "asked for %v and got %+v", read.Cells, read.Answers)
		return
	}
	for i := range read.Answers {
		got := &read.Answers[i]
		c.verdict.ReadsChecked++
		c.verdict.CellReads++
		c.checkWatermark(call, got)
		c.checkWindowEnd(call, got)
		c.checkShardSum(call, got)
		c.checkCounts(call, got)
		if read.Final {
			c.checkFinal(call, got)
		}
	}
}

func wellFormed(cell string, got record.Cell) bool {
	return got.Cell == cell && got.WatermarkMS == min(got.Watermarks.East, got.Watermarks.West) &&
		slices.EqualFunc(got.Windows, windowSeconds[:], func(w record.Window, seconds int64) bool { return w.Seconds == seconds })
}

func (c *Checker) checkReadRefusal(call *record.Call) {
	end, slack := record.FromMS(call.Read.WindowEndMS), time.Second+c.setup.ClockSlack
	inRange := end == 0 || call.End.Sub(end) < history-slack && end.Sub(call.Start) <= time.Second-c.setup.ClockSlack
	if inRange && !c.excuses.Grant("clocks_window_end", c.timeline.clockOff(call.Start, call.End)) {
		c.blame(call, WindowEnd, "a read with window_end_ms %d was refused: %s", call.Read.WindowEndMS, call.Message)
	}
}

func (c *Checker) checkWatermark(call *record.Call, got *record.Cell) {
	c.checkPartial(call, got.Cell, got.WatermarkMS, got.Partial)
	waited := call.End.Sub(call.Start)
	if got.WatermarkMS < call.Read.MinWatermarkMS && waited < watermarkWait*95/100 {
		c.blame(call, MinWatermark, "%s has watermark %d after %v, and %d was asked for", got.Cell, got.WatermarkMS, waited, call.Read.MinWatermarkMS)
	}
}

// checkPartial allows for the answer being made at any moment of the call. A
// stream's line may have been made at any moment before it came.
func (c *Checker) checkPartial(call *record.Call, cell string, watermarkMS int64, partial bool) {
	if partial {
		c.verdict.PartialReads++
	}
	watermark := record.FromMS(watermarkMS)
	from := call.Start
	if isStream(call) {
		from = min(watermark, from)
	}
	youngest, oldest := from.Sub(watermark)-c.setup.ClockSlack, call.End.Sub(watermark)+c.setup.ClockSlack
	switch {
	case partial && oldest < partialAge, !partial && youngest >= partialAge:
		if !c.excuses.Grant("clocks_partial", c.timeline.clockOff(from, call.End)) {
			c.blame(call, Partial, "%s has partial=%t with a watermark %v to %v old", cell, partial, youngest, oldest)
		}
	case !partial:
	case c.excuses.Grant("stale_in_fault", !c.timeline.throughout(from, call.End, connected)):
	case c.excuses.Grant("clocks_partial", c.timeline.clockOff(from, call.End)):
	default:
		c.blame(call, Stale, "%s has a watermark %v old while nothing is broken", cell, call.End.Sub(watermark))
	}
}

func (c *Checker) checkWindowEnd(call *record.Call, got *record.Cell) {
	end, slack := record.FromMS(got.WindowEndMS), c.setup.ClockSlack
	right := got.WindowEndMS == call.Read.WindowEndMS
	if call.Read.WindowEndMS == 0 {
		open := end > call.Start.Add(-slack) && end <= call.End.Add(time.Second+slack)
		right = got.WindowEndMS%1000 == 0 && (open || c.excuses.Grant("clocks_window_end", c.timeline.clockOff(call.Start, call.End)))
	}
	if !right {
		c.blame(call, WindowEnd, "%s has window_end_ms %d, and %d was asked for", got.Cell, got.WindowEndMS, call.Read.WindowEndMS)
	}
}

func allTimeOf(got *record.Cell) allTime {
	return allTime{tallyOf(got.Totals), tallyOf(got.Shards.East), tallyOf(got.Shards.West), tallyOf(got.Shards.Both)}
}

func (c *Checker) checkShardSum(call *record.Call, got *record.Cell) {
	a := allTimeOf(got)
	a[0].add(a[3])
	a[1].add(a[2])
	if a[0] != a[1] {
		c.blame(call, ShardSum, "%s has totals %+v and shards %+v", got.Cell, got.Totals, got.Shards)
	}
}

// checkCounts holds every figure of an answer between its two recounts. It
// reports only the first that is out.
func (c *Checker) checkCounts(call *record.Call, got *record.Cell) {
	cell, v := c.ledger.cell(got.Cell), vantage{call.End, [2]int64{got.Watermarks.East, got.Watermarks.West}}
	totals, windows := cell.totals(v), cell.windows(v, got.WindowEndMS, got.WindowEndMS)
	if totals.least[0] == totals.most[0] {
		c.verdict.ExactReads++
	}
	failed := false
	within := func(part, field string, value, least, most int64) {
		if failed || least <= value && value <= most {
			return
		}
		failed = true
		rule := Invented
		if value < least {
			rule = Lost
		}
		c.blame(call, rule, "%s ending %d with watermarks %+v: %s is %d, and the record allows %d to %d",
			got.Cell, got.WindowEndMS, got.Watermarks, part+"."+field, value, least, most)
	}
	for i, counts := range allTimeOf(got) {
		for f, value := range counts {
			within(allTimeNames[i], tallyFields[f], value, totals.least[i][f], totals.most[i][f])
		}
	}
	for i, w := range got.Windows {
		least, most := windows.least[i], windows.most[i]
		for f, value := range tallyOf(w.Counts) {
			within(windowNames[i], tallyFields[f], value, least.counts[f], most.counts[f])
		}
		within(windowNames[i], "drivers", w.Drivers, least.distinct[driverKind], most.distinct[driverKind])
		within(windowNames[i], "riders", w.Riders, least.distinct[riderKind], most.distinct[riderKind])
	}
	c.checkSignals(call, got, v, within)
	if c.setup.PingLife > 0 {
		free := cell.freeDrivers(v, got.WindowEndMS, got.WindowEndMS, c.setup.PingLife)
		within("the cell", "free_drivers", got.FreeDrivers, free.least, free.most)
		if free.least == free.most && free.least > 0 {
			c.verdict.ExactFreeReads++
		}
	}
}

// A finalRead is the first final answer for a cell, and who has agreed with it.
type finalRead struct {
	node    string
	answer  *record.Cell
	regions [2]bool
}

// checkFinal wants every node to give one answer that covers every ack. With
// checkCounts, that makes it the recount, give or take the events in doubt.
func (c *Checker) checkFinal(call *record.Call, got *record.Cell) {
	first := c.finals[got.Cell]
	if first == nil {
		first = &finalRead{node: call.Node, answer: got}
		c.finals[got.Cell] = first
	}
	first.regions[call.Region] = true
	if last := c.ledger.lastAckMS; got.Watermarks.East < last[0] || got.Watermarks.West < last[1] {
		c.blame(call, Diverged, "%s ended with watermarks %+v, short of the last acks %v", got.Cell, got.Watermarks, last)
	} else if allTimeOf(got) != allTimeOf(first.answer) || !slices.Equal(got.Windows, first.answer.Windows) || got.FreeDrivers != first.answer.FreeDrivers ||
		got.SignalTotals != first.answer.SignalTotals {
		c.blame(call, Diverged, "ended with %+v, and %s with %+v", *got, first.node, *first.answer)
	}
}

func (c *Checker) checkFinalsCover() {
	missing := 0
	for cell := range c.ledger.cells {
		if final := c.finals[cell]; final == nil || final.regions != [2]bool{true, true} {
			missing++
		}
	}
	if missing > 0 {
		c.fail(Diverged, "%d cells have no final read in one region or both", missing)
	}
}
