//go:build !race

package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/shard"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/timing"
)

func TestSeedsWithPassiveStandbys(t *testing.T) {
	takeovers := 0
	for seed := uint64(FirstPassiveSeed); seed < FirstPassiveSeed+8; seed++ {
		result := runSeed(t, seed)
		if result.Err != nil {
			t.Errorf("seed %d: %v", seed, result.Err)
		}
		takeovers += result.Reached["a passive standby took over"]
	}
	if takeovers == 0 {
		t.Error("no passive standby took over")
	}
}

// activeStandby names a range whose standby is not passive.
func (g *region) activeStandby() error {
	for id, placed := range g.plan.Ranges {
		for _, c := range g.find(placed.Replicas[1]).RangeStatus() {
			if int(c.Range) == id && c.State != "passive" {
				return fmt.Errorf("range %d's standby is %s", id, c.State)
			}
		}
	}
	return nil
}

// withPassiveStandbys plays a script once the east's are, and one of its cells' prices is climbing.
func withPassiveStandbys(t *testing.T, script func(r *run, east *region, cells []event.Cell)) {
	scenario(t, 1, func(s *shape) {
		calmRegions(3, 4)(s)
		s.tuning, s.checkpointEvery, s.passive = shard.DefaultTuning(), 5*time.Second, true
	}, func(r *run, east, _ *region) {
		cells, release := east.holdStill()
		release()
		r.await(east.activeStandby)
		east.climbSlowly(cells[0])
		script(r, east, cells)
	})
}

func (g *region) withoutFreshPrice(cells []event.Cell) error {
	for _, cell := range cells {
		if got, ok := g.priceNow(cell); !ok || g.run.Now()-got.Watermark >= timing.Partial {
			return fmt.Errorf("%v has no fresh price", cell)
		}
	}
	return nil
}

func TestAPassiveStandbyTakesOverInTimeWithoutAPlanner(t *testing.T) {
	withPassiveStandbys(t, func(r *run, east *region, cells []event.Cell) {
		for _, n := range east.nodes {
			if n == east.leader() { // a new leader waits out a whole lease, whatever the standbys do
				continue
			}
			release := stopCoordinator(east, 0)
			n.Kill()
			r.expect(timing.Failover-timing.Silence/2, func() error { return east.withoutFreshPrice(cells) })
			release()
			n.start()
			r.await(r.unhealthy)
			r.expect(time.Minute, east.activeStandby)
		}
		if r.Reached["a passive standby took over"] == 0 {
			t.Error("no passive standby took over")
		}
	})
}

func TestAPassiveStandbyRelievesAPublisherWhoseRangesAreStarved(t *testing.T) {
	withPassiveStandbys(t, func(r *run, east *region, cells []event.Cell) {
		slow, until := east.holderOf(cells[0]), r.Elapsed()+3*timing.Stuck
		r.every(500*ms, func() {
			if r.Elapsed() < until {
				slow.Stall(actor.State, 2*time.Second)
			}
		})
		r.pass(timing.Stuck)
		east.expectPricesOnTime(cells, until-r.Elapsed())
		r.fail(east.relievedOf(slow, cells))
	})
}

func TestAPassiveStandbySavesForAPublisherThatCannot(t *testing.T) {
	withPassiveStandbys(t, func(r *run, east *region, cells []event.Cell) {
		id := east.rangeOf(cells[0])
		keeper := east.find(east.plan.Ranges[id].Keepers[0])
		east.holderOf(cells[0]).Stall(actor.Checkpoints, 30*time.Second)
		r.pass(29 * time.Second)
		for _, c := range keeper.RangeStatus() {
			if age := r.Now() - event.Millis(c.CheckpointMs); c.Range == uint32(id) && age > 10_000 {
				r.fail(fmt.Errorf("the keeper's checkpoint is %d ms old", age))
			}
		}
	})
}

func TestAStandbyStaysPassiveThroughAShortSilenceAndAPauseOfTheWholeRegion(t *testing.T) {
	withPassiveStandbys(t, func(r *run, east *region, cells []event.Cell) {
		for pause, nodes := range [][]*server{{east.holderOf(cells[0])}, east.nodes} {
			for _, n := range nodes {
				n.Freeze(time.Duration(1+2*pause) * 500 * ms)
			}
			for range 50 {
				r.pass(timing.Poll)
				r.fail(east.activeStandby())
			}
		}
	})
}

func TestAStandbyStaysPassiveWhileItsLogStandsStill(t *testing.T) {
	withPassiveStandbys(t, func(r *run, east *region, _ []event.Cell) {
		for _, n := range east.nodes {
			n.Stall(actor.Log, 6*time.Second)
		}
		r.pass(5 * time.Second)
		r.fail(east.activeStandby())
	})
}

func TestRangesWithPassiveStandbysMoveWithoutHoldingUpAPrice(t *testing.T) {
	withPassiveStandbys(t, func(r *run, east *region, cells []event.Cell) {
		leaving := east.holderOf(cells[0])
		east.addNode()
		east.expectPricesOnTime(cells, 10*time.Second)
		next, err := east.planner.Remove(east.plan, leaving.Name, r.Elapsed())
		r.fail(err)
		east.adopt(next)
		east.expectPricesOnTime(cells, 40*time.Second)
		if _, member := east.plan.Member(leaving.Name); member {
			r.fail(fmt.Errorf("%s is still a member: %+v", leaving.Name, east.plan))
		}
		leaving.Kill()
		leaving.gone = true
		r.expect(time.Minute, east.activeStandby)
	})
}
