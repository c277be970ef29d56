package bench

import (
	"context"
	"math/rand/v2"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/event"
)

// The reads of the standard load, at scale 1.
const (
	singleReadRate = 25_000
	manyReadRate   = 250
	manyReadCells  = 300
	strayReadShare = 0.05 // as with events, some are asked of the region that doesn't own the cell

	readLimit   = 10 * time.Second
	maxOpenRead = 10_000 // of one kind in one region; beyond it a read counts as failed
)

func (r *run) startReaders(ctx context.Context) {
	share := r.Scale * r.Reads / float64(max(2, r.Parts))
	if share == 0 {
		return
	}
	for _, p := range r.traffic.ProbersOf(r.Part) {
		c, here, there := r.pinned[p.Region], p.Region, p.Region.Twin()
		r.arrive(ctx, readTime, share*singleReadRate*(1-strayReadShare), func(ctx context.Context) error { return r.readOne(ctx, c, here) })
		r.arrive(ctx, strayReadTime, share*singleReadRate*strayReadShare, func(ctx context.Context) error { return r.readOne(ctx, c, there) })
		r.arrive(ctx, manyReadTime, share*manyReadRate, func(ctx context.Context) error { return r.readMany(ctx, c, here) })
	}
}

// arrive starts reads at random moments, whether or not earlier ones have ended.
func (r *run) arrive(ctx context.Context, timing metric, perSecond float64, read func(context.Context) error) {
	open := make(chan struct{}, maxOpenRead)
	gap := func() time.Duration {
		return time.Duration(min(rand.ExpFloat64()/perSecond, 10) * float64(time.Second))
	}
	r.tasks.Go(func() {
		for next := time.Now().Add(gap()); r.awaitTurn(ctx, next); next = next.Add(gap()) {
			due := next
			select {
			case open <- struct{}{}:
			default:
				r.meter.record(timing, due, forever)
				continue
			}
			r.tasks.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, readLimit)
				defer cancel()
				r.meter.finish(timing, due, read(ctx))
				<-open
			})
		}
	})
}

func (r *run) readOne(ctx context.Context, c *client.Client, owner event.Region) (err error) {
	if cell := r.traffic.Popular(owner, rand.Uint64()); rand.N(2) == 0 {
		_, err = c.Cell(ctx, cell, client.ReadOptions{})
	} else {
		var m *apiv1.Multiplier
		if m, err = c.Multiplier(ctx, cell); err == nil {
			r.meter.record(multiplierAge, time.Now(), time.Since(time.UnixMilli(m.WatermarkMs)))
		}
	}
	return err
}

func (r *run) readMany(ctx context.Context, c *client.Client, owner event.Region) error {
	cells := make([]event.Cell, manyReadCells)
	for i := range cells {
		cells[i] = r.traffic.Popular(owner, rand.Uint64())
	}
	_, err := c.Cells(ctx, cells, client.ReadOptions{})
	return err
}
