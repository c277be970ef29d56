//go:build !race

package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/state/replica"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// As TestAHolderThatMissesItsOwnStepStopsGivingThePriceBefore, but no later grant tells of the step either.
func TestAHolderThatAlsoMissesItsGrantsHasNoReplacedPriceConfirmed(t *testing.T) {
	steered(t, calmRegions(3, 1), func(r *run, east *region, cells []event.Cell) {
		holder := east.holderOf(cells[0])
		var missed *board.Dated
		r.Network.Lose = func(msg any) bool {
			committed, ok := msg.(*leasepb.Committed)
			if ok && missed == nil {
				var step board.Step
				r.fail(step.Parse(committed.Steps[0]))
				if missed = step.Published.Find(cells[0]); missed != nil {
					holder.Stall(actor.State, 4*time.Second)
				}
			}
			_, grant := msg.(*leasepb.Grant)
			return missed != nil && (ok || grant)
		}
		r.crowd(east, cells[0], event.RideRequest)
		replaced := 0
		for range 300 {
			r.pass(10 * ms)
			if got, err := holder.Prices.Multiplier(cells[0]); err == nil && missed != nil && got.Version < missed.Version && r.Now() > missed.Published+timing.Lagging {
				replaced++
				holder.confirm(got, func(given bool) {
					if given {
						r.fail(fmt.Errorf("a client had %+v after %+v", got.Quote, missed.Quote))
					}
				})
			}
		}
		if r.Network.Lose = nil; replaced == 0 {
			r.fail(errors.New("the holder never had the replaced price to give"))
		}
	})
}

// Drivers end a surge. Its fall takes several steps, each under a watermark that covers them.
func TestAPriceAboveItsTargetHasALaterWatermarkOnlyWhileItFalls(t *testing.T) {
	steered(t, calmRegions(3, 1), func(r *run, east *region, cells []event.Cell) {
		r.crowd(east, cells[0], event.RideRequest)
		r.pass(10 * time.Second)
		r.crowd(east, cells[0], event.DriverAvailable)
		r.pass(time.Second)
		counted := r.Now()
		var reads []board.Publication
		for range 1000 {
			r.pass(10 * ms)
			if got, given := east.priceNow(cells[0]); given && got.Watermark >= counted {
				reads = append(reads, got)
			}
		}
		rest := east.awaitPrice(cells[0]).Value
		reads = slices.DeleteFunc(reads, func(p board.Publication) bool { return p.Value <= rest })
		if len(reads) == 0 {
			r.fail(errors.New("no read met the fall"))
		}
		for _, got := range reads {
			if got.Value >= got.Previous || got.Watermark > got.Published+board.Tick {
				r.fail(fmt.Errorf("%+v is not on its way to %v", got, rest))
			}
		}
	})
}

// Such a node can't know that time has passed. Its watermark must stay true, so that the reader's clock can tell.
func TestANodeThatWasPausedWithBothClocksGivesItsTrueWatermark(t *testing.T) {
	scenario(t, 3, calmRegions(3, 1), func(r *run, east, _ *region) {
		cells, release := east.holdStill()
		defer release()
		const pause = 5 * time.Second
		n := east.holderOf(cells[0])
		n.Suspend(pause)
		r.pass(pause - ms)
		n.ClockError -= pause
		now, got := r.Now()+event.Millis(n.ClockError/ms), new(replica.Reading)
		err := n.State.Read(cells[0], now.Second()+1, got)
		if n.ClockError += pause; err != nil || r.Now()-got.Watermarks.Least() < event.Millis((pause-timing.Skew)/ms) {
			r.fail(fmt.Errorf("after a pause of %v, %s gave a watermark %d ms old (%v)", pause, n.Name, r.Now()-got.Watermarks.Least(), err))
		}
	})
}

// STATE-38. The guarantees assume that some disk or process that had a price is left, and here only one process is.
// TestPricesThatNoDiskKeptAreInADeclaredGap loses that one too.
func TestPricesThatWereGivenJustBeforeAnOverrideStayInTheHistoryIfOneProcessHasThem(t *testing.T) {
	scenario(t, 2, func(s *shape) {
		slowClimbs(7)(s)
		s.cluster.Ranges = 32
		s.checkpointEvery = time.Minute
	}, func(r *run, east, _ *region) {
		cells, release := east.holdStill()
		defer release()
		cell, holders, log := east.apartFromTheLog(cells)
		east.spared = true
		defer func() { east.spared = false }()
		defer cutRegions(east, 0)()
		r.crowd(east, cell, event.RideRequest)
		r.pass(time.Second)
		log[0].Kill()
		r.pass(3 * time.Second)
		given := east.scanned(cell, event.East)
		for _, n := range holders[1:] {
			n.Kill()
		}
		east.goOnFrom(log, log[0])
		startEmpty(log[1:])
		for _, n := range holders[1:] {
			n.start()
		}
		r.pass(10 * time.Second)
		if last := given[len(given)-1]; !slices.Contains(east.scanned(cell, event.East), last) {
			r.fail(fmt.Errorf("%+v has left the history", last))
		}
	})
}
