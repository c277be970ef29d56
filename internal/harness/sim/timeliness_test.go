//go:build !race

package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/shard"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// A price of each range moves at every tick, while the new nodes take over logs, ranges and leases.
func TestAddingNodesHoldsUpNoPrice(t *testing.T) {
	scenario(t, 2, func(s *shape) {
		calmRegions(3, 8)(s)
		s.cluster.Shards, s.tuning, s.disk = 2, shard.DefaultTuning(), 25*ms
	}, func(r *run, east, _ *region) {
		cells, release := east.holdStill()
		release()
		slices.SortFunc(cells, func(a, b event.Cell) int { return cmp.Compare(east.rangeOf(a), east.rangeOf(b)) })
		cells = slices.CompactFunc(cells, func(a, b event.Cell) bool { return east.rangeOf(a) == east.rangeOf(b) })
		east.climbSlowly(cells[0])
		for _, cell := range cells[1:] {
			r.crowdOf(1000, east, cell, event.RideRequest, r.Now())
			r.pass(10 * ms)
		}
		for range 2 {
			east.addNode()
			east.expectPricesOnTime(cells, 12*time.Second)
		}
		if !slices.ContainsFunc(cells, func(cell event.Cell) bool { return slices.Contains(east.nodes[3:], east.holderOf(cell)) }) {
			r.fail(errors.New("no lease moved to the new nodes"))
		}
	})
}

func TestLeasesGoStraightToThePreferredReplicasOfARegionThatStarts(t *testing.T) {
	scenario(t, 3, func(s *shape) {
		calmRegions(3, 12)(s)
		s.cluster.Shards, s.tuning = 2, shard.DefaultTuning()
	}, func(r *run, east, _ *region) {
		wantPreferred := func(when string) {
			r.await(r.unpriced)
			for id, placed := range east.plan.Ranges {
				if holders := east.holders(event.Range(id)); !slices.Equal(holders, placed.Replicas[:1]) {
					r.fail(fmt.Errorf("%s, %v hold the lease of range %d, whose replicas are %v", when, holders, id, placed.Replicas))
				}
			}
		}
		wantPreferred("in a new region")
		for _, n := range east.nodes {
			n.Kill()
			n.start()
		}
		r.await(r.unhealthy)
		wantPreferred("after a restart")
	})
}

// expectPricesOnTime wants none of the cells partial, or without a price for a second.
func (g *region) expectPricesOnTime(cells []event.Cell, d time.Duration) {
	r, given := g.run, slices.Repeat([]event.Millis{g.run.Now()}, len(cells))
	for end := r.Elapsed() + d; r.Elapsed() < end; r.pass(20 * ms) {
		for i, cell := range cells {
			if got, ok := g.priceNow(cell); ok && r.Now()-got.Watermark < timing.Partial {
				given[i] = r.Now()
			} else if ok || r.Now()-given[i] >= 1000 {
				r.fail(fmt.Errorf("%v is at %+v, and last had a fresh price %d ms ago", cell, got, r.Now()-given[i]))
			}
		}
	}
}

// On every node, one actor after another is kept from the CPU, often for longer than an election or a lease.
func TestAStarvedClusterServesAgainAsSoonAsItHasCPU(t *testing.T) {
	scenario(t, 2, func(s *shape) { calmRegions(3, 4)(s); s.cluster.Shards, s.sendEvery = 2, 150*ms }, func(r *run, _, _ *region) {
		const longest = 3 * time.Second
		for range 60 {
			for _, n := range r.nodes() {
				n.Starve(r.Between(0, longest))
			}
			r.pass(500 * ms)
		}
		r.pass(longest)
		r.expect(5*time.Second, func() error {
			fresh := r.Now() - timing.Partial
			return errors.Join(r.unpriced(), r.behind([2]event.Millis{fresh, fresh}))
		})
	})
}

// The holder keeps its lease, as no other node bids for it, and only its steps are held up.
func TestAStepThatWasLongOnItsWayIsNotCommitted(t *testing.T) {
	steered(t, calmRegions(3, 1), func(r *run, east *region, cells []event.Cell) {
		east.climbSlowly(cells[0])
		if east.holderOf(cells[0]) == east.leader() { // its steps would not cross the network
			east.swapReplicas(0)
			r.pass(3 * time.Second)
		}
		const held = 5 * time.Second
		holder, leader := east.holderOf(cells[0]), east.leader()
		for _, n := range east.nodes {
			if n != holder {
				n.Stall(actor.Lease, held+2*time.Second)
			}
		}
		var late *leasepb.Proposal
		r.Network.Lose = func(msg any) bool {
			p, ok := msg.(*leasepb.Proposal)
			if ok && late == nil {
				late = proto.CloneOf(p)
			}
			return ok
		}
		if r.pass(held); late == nil {
			r.fail(errors.New("no step was held up"))
			return
		}
		before := east.closed()
		leader.Post(leader.addr(actor.Log, 0), late)
		r.pass(time.Second)
		if steps, _ := leader.Shards[0].History().Steps(before, 1<<20); slices.ContainsFunc(steps, func(s *leasepb.Step) bool { return s.Region == uint32(east.id) }) {
			r.fail(errors.New("late price: the log took the step"))
		}
		r.Network.Lose = nil
	})
}

// The price moves at every tick, and the plan changes at any moment of one.
func TestAHandoverHoldsUpAPriceForOneCommit(t *testing.T) {
	scenario(t, 1, func(s *shape) { calmRegions(3, 1)(s); s.tuning = shard.DefaultTuning() }, func(r *run, east, _ *region) {
		cells, release := east.holdStill()
		defer release()
		east.climbSlowly(cells[0])
		var gaps []time.Duration
		for range 10 {
			before, gap := east.holderOf(cells[0]), time.Duration(0)
			east.swapReplicas(0)
			for range 1130 {
				if r.pass(ms); !slices.ContainsFunc(east.nodes, func(n *server) bool { return r.readPrice(n, cells[0]) }) {
					gap += ms
				}
			}
			if gaps = append(gaps, gap); east.holderOf(cells[0]) == before {
				r.fail(errors.New("the lease has not moved"))
			}
		}
		if t.Log(gaps); slices.Max(gaps) > 15*ms {
			r.fail(fmt.Errorf("the cell had no price for %v", gaps))
		}
	})
}

// The standby reads the log only twice a second, so it often lacks the last step when it is granted the lease.
func TestASuccessorThatTrailsWaitsForTheLastStep(t *testing.T) {
	scenario(t, 1, calmRegions(3, 1), func(r *run, east, _ *region) {
		cells, release := east.holdStill()
		defer release()
		east.climbSlowly(cells[0])
		for range 6 {
			successor := east.find(east.replicasOf(cells[0])[1])
			east.swapReplicas(0)
			for range 3 {
				successor.Stall(actor.State, 400*ms)
				r.askEveryNode(cells[0], 470*ms)
			}
			if east.awaitPrice(cells[0]); east.holderOf(cells[0]) != successor {
				r.fail(errors.New("the lease has not moved"))
			}
		}
	})
}
