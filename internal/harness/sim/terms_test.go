//go:build !race

package sim

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// expectTermDemanded wants the region to refuse every takeover that names no term, and to say why once its ranges run.
func (g *region) expectTermDemanded() {
	g.run.await(func() error {
		refusal := errors.New("no answer")
		g.order(&shardpb.Order{What: takeOverOrder.What}, func(err error) { refusal = err })
		if g.run.pass(2 * orderTimeout); refusal == nil {
			g.run.fail(errors.New("a takeover without a term was obeyed"))
		} else if !strings.Contains(refusal.Error(), "--after") {
			return refusal
		}
		return nil
	})
}

// resumeBeyond wants the region to give no price until it is resumed, and then only under a later epoch.
func (g *region) resumeBeyond(last board.Publication) {
	if g.expectNothingBefore(last) {
		g.run.fail(errors.New("the region goes on from an old price unasked"))
	}
	g.order(&shardpb.Order{What: &shardpb.Order_ResumePricing{ResumePricing: true}}, func(error) {})
	if !g.expectNothingBefore(last) {
		g.run.fail(errors.New("the region doesn't resume"))
	}
}

// The first region's clocks are an hour ahead.
func TestTwoTakeoversAreInOrderWhateverTheClocksRead(t *testing.T) {
	scenario(t, 3, func(s *shape) { calmRegions(3, 1)(s); s.wildClocks = true }, func(r *run, east, west *region) {
		cells, release := east.holdStill()
		defer release()
		defer cutRegions(east, 0)()
		restoreWest := losePowerEverywhere(west, 0)
		east.restartWithClocksMoved(time.Hour)
		term := east.takeOverAfter(0)
		r.askEveryNode(cells[0], time.Second)
		defer losePowerEverywhere(east, 0)()
		restoreWest()
		west.expectTermDemanded()
		west.takeOverAfter(term)
		r.askEveryNode(cells[0], time.Second)
		east.moveClocks(-time.Hour)
		loseRegion(east, 0)() // as status advises for a log that ran ahead
	})
}

// The west loses the witness just as the east dies. To the east and the witness, that is the death of both regions.
func TestATakeoverByARegionThatSeemsDeadKeepsEpochsInOrder(t *testing.T) {
	witnessScenario(t, func(_ *run, _, west *region) {
		heal := west.loseWitness()
		west.takeOverAndMissTheReturn()
		heal()
	})
}

// The east was isolated, and never heard that it was taken over. It has not been down, so it needs no term.
func TestATakeoverClearsOneThatTheWitnessAllowed(t *testing.T) {
	witnessScenario(t, func(r *run, east, west *region) {
		defer isolate(east, 0)()
		west.expectTakeover()
		before := west.priced(r.clients.cells[0])
		defer losePowerEverywhere(west, 0)()
		r.pass(time.Second)
		east.order(&shardpb.Order{What: takeOverOrder.What, WitnessStopped: true}, func(error) {})
		if east.expectTakeover(); east.priced(r.clients.cells[0]) <= before {
			r.fail(fmt.Errorf("epoch %#x follows %#x", east.priced(r.clients.cells[0]), before))
		}
	})
}

// The region's own clocks say that hardly any time has passed since the snapshot.
func TestARegionOnAnOldSnapshotGivesNoOldEpochThoughItsClocksAreBehind(t *testing.T) {
	scenario(t, 3, calmWithWitness, func(r *run, east, _ *region) {
		cells, release := east.holdStill()
		defer release()
		r.awaitWitness()
		heal := cutRegions(east, 0)
		r.pass(5 * time.Second)
		putBack := east.snapshotInASurge(cells[0])
		r.prices.Abandon(r.Elapsed(), r.Elapsed()+3*time.Minute) // the price can't but jump
		r.pass(5 * time.Second)
		east.resume(resumeOrder) // the copy was made at a clean stop
		r.pass(10 * time.Second)
		last := east.awaitPrice(cells[0])
		putBack()
		east.resumeBeyond(last)

		last = east.awaitPrice(cells[0])
		east.moveClocks(-25 * time.Second)
		putBack()
		if r.thirdSite.restart(); east.expectNothingBefore(last) {
			r.fail(errors.New("the east resumed on the witness's word"))
		}
		heal()
		if got := east.awaitPrice(cells[0]); got.Epoch <= last.Epoch {
			r.fail(fmt.Errorf("old epoch: %#x after %#x", got.Epoch, last.Epoch))
		}
		east.moveClocks(25 * time.Second)
	})
}

// The twin has admitted a life since the copy was made.
func TestAColdCopyThatIsResumedGivesNoOldEpoch(t *testing.T) {
	scenario(t, 2, calmRegions(3, 1), func(r *run, east, _ *region) {
		cells, release := east.holdStill()
		defer release()
		putBack := east.snapshotInASurge(cells[0])
		r.prices.Abandon(r.Elapsed(), r.Elapsed()+2*time.Minute) // the price can't but jump
		r.strike(fault{"power loss", losePowerEverywhere}, east, 3*time.Second)
		r.pass(15 * time.Second)
		last := east.awaitPrice(cells[0])
		defer cutRegions(east, 0)()
		putBack()
		east.resumeBeyond(last)
	})
}

// The price climbs while the zone's home is down. The home then claims all its zones, before it has merged that.
func TestAnAdmissionKeepsThePriceOfAZoneThatWasMoved(t *testing.T) {
	scenario(t, 3, calmRegions(3, 1), func(r *run, _, _ *region) {
		home := r.regions[r.shape.cluster.Home(crowded.Zone())]
		owner := home.twin()
		home.insist(&shardpb.Order{What: &shardpb.Order_HandOver{HandOver: uint64(crowded.Zone())}}, func() {})
		before := owner.awaitPrice(crowded).Epoch.ZoneTerm()
		restoreHome := losePowerEverywhere(home, 0)
		r.crowd(owner, crowded, event.RideRequest)
		r.pass(15 * time.Second)
		r.strike(fault{"power loss", losePowerEverywhere}, owner, 8*time.Second) // so that the home is admitted first
		r.pass(2 * time.Second)
		restoreHome()
		r.askEveryNode(crowded, 15*time.Second)
		if got := owner.awaitPrice(crowded); got.Epoch.ZoneTerm() < before+zone.Term(32) {
			r.fail(fmt.Errorf("the term was %d, and the price is now %+v", before, got))
		}
	})
}

// Each override is of one disk, which knows nothing of the other's. A node with an empty disk is its second voter.
func TestTheTwinPutsTwoOverridesInOrder(t *testing.T) {
	scenario(t, 3, calmRegions(3, 1), func(r *run, east, _ *region) {
		cells, release := east.holdStill()
		r.clients.closing = true
		last := east.awaitPrice(cells[0])
		east.forfeit()
		east.spared = true
		r.prices.Abandon(r.Elapsed(), r.Elapsed()+5*time.Minute)
		first, second, helper := east.nodes[0], east.nodes[1], east.nodes[2]
		for _, sole := range []*server{first, second} {
			for _, n := range east.nodes {
				n.Reboot()
				n.givenUp = n != sole
			}
			sole.start()
			r.await(east.leaderless)
			helper.restore(diskCopy{view: helper.view})
			helper.givenUp = false
			helper.start()
			r.pass(25 * time.Second)
			if priced := east.expectNothingBefore(last); priced != (sole == first) { // the twin has recorded a life that the second lacks
				r.fail(fmt.Errorf("the override of %s gives prices: %t; %v", sole.Name, priced, east.status().GetProblems()))
			} else if priced {
				last = east.awaitPrice(cells[0])
			}
		}
		first.restore(diskCopy{view: first.view})
		first.givenUp = false
		first.start()
		east.spared = false
		release()
		if got := east.awaitPrice(cells[0]); got.Epoch <= last.Epoch {
			r.fail(fmt.Errorf("old epoch: %#x after %#x", got.Epoch, last.Epoch))
		}
	})
}

// Both regions start ahead after the backup, and admit each other. The restore is under right clocks.
func TestARestoreClearsTheEpochsOfClocksThatWereAhead(t *testing.T) {
	for _, by := range []time.Duration{2 * time.Hour, 50 * 365 * 24 * time.Hour} {
		withASurge(t, 1, func(r *run, g *region) {
			var ahead zone.Term
			r.After(time.Second, func() {
				for _, g := range r.regions {
					for _, n := range g.nodes {
						n.Reboot()
					}
					g.restartWithClocksMoved(by)
				}
			})
			r.After(20*time.Second-ms, func() {
				ahead = zone.Term(g.shards()[0].TopTerm)
				for _, g := range r.regions {
					g.restartWithClocksMoved(-by)
				}
			})
			if g.restoreAfter(20*time.Second) == nil || ahead <= zone.TermAt(r.Now()+3600_000) {
				r.fail(fmt.Errorf("there was no restore, or the clocks took the terms only to %d", ahead))
			}
			r.pass(timing.Stuck)
			r.await(r.unhealthy)
			if got := g.awaitPrice(crowded); zone.Term(got.Epoch>>32) <= ahead {
				r.fail(fmt.Errorf("the term was %d, and the restored region gives %+v", ahead, got))
			}
		})
	}
}
