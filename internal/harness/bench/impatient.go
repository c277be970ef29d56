package bench

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/event"
)

// The overload scenario's clients give up on an attempt after giveUpAfter, and heed no Retry-After.
const (
	giveUpAfter = time.Second
	// readingClients is how many Go clients share a region's reads. One would gather them into so few calls that only it would be overloaded.
	readingClients = 8
	// maxImpatientReads may be open at once. Further ones count as not offered.
	maxImpatientReads = 100_000
	// maxResends is how many batches that were given up on are out at once, after the run.
	maxResends = 256
)

// twice makes a second attempt as soon as the first has failed.
func twice(ctx context.Context, attempt func(context.Context) error) (err error) {
	for range 2 {
		limited, cancel := context.WithTimeout(ctx, giveUpAfter)
		err = attempt(limited)
		cancel()
		if err == nil || ctx.Err() != nil {
			break
		}
	}
	return err
}

// readRate returns the run's own reads a second, over both regions.
func (l *Load) readRate() float64 { return l.Scale * l.Reads * (singleReadRate + manyReadRate) }

func (r *run) startImpatientReaders(ctx context.Context) {
	var open atomic.Int64
	for _, region := range []event.Region{event.East, event.West} {
		readers := make([]way, standardReaders/2)
		for i := range readers {
			readers[i] = r.hastyWayIn(ctx, region, r.reading[region][i%readingClients])
		}
		gap := func(from time.Time) time.Duration {
			return time.Duration(min(rand.ExpFloat64()*2/r.readRate()/r.paceAt(from).reads, 1) * float64(time.Second))
		}
		r.tasks.Go(func() {
			for next := time.Now(); r.awaitTurn(ctx, next); next = next.Add(gap(next)) {
				due := next
				if time.Since(due) > giveUpAfter || open.Load() >= maxImpatientReads { // this machine can't offer so many
					continue
				}
				open.Add(1)
				r.tasks.Go(func() {
					defer open.Add(-1)
					r.readImpatiently(ctx, readers[rand.N(len(readers))], region, due)
				})
			}
		})
	}
}

// readImpatiently makes one read of the standard mix.
func (r *run) readImpatiently(ctx context.Context, via way, region event.Region, due time.Time) {
	timing, cells, t := readTime, []event.Cell{r.popular(region)}, Tally{Reads: 1}
	if rand.N(singleReadRate+manyReadRate) < manyReadRate {
		for timing = manyReadTime; len(cells) < manyReadCells; {
			cells = append(cells, r.popular(region))
		}
	} else if rand.Float64() < strayReadShare {
		timing, cells[0] = strayReadTime, r.popular(region.Twin())
	}
	ofWindows := rand.N(2) == 0
	err := twice(ctx, func(ctx context.Context) error {
		if len(cells) > 1 {
			return via.ReadCells(ctx, cells)
		} else if ofWindows {
			return via.ReadCell(ctx, cells[0])
		}
		watermarkMs, err := via.ReadMultiplier(ctx, cells[0])
		if age := time.Since(time.UnixMilli(watermarkMs)); err == nil {
			if r.meter.record(multiplierAge, time.Now(), age); milliseconds(age) >= partialAfterMs {
				t.Partial = 1
			}
		}
		return err
	})
	if r.meter.finish(timing, due, err); err == nil {
		t.Answered, t.Cells = 1, uint64(len(cells))
		if time.Since(due) <= giveUpAfter {
			t.Prompt = 1
		}
	}
	r.tally(due, t)
}

// unsettledTick is a tick of which some batch got no ack in time.
type unsettledTick struct {
	from *sender
	tick int64
	seq  uint64
}

// sendImpatiently sends a tick's batches, and gives up on them giveUpAfter from when they were due.
func (s *sender) sendImpatiently(ctx context.Context, due time.Time) {
	region, tick := s.source.Region, unsettledTick{s, s.tick, s.seq}
	for _, b := range s.batches() {
		var t Tally
		t.Events[region] = uint64(len(b.Events))
		s.tasks.Go(func() {
			ctx, cancel := context.WithDeadline(ctx, due.Add(giveUpAfter))
			defer cancel()
			err := ctx.Err()
			if err == nil {
				err = twice(ctx, func(ctx context.Context) error { _, err := s.hasty.Send(ctx, b); return err })
			}
			if s.meter.finish(ackTime, due, err); err == nil {
				s.settle(len(b.Events), nil)
				t.Acked = t.Events
			} else {
				s.note(func(*Record) { s.unsettledTicks[tick] = true })
			}
			s.tally(due, t)
		})
	}
	s.seq += uint64(len(s.events))
	s.events = nil // which the batches keep
}

// resendUnsettled sends what was given up on, so that the recount knows what is stored.
func (r *run) resendUnsettled(ctx context.Context) {
	if len(r.unsettledTicks) > 0 {
		r.phase.Store("resending")
	}
	var resends errgroup.Group
	resends.SetLimit(maxResends)
	for t := range r.unsettledTicks {
		resends.Go(func() (failures error) {
			again := sender{run: r, source: t.from.source, tick: t.tick, seq: t.seq, events: t.from.source.Append(nil, t.tick)}
			for _, b := range again.batches() {
				_, err := t.from.client.Send(ctx, b)
				if r.settle(len(b.Events), err); client.ReasonOf(err) == client.IdentityReused {
					failures = errors.Join(failures, err)
				}
			}
			return failures
		})
	}
	if err := resends.Wait(); err != nil {
		r.violate("an exact resend was refused: %v", err)
	}
}
