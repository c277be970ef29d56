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
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
	"github.com/twinsurge/twinsurge/internal/pricing/price"
	"github.com/twinsurge/twinsurge/internal/state/replica"
)

// crowd sends a hundred people to a cell.
func (r *run) crowd(g *region, cell event.Cell, kind event.Kind) { r.crowdAt(g, cell, kind, r.Now()) }

func (r *run) crowdAt(g *region, cell event.Cell, kind event.Kind, at event.Millis) {
	s := &source{name: fmt.Sprint("crowd-", kind, "-", at)}
	for actor := range uint64(100) {
		s.facts = append(s.facts, r.ledger.Add(event.Event{Time: at, Cell: cell, Kind: kind, Actor: actor}))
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

// oneCell plays a script in calm weather, in the region that owns a cell, with its plan left to the script.
func oneCell(t *testing.T, script func(r *run, g *region, cell event.Cell, id event.Range)) {
	scenario(t, 3, func(s *shape) {
		s.wildClocks, s.weather, s.cluster.Lease, s.cluster.MaxAge = false, world.Weather{}, 2*time.Second, time.Hour
	}, func(r *run, _, _ *region) {
		const cell = event.Cell(0x892a100d2c3ffff + 2<<18)
		g := r.regions[r.shape.cluster.Home(cell.Zone())]
		defer stopCoordinator(g, 0)()
		script(r, g, cell, cell.Range(r.shape.cluster.Ranges))
	})
}

// Each replica used to step at its own moments, and in a swing they were a few steps apart.
func TestAPlannedHandoverMovesNoPrice(t *testing.T) {
	oneCell(t, func(r *run, g *region, cell event.Cell, id event.Range) {
		var last replica.Publication
		handovers, surged := 0, 0
		for tick := range 20_000 {
			if r.pass(5 * ms); r.Chance(0.01) { // they are about to leave the longest window
				r.crowdAt(g, cell, event.RideRequest, r.Now()-899_000)
			}
			if tick%2000 == 1000 {
				next := g.plan.Successor()
				next.Ranges[id].Replicas = []string{next.Ranges[id].Replicas[1], next.Ranges[id].Replicas[0]}
				g.adopt(next)
				for _, n := range g.nodes {
					g.exchange(n)
				}
			}
			for _, n := range g.nodes {
				got, err := n.State.Multiplier(cell)
				if err != nil {
					continue
				}
				if last.Epoch != 0 && got.Value != last.Value && got.Previous != last.Value {
					r.fail(fmt.Errorf("price jumped: %s published %+v after %+v", n.Name, got, last))
				}
				if last.Epoch != 0 && got.Epoch != last.Epoch {
					if handovers++; got.Value > 10 {
						surged++
					}
				}
				last = got
			}
		}
		if handovers < 10 || surged < 3 {
			r.fail(fmt.Errorf("only %d handovers, %d of them in a surge", handovers, surged))
		}
	})
}

// Each time that it died with the lease, the range would go unpublished until that had run out.
func TestAReplicaThatKeepsFailingIsNotHandedTheLease(t *testing.T) {
	scenario(t, 2, func(s *shape) {
		s.wildClocks, s.weather, s.cluster.Lease = false, world.Weather{}, 2*time.Second
	}, func(r *run, east, _ *region) {
		defer stopCoordinator(east, 0)()
		preferred := east.find(east.plan.Ranges[0].Replicas[0])
		for round := range 4 {
			if round%2 == 0 {
				preferred.Freeze(3 * time.Second)
				r.pass(3 * time.Second)
			} else {
				preferred.Kill()
				r.pass(3 * time.Second)
				preferred.start()
			}
			if r.pass(7 * time.Second); preferred.State.Status()[0].PublisherTerm != 0 {
				r.fail(fmt.Errorf("it has the lease 7 s after fault %d", round))
			}
		}
	})
}

// It is never so far behind as to count as lagging, yet its moving prices are often partial.
func TestAPublisherThatIsShortOfCPULosesItsPrices(t *testing.T) {
	oneCell(t, func(r *run, g *region, cell event.Cell, id event.Range) {
		r.pass(15 * time.Second)
		preferred := g.find(g.plan.Ranges[id].Replicas[0])
		var answers, partial int
		var lastPartial, fedAt time.Duration
		for start := r.Elapsed(); r.Elapsed()-start < 150*time.Second; {
			if r.pass(20 * ms); r.Chance(0.04) {
				r.crowdAt(g, cell, event.RideRequest, r.Now()-899_000)
			}
			if r.Elapsed() >= fedAt {
				starved := r.Between(300*ms, 1100*ms)
				preferred.StarveState(starved)
				fedAt = r.Elapsed() + starved
			}
			for _, n := range g.nodes {
				if got, err := n.State.Multiplier(cell); err == nil {
					if answers++; r.Now()-got.Watermark >= 2000 {
						partial, lastPartial = partial+1, r.Elapsed()-start
					}
				}
			}
		}
		if lastPartial > 5*time.Second || answers < 7350 {
			r.fail(fmt.Errorf("%d of %d answers were partial, the last after %v", partial, answers, lastPartial))
		}
		r.expect(45*time.Second, func() error {
			if _, err := preferred.State.Multiplier(cell); err != nil {
				return fmt.Errorf("%s has not got its prices back: %w", preferred.Name, err)
			}
			return nil
		})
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
