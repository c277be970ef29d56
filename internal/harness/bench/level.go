package bench

import (
	"context"
	"slices"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/harness/bench/traffic"
)

// levelFor is how long no read may be partial for the cluster to count as level.
const levelFor = 2 * time.Second

// judgeLevel takes a read in the watcher's own region. Only an answer shows that a
// region is level: one that failed or was partial leaves it in doubt from the last
// whole answer to the next, however slow the reads in between.
func (w *watcher) judgeLevel(answers []*apiv1.Cell, err error, now time.Time) {
	switch {
	case err != nil || slices.ContainsFunc(answers, (*apiv1.Cell).GetPartial):
		if !w.doubts {
			w.doubting.Add(1)
		}
		w.doubts = true
		w.sawPartial(w.wholeAt, now)
	case len(answers) == len(w.cells):
		w.endDoubt(now)
		w.wholeAt = now
	}
}

func (w *watcher) endDoubt(now time.Time) {
	if w.doubts {
		w.sawPartial(w.wholeAt, now)
		w.doubts = false
		w.doubting.Add(-1)
	}
}

// sawPartial records a stretch in which a region was not known to be level.
func (r *run) sawPartial(from, to time.Time) {
	seen := Span{traffic.Millis(from), traffic.Millis(to)}
	r.note(func(record *Record) {
		for n := len(record.Partial); n > 0 && record.Partial[n-1].reaches(seen); n-- {
			last := record.Partial[n-1]
			seen, record.Partial = Span{min(last.From, seen.From), max(last.To, seen.To)}, record.Partial[:n-1]
		}
		record.Partial = append(record.Partial, seen)
	})
}

// reaches reports whether next begins before the cluster was level again after s.
func (s Span) reaches(next Span) bool { return Span{s.To, next.From}.length() < levelFor }

// awaitLevel waits until nothing has been partial or in doubt for so long, or for limit.
func (r *run) awaitLevel(ctx context.Context, quiet, limit time.Duration) {
	for began := time.Now(); sleepUntil(ctx, time.Now().Add(idlePoll)) && time.Since(began) < limit; {
		last, doubted := began, r.doubting.Load() > 0
		r.note(func(record *Record) {
			if n := len(record.Partial); n > 0 && traffic.Time(record.Partial[n-1].To).After(last) {
				last = traffic.Time(record.Partial[n-1].To)
			}
		})
		if !doubted && time.Since(last) >= quiet {
			return
		}
	}
}
