package bench

import (
	"context"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/bench/traffic"
)

const (
	// A probe is seen at the first poll after it shows, so these add to the figures.
	eagerPoll = 25 * time.Millisecond
	idlePoll  = 100 * time.Millisecond
	// showLimit is how long after the end a mark may still show.
	showLimit = 30 * time.Second
)

// watcher reads one prober's cells in one region. It times the marks, and in
// the prober's own region also the pauses and the watermarks.
type watcher struct {
	*run
	prober *traffic.Prober
	in     event.Region
	near   bool
	timing metric
	cells  []*watched

	wholeAt time.Time // when all its cells last came back, and none was partial
	doubts  bool      // a read has failed or been partial since
}

type watched struct {
	cell  event.Cell
	index int   // among the prober's; past them, the cell gets no marks
	shown int64 // marks, all of the first so many
	fares uint64

	marks                    [2]int64 // the highest watermarks seen
	least                    int64
	read, moved, own, theirs time.Time // when it was last read, and each watermark last advanced
}

func (r *run) startWatchers(ctx context.Context) {
	now := time.Now()
	for _, p := range r.traffic.ProbersOf(r.Part) {
		for _, w := range []*watcher{
			{run: r, prober: p, in: p.Region, near: true, timing: freshNear, wholeAt: now},
			{run: r, prober: p, in: p.Region.Twin(), timing: freshFar},
		} {
			for i, cell := range r.withConcert(p.Watched) {
				w.cells = append(w.cells, &watched{cell: cell, index: i, read: now, moved: now, own: now, theirs: now})
			}
			r.tasks.Go(func() { w.watch(ctx) })
		}
	}
}

func (w *watcher) watch(ctx context.Context) {
	var swept time.Time
	for next := time.Now(); sleepUntil(ctx, next) && next.Before(w.end().Add(showLimit)); {
		now := time.Now()
		next = now.Add(eagerPoll)
		cells := w.awaited(now)
		switch {
		case now.After(w.end()) && len(cells) == 0:
			w.finish()
			return
		case w.near && now.Sub(swept) >= idlePoll:
			cells, swept = w.cells, now
		case w.near && w.Scenario != LongCut: // only a cut makes the near side's freshness a measure
			continue
		}
		w.read(ctx, cells)
	}
	w.finish()
}

// awaited returns the cells with a mark that is due and hasn't shown.
func (w *watcher) awaited(now time.Time) (cells []*watched) {
	for _, c := range w.cells[:len(w.prober.Watched)] {
		if due := traffic.Time(w.prober.Mark(c.index, c.shown).Time); due.Before(now) && due.Before(w.end()) {
			cells = append(cells, c)
		}
	}
	return cells
}

func (w *watcher) read(ctx context.Context, cells []*watched) {
	ctx, cancel := context.WithTimeout(ctx, readLimit)
	defer cancel()
	ids := make([]event.Cell, len(cells))
	for i, c := range cells {
		ids[i] = c.cell
	}
	answers, err := w.pinned[w.in].Cells(ctx, ids, client.ReadOptions{})
	if w.near {
		w.judgeLevel(answers, err, time.Now())
	}
	for i, answer := range answers {
		if w.near {
			w.timePauses(cells[i], answer)
		}
		if cells[i].index < len(w.prober.Watched) {
			w.timeMarks(cells[i], answer)
		}
	}
}

// timeMarks credits marks only when the answer holds all of the first so many,
// in its totals and its shortest window. One that overtakes another waits for it.
func (w *watcher) timeMarks(c *watched, answer *apiv1.Cell) {
	count, fares, now := int64(answer.GetTotals().GetTripCompleted()), c.fares, time.Now()
	if count <= c.shown || len(answer.Windows) == 0 {
		return
	}
	if traffic.Time(w.prober.Mark(c.index, count-1).Time).After(now) {
		w.violate("cell %s has %d events in the %s, more than were sent", c.cell, count, w.in)
		return
	}
	for n := c.shown; n < count; n++ {
		fares += uint64(w.prober.Mark(c.index, n).FareCents)
	}
	if fares != answer.Totals.FareCents || answer.Windows[0].GetCounts().GetTripCompleted() < w.marksInWindow(c, count, answer) {
		return
	}
	for c.fares = fares; c.shown < count; c.shown++ {
		w.meter.finish(w.timing, traffic.Time(w.prober.Mark(c.index, c.shown).Time), nil)
	}
}

func (w *watcher) marksInWindow(c *watched, count int64, answer *apiv1.Cell) (marks uint64) {
	from := event.Millis(answer.WindowEndMs - 1000*int64(answer.Windows[0].Seconds))
	for n := count - 1; n >= 0 && w.prober.Mark(c.index, n).Time >= from; n-- {
		marks++
	}
	return marks
}

func (w *watcher) timePauses(c *watched, answer *apiv1.Cell) {
	now := time.Now()
	age := now.Sub(time.UnixMilli(answer.WatermarkMs))
	w.lag.Store(age.Milliseconds())
	if w.pause(readPause, &c.read); now.Before(w.end()) {
		w.meter.record(watermarkAge, now, age)
	}
	marks, twin := [2]int64{answer.GetWatermarks().GetEast(), answer.GetWatermarks().GetWest()}, w.in.Twin()
	if answer.WatermarkMs > c.least {
		c.least = answer.WatermarkMs
		w.pause(watermarkPause, &c.moved)
	}
	if marks[w.in] > c.marks[w.in] {
		c.marks[w.in] = marks[w.in]
		w.pause(ownMarkPause, &c.own)
	}
	if marks[twin] > c.marks[twin] {
		c.marks[twin] = marks[twin]
		w.endStall(c)
	}
}

func (w *watcher) endStall(c *watched) {
	now := time.Now()
	stall := Span{max(traffic.Millis(c.theirs), w.traffic.Schedule().Start), traffic.Millis(now)}
	c.theirs = now
	w.note(func(record *Record) {
		if stall.To > stall.From && stall.length() > record.Stall.length()+levelFor { // the same stall, seen later, doesn't replace it
			record.Stall = stall
		}
	})
}

// finish counts what never came.
func (w *watcher) finish() {
	w.endDoubt(time.Now())
	for _, c := range w.cells {
		for n := c.shown; c.index < len(w.prober.Watched) && w.prober.Mark(c.index, n).Time < w.traffic.Schedule().End; n++ {
			w.meter.record(w.timing, traffic.Time(w.prober.Mark(c.index, n).Time), forever)
		}
		if w.near {
			w.pause(readPause, &c.read)
			w.pause(watermarkPause, &c.moved)
			w.pause(ownMarkPause, &c.own)
			w.endStall(c)
		}
	}
}
