package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/bench/traffic"
)

const (
	pricePoll  = 100 * time.Millisecond
	priceLimit = 10 * time.Second
)

// startProbes needs the start to be known.
func (r *run) startProbes(ctx context.Context) {
	for _, p := range r.traffic.ProbersOf(r.Part) {
		for watched := range p.Watched {
			r.tasks.Go(func() { r.sendMarks(ctx, p, watched) })
		}
		r.tasks.Go(func() { r.sendBursts(ctx, p) })
		r.tasks.Go(func() { r.watchMultipliers(ctx, p) })
	}
	if !r.calm() || r.Scenario == Stragglers {
		r.tasks.Go(func() { r.auditEpochs(ctx) })
	}
}

// sendProbe queues the n-th probe of a source behind the load. Each has a page
// to itself, so that probes pass through every shard.
func (r *run) sendProbe(ctx context.Context, region event.Region, source string, n int64, events []event.Event) {
	clients, due := r.probing[region], traffic.Time(events[0].Time)
	b := client.Batch{Source: source, FirstSeq: uint64(n) << event.PageBits, Events: events}
	r.send(ctx, clients[rand.N(len(clients))], b, func(err error) { r.meter.finish(ackPause, due, err) })
}

func (r *run) sendMarks(ctx context.Context, p *traffic.Prober, watched int) {
	for n := int64(0); r.awaitTurn(ctx, traffic.Time(p.Mark(watched, n).Time)); n++ {
		r.sendProbe(ctx, p.Region, fmt.Sprintf("%s-%d", p.Name, watched), n, []event.Event{p.Mark(watched, n)})
	}
}

func (r *run) sendBursts(ctx context.Context, p *traffic.Prober) {
	for n := int64(0); ; n++ {
		at, requests := p.Burst(n)
		due, cell := traffic.Time(at), requests[0].Cell
		if !r.awaitTurn(ctx, due) {
			return
		}
		r.sendProbe(ctx, p.Region, p.Name, n, requests)
		r.latestBurst.Store(uint64(cell))
		r.tasks.Go(func() { r.meter.finish(priceTime, due, awaitSurge(ctx, r.pinned[p.Region.Twin()], cell)) })
	}
}

func awaitSurge(ctx context.Context, c *client.Client, cell event.Cell) error {
	ctx, cancel := context.WithTimeout(ctx, priceLimit)
	defer cancel()
	for next := time.Now().Add(pricePoll); sleepUntil(ctx, next); {
		next = time.Now().Add(pricePoll)
		if m, err := c.Multiplier(ctx, cell); err == nil && m.Multiplier > 1 {
			return nil
		}
	}
	return ctx.Err()
}

// watchMultipliers times how long a cell goes without one, in the owning region.
func (r *run) watchMultipliers(ctx context.Context, p *traffic.Prober) {
	cells := p.Watched
	if p.Region == event.East {
		cells = r.withConcert(cells)
	}
	had := make([]time.Time, len(cells))
	for i := range had {
		had[i] = r.start()
	}
	for next := r.start(); r.awaitTurn(ctx, next); {
		next = time.Now().Add(idlePoll)
		limited, cancel := context.WithTimeout(ctx, readLimit)
		prices, _ := r.pinned[p.Region].Multipliers(limited, cells)
		cancel()
		for i, price := range prices {
			if price.Multiplier != nil {
				r.pause(pricePause, &had[i])
			}
		}
	}
	for i := range had {
		r.pause(pricePause, &had[i])
	}
}

// withConcert adds the concert's cell to a list, on the first two machines.
func (r *run) withConcert(cells []event.Cell) []event.Cell {
	if r.crowded() && r.Part < 2 {
		return append(cells[:len(cells):len(cells)], r.traffic.ConcertCell())
	}
	return cells
}

// pause records the time since something last happened, and that it just has.
func (r *run) pause(name metric, last *time.Time) {
	now := time.Now()
	if start := r.start(); now.After(start) && last.Before(start) {
		*last = start
	}
	if last.Before(r.end()) {
		r.meter.record(name, *last, now.Sub(*last))
	}
	*last = now
}
