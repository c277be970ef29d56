package test

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinsurge/twinsurge/internal/harness/seeded"
)

// load is senders that run beside a test. Each repeats a batch until it is
// acknowledged, and never after: so whatever is lost stays lost, and shows in
// the recount.
type load struct {
	c       *cluster
	acks    atomic.Int64
	cancel  context.CancelFunc
	senders sync.WaitGroup
}

const sendersPerRegion = 3

func (c *cluster) startLoad(l *ledger, next func() batch, regions ...string) *load {
	ctx, cancel := context.WithCancel(c.t.Context())
	ld := &load{c: c, cancel: cancel}
	c.t.Cleanup(ld.stop)
	for i := range sendersPerRegion * len(regions) {
		ld.senders.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(seeded.N(60 * time.Millisecond)) {
				b := next()
				a, err := c.deliver(regions[i%len(regions)], b)
				if err != nil {
					if c.t.Context().Err() == nil { // else the test is over, and nothing will be recounted
						c.t.Errorf("a sender gave up: %v", err)
					}
					return
				}
				l.record(a, b)
				ld.acks.Add(1)
			}
		})
	}
	return ld
}

// stop returns once every batch has been acknowledged.
func (ld *load) stop() {
	ld.cancel()
	ld.senders.Wait()
}

// flows returns once more batches have been acknowledged.
func (ld *load) flows() {
	ld.c.t.Helper()
	want := ld.acks.Load() + 50
	eventually(ld.c.t, "the load gets through", func() error { return unless(ld.acks.Load() >= want, "too few acknowledgements") })
}

func everyday() batch { return randomBatch(1+seeded.Rand.IntN(40), cells...) }

// pricedCells are those that the tests of multipliers watch.
var pricedCells = cells[:6]

// tides keeps prices moving, with waves of new riders and then of new drivers.
func tides() batch {
	b := randomBatch(12, pricedCells...)
	for i := range b.Events {
		e := &b.Events[i]
		e.TimeMs, e.Kind, e.Actor = time.Now().UnixMilli(), "RIDE_REQUEST", seeded.Rand.Uint64()
		if time.Now().Unix()%6 < 2 {
			e.Kind = "DRIVER_AVAILABLE"
		}
	}
	return b
}
