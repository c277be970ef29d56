package bench

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
)

const longestWindow = 15 * time.Minute

// analysis draws figures from a whole run's record.
type analysis struct {
	*Record
	heal event.Millis
	cut  Span // with its drain
}

func newAnalysis(r *Record) *analysis {
	a := &analysis{Record: r}
	if r.Load.Scenario != LongCut {
		return a
	}
	a.cut = cmp.Or(r.Fault, r.Stall)
	if r.Load.HealAt > 0 {
		a.cut.To = r.Schedule.Start + event.Millis(r.Load.HealAt.Milliseconds())
	}
	a.heal = a.cut.To
	for _, partial := range slices.SortedFunc(slices.Values(r.Partial), func(a, b Span) int { return cmp.Compare(a.From, b.From) }) {
		if a.cut.reaches(partial) {
			a.cut.To = max(a.cut.To, partial.To)
		}
	}
	a.cut.From -= event.Millis(levelFor.Milliseconds()) // probes that were on their way
	return a
}

func (a *analysis) report() *Report {
	r := &Report{Load: a.Load, Figures: a.figures(0, len(a.Slots)), EpochChanges: a.EpochChanges, FillPerS: math.Round(a.FillRate), Failures: a.Failures, Refusals: a.Refusals}
	r.Cells = a.Load.spec(time.Time{}).Cells
	r.AddS, r.RemoveS, r.RestartS = a.Add.Seconds(), a.Remove.Seconds(), a.Restart.Seconds()
	r.ReadsRefused, r.NeighbourShare = a.ReadsRefused, a.NeighbourShare
	r.StolenS = a.Stolen.Round(time.Millisecond).Seconds()
	r.SenderCores = ratio(a.SenderCPU, r.Seconds)
	for from := 0; from < len(a.Slots); from += 2 {
		r.Series = append(r.Series, a.figures(from, min(from+2, len(a.Slots))))
	}
	r.StateBytesPerEvent = ratio(float64(r.Series[len(r.Series)-1].State), a.eventsInWindow())
	if a.Load.Scenario == LongCut {
		if r.DrainS = (Span{a.heal, a.cut.To}).length().Seconds(); a.cut.To >= a.Schedule.End {
			r.DrainS = milliseconds(forever)
		}
	}
	a.reportDomain(r)
	if a.Load.Scenario == PausedOwner {
		overload := a.figures(a.slotAt(a.Load.FaultAt+slotLength-1), a.slotAt(a.Load.FaultAt+a.Load.FaultFor))
		capacity := max(overload.EventsPerS, r.FillPerS) // a cluster that collapses takes less than it can
		for _, f := range r.Series {
			capacity = max(capacity, f.EventsPerS)
		}
		r.RecoveryS, r.OverloadFactor = a.recovery(), ratio(overload.OfferedPerS, capacity)
	}
	a.reportSteps(r)
	if a.Load.Scenario == Flood {
		a.reportFloods(r)
	} else {
		a.reportTrials(r)
	}
	return r
}

func (a *analysis) reportSteps(r *Report) {
	held := true
	for i := range a.Load.Steps {
		step := a.figures(i*len(a.Slots)/len(a.Load.Steps), (i+1)*len(a.Slots)/len(a.Load.Steps))
		r.ByStep = append(r.ByStep, step)
		if held = held && step.MaxWatermark < partialAfterMs && step.AckP99 < partialAfterMs && step.EventsShed == 0; held {
			r.HighestHeld = max(r.HighestHeld, step.EventsPerS)
		}
	}
}

// recovery returns the seconds from the overload's end until the steady gate holds for good.
func (a *analysis) recovery() float64 {
	over, steady := a.slotAt(a.Load.FaultAt+a.Load.FaultFor), len(a.Slots)
	for steady > over && allPass(steadyGates(a.figures(steady-1, min(steady+1, len(a.Slots))))) {
		steady--
	}
	if steady >= len(a.Slots) {
		return milliseconds(forever)
	}
	return max(0, (time.Duration(steady)*slotLength - a.Load.FaultAt - a.Load.FaultFor).Seconds())
}

func (a *analysis) eventsInWindow() (events float64) {
	from := max(a.From, a.Schedule.End-event.Millis(longestWindow.Milliseconds()))
	for at := from; at < a.Schedule.Start; at += 1000 {
		events += a.Load.rate() * a.Schedule.Factor(at) * Span{at, min(at+1000, a.Schedule.Start)}.length().Seconds()
	}
	for i, slot := range a.Slots {
		if a.span(i, i+1).From >= from {
			events += float64(slot.Acked)
		}
	}
	return events
}

func (a *analysis) slotAt(sinceStart time.Duration) int {
	return min(max(0, int(sinceStart/slotLength)), len(a.Slots))
}

// span returns the time of the slots from one up to another.
func (a *analysis) span(from, to int) Span {
	edge := func(i int) event.Millis {
		return min(a.Schedule.End, a.Schedule.Start+event.Millis(int64(i)*slotLength.Milliseconds()))
	}
	return Span{edge(from), edge(to)}
}

func (a *analysis) figures(from, to int) Figures {
	span := a.span(from, to)
	p99 := func(name metric) float64 { return a.worst(from, to, 99, name) }
	f := Figures{
		FromS: a.span(0, from).length().Seconds(), Seconds: span.length().Seconds(),
		AckP99: p99(ackTime), ReadP99: p99(readTime), StrayReadP99: p99(strayReadTime), ManyReadP99: p99(manyReadTime),
		FreshP99: p99(freshFar), PriceP99: p99(priceTime), SenderLagP99: p99(senderLag),
		MaxPause:     a.worst(from, to, 100, ackPause, readPause, pricePause, watermarkPause),
		MaxWatermark: a.worst(from, to, 100, watermarkAge),
		MaxPriceAge:  a.worst(from, to, 100, multiplierAge), StreamP99: p99(streamTime),
		MaxNoPrice: a.worst(from, to, 100, pricePause),
		MapReadP99: p99(mapReadTime), MaxMirrorAge: a.worst(from, to, 100, mirrorAge),
	}
	var acked, cellsRead float64
	for i := from; i < to; i++ {
		cellsRead += float64(a.Slots[i].CellsRead)
		acked, f.EventsShed = acked+float64(a.Slots[i].Acked), f.EventsShed+a.Slots[i].Shed
		f.OfferedPerS += a.Load.rate() * a.Schedule.Factor(a.span(i, i+1).From) / float64(to-from)
	}
	f.ReadsDue, f.ReadsFailed, f.ReadsPartial = a.countReads(from, to)
	for first := from; first < max(from+1, to-1); first++ {
		if due, failed, partial := a.countReads(first, min(first+2, to)); due > 0 {
			f.BadReadShare = max(f.BadReadShare, float64(failed+partial)/float64(due))
		}
	}
	cpu, wan := a.addUsage(&f, span)
	f.OfferedPerS, f.EventsPerS, f.EventsPerCPUS = math.Round(f.OfferedPerS), math.Round(ratio(acked, f.Seconds)), math.Round(ratio(acked, cpu))
	f.CellsReadPerS = math.Round(ratio(cellsRead, f.Seconds))
	f.ServerCores, f.WANBytesPerEvent = ratio(cpu, f.Seconds), ratio(wan, acked)
	return f
}

// countReads counts the load's reads that were due in some slots.
func (a *analysis) countReads(from, to int) (due, failed, partial int64) {
	for _, slot := range a.Slots[from:max(from, to)] {
		for _, name := range []metric{readTime, strayReadTime, manyReadTime, mapReadTime} {
			for _, bar := range slot.Times[name] {
				if due += bar[1]; bar[0] > histogramLimit/2 { // a bar is named by the lowest value that it holds
					failed += bar[1]
				}
			}
		}
		for _, bar := range slot.Times[partialReadTime] {
			partial += bar[1]
		}
	}
	return due, failed, partial
}

// inCut names what stands in for a metric during a cut and its drain, if anything does.
var inCut = map[metric]metric{freshFar: freshNear, watermarkPause: ownMarkPause, priceTime: "", strayReadTime: ""}

// worst returns, in ms, the highest percentile that any of the metrics has in two neighbouring slots.
func (a *analysis) worst(from, to int, p float64, names ...metric) float64 {
	var worst time.Duration
	h := newHistogram()
	for _, name := range names {
		for first := from; first < max(from+1, to-1); first++ {
			h.Reset()
			for i := first; i < min(first+2, to); i++ {
				for _, bar := range a.bars(i, name) {
					_ = h.RecordValues(bar[0], bar[1]) // fails only on a value that no meter writes
				}
			}
			worst = max(worst, percentile(h, p))
		}
	}
	return milliseconds(worst)
}

func (a *analysis) bars(slot int, name metric) Bars {
	span := a.span(slot, slot+1)
	if standIn, ok := inCut[name]; ok && span.From < a.cut.To && a.cut.From < span.To {
		name = standIn
	}
	return a.Slots[slot].Times[name]
}

// addUsage fills in the peaks of a span, and returns the CPU seconds and WAN bytes used in it.
func (a *analysis) addUsage(f *Figures, span Span) (cpu, wan float64) {
	for _, samples := range a.Usage {
		var peak Usage
		var busiestCPU, busiestMessages, n float64
		for _, u := range samples {
			if u.At <= span.From || u.At > span.To+1000 { // a sample that was due at the edge comes a little after
				continue
			}
			peak.Nodes, peak.RSS, peak.Disk = max(peak.Nodes, u.Nodes), max(peak.RSS, u.RSS), max(peak.Disk, u.Disk)
			f.State, f.MaxCheckpointS = max(f.State, u.State), max(f.MaxCheckpointS, u.CheckpointAge.Seconds())
			busiestCPU, busiestMessages, n = busiestCPU+u.BusiestCPU, busiestMessages+u.BusiestMessages, n+1
		}
		f.Nodes, f.RSS, f.Disk = f.Nodes+peak.Nodes, f.RSS+peak.RSS, f.Disk+peak.Disk
		f.BusiestCores, f.BusiestMessages = max(f.BusiestCores, ratio(busiestCPU, n)), max(f.BusiestMessages, ratio(busiestMessages, n))
		before, after := counters(samples, span.From), counters(samples, span.To)
		cpu, wan = cpu+after.CPU-before.CPU, wan+after.WAN-before.WAN
	}
	return cpu, wan
}

// counters estimates CPU and WAN at a moment, along the line through the two nearest samples.
func counters(samples []Usage, at event.Millis) Usage {
	if len(samples) < 2 {
		return Usage{}
	}
	i, _ := slices.BinarySearchFunc(samples, at, func(u Usage, at event.Millis) int { return cmp.Compare(u.At, at) })
	i = min(max(i, 1), len(samples)-1)
	u, v := samples[i-1], samples[i]
	along := float64(at-u.At) / float64(max(1, v.At-u.At))
	return Usage{CPU: u.CPU + along*(v.CPU-u.CPU), WAN: u.WAN + along*(v.WAN-u.WAN)}
}

// ratio divides, to three decimals. Nothing divided by nothing is 0.
func ratio(a, b float64) float64 {
	if b <= 0 {
		return 0
	}
	return math.Round(a/b*1000) / 1000
}

func milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }
