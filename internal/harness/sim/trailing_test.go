//go:build !race

package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/sim/world"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
)

// The holder's standby is down, so it keeps its lease. Its price is climbing as a crowd leaves the last minute.
func TestAHolderThatIsBehindPricesByTheWindowsOfThePresent(t *testing.T) {
	steered(t, calmRegions(7, 32), func(r *run, east *region, cells []event.Cell) {
		cell, mend := east.withNoStandby(cells)
		defer mend()
		leaves := r.crowdThatLeaves(east, cell)
		east.holderOf(cell).Stall(actor.State, 6*time.Second)
		r.pass(8 * time.Second)
		if made := east.publications(cell, leaves); len(made) == 0 || made[0].Published > leaves+1000 {
			r.fail(fmt.Errorf("the price stood still: %+v", made))
		}
		east.expectCrowdGone(cell, leaves)
	})
}

// So it may be with right clocks too, when their readings have waited in queues.
func TestNoPriceIsMadeOfOldWindowsWhileTheLogsTimeTrails(t *testing.T) {
	steered(t, func(s *shape) { calmRegions(7, 32)(s); s.wildClocks = true }, func(r *run, east *region, cells []event.Cell) {
		cell, mend := east.withNoStandby(cells)
		defer mend()
		shift := func(by time.Duration) {
			for _, name := range east.plan.LogNodes(0) {
				east.find(name).ClockError += by
			}
		}
		for range 100 {
			shift(-40 * ms)
			r.pass(100 * ms)
		}
		defer shift(4 * time.Second)
		leaves := r.crowdThatLeaves(east, cell)
		r.pass(8 * time.Second)
		east.expectCrowdGone(cell, leaves+2000)
	})
}

// withNoStandby returns a cell whose holder is outside the log, and kills that range's standby.
func (g *region) withNoStandby(cells []event.Cell) (_ event.Cell, mend func()) {
	inLog := func(name string) bool { return slices.Contains(g.plan.LogNodes(0), name) }
	replicas := func(c event.Cell) []string { return g.plan.Ranges[g.rangeOf(c)].Replicas }
	cell := cells[slices.IndexFunc(cells, func(c event.Cell) bool { return !slices.ContainsFunc(replicas(c), inLog) })]
	standby := g.find(replicas(cell)[1])
	standby.Kill()
	g.run.pass(5 * time.Second)
	return cell, func() { standby.start() }
}

// crowdThatLeaves has a cell's price begin to climb, and returns when its crowd leaves the last minute, a moment later.
func (r *run) crowdThatLeaves(g *region, cell event.Cell) event.Millis {
	leaves := event.Millis(r.Now().Second()+3) * 1000
	r.crowdAt(g, cell, event.RideRequest, leaves-60_000)
	r.pass(time.Second)
	return leaves
}

// expectCrowdGone judges the publications that were drafted from a time on. Each is dated after its draft.
func (g *region) expectCrowdGone(cell event.Cell, from event.Millis) {
	for _, p := range g.published(cell, from+1) {
		if p.Demand >= 600 {
			g.run.fail(fmt.Errorf("a demand of %d was published %d ms after it was over", p.Demand, p.Published-from))
		}
	}
}

// The holder keeps its lease, which is in log shard 1.
func TestAHolderThatCannotReachTheLeaderOfTheCapsStillGivesASurge(t *testing.T) {
	for name, way := range map[string]struct{ out, in bool }{"both ways": {true, true}, "one way": {false, true}} {
		t.Run(name, func(t *testing.T) {
			steered(t, func(s *shape) { calmRegions(6, 12)(s); s.cluster.Shards = 2 }, func(r *run, east *region, cells []event.Cell) {
				leader := east.leaderOf(0)
				cell := cells[slices.IndexFunc(cells, func(c event.Cell) bool {
					return east.rangeOf(c).LeaseShard(2) == 1 && east.holderOf(c) != leader
				})]
				if leader == east.leaderOf(1) {
					r.fail(fmt.Errorf("this plan doesn't suit the test: %v", east.plan.Shards))
				}
				r.crowd(east, cell, event.RideRequest)
				r.pass(15 * time.Second)
				a, b := east.holderOf(cell).Machine, leader.Machine
				defer r.Network.Sever(func(from, to *world.Machine) bool {
					return way.out && from == a && to == b || way.in && from == b && to == a
				})()
				r.pass(3 * time.Second)
				for range 50 {
					if _, given := east.priceNow(cell); !given {
						r.fail(fmt.Errorf("the surge was refused, with %s cut from %s", a.Name, b.Name))
					}
					r.pass(100 * ms)
				}
				east.acknowledge(capOrder(2))
				east.expectCeiling(cell, 200, 4*time.Second)
				east.expectPrice(cell, 200)
			})
		})
	}
}

func (g *region) leaderOf(shard uint32) *server {
	shards := g.shards()
	return g.find(shards[slices.IndexFunc(shards, func(s *apiv1.ShardStatus) bool { return s.Shard == shard && s.Role == "leader" })].Node)
}
