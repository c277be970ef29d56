package bench

import (
	"context"
	"errors"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/event"
)

// impatient reports whether the scenario's clients give up on an attempt after giveUpAfter, and heed no Retry-After.
func (l *Load) impatient() bool { return l.Scenario == Overload || l.Scenario == Flood }

const (
	giveUpAfter = time.Second
	// readingClients is how many Go clients share a region's reads. One would gather them into so few calls that only it would be overloaded.
	readingClients = 8
	// A read is not offered if this machine is lateToOffer behind with it, or has maxImpatientReads open.
	lateToOffer, maxImpatientReads = 250 * time.Millisecond, 100_000
	// maxStartingReads may be waiting for this machine's CPU.
	maxStartingReads = 64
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

// startImpatientReaders has the reads share no mutex: one goroutine records them all, and their contexts have no parent.
// Tens of thousands are open at once, and Go's collector takes time quadratic in the waiters for a mutex.
func (r *run) startImpatientReaders(ctx context.Context) {
	var open atomic.Int64
	starting := make(chan struct{}, maxStartingReads)
	var reading sync.WaitGroup
	ended := make(chan endedRead, maxImpatientReads)
	for _, region := range []event.Region{event.East, event.West} {
		readers := make([]way, standardReaders/2)
		for i := range readers {
			readers[i] = r.readerWayIn(ctx, region, r.reading[region][i%len(r.reading[region])])
		}
		gap := func(from time.Time) time.Duration {
			return time.Duration(min(rand.ExpFloat64()*2/r.readRate()/r.paceAt(from).reads/r.ramped(from), 1) * float64(time.Second))
		}
		reading.Go(func() {
			for next := time.Now(); r.awaitTurn(ctx, next); next = next.Add(gap(next)) {
				due := next
				if time.Since(due) > lateToOffer || open.Load() >= maxImpatientReads {
					continue
				}
				open.Add(1)
				starting <- struct{}{}
				reading.Go(func() {
					defer open.Add(-1)
					runtime.Gosched() // behind all else that is ready to run, such as the link between the regions
					<-starting
					ended <- r.readImpatiently(readers[rand.N(len(readers))], region, due)
				})
			}
		})
	}
	r.tasks.Go(func() {
		reading.Wait()
		close(ended)
	})
	r.tasks.Go(func() {
		for read := range ended {
			r.recordRead(read)
			r.tallyRead(read)
		}
	})
}

// readImpatiently makes one read of the standard mix.
func (r *run) readImpatiently(via way, region event.Region, due time.Time) endedRead {
	read, cells := endedRead{timing: readTime, due: due}, []event.Cell{r.popular(region)}
	if rand.N(singleReadRate+manyReadRate) < manyReadRate {
		for read.timing = manyReadTime; len(cells) < manyReadCells; {
			cells = append(cells, r.popular(region))
		}
	} else if rand.Float64() < strayReadShare {
		read.timing, cells[0] = strayReadTime, r.popular(region.Twin())
	}
	ofWindows := rand.N(2) == 0
	read.err = twice(context.Background(), func(ctx context.Context) (err error) {
		switch {
		case len(cells) > 1:
			read.Answer, err = via.ReadCells(ctx, cells)
		case ofWindows:
			read.Answer, err = via.ReadCell(ctx, cells[0])
		default:
			read.Answer, err = via.ReadMultiplier(ctx, cells[0])
		}
		return err
	})
	read.ended, read.cells = time.Now(), len(cells)
	return read
}

func (r *run) tallyRead(read endedRead) {
	t := Tally{Reads: 1, Asked: uint64(read.cells)}
	if read.err == nil {
		t.Answered, t.Cells = 1, uint64(read.cells)
		if read.ended.Sub(read.due) <= giveUpAfter {
			t.Prompt = 1
		}
		if read.Partial {
			t.Partial = 1
		}
	}
	r.tally(read.due, t)
}

// unsettledTick is a tick of which some batch got no ack in time.
type unsettledTick struct {
	from   *sender
	tick   int64
	seq    uint64
	spread string
}

// sendImpatiently sends a tick's batches, and gives up on them giveUpAfter from when they were due.
func (s *sender) sendImpatiently(ctx context.Context, due time.Time) {
	region, tick := s.source.Region, unsettledTick{s, s.tick, s.seq, s.spread}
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
			again := sender{run: r, source: t.from.source, tick: t.tick, seq: t.seq, spread: t.spread, events: t.from.source.Append(nil, t.tick)}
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
