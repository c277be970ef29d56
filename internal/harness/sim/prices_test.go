//go:build !race

package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/sim/world"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/pricing/price"
	"github.com/twinsurge/twinsurge/internal/pricing/zone"
)

// crowd sends a hundred people to a cell.
func (r *run) crowd(g *region, cell event.Cell, kind event.Kind) {
	s := &source{name: fmt.Sprint("crowd-", kind)}
	for actor := range uint64(100) {
		s.facts = append(s.facts, r.ledger.Add(event.Event{Time: r.Now(), Cell: cell, Kind: kind, Actor: actor}))
	}
	r.send(s, 0, len(s.facts), g.id)
}

// expectPrice waits for a region's first multiplier of a cell.
func (g *region) expectPrice(cell event.Cell, want price.Tenths) {
	g.run.await(func() error {
		for _, n := range g.nodes {
			if got, err := n.State.Multiplier(cell); err == nil {
				if got.Value != want {
					g.run.fail(fmt.Errorf("%s published %+v, not %d tenths", n.Name, got, want))
				}
				return nil
			}
		}
		return fmt.Errorf("%s doesn't price %v", g.id, cell)
	})
}

// The new owner used to step down from the 5.0 that it had kept through the cut.
func TestZoneMovedAfterACutKeepsItsPrice(t *testing.T) {
	scenario(t, 3, func(s *shape) { s.wildClocks = false }, func(r *run, _, _ *region) {
		const cell = event.Cell(0x892a100d2c3ffff + 2<<18)
		owner := r.regions[r.shape.cluster.Home(cell.Zone())]
		r.crowd(owner, cell, event.RideRequest)
		r.pass(15 * time.Second)
		owner.expectPrice(cell, 50)
		heal := cutRegions(owner, 0)
		r.crowd(owner, cell, event.DriverAvailable)
		r.pass(15 * time.Second)
		owner.expectPrice(cell, 10)
		heal()
		owner.insist(&shardpb.Order{What: &shardpb.Order_HandOver{HandOver: uint64(cell.Zone())}}, func() {})
		owner.twin().expectPrice(cell, 10)
	})
}

// A publisher that doesn't hear of a handover goes on until its lease ends, and the twin must wait for that.
func TestZoneMovesOnlyOnceAPublisherThatIsCutOffHasStopped(t *testing.T) {
	scenario(t, 6, func(s *shape) { s.wildClocks, s.cluster.Lease = false, 2*time.Second }, func(r *run, east, west *region) {
		for _, g := range []*region{east, west, east, west} {
			r.await(r.unhealthy)
			r.pass(15 * time.Second) // so that prices are steady
			publisher := g.find(g.plan.Ranges[0].Replicas[0])
			heal := r.Network.Sever(func(from, to *world.Machine) bool { return from != to && to == publisher.Machine })
			for _, home := range []event.Region{east.id, west.id} {
				g.insist(&shardpb.Order{What: &shardpb.Order_HandOver{HandOver: uint64(zone.AllOf(home))}}, func() {})
			}
			for range 100 {
				r.readSomething()
				r.pass(20 * ms)
			}
			heal()
			r.await(r.ordersUnfinished)
		}
	})
}

// A takeover raises the epochs of zones that the region has already. A deputy that doesn't hear of it repeats the old ones.
func TestAnEpochRisesOnlyOnceADeputyThatIsCutOffHasStopped(t *testing.T) {
	scenario(t, 3, func(s *shape) { s.wildClocks, s.cluster.Lease = false, 2*time.Second }, func(r *run, east, west *region) {
		for _, n := range west.nodes {
			n.Kill()
		}
		for range 4 {
			r.pass(10*time.Second + r.Between(0, time.Second))
			deputy := east.find(east.plan.Ranges[0].Replicas[1])
			heal := r.Network.Sever(func(from, to *world.Machine) bool { return from != to && to == deputy.Machine })
			east.insist(takeOverOrder, func() {})
			for range 200 {
				r.readSomething()
				r.pass(5 * ms)
			}
			heal()
			r.await(r.ordersUnfinished)
		}
		for _, n := range west.nodes {
			n.start()
		}
	})
}

func (r *run) ordersUnfinished() error {
	if r.storm.unfinished > 0 {
		return errors.New("an order is unfinished")
	}
	return nil
}

func TestAStandbyRepeatsPricesForMostOfEachSecond(t *testing.T) {
	scenario(t, 1, func(s *shape) { s.wildClocks, s.cluster.Lease = false, 2*time.Second }, func(r *run, _, _ *region) {
		r.pass(20 * time.Second)
		tries, repeated := 0, 0
		for ; tries < 1000; tries++ {
			r.pass(7 * ms)
			for _, n := range r.nodes() {
				if r.repeatPrice(n, r.clients.cells[tries%len(r.clients.cells)]) {
					repeated++
				}
			}
		}
		if repeated < tries*8/10 {
			r.fail(fmt.Errorf("a standby answered %d of %d reads", repeated, tries))
		}
	})
}
