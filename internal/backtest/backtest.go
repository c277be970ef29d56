// Package backtest works out the prices that some policies would have made of past events, with no cluster.
// docs/guides/backtest.md is the guide.
//
// The windows are a node's own (state/window), and so are the targets (policy/rule) and the steps toward
// them (board.Quote). This package stands in only for the logs and the clock: at each tick it hands over the events
// from before that tick, and the own targets that the neighbours had at the last. The result is the same on any number of cores.
package backtest

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/settings"
	"github.com/twinsurge/twinsurge/internal/state/window"
)

// Policy is one to try.
type Policy struct {
	Name string
	Book *rule.Book
}

// Publication is a change of one cell's price under one policy.
type Publication struct {
	board.Quote
	Of      int // the policy's index
	Receipt rule.Receipt
}

// Reading is a cell's windows at one end.
type Reading struct {
	Cell event.Cell
	End  event.Millis
	window.Reading
}

func (r Reading) due() event.Millis { return r.End }

// Backtest is one run. It needs at least one policy.
type Backtest struct {
	Cluster  *settings.Cluster
	Policies []Policy
	// WarmUp is how long after the first event the Summaries begin.
	WarmUp event.Millis
	// OnPrices gets the publications, some at a time, in order of date, policy and cell. It must not keep the slice.
	OnPrices func([]Publication) error
	// OnWindows, unless it is nil, likewise gets the cells with any event in a window, at each multiple of WindowsEvery.
	OnWindows    func([]Reading) error
	WindowsEvery event.Second

	reached atomic.Int64
	eager   bool // a test has the rounds short, and the windows saved often
}

// Reached returns the time up to which Run has come. It may be called meanwhile.
func (b *Backtest) Reached() event.Millis { return event.Millis(b.reached.Load()) }

// queueEntries is how far a part counts ahead of its prices: about a millisecond's work, which stays in a core's cache.
const queueEntries = 1 << 13

// Run goes from the first event to the end of the last one's second.
func (b *Backtest) Run(ctx context.Context, events *Events) (*Result, error) {
	count, first, last := events.Span()
	if count == 0 {
		return nil, errors.New("there are no events: the files are empty, or the mapping skips every record")
	}
	span := newSpan(first+b.WarmUp, (last.Second() + 1).Millis())
	if span.From >= span.To {
		return nil, errors.New("the events end before the warm-up does")
	}
	r := &runner{Backtest: b}
	for n := range events.parts {
		p, err := newPart(b, events, n, span)
		if err != nil {
			return nil, err
		}
		defer p.windows.Close()
		r.parts = append(r.parts, p)
	}
	for b.Reached() < span.To {
		if err := cmp.Or(ctx.Err(), r.round(span.To)); err != nil {
			return nil, err
		}
	}
	return r.result(span), r.write()
}

// runner has the parts count and price in rounds.
type runner struct {
	*Backtest
	parts []*part
	// These are the last round's, and are written during the next.
	published []Publication
	readings  []Reading
}

func (r *runner) round(end event.Millis) error {
	var writing, counting errgroup.Group
	writing.Go(r.write)
	defer writing.Wait()
	entries := queueEntries
	if r.eager {
		entries = 5
	}
	for _, p := range r.parts {
		counting.Go(func() error { return p.count(entries, end) })
	}
	if err := counting.Wait(); err != nil {
		return err
	}
	through := end
	for _, p := range r.parts {
		through = min(through, p.tick-board.Tick)
	}
	var pricing sync.WaitGroup
	for number, p := range r.parts {
		pricing.Go(func() { p.price(through, r.parts, number) })
	}
	pricing.Wait()
	err := writing.Wait()
	r.published = r.published[:0]
	r.readings = r.readings[:0]
	for _, p := range r.parts {
		read := dueBy(p.readings, through)
		r.published = append(r.published, p.published...)
		r.readings = append(r.readings, p.readings[:read]...)
		p.readings = slices.Delete(p.readings, 0, read)
	}
	r.reached.Store(int64(through))
	return err
}

func (r *runner) write() (err error) {
	if len(r.readings) > 0 {
		slices.SortFunc(r.readings, func(a, b Reading) int { return cmp.Or(cmp.Compare(a.End, b.End), cmp.Compare(a.Cell, b.Cell)) })
		err = r.OnWindows(r.readings)
	}
	if len(r.published) > 0 && err == nil {
		slices.SortFunc(r.published, func(a, b Publication) int {
			return cmp.Or(cmp.Compare(a.Published, b.Published), a.Of-b.Of, cmp.Compare(a.Cell, b.Cell))
		})
		err = r.OnPrices(r.published)
	}
	return err
}
