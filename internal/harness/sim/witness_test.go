//go:build !race

package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/sim/world"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
)

func withWitness(s *shape) { s.witness, s.wildClocks, s.cluster.Lease = true, false, 2*time.Second }

// witnessScenario starts once either region would be taken over, and the leases have moved to where the plan wants them.
func witnessScenario(t *testing.T, script func(r *run, east, west *region)) {
	scenario(t, 3, withWitness, func(r *run, east, west *region) {
		r.pass(15 * time.Second)
		r.awaitWitness()
		script(r, east, west)
	})
}

func (r *run) awaitWitness() {
	r.await(func() error { return errors.Join(r.unhealthy(), r.unwitnessed(), r.unpriced(), r.away()) })
}

// priced returns the epoch under which the region prices a cell, or zero.
func (g *region) priced(cell event.Cell) (epoch lease.Epoch) {
	for _, n := range g.present() {
		if n.Running() {
			if got, err := n.Prices.Multiplier(cell); err == nil {
				epoch = got.Epoch
			}
		}
	}
	return epoch
}

// away names a cell that its home doesn't price.
func (r *run) away() error {
	for _, cell := range r.clients.cells {
		if home := r.regions[r.shape.cluster.Home(cell.Zone())]; home.priced(cell) == 0 {
			return fmt.Errorf("not priced: %v, by the %v", cell, home.id)
		}
	}
	return nil
}

// expectTakeover wants every cell priced by g within 10 s.
func (g *region) expectTakeover() {
	r, began := g.run, g.run.Elapsed()
	r.await(func() error {
		for _, cell := range r.clients.cells {
			if g.priced(cell) == 0 {
				return fmt.Errorf("the %v doesn't price %v", g.id, cell)
			}
		}
		return nil
	})
	if took := r.Elapsed() - began; took > 10*time.Second {
		r.fail(fmt.Errorf("the takeover took %v", took))
	}
}

// expectCalm wants every cell priced at home throughout d, and nobody fenced.
func (r *run) expectCalm(d time.Duration) {
	for end := r.Elapsed() + d; r.Elapsed() < end; r.pass(stride) {
		r.fail(r.away())
	}
	if r.Reached["region fenced"] > 0 {
		r.fail(errors.New("a living region was fenced"))
	}
}

func TestASilentRegionIsTakenOverAndGetsItsZonesBack(t *testing.T) {
	const lasts = 12 * time.Second
	witnessScenario(t, func(r *run, east, west *region) {
		suspend := func(g *region, d time.Duration) func() { // and it wakes to hear nobody
			for _, n := range g.present() {
				n.Suspend(d * 2 / 3)
			}
			return isolate(g, d)
		}
		for i, silence := range []func(*region, time.Duration) func(){isolate, losePowerEverywhere, freezeRegion, suspend} {
			g := r.regions[i%2]
			r.strike(fault{"silence", silence}, g, lasts)
			g.twin().expectTakeover()
			r.pass(lasts)
			r.awaitWitness()
		}
	})
}

// The twin's objection to those clocks outlives it, and holds the log back.
func TestASurvivorWithFastClocksTakesOverOnceTheyAreRight(t *testing.T) {
	scenario(t, 1, withWitness, func(r *run, east, west *region) {
		r.pass(15 * time.Second)
		r.awaitWitness()
		for _, n := range east.nodes {
			n.ClockError += 4 * time.Second
		}
		r.pass(10 * time.Second)
		defer isolate(west, 0)()
		r.pass(15 * time.Second)
		for _, n := range east.nodes {
			n.ClockError -= 4 * time.Second
		}
		east.expectTakeover()
	})
}

func TestZonesStayWithTheSurvivorWhileTheirHomeFlaps(t *testing.T) {
	witnessScenario(t, func(r *run, east, west *region) {
		heal := isolate(east, 0)
		west.expectTakeover()
		for range 4 {
			heal()
			r.pass(5 * time.Second)
			heal = isolate(east, 0)
			for range 12 {
				r.pass(stride)
				for _, cell := range r.clients.cells {
					if west.priced(cell) == 0 {
						r.fail(fmt.Errorf("not priced: %v, by the survivor", cell))
					}
				}
			}
		}
		heal()
	})
}

func TestLinkFaultsMoveNothing(t *testing.T) {
	witnessScenario(t, func(r *run, east, _ *region) {
		for _, strike := range []func(*region, time.Duration) func(){cutRegions, cutOneWay, flap, cutFromWitness} {
			heal := strike(east, 0)
			r.expectCalm(12 * time.Second)
			heal()
			r.expectCalm(3 * time.Second)
		}
	})
}

func TestTheWitnessAndTheLinkMayFailInTurn(t *testing.T) {
	witnessScenario(t, func(r *run, east, _ *region) {
		freeze := func(*region, time.Duration) func() { r.thirdSite.Freeze(15 * time.Second); return done }
		restart := func(*region, time.Duration) func() { r.thirdSite.restart(); return done }
		for _, pair := range [][2]func(*region, time.Duration) func(){
			{killWitness, cutRegions}, {freeze, cutRegions}, {restart, cutRegions}, {cutRegions, killWitness}, {cutRegions, restart},
		} {
			first := pair[0](east, 0)
			r.expectCalm(3 * time.Second)
			second := pair[1](east, 0)
			r.expectCalm(12 * time.Second)
			first()
			second()
			r.awaitWitness()
		}
	})
}

// The lease goes back to a node with a new disk, 10 s after its start, just as the witness is missed.
func TestLosingTheWitnessAgesNoPrice(t *testing.T) {
	scenario(t, 1, withWitness, func(r *run, east, _ *region) {
		r.awaitWitness()
		cell, _ := r.border()
		holder := east.find(east.plan.Ranges[r.shape.cluster.RangeOf(cell)].Replicas[0])
		holder.restore(diskCopy{})
		holder.start()
		r.pass(r.Between(8*time.Second, 10*time.Second))
		revive := killWitness(east, 0)
		r.crowd(east, cell, event.RideRequest)
		without := east.oldestPrice(cell, 10*time.Second)
		east.expectPrice(cell, 500)
		revive()
		r.crowd(east, cell, event.DriverAvailable)
		if oldest := max(without, east.oldestPrice(cell, 8*time.Second)); oldest >= 2000 {
			r.fail(fmt.Errorf("a watermark was %d ms old", oldest))
		}
	})
}

// The witness speaks for the twin's zones, and never for a region's disks or for a twin that is silent.
func TestOnlyARegionThatProvesItsDisksResumesOnTheWitnesssWord(t *testing.T) {
	witnessScenario(t, func(r *run, east, west *region) {
		crash := func() {
			for _, n := range east.nodes {
				n.Kill()
			}
			r.pass(5 * time.Second)
			for _, n := range east.nodes {
				n.start()
			}
		}
		expectSilence := func() {
			for end := r.Elapsed() + 15*time.Second; r.Elapsed() < end; r.pass(stride) {
				if slices.ContainsFunc(r.clients.cells, func(c event.Cell) bool { return east.priced(c) != 0 }) {
					r.fail(errors.New("the east prices unadmitted"))
				}
			}
		}
		heal := cutRegions(east, 0)
		r.pass(3 * time.Second)
		crash()
		r.await(r.away)
		restore := losePowerEverywhere(east, 0)
		r.pass(5 * time.Second)
		restore()
		expectSilence()
		heal()
		r.awaitWitness()

		defer losePowerEverywhere(west, 0)()
		crash()
		expectSilence()
	})
}

func TestTheWitnessTellsARegionThatItWasTakenOver(t *testing.T) {
	witnessScenario(t, func(r *run, east, west *region) {
		heal := isolate(east, 0)
		west.expectTakeover()
		defer cutRegions(east, 0)()
		heal()
		r.pass(5 * time.Second)
	})
}

// The east hears only a witness that has never heard of the takeover.
func TestANewWitnessSupportsNobodyUnheard(t *testing.T) {
	witnessScenario(t, func(r *run, east, west *region) {
		heal := isolate(east, 0)
		west.expectTakeover()
		defer isolate(west, 0)()
		r.thirdSite.restart()
		heal()
		r.pass(5 * time.Second)
	})
}

// The west takes over, and at that moment loses the witness, which the east then reaches again.
func TestAFencedRegionGetsNoSupportUntilTheOutcomeIsKnown(t *testing.T) {
	witnessScenario(t, func(r *run, east, west *region) {
		site, fenced := r.thirdSite.Machine, func() bool { return r.Reached["region fenced"] > 0 }
		defer cutRegions(east, 0)()
		defer r.Network.Sever(func(from, to *world.Machine) bool { return to == site && (from.Region == west.id) == fenced() })()
		r.pass(10 * time.Second)
	})
}

// Only one of the east's supporters hears it ask to be exempt, before it loses that one too.
func TestEitherSupporterAloneHoldsOffATakeover(t *testing.T) {
	witnessScenario(t, func(r *run, east, west *region) {
		site := r.thirdSite.Machine
		fromWitness := func(from, to *world.Machine) bool { return from.Region == east.id && to == site }
		for _, order := range [][2]world.Cut{{acrossLink, fromWitness}, {fromWitness, acrossLink}} {
			first := r.Network.Sever(order[0])
			r.pass(5 * time.Second)
			second := r.Network.Sever(order[1])
			r.expectCalm(10 * time.Second)
			first()
			second()
			r.awaitWitness()
		}
	})
}

// A rebuild makes a new pair of logs, and the one being refilled gives no support and doesn't ask the witness.
func TestTheSurvivorGoesOnPricingThroughARebuild(t *testing.T) {
	witnessScenario(t, func(r *run, east, west *region) {
		cell := r.clients.cells[slices.IndexFunc(r.clients.cells, func(c event.Cell) bool { return west.priced(c) != 0 })]
		rebuildNeedlessly(east, 0)
		for pricedAt, end := r.Elapsed(), r.Elapsed()+20*time.Second; r.Elapsed() < end; r.pass(stride) {
			if east.startedOver {
				west.order(&shardpb.Order{What: &shardpb.Order_RebuildTwin{RebuildTwin: true}}, func(error) {})
			}
			if west.priced(cell) != 0 {
				pricedAt = r.Elapsed()
			} else if r.Elapsed()-pricedAt > time.Second {
				r.fail(fmt.Errorf("not priced: %v, by the survivor", cell))
			}
		}
		if !east.startedOver {
			r.fail(errors.New("the east was never rebuilt"))
		}
	})
}

func (g *region) loseWitness() (heal func()) {
	site := g.run.thirdSite.Machine
	return g.run.Network.Sever(func(from, to *world.Machine) bool {
		return (from.Region == g.id) != (to.Region == g.id) && (from == site || to == site)
	})
}

// takeOverAndMissTheReturn kills g's twin, has the operator say so, and starts the twin again behind a cut.
func (g *region) takeOverAndMissTheReturn() {
	r, done := g.run, false
	for _, n := range g.twin().nodes {
		n.Kill()
	}
	for g.insist(takeOverOrder, func() { done = true }); !done; {
		r.pass(time.Second)
	}
	g.expectTakeover()
	r.pass(10 * time.Second)
	heal := cutRegions(g, 0)
	for _, n := range g.twin().nodes {
		n.start()
	}
	r.pass(15 * time.Second)
	heal()
}

// Only the east heard the west ask to be exempt.
func TestATruthfulTakeoverKeepsEpochsInOrder(t *testing.T) {
	witnessScenario(t, func(r *run, _, west *region) {
		heal := west.loseWitness()
		r.pass(5 * time.Second)
		west.takeOverAndMissTheReturn()
		heal()
	})
}

// Only the witness did.
func TestATakeoverLateInACutKeepsEpochsInOrder(t *testing.T) {
	witnessScenario(t, func(r *run, east, west *region) {
		healLink := cutRegions(east, 0)
		r.pass(5 * time.Second)
		heal := west.loseWitness()
		west.takeOverAndMissTheReturn()
		heal()
		healLink()
	})
}

// ORD-105.
func TestARegionThatSendsAndHearsNothingIsTakenOver(t *testing.T) {
	witnessScenario(t, func(r *run, east, west *region) {
		heal := r.Network.Sever(func(from, to *world.Machine) bool { return west.find(to.Name) != nil && west.find(from.Name) == nil })
		east.expectTakeover()
		r.pass(30 * time.Second)
		for _, cell := range r.clients.cells {
			if east.priced(cell) == 0 {
				r.fail(fmt.Errorf("not priced: %v, by the survivor", cell))
			}
		}
		heal()
		r.awaitWitness()
	})
}

// Neither asks for support by then, so only the answer to a check can show that the witness is back.
func TestRegionsThatHeardNobodyPriceAgainOnHearingTheWitness(t *testing.T) {
	witnessScenario(t, func(r *run, east, west *region) {
		defer cutRegions(east, 0)()
		healEast, healWest := east.loseWitness(), west.loseWitness()
		r.pass(10 * time.Second)
		healEast()
		healWest()
		r.pass(10 * time.Second)
		for _, cell := range r.clients.cells {
			if east.priced(cell) == 0 && west.priced(cell) == 0 {
				r.fail(fmt.Errorf("neither region has a price for %v", cell))
			}
		}
	})
}
