package route

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// Both regions count the same events, so either can answer a read of windows. A read that isn't
// tied to a region takes a detour to the other one in two cases:
//
//  1. Its own region is late with a part. That is a hedge, and hedges have a Budget, or an overload
//     would spread to the twin. Only the Go client hedges: a gateway asks the twin once a publisher is silent.
//  2. Its own region is Behind and the twin is not, as after a restart.
//
// Only a Whole answer is taken from the twin. journal/one-slow-node.md has the figures.

const (
	// LateAfter is how long a read of the latest windows waits before it is hedged.
	LateAfter = timing.Poll
	// A whole answer of the twin is trusted to be followed by others for trustedFor. Without one, the twin is probed every probeGap.
	trustedFor, probeGap = timing.Fresh, timing.Fresh / 4
)

// Whole reports whether the twin's answer may stand in for the region's own: it has reached the
// watermark that the reader wants, and won't turn partial on its way.
func Whole(watermark, wanted, now event.Millis) bool {
	return watermark >= wanted && now+timing.Late-watermark < timing.Partial
}

// Behind reports whether an answer is partial only for lack of the twin's events. A region that is
// slow with its own is overloaded or stalled, and must not send all its readers away.
func Behind(own, twin, now event.Millis) bool {
	return now-own < timing.Partial && now-twin >= timing.Partial
}

// Detour is what a process knows of its reads' detours. The zero value is ready for use.
type Detour struct {
	hedges            Budget
	wholeAt, probedAt atomic.Pointer[time.Time]
}

// Count adds to the budget for a part that was read without Hedge.
func (d *Detour) Count() { d.hedges.earn() }

// Hedge returns the outcome of own, unless that takes longer than after and twin brings a whole answer first.
func Hedge[A any](ctx context.Context, d *Detour, after time.Duration, own func(context.Context) (A, error), twin func(context.Context) (A, bool)) (A, error) {
	d.Count()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var theirs atomic.Pointer[A]
	alarm := time.AfterFunc(after, func() {
		if !d.hedges.spend() {
			return
		}
		if answer, whole := twin(ctx); whole {
			theirs.Store(&answer)
			cancel()
		}
	})
	defer alarm.Stop()
	ours, err := own(ctx)
	if answer := theirs.Load(); answer != nil {
		return *answer, nil
	}
	return ours, err
}

// TwinIsAhead reports whether a read that is Behind should ask the twin. In a cut every read is
// Behind and the twin has nothing better, so no read waits to find that out: probe does, in the background.
func (d *Detour) TwinIsAhead(probe func() (whole bool)) bool {
	if at := d.wholeAt.Load(); at != nil && time.Since(*at) < trustedFor {
		return true
	}
	if at := d.probedAt.Load(); (at == nil || time.Since(*at) >= probeGap) && d.probedAt.CompareAndSwap(at, new(time.Now())) {
		go func() {
			if probe() {
				d.TwinWasWhole()
			}
		}()
	}
	return false
}

// TwinWasWhole notes that the twin has had a Whole answer where the region's own was Behind.
func (d *Detour) TwinWasWhole() { d.wholeAt.Store(new(time.Now())) }
