//go:build !race

package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/sim/world"
	"github.com/twinsurge/twinsurge/internal/ownership/witness/witnesspb"
	"github.com/twinsurge/twinsurge/internal/timing"
)

func calmWithPauses(witness bool) func(*shape) {
	return func(s *shape) { calmRegions(3, 1)(s); s.pauses, s.witness = true, witness }
}

func TestAPausedMachineGivesNoOldEpoch(t *testing.T) {
	scenario(t, 3, calmWithPauses(false), func(r *run, east, _ *region) {
		cells, release := east.holdStill()
		defer release()
		east.find(east.holders(0)[0]).pauseWithClocks(5 * time.Second)
		r.askEveryNode(cells[0], 12*time.Second)
	})
}

// The region's own log would confirm the lease here, as all its replicas were paused too. It wakes to hear everyone, or one site, or nobody.
func TestAPausedRegionGivesNoOldEpoch(t *testing.T) {
	for _, strike := range []func(*region, time.Duration) func(){func(*region, time.Duration) func() { return done }, cutRegions, killWitness, isolate} {
		scenario(t, 2, calmWithPauses(true), func(r *run, east, _ *region) {
			cells, release := east.holdStill()
			defer release()
			r.awaitWitness()
			for _, n := range east.nodes {
				n.pauseWithClocks(8 * time.Second)
			}
			r.prices.Override(r.Elapsed(), r.Elapsed()+time.Minute)
			r.askEveryNode(cells[0], 7*time.Second)
			defer strike(east, 0)()
			r.askEveryNode(cells[0], 8*time.Second)
		})
	}
}

// The answer to a read's question may be the first that a region hears on waking, so it must tell of the takeover itself.
func TestARegionThatWakesToAConfirmationAloneGivesNoOldEpoch(t *testing.T) {
	scenario(t, 2, calmWithPauses(true), func(r *run, east, _ *region) {
		cells, release := east.holdStill()
		defer release()
		r.awaitWitness()
		defer cutRegions(east, 0)()
		for _, n := range east.nodes {
			n.pauseWithClocks(8 * time.Second)
		}
		r.prices.Override(r.Elapsed(), r.Elapsed()+time.Minute)
		r.askEveryNode(cells[0], 7900*ms)
		r.Network.Lose = func(msg any) bool { a, ok := msg.(*witnesspb.Answer); return ok && !a.OnlyZones }
		r.askEveryNode(cells[0], 600*ms)
		r.Network.Lose = nil
	})
}

// A region is paused with whatever nodes, delays and load the seed has drawn.
func TestAPausedRegionOfAnyShapeGivesNoOldEpoch(t *testing.T) {
	scenario(t, 3, func(s *shape) {
		s.wildClocks, s.weather, s.witness, s.cluster.Lease, s.pauses = false, world.Weather{}, true, 2*time.Second, true
	}, func(r *run, east, _ *region) {
		cell, _ := r.border()
		r.pass(15 * time.Second)
		for _, n := range east.nodes {
			n.pauseWithClocks(8 * time.Second)
		}
		r.prices.Override(r.Elapsed(), r.Elapsed()+time.Minute)
		r.askEveryNode(cell, 15*time.Second)
	})
}

// expectConfirmed wants the region to give a price throughout d, each within limit.
func (g *region) expectConfirmed(cell event.Cell, d, limit time.Duration) {
	r := g.run
	for end := r.Elapsed() + d; r.Elapsed() < end; r.pass(30 * ms) {
		n, asked := g.find(g.holders(0)[0]), r.Elapsed()
		got, err := n.Prices.Multiplier(cell)
		r.fail(err)
		n.confirm(got, func(given bool) {
			if took := r.Elapsed() - asked; !given || took > limit {
				r.fail(fmt.Errorf("not priced: after %v, the answer was given: %t", took, given))
			}
		})
	}
}

func TestPricesAreConfirmedWhileTheWitnessAndTheLinkFailInTurn(t *testing.T) {
	const roundTrip = 150 * ms // with some to spare
	restart := func(g *region, _ time.Duration) func() { g.run.thirdSite.restart(); return done }
	scenario(t, 1, calmWithPauses(true), func(r *run, east, _ *region) {
		cells, release := east.holdStill()
		defer release()
		for _, pair := range [][2]func(*region, time.Duration) func(){{killWitness, cutRegions}, {restart, cutRegions}, {cutRegions, killWitness}, {cutRegions, restart}} {
			r.awaitWitness()
			east.expectConfirmed(cells[0], time.Second, roundTrip)
			first := pair[0](east, 0)
			east.expectConfirmed(cells[0], 3*time.Second, roundTrip)
			second := pair[1](east, 0)
			east.expectConfirmed(cells[0], 3*time.Second, roundTrip)
			east.expectConfirmed(cells[0], time.Second, 20*ms) // it is exempt by now
			first()
			second()
		}
	})
}

// Both still give support, but too late to confirm a read.
func TestPricesGoOnWhileTheTwinAndTheWitnessAreOverASecondAway(t *testing.T) {
	for _, oneWay := range []time.Duration{520 * ms, 700 * ms} {
		scenario(t, 1, calmWithPauses(true), func(r *run, east, _ *region) {
			cells, release := east.holdStill()
			defer release()
			r.awaitWitness()
			r.Network.Far = oneWay
			r.pass(timing.Stuck)
			east.expectConfirmed(cells[0], 5*time.Second, 20*ms)
			r.Network.Far = r.shape.far
			r.awaitWitness()
		})
	}
}
