//go:build !race

package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/ownership/witness/witnesspb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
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
		r.Network.Lose = func(msg any) bool { _, word := msg.(*shardpb.Outcome); return word }
		for _, service := range []actor.Service{actor.Log, actor.State, actor.Lease} {
			holder.Stall(service, 3*time.Second)
		}
		holder.expectOnlyPar(cell, due, 3*time.Second)
		r.Network.Lose = nil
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
