//go:build !race

package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// The copy is older than the clocks are slow, so they have a say, and hold the west's commit time back.
func TestATwinWithRightClocksAdmitsSlowOldDisksPastTheirTakeover(t *testing.T) {
	for _, slow := range []time.Duration{20 * time.Second, 90 * time.Second} {
		for _, restored := range []bool{false, true} {
			t.Run(fmt.Sprint(slow, " restored ", restored), func(t *testing.T) {
				scenario(t, 1, fourRanges, func(r *run, east, west *region) {
					if restored {
						east.restoreFrom(east.copyEveryDisk())
					}
					admitSlowOldDisks(r, east, west, slow)
				})
			})
		}
	}
}

func admitSlowOldDisks(r *run, east, west *region, slow time.Duration) {
	r.restartBothRegions()
	startWest := losePowerEverywhere(west, 0)
	r.pass(time.Second)
	putBack := east.copyDisks()
	r.pass(slow)
	east.toldToTakeOver = true
	r.await(func() error { return east.tryOrder(&shardpb.Order{What: takeOverOrder.What, AfterTerm: new(uint32)}) })
	before := r.awaitEpoch()
	r.prices = r.prices.Restored()
	r.disorder()
	r.ledger.LoseRegion(east.id, r.Elapsed())
	east.forfeit()
	east.moveClocks(-slow)
	putBack()
	east.reboot()
	startWest()
	for range 40 * time.Second / timing.Heartbeat {
		r.pass(timing.Heartbeat)
		if meanwhile := east.priced(r.clients.cells[0]); meanwhile != 0 {
			r.wantLater(before, meanwhile)
		}
	}
	east.moveClocks(slow)
	r.await(r.unhealthy)
	r.wantLater(before, r.awaitEpoch())
}

func TestARegionCanBeResumedBesideATwinThatRestartedFarAhead(t *testing.T) {
	scenario(t, 1, fourRanges, func(r *run, east, west *region) {
		west.moveClocks(time.Hour)
		east.reboot()
		west.reboot()
		r.pass(20 * time.Second)
		if !east.status().GetDormant() {
			r.fail(errors.New("the east has opened, though its clocks may be an hour slow"))
		}
		r.await(func() error { return east.tryOrder(withOperatorsClock(east, resumeOrder)) })
		east.sendDated(0)
		west.restartWithClocksMoved(-time.Hour)
		r.expect(time.Minute, r.unhealthy)
	})
}

// With no sender, the logs hold their time at that of the copies.
func TestOldDisksPassTheirEpochsThoughNothingConfirmsTheLeap(t *testing.T) {
	scenario(t, 1, func(s *shape) { fourRanges(s); s.sendEvery, s.adrift = 1000*time.Hour, true }, func(r *run, east, west *region) {
		putBack := []func(){east.copyDisks(), west.copyDisks()}
		r.pass(r.shape.cluster.MaxAhead + timing.Lately + time.Minute)
		r.restartBothRegions()
		before := r.awaitEpoch()
		r.putBothBack(putBack)
		east.reboot()
		west.reboot()
		r.pass(2 * timing.LeapHold)
		r.wantLater(before, r.awaitEpoch())
	})
}

func TestRestartsOfOneRegionPutNoTakeoverOffOrPastTheClock(t *testing.T) {
	for _, restarts := range []int{1, 4} {
		t.Run(fmt.Sprint(restarts), func(t *testing.T) {
			scenario(t, 1, func(s *shape) { fourRanges(s); s.witness = false }, func(r *run, east, west *region) {
				putBack := []func(){east.copyDisks(), west.copyDisks()}
				r.restartBothRegions()
				for range restarts {
					west.reboot()
					r.await(r.unhealthy)
				}
				restore, died := losePowerEverywhere(west, 0), r.Elapsed()
				east.toldToTakeOver = true
				r.await(func() error { return east.tryOrder(takeOverOrder) })
				before := r.awaitEpoch()
				if took := r.Elapsed() - died; took > 17*time.Second {
					r.fail(fmt.Errorf("the takeover took %v", took))
				}
				r.putBothBack(putBack)
				restore()
				r.restartBothRegions()
				r.wantLater(before, r.awaitEpoch())
			})
		})
	}
}
