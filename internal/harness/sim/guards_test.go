//go:build !race

package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/guard"
	"github.com/twinsurge/twinsurge/internal/log/shard"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

// guarded returns an order as it is given against the region's present status.
func (g *region) guarded(order *shardpb.Order) *shardpb.Order {
	seen, err := guard.Parse(g.status().GetGuard())
	g.run.fail(err)
	seen.ReadMs = int64(g.run.Now()) // the simulated status has no date
	order = proto.CloneOf(order)
	order.Guard = guard.Renew(order.Guard, seen, guard.Lasts)
	return order
}

// tryOrder gives an order once.
func (g *region) tryOrder(order *shardpb.Order) error {
	var outcome error
	answered := false
	for ; !answered; g.run.pass(2 * orderTimeout) { // the node that is picked may be dead
		g.order(order, func(err error) { outcome, answered = err, true })
	}
	return outcome
}

func (g *region) expectRefusal(order *shardpb.Order, reason refusal.Reason) {
	if err := g.tryOrder(order); err == nil || refusal.ReasonOf(err) != reason {
		g.run.fail(fmt.Errorf("the order got %v, and not %s", err, reason))
	}
}

func (r *run) expectOneOwner(d time.Duration) {
	for end := r.Elapsed() + d; r.Elapsed() < end; r.pass(stride) {
		for _, cell := range r.clients.cells {
			if r.regions[0].priced(cell) != 0 && r.regions[1].priced(cell) != 0 {
				r.fail(fmt.Errorf("both regions price %v", cell))
			}
		}
	}
}

func TestATakeoverIsNotRepeatedOnceTheTwinHasItsZonesBack(t *testing.T) {
	scenario(t, 1, calmRegions(3, 1), func(r *run, east, west *region) {
		restore := losePowerEverywhere(west, 0)
		r.pass(3 * time.Second)
		order := east.guarded(takeOverOrder)
		r.pass(time.Second)
		neverBegun := east.guarded(takeOverOrder)
		r.fail(east.tryOrder(order))
		r.fail(east.tryOrder(order))
		restore()
		r.await(r.unhealthy)
		r.await(func() error {
			return east.tryOrder(&shardpb.Order{What: &shardpb.Order_HandOver{HandOver: uint64(zone.AllOf(west.id))}})
		})
		defer cutRegions(east, 0)()
		east.expectRefusal(east.guarded(neverBegun), refusal.Conflict) // a retry, with new clocks
		r.fail(east.tryOrder(east.guarded(order)))
		r.expectOneOwner(time.Second)
	})
}

func TestAnOrderThatNoLogHasBegunExpires(t *testing.T) {
	scenario(t, 1, calmRegions(3, 1), func(r *run, east, _ *region) {
		defer cutRegions(east, 0)()
		order := east.guarded(takeOverOrder)
		r.pass(guard.Lasts)
		east.expectRefusal(order, refusal.TooOld)
		r.expectOneOwner(time.Second)
	})
}

func TestATakeoverThatWaitsForTheClocksExpires(t *testing.T) {
	afterALongOutage(t, func(r *run, east *region, restoreWest func()) {
		if r.pass(5 * time.Second); east.tryOrder(east.guarded(takeOverOrder)) == nil {
			r.fail(errors.New("the takeover didn't wait"))
		}
		r.pass(guard.Lasts)
		before := east.status().Shards[0].TopTerm
		r.crowd(east, crowded, 0)
		if r.pass(10 * time.Second); east.status().Shards[0].TopTerm != before {
			r.fail(errors.New("the takeover was obeyed after it had expired"))
		}
		restoreWest()
	})
}

func TestAResumeOpensNoLaterLife(t *testing.T) {
	scenario(t, 1, calmRegions(3, 1), func(r *run, east, _ *region) {
		defer cutRegions(east, 0)()
		restart := func() {
			losePowerEverywhere(east, 0)()
			r.pass(15 * time.Second)
		}
		restart()
		order := east.guarded(latestDisksOrder)
		restart()
		if east.tryOrder(east.guarded(order)) == nil || !east.status().Dormant {
			r.fail(errors.New("the later life was resumed"))
		}
	})
}

func TestAResumedRegionGivesNoPriceThatTheWitnessMayGiveAway(t *testing.T) {
	witnessScenario(t, func(r *run, east, west *region) {
		defer cutRegions(east, 0)()
		defer isolate(east, 0)()
		reconnectWest := isolate(west, 0)
		for _, g := range r.regions {
			losePowerEverywhere(g, 0)()
		}
		for _, g := range r.regions {
			r.await(func() error { return g.tryOrder(resumeOrder) })
		}
		reconnectWest()
		r.expectOneOwner(15 * time.Second)
	})
}

func TestWithAWitnessAMistakenTakeoverIsRefused(t *testing.T) {
	witnessScenario(t, func(r *run, east, west *region) {
		unsworn := &shardpb.Order{What: takeOverOrder.What}
		heal := cutRegions(east, 0)
		r.pass(6 * time.Second)
		if east.tryOrder(unsworn) == nil {
			r.fail(errors.New("the east took over from a living west"))
		}
		r.expectCalm(time.Second)
		heal()
		r.awaitWitness()
		defer losePowerEverywhere(west, 0)()
		r.await(func() error { return east.tryOrder(unsworn) })
	})
}

func TestAnAbandonIsForOneWaitOnly(t *testing.T) {
	scenario(t, 1, calmRegions(3, 1), func(r *run, east, _ *region) {
		east.unattended = true
		lost := east.nodes[2]
		waits := func() error {
			if len(east.status().Shards[0].WaitingFor) == 0 {
				return errors.New("the log waits for nobody")
			}
			return nil
		}
		incident := func() (end func()) {
			end = lost.hold()
			losePowerEverywhere(east, 0)()
			r.pass(5 * time.Second)
			r.await(waits)
			return end
		}
		end := incident()
		order := east.guarded(&shardpb.Order{What: &shardpb.Order_Abandon{Abandon: &shardpb.Abandonment{Names: []string{lost.Name}}}})
		end()
		r.await(east.leaderless)
		defer incident()()
		east.expectRefusal(east.guarded(order), refusal.Conflict)
		r.pass(10 * time.Second)
		r.fail(waits())
	})
}

// The log that has no leader may refuse the takeover once it has one.
func TestNoLogTakesOverUntilAllAreReady(t *testing.T) {
	scenario(t, 1, func(s *shape) { calmRegions(6, 6)(s); s.cluster.Shards = 2 }, func(r *run, east, west *region) {
		r.pass(30 * time.Second)
		defer losePowerEverywhere(west, 0)()
		for _, name := range east.plan.Shards[1].Nodes {
			if !slices.Contains(east.plan.Shards[0].Nodes[:2], name) {
				defer east.find(name).hold()()
				east.find(name).Kill()
			}
		}
		r.pass(5 * time.Second)
		if err := east.tryOrder(takeOverOrder); err == nil || east.status().Shards[0].KeepsTwinZones {
			r.fail(fmt.Errorf("the takeover ended with %v, and log 0 has obeyed it", err))
		}
	})
}

// Log 1 answers the order for some seconds before it finds that a voter will never record it.
func TestNoLogTakesOverWhileAnotherAwaitsAVoter(t *testing.T) {
	scenario(t, 1, func(s *shape) { calmRegions(6, 6)(s); s.cluster.Shards = 2 }, func(r *run, east, west *region) {
		r.pass(30 * time.Second)
		defer losePowerEverywhere(west, 0)()
		if outcome := east.takeOverAsAVoterDies(0); outcome == nil || east.status().Shards[0].KeepsTwinZones {
			r.fail(fmt.Errorf("the takeover ended with %v, and log 0 has obeyed it", outcome))
		}
	})
}

// Its marks prove that it is exempt, but not that it still has its zones.
func TestNoOrderToARegionThatHasCrashedGoesPastTheWitness(t *testing.T) {
	for _, order := range []*shardpb.Order{resumeOrder, {What: takeOverOrder.What, AfterTerm: new(uint32)}} {
		scenario(t, 1, calmWithWitness, func(r *run, east, west *region) {
			r.pass(15 * time.Second)
			r.awaitWitness()
			west.recordMove(zone.AllOf(west.id), false)
			r.pass(5 * time.Second)
			defer cutRegions(east, 0)()
			r.pass(6 * time.Second)
			var releases []func()
			for _, n := range east.nodes {
				releases = append(releases, n.hold())
				n.Kill()
			}
			r.fail(west.tryOrder(takeOverOrder))
			defer isolate(east, 0)()
			for _, release := range releases {
				release()
			}
			r.pass(8 * time.Second)
			_ = east.tryOrder(order) // it may be refused
			r.expectOneOwner(3 * time.Second)
		})
	}
}

func TestAVoterThatDiesDuringATakeoverLeavesNoLogOut(t *testing.T) {
	scenario(t, 1, func(s *shape) { calmRegions(6, 6)(s); s.cluster.Shards = 2 }, func(r *run, east, west *region) {
		r.pass(30 * time.Second)
		defer losePowerEverywhere(west, 0)()
		if outcome := east.takeOverAsAVoterDies(400 * ms); outcome != nil {
			r.fail(fmt.Errorf("the takeover ended with %v", outcome))
		}
	})
}

// takeOverAsAVoterDies restarts a region whose twin is dead, and kills a voter of log 1 so long into a takeover.
func (g *region) takeOverAsAVoterDies(after time.Duration) (outcome error) {
	r := g.run
	losePowerEverywhere(g, 0)()
	r.pass(20 * time.Second)
	voter, n := g.find(g.plan.Shards[1].Nodes[2]), g.leaderOf(0)
	defer voter.hold()()
	r.After(after, voter.Kill)
	g.toldToTakeOver = true
	n.Post(n.addr(actor.Orders, 0), &shard.Command{Order: g.guarded(takeOverOrder), Timeout: 4 * orderTimeout, Done: func(err error) { outcome = err }})
	r.pass(5 * orderTimeout)
	return outcome
}

// The order reaches log 0 alone, as if the node that gave it had died. Then that log's leader dies too.
func TestATakeoverThatOneLogHasBegunIsFinishedUnasked(t *testing.T) {
	scenario(t, 2, func(s *shape) { calmRegions(3, 6)(s); s.cluster.Shards = 3 }, func(r *run, east, west *region) {
		r.pass(10 * time.Second)
		defer losePowerEverywhere(west, 0)()
		r.pass(5 * time.Second)
		east.toldToTakeOver = true
		n := east.leaderOf(0)
		n.Post(n.addr(actor.Log, 0), east.guarded(takeOverOrder))
		r.pass(400 * ms)
		n.Kill()
		n.start()
		r.pass(15 * time.Second)
		for _, s := range east.status().GetShards() {
			if !s.KeepsTwinZones {
				r.fail(fmt.Errorf("log %d has not taken over", s.Shard))
			}
		}
	})
}

func TestARegionWhoseDisksAllHangIsTakenOver(t *testing.T) {
	witnessScenario(t, func(r *run, east, west *region) {
		for _, n := range west.nodes {
			n.Disk.Latency = 24 * time.Hour
		}
		r.pass(10 * time.Second)
		for _, cell := range r.clients.cells {
			if east.priced(cell) == 0 {
				r.fail(fmt.Errorf("the east has no price for %v", cell))
			}
		}
		for _, n := range west.nodes {
			n.Disk.Latency = r.shape.disk
		}
		losePowerEverywhere(west, 0)()
	})
}

func TestALateRepeatOfATakeoverGetsTheFirstAnswer(t *testing.T) {
	scenario(t, 1, calmRegions(3, 6), func(r *run, east, west *region) {
		restart := losePowerEverywhere(west, 0)
		r.pass(5 * time.Second)
		east.toldToTakeOver = true
		order := east.guarded(takeOverOrder)
		give := func() uint32 {
			command, n := &shard.Command{Order: proto.CloneOf(order), Timeout: orderTimeout, Done: r.fail}, east.leaderOf(0)
			n.Post(n.addr(actor.Orders, 0), command)
			r.pass(2 * orderTimeout)
			return command.Term
		}
		first := give()
		restart()
		r.await(r.unhealthy)
		east.recordMove(zone.AllOf(west.id), false)
		losePowerEverywhere(east, 0)()
		r.pass(guard.Lasts)
		if again := give(); again != first || east.status().GetShards()[0].KeepsTwinZones {
			r.fail(fmt.Errorf("the takeover gave term %d, and its repeat %d", first, again))
		}
	})
}

// After the crash the twin may have taken over, which only a new order can rule out.
func TestAnOrderThatWasAnsweredDoesNotOpenARegionThatHasCrashedSince(t *testing.T) {
	for name, what := range map[string]*shardpb.Order{
		"takeover": {What: takeOverOrder.What, AfterTerm: new(uint32(1))},
		"resume":   {What: &shardpb.Order_ResumePricing{ResumePricing: true}},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 1, func(s *shape) { calmRegions(3, 6)(s); s.cluster.Shards = 2 }, func(r *run, east, west *region) {
				crash := func() {
					for _, n := range east.nodes {
						n.Kill()
						n.start()
					}
					r.pass(4 * time.Second)
				}
				r.pass(10 * time.Second)
				defer losePowerEverywhere(west, 0)()
				east.toldToTakeOver = true
				crash()
				order := east.guarded(what)
				r.fail(east.tryOrder(proto.CloneOf(order)))
				crash()
				r.fail(east.tryOrder(order))
				r.pass(4 * time.Second)
				for _, s := range east.status().GetShards() {
					if !s.PricingMuted {
						r.fail(fmt.Errorf("log %d prices again", s.Shard))
					}
				}
			})
		})
	}
}
