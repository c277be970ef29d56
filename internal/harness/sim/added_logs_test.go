//go:build !race

package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/cluster/health"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/state/checkpoint/checkpointpb"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// growable has room for two more logs, and senders that resend half of what they send, to either region.
func growable(s *shape) {
	calmRegions(3, 2)(s)
	s.growth, s.sendEvery, s.resend = 2, 40*ms, 0.5
}

// beginGrowth orders three logs, and returns once both regions' plans have them.
func (r *run) beginGrowth() {
	r.clients.careful = true
	r.growTo(3)
	r.await(func() error {
		if min(len(r.regions[0].plan.Shards), len(r.regions[1].plan.Shards)) < 3 {
			return errors.New("a plan lacks the added logs")
		}
		return nil
	})
}

// useAddedLogs waits until the cluster is healthy, and then until added logs have taken more events and found more duplicates.
func (r *run) useAddedLogs() {
	r.settle()
	for _, what := range []string{"event accepted by an added log", "duplicate found by an added log"} {
		before := r.Reached[what]
		r.await(func() error {
			if r.Reached[what] == before {
				return fmt.Errorf("no %s", what)
			}
			return nil
		})
	}
}

// growthSteps picks out the first message of each step by which log 1 is added.
var growthSteps = []struct {
	name    string
	matches func(msg any) bool
}{
	{"elected", func(msg any) bool { _, ok := msg.(*shardpb.CountQuery); return ok }},
	{"recorded", greetsAs(func(p *shardpb.Pairing) bool { return p.Phase == shardpb.Phase_PHASE_PAIRING && p.TwinIncarnation != 0 })},
	{"admitted", func(msg any) bool {
		r, _ := msg.(*shardpb.Receipt)
		return r.GetGreeting().GetPairing().GetPhase() == shardpb.Phase_PHASE_PAIRING && r.GetGreeting().GetRecovery().GetRecord() != nil
	}},
	{"ready", func(msg any) bool { q, _ := msg.(*shardpb.CountQuery); return q.GetReady() }},
	{"counted in one region", greetsAs(func(p *shardpb.Pairing) bool { return p.Shards == 2 })},
	{"counted in both", greetsAs(func(p *shardpb.Pairing) bool { return p.TwinShards == 2 })},
	{"accepting in one region", greetsAs(func(p *shardpb.Pairing) bool { return p.CountedLife != 0 })},
}

func greetsAs(matches func(*shardpb.Pairing) bool) func(any) bool {
	return func(msg any) bool {
		greets, ok := msg.(interface{ GetGreeting() *shardpb.Greeting })
		return ok && greets.GetGreeting().GetPairing() != nil && matches(greets.GetGreeting().Pairing)
	}
}

// growUntil orders three logs, and returns as soon as a matching message is sent.
func (r *run) growUntil(matches func(msg any) bool) {
	reached := false
	r.Network.Lose = func(msg any) bool {
		reached = reached || matches(msg)
		return false
	}
	r.growTo(3)
	for deadline := r.Elapsed() + timing.Gone; !reached; r.pass(ms) {
		if r.Elapsed() > deadline {
			r.fail(errors.New("the step was not reached"))
		}
	}
}

// atEachStepOfGrowth plays a script from the moment at which each step's message is sent.
func atEachStepOfGrowth(t *testing.T, script func(r *run, g *region)) {
	for seed, step := range growthSteps {
		err := playScenario(t, uint64(seed), growable, func(r *run, _, _ *region) {
			r.growUntil(step.matches)
			script(r, r.regions[seed%2])
			r.useAddedLogs()
		})
		if err != nil {
			t.Errorf("seed %d: %.2000v (at the step %q)", seed, err, step.name)
		}
	}
}

func TestACutDuringGrowthHoldsNoRegionsOwnWatermarkBack(t *testing.T) {
	atEachStepOfGrowth(t, func(r *run, g *region) {
		defer cutRegions(g, 0)()
		for range 20 {
			r.pass(stride)
			for _, n := range r.nodes() {
				if read, ok := r.readCell(n, r.clients.cells[0], r.Now().Second()); ok && r.Now()-read.Watermarks[n.Region] > timing.Overloaded {
					r.fail(fmt.Errorf("%s has the watermarks %v at %d", n.Name, read.Watermarks, r.Now()))
				}
			}
		}
		r.fail(r.unpriced())
	})
}

// unready says which node would fail /readyz for its logs or ranges.
func (r *run) unready() error {
	for _, n := range r.nodes() {
		for _, s := range n.shards() {
			if err := health.Unready(s, n.view.Local, r.Now()); err != nil {
				return fmt.Errorf("%s: %w", n.Name, err)
			}
		}
		if !n.State.Ready() {
			return fmt.Errorf("%s: the ranges are %v", n.Name, n.ranges())
		}
	}
	return nil
}

// mistakenForAnOutage says which region's status has more to complain of than a cut, or which range has lost a watermark.
func (r *run) mistakenForAnOutage() error {
	for _, g := range r.regions {
		status := g.status()
		if status.Verdict == "unavailable" || strings.Contains(fmt.Sprint(status.Problems), "no multipliers") {
			return fmt.Errorf("%v is %s: %v", g.id, status.Verdict, status.Problems)
		}
	}
	for _, n := range r.nodes() {
		for _, c := range n.ranges() {
			if c.State == "serving" && min(c.Watermarks.East, c.Watermarks.West) <= 1 {
				return fmt.Errorf("range %d on %s has the watermarks %v", c.Range, n.Name, c.Watermarks)
			}
		}
	}
	return nil
}

// cutAndCrash crashes some nodes in a cut. A range that then loads has only its checkpoint to go by.
func (r *run) cutAndCrash(nodes ...*server) {
	defer cutRegions(r.regions[0], 0)()
	r.pass(time.Second)
	r.expect(time.Second, r.unready) // a leader may be handing over
	r.pass(5 * time.Second)
	for _, n := range nodes {
		n.Kill()
		r.After(time.Second, n.hold())
	}
	r.pass(8 * time.Second)
	r.expect(time.Second, func() error { return errors.Join(r.unready(), r.mistakenForAnOutage()) })
}

func TestNodesAreReadyInACutThatCatchesALogHalfAdded(t *testing.T) {
	atEachStepOfGrowth(t, func(r *run, _ *region) { r.cutAndCrash(r.regions[0].nodes[1], r.regions[1].nodes[0]) })
}

func TestGrowthGoesOnAfterBothRegionsLosePower(t *testing.T) {
	atEachStepOfGrowth(t, func(r *run, _ *region) {
		for _, n := range r.nodes() {
			n.Reboot()
			r.After(time.Second, n.hold())
		}
		r.pass(2 * time.Second)
	})
}

func TestARegionThatIsLostDuringGrowthIsRebuilt(t *testing.T) {
	atEachStepOfGrowth(t, func(r *run, g *region) {
		r.ledger.LoseRegion(g.id, r.Elapsed())
		g.wipe()
		takeOver(g, 0)
		r.pass(time.Second)
	})
}

// The log is open in both regions and has events waiting, but log 0 doesn't hear that. So no range reads it.
func TestAnAddedLogTakesNothingUntilItIsCounted(t *testing.T) {
	scenario(t, 2, growable, func(r *run, _, _ *region) {
		lost := 0
		r.Network.Lose = func(msg any) bool {
			query, _ := msg.(*shardpb.CountQuery)
			if query.GetReady() {
				lost++
			}
			_, detour := msg.(*shardpb.Detour) // a query within one node is never lost, so the twin must not hear of the count either
			return query.GetReady() || detour || greetsAs(func(p *shardpb.Pairing) bool { return p.Shards > 1 })(msg)
		}
		r.beginGrowth()
		if r.pass(8 * time.Second); lost == 0 {
			r.fail(errors.New("no log was ready to be counted"))
		}
		for _, n := range r.nodes() {
			if n.offer(event.Shard(r.shape.cluster.Shards)) == nil {
				r.fail(fmt.Errorf("lost: %s took an event in a log that the twin isn't known to read", n.Name))
			}
		}
		r.Network.Lose = nil
		r.useAddedLogs()
	})
}

// The planner must find the logs where they are. With six nodes it could found them again elsewhere.
func TestAPlanFromBeforeGrowthFoundsNoLogAgain(t *testing.T) {
	scenario(t, 2, func(s *shape) { growable(s); s.nodes = 6 }, func(r *run, east, _ *region) {
		old := east.plan.Successor()
		r.beginGrowth()
		r.useAddedLogs()
		heal := cutRegions(east, 0)
		r.pass(time.Second)
		old.Version = east.plan.Version + 1
		east.adopt(old)
		for _, n := range east.present() {
			n.Kill()
			n.view = nil
			n.start()
		}
		east.seat = nil
		r.pass(8 * time.Second)
		heal()
		r.useAddedLogs()
	})
}

// Every disk of a region goes back to before the growth, checkpoints and plans included.
func TestDisksFromBeforeGrowthGiveNoWatermarkPastAnAddedLog(t *testing.T) {
	scenario(t, 2, growable, func(r *run, east, _ *region) {
		copies, plans, goBack := east.copyEveryDisk(), east.plans, east.noteCopy()
		r.beginGrowth()
		r.useAddedLogs()
		goBack()
		east.putBack = true
		east.forfeit()
		r.prices.Abandon(r.Elapsed(), r.Elapsed()+abandonLasts)
		east.plan, east.plans, east.seat = plans[len(plans)-1], slices.Clip(plans), nil
		for _, n := range east.present() {
			n.restore(copies[n])
			n.Reboot()
			n.start()
		}
		r.pass(time.Second)
		r.useAddedLogs()
	})
}

func TestABackupFromBeforeGrowthIsRestoredAndGrowsAgain(t *testing.T) {
	scenario(t, 1, growable, func(r *run, east, _ *region) {
		r.After(time.Second, func() { r.growTo(3) })
		if east.restoreAfter(10*time.Second) == nil || r.Reached["event accepted by an added log"] == 0 {
			r.fail(errors.New("no grown cluster was restored"))
		}
		r.pass(2 * time.Second)
		if r.settle(); len(east.plan.Shards) != 1 {
			r.fail(fmt.Errorf("the restored cluster has %d logs", len(east.plan.Shards)))
		}
		r.beginGrowth()
		r.useAddedLogs()
	})
}

// JUDGE-15
func TestSendersOfLogsThatARestoreTookBackAreAnsweredOnceTheTotalIsSetAgain(t *testing.T) {
	scenario(t, 1, func(s *shape) { growable(s); s.cluster.MaxAge = time.Hour }, func(r *run, east, _ *region) {
		r.After(time.Second, func() { r.growTo(3) })
		if east.restoreAfter(5*time.Second) == nil || r.clients.spread != 3 {
			r.fail(errors.New("no growing cluster was restored"))
		}
		r.pass(2 * time.Second)
	})
}

// No other node has the added logs, so that disk's would win them, and no range could go on from there.
func TestADiskFromAfterTheBackupBringsNoAddedLogBack(t *testing.T) {
	trimming := func(s *shape) {
		growable(s)
		s.checkpointEvery, s.tuning.TrimSlack, s.tuning.Log.SegmentBytes = time.Second, 0, 512
	}
	scenario(t, 1, trimming, func(r *run, east, _ *region) {
		r.After(time.Second, func() { r.growTo(3) })
		later := east.restoreAfter(15 * time.Second)
		r.pass(2 * time.Second)
		r.settle()
		east.returnOneOf(later, 0)
		if r.useAddedLogs(); r.Reached["a log from after the backup is moved away"] == 0 {
			r.fail(errors.New("status named no log"))
		}
	})
}

func TestSeedsInWhichLogsAreAdded(t *testing.T) {
	accepted := 0
	for _, seed := range []uint64{FirstGrowingSeed, FirstGrowingSeed + 1, FirstPassiveSeed + FirstGrowingSeed} {
		result := runSeed(t, seed)
		if accepted += result.Reached["event accepted by an added log"]; result.Err != nil {
			t.Errorf("seed %d: %.2000v", seed, result.Err)
		}
	}
	if accepted == 0 {
		t.Error("no added log took an event")
	}
}

// A log starts only with all of its founders.
func TestAnAddedLogOutlivesAFounderThatNeverStartedIt(t *testing.T) {
	scenario(t, 1, func(s *shape) { growable(s); s.nodes, s.replaceAfter = 4, 3*time.Second }, func(r *run, east, _ *region) {
		for r.growTo(3); len(east.plan.Shards) == 1; {
			r.pass(ms)
		}
		founder := east.find(east.plan.Shards[1].Founders[1])
		founder.gone = true
		founder.Kill()
		r.useAddedLogs()
	})
}

func isFirstShipment(msg any) bool {
	shipment, _ := msg.(*shardpb.Shipment)
	return shipment.GetThrough() != 0 && shipment.After == 0
}

func TestRangesKeepTheirWatermarksInACutBeforeAnAddedLogsFirstShipment(t *testing.T) {
	scenario(t, 1, growable, func(r *run, east, _ *region) {
		r.Network.Lose = func(msg any) bool {
			_, detour := msg.(*shardpb.Detour)
			return detour || isFirstShipment(msg)
		}
		r.beginGrowth()
		r.pass(4 * time.Second)
		if !slices.ContainsFunc(east.shards(), func(s *apiv1.ShardStatus) bool { return s.Pairing == "paired" && s.TwinClosedMs == 0 }) {
			r.fail(fmt.Errorf("no open log lacks its twin's first entry: %v", east.shards()))
		}
		r.cutAndCrash(east.find(east.plan.Ranges[0].Replicas[0]))
		r.Network.Lose = nil
		r.useAddedLogs()
	})
}

// As TestRangesKeepTheirWatermarksInACutBeforeAnAddedLogsFirstShipment, but both regions lose power, so the added twins can't exchange.
func TestRangesKeepTheirWatermarksInAPowerCutBeforeAnAddedLogsFirstShipment(t *testing.T) {
	scenario(t, 3, growable, func(r *run, east, _ *region) {
		r.Network.Lose = func(msg any) bool {
			_, detour := msg.(*shardpb.Detour)
			return detour || isFirstShipment(msg)
		}
		r.beginGrowth()
		r.pass(4 * time.Second)
		for _, n := range r.nodes() {
			n.Reboot()
			r.After(time.Second, n.hold())
		}
		r.pass(4 * time.Second)
		heal := cutRegions(east, 0)
		r.pass(6 * time.Second)
		crashed := east.find(east.plan.Ranges[0].Replicas[0])
		crashed.Kill()
		r.After(time.Second, crashed.hold())
		r.pass(8 * time.Second)
		for _, n := range r.nodes() {
			for _, c := range n.ranges() {
				if c.State == "serving" && min(c.Watermarks.East, c.Watermarks.West) <= 1 {
					r.fail(fmt.Errorf("range %d on %s has the watermarks %v", c.Range, n.Name, c.Watermarks))
				}
			}
		}
		heal()
		r.Network.Lose = nil
		r.useAddedLogs()
	})
}

func TestNoWatermarkGoesBackAsLogsAreAdded(t *testing.T) {
	scenario(t, 2, growable, func(r *run, _, _ *region) {
		r.Network.Lose = isFirstShipment
		r.growTo(3)
		last := map[*server]event.Millis{}
		for step := range 800 {
			if step == 400 { // no log is counted until then
				r.Network.Lose = nil
			}
			r.pass(20 * ms)
			for _, n := range r.nodes() {
				if read, ok := r.readCell(n, r.clients.cells[0], r.Now().Second()); ok && read.Watermarks.Least() < last[n] {
					r.fail(fmt.Errorf("%s had the watermark %d, and has %v", n.Name, last[n], read.Watermarks))
				} else if ok {
					last[n] = read.Watermarks.Least()
				}
			}
		}
		r.useAddedLogs()
	})
}

// The west's added log has recorded the east's life, and neither has opened. The east's disks then go back to before that life asked to be recorded.
func TestAnAddedLogThatIsRefusedWhilePairingPairsAgain(t *testing.T) {
	scenario(t, 1, growable, func(r *run, east, _ *region) {
		loseWhilePairing := func(matches func(*shardpb.Greeting) bool) {
			r.Network.Lose = func(msg any) bool {
				_, detour := msg.(*shardpb.Detour)
				greets, ok := msg.(interface{ GetGreeting() *shardpb.Greeting })
				return detour || ok && greets.GetGreeting().GetPairing().GetPhase() == shardpb.Phase_PHASE_PAIRING && matches(greets.GetGreeting())
			}
		}
		loseWhilePairing(func(g *shardpb.Greeting) bool { return g != nil })
		r.beginGrowth()
		r.pass(3 * time.Second)
		copies := east.copyEveryDisk()
		goBack := east.noteCopy()
		isEasts := func(life uint64) bool {
			return slices.ContainsFunc(east.shards(), func(s *apiv1.ShardStatus) bool { return s.Life == fmt.Sprintf("%016x", life) })
		}
		recorded := false
		loseWhilePairing(func(g *shardpb.Greeting) bool {
			recorded = recorded || g.GetRecovery().GetRecord() != nil
			return g.GetRecovery().GetRequest() != nil && !isEasts(g.Recovery.Life)
		})
		if r.pass(3 * time.Second); !recorded {
			r.fail(errors.New("the west has recorded no life"))
		}
		goBack()
		east.putBack = true
		east.forfeit()
		r.prices.Abandon(r.Elapsed(), r.Elapsed()+abandonLasts)
		for _, n := range east.present() {
			n.restore(copies[n])
			n.Reboot()
			n.start()
		}
		r.Network.Lose = nil
		r.pass(time.Second)
		r.useAddedLogs()
	})
}

// JUDGE-13. The east's order to start over reaches no log. The west is then refused, and added logs wait for its rebuild.
func TestARegionIsRebuiltFromATwinWhoseOrderToStartOverWasLost(t *testing.T) {
	scenario(t, 1, growable, func(r *run, east, west *region) {
		west.spared = true
		r.Network.Lose = func(msg any) bool {
			_, detour := msg.(*shardpb.Detour)
			m, greets := msg.(interface{ GetGreeting() *shardpb.Greeting })
			return detour || greets && m.GetGreeting().GetPairing().GetPhase() == shardpb.Phase_PHASE_PAIRING
		}
		r.beginGrowth()
		survivor := west.leader()
		survivor.Kill()
		r.pass(3 * time.Second)
		startOthers := survivor.goOnAlone()
		survivor.start()
		r.pass(8 * time.Second)
		startEmpty(slices.DeleteFunc(west.present(), func(n *server) bool { return n == survivor }))
		startOthers()
		r.Network.Lose = nil
		east.established = false // as startOver leaves it
		west.spared = false
	})
}

// LOG-52. The later disk's checkpoints have positions in the added logs, and one that is made without those logs must replace them.
func TestARebuildEndsThoughALaterDiskHasCheckpointsOfAddedLogs(t *testing.T) {
	scenario(t, 3, func(s *shape) {
		growable(s)
		trimmedLogs(3)(s)
	}, func(r *run, east, west *region) {
		r.pass(5 * time.Second)
		r.After(time.Second, func() { r.growTo(3) })
		later := east.restoreAfter(10 * time.Second)
		west.spared = true
		r.pass(5 * time.Second)
		n := east.nodes[0]
		east.bad = n
		n.restore(later[n])
		n.start()
		r.pass(time.Second)
		// At first the west hears of checkpoints only from nodes that have the later disk's.
		r.Network.Lose = func(msg any) bool {
			answer, offers := msg.(*checkpointpb.Offers)
			return offers && !slices.ContainsFunc(answer.Offers, func(o *checkpointpb.Offers_Offer) bool { return len(o.Manifest.Positions) == 3 })
		}
		west.spared = false
		r.pass(15 * time.Second)
		r.Network.Lose = nil
		r.pass(45 * time.Second)
		if west.status().Shards[0].Pairing == "rebuilding" {
			r.fail(errors.New("the west is still being refilled"))
		}
	})
}
