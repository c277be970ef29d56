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
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/ownership/witness/witnesspb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/pricing/serve"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// The price stands still, so no read depends on a step in flight.
func TestReadsOfACalmRegionAskNoLeader(t *testing.T) {
	for _, witness := range []bool{false, true} {
		steered(t, calmWithPauses(witness), func(r *run, east *region, cells []event.Cell) {
			if witness {
				r.awaitWitness()
			}
			r.crowd(east, cells[0], event.RideRequest)
			r.pass(12 * time.Second)
			holder := east.holderOf(cells[0])
			r.Network.Lose = func(msg any) bool { _, question := msg.(*leasepb.Question); return question }
			east.leaderOf(0).Stall(actor.Log, 200*ms)
			asked, given := 0, 0
			for range 100 {
				got, err := holder.Prices.Multiplier(cells[0])
				r.fail(err)
				asked++
				holder.confirm(got, func(confirmed bool) {
					if confirmed && got.Surges() {
						given++
					}
				})
				r.pass(ms / 2)
			}
			r.pass(120 * ms)
			if r.Network.Lose = nil; given != asked {
				r.fail(fmt.Errorf("%d surges of %d were given", given, asked))
			}
		})
	}
}

// The holder votes in the log, and wakes with its own replica and its ranges too slow to tell it of the cap.
func TestAVoterThatWasPausedDuringACapGivesNoPriceAboveIt(t *testing.T) {
	steered(t, func(s *shape) { calmRegions(3, 3)(s); s.pauses, s.cluster.Lease = true, 8*time.Second }, func(r *run, east *region, cells []event.Cell) {
		cell := cells[slices.IndexFunc(cells, func(c event.Cell) bool { return east.holderOf(c) != east.leaderOf(0) })]
		r.crowd(east, cell, event.RideRequest)
		r.pass(5 * time.Second)
		r.askEveryNode(cell, 100*ms)
		holder := east.holderOf(cell)
		holder.pauseWithClocks(4 * time.Second)
		east.acknowledge(capOrder(1))
		due := r.Now() + timing.Partial
		r.pass(2500 * ms)
		for _, service := range []actor.Service{actor.Log, actor.State, actor.Lease} {
			holder.Stall(service, 3*time.Second)
		}
		holder.expectOnlyPar(cell, due, 3*time.Second)
	})
}

// The log keeps its leader and its voters, so only the lease's move can show the holder that its confirmation is old.
func TestAHolderThatWakesToProbesAloneGivesNoOldEpoch(t *testing.T) {
	scenario(t, 2, func(s *shape) { calmRegions(7, 32)(s); s.pauses = true }, func(r *run, east, _ *region) {
		cells, release := east.holdStill()
		defer release()
		cell := cells[slices.IndexFunc(cells, func(c event.Cell) bool { return !slices.Contains(east.plan.LogNodes(0), east.holderOf(c).Name) })]
		holder := east.holderOf(cell)
		r.askEveryNode(cell, 100*ms)
		holder.pauseWithClocks(5 * time.Second)
		r.askEveryNode(cell, 4900*ms)
		if east.holders(east.rangeOf(cell))[0] == holder.Name && len(east.holders(east.rangeOf(cell))) == 1 {
			r.fail(errors.New("the lease has not moved"))
		}
		holder.Stall(actor.Lease, time.Second)
		r.askEveryNode(cell, time.Second)
	})
}

// The region's logs are slow to wake, so its own voters' positions are as before the takeover. It can reach the twin, the witness, or both.
func TestARegionThatWakesToProbesAloneGivesNoOldEpoch(t *testing.T) {
	for _, strike := range []func(*region, time.Duration) func(){func(*region, time.Duration) func() { return done }, cutRegions, killWitness} {
		scenario(t, 1, calmWithPauses(true), func(r *run, east, _ *region) {
			cells, release := east.holdStill()
			defer release()
			r.awaitWitness()
			r.askEveryNode(cells[0], 500*ms)
			for _, n := range east.nodes {
				n.pauseWithClocks(8 * time.Second)
			}
			r.prices.Override(r.Elapsed(), r.Elapsed()+time.Minute)
			r.askEveryNode(cells[0], 7900*ms)
			defer strike(east, 0)()
			r.Network.Lose = func(msg any) bool { a, ok := msg.(*witnesspb.Answer); return ok && !a.OnlyZones }
			for _, n := range east.nodes {
				n.Stall(actor.Log, 700*ms)
			}
			r.askEveryNode(cells[0], 600*ms)
			r.Network.Lose = nil
		})
	}
}

// farFromTheCaps gives a script a surging cell in a region of six logs, whose holder asks about the caps by way of two relays.
func farFromTheCaps(t *testing.T, script func(r *run, east *region, cell event.Cell, relays []*server)) {
	steered(t, func(s *shape) {
		calmRegions(18, 18)(s)
		s.cluster.Shards = 6
		s.cluster.Lease = 8 * time.Second
		s.pauses = true
	}, func(r *run, east *region, cells []event.Cell) {
		cell := cells[slices.IndexFunc(cells, func(c event.Cell) bool {
			return len(serve.RelaysOf(east.plan, len(east.plan.Shards), east.holderOf(c).Name)) == 2
		})]
		var relays []*server
		for _, name := range serve.RelaysOf(east.plan, len(east.plan.Shards), east.holderOf(cell).Name) {
			relays = append(relays, east.find(name))
		}
		r.crowd(east, cell, event.RideRequest)
		r.pass(10 * time.Second)
		script(r, east, cell, relays)
	})
}

// expectSurges fails the run unless a node gives each of a second's reads within a beat.
func (n *server) expectSurges(cell event.Cell, while string) {
	r := n.region.run
	for range 20 {
		got, err := n.Prices.Multiplier(cell)
		r.fail(err)
		given := false
		n.confirm(got, func(confirmed bool) { given = confirmed })
		if r.pass(timing.Beat); !given || !got.Surges() {
			r.fail(fmt.Errorf("%s, got %v, and confirmed is %v", while, got.Value, given))
		}
	}
}

// In the end every relay has an answer from before the cap, and no clock in the region shows the pause.
func TestRelaysOfTheCapsHoldUpNoSurgeAndHideNoCap(t *testing.T) {
	farFromTheCaps(t, func(r *run, east *region, cell event.Cell, relays []*server) {
		holder := east.holderOf(cell)
		voter := func(m *world.Machine) bool { return slices.Contains(east.plan.LogNodes(0), m.Name) }
		heal := r.Network.Sever(func(from, to *world.Machine) bool { return from == holder.Machine && voter(to) })
		holder.expectSurges(cell, "with no way to the caps' log")
		heal()
		r.pass(time.Second)
		elsewhereAt := r.Elapsed()
		r.await(func() error { // the holder could read none of that log's events either, so its standby has relieved it
			if holders := east.holders(east.rangeOf(cell)); !slices.Equal(holders, []string{holder.Name}) {
				elsewhereAt = r.Elapsed()
				return fmt.Errorf("the lease stays with %v", holders)
			}
			if r.Elapsed()-elsewhereAt < 2*time.Second {
				return errors.New("the relief may be yet to come")
			}
			return nil
		})
		stallRelaysAndCap(r, east, holder, cell, relays)
	})
}

func TestRelaysOfTheCapsHideNoCap(t *testing.T) {
	farFromTheCaps(t, func(r *run, east *region, cell event.Cell, relays []*server) {
		stallRelaysAndCap(r, east, east.holderOf(cell), cell, relays)
	})
}

func stallRelaysAndCap(r *run, east *region, holder *server, cell event.Cell, relays []*server) {
	for _, relay := range relays {
		relay.Stall(actor.Reads, 1500*ms)
		r.pass(500 * ms)
		holder.expectSurges(cell, "with "+relay.Name+" silent")
		r.pass(500 * ms)
	}

	holder.Stall(actor.State, 9*time.Second)
	east.acknowledge(capOrder(1))
	due := r.Now() + timing.Partial
	for _, n := range east.nodes {
		n.pauseWithClocks(5 * time.Second)
	}
	r.pass(3 * time.Second)
	holder.expectOnlyPar(cell, due, 6*time.Second)
}
