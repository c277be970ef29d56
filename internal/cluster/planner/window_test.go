package planner

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
)

// onOneDisk returns the ranges whose checkpoint only one running machine has.
func (w *region) onOneDisk() (ranges []int) {
	for i := range w.plan.Ranges {
		disks := 0
		for _, m := range w.machines {
			if c := m.copies[i]; c != nil && !m.dead && w.now >= c.storedAt {
				disks++
			}
		}
		if disks == 1 {
			ranges = append(ranges, i)
		}
	}
	return ranges
}

func (w *region) setDomain(domain string, dead bool) {
	for _, m := range w.machines {
		if m.Domain == domain {
			m.dead = dead
		}
	}
}

func (w *region) setLag(behind time.Duration) {
	for _, m := range w.machines {
		m.behind = behind
	}
}

// mostMoves runs until nothing is due, and returns the most moves that were under way at once.
func (w *region) mostMoves(limit time.Duration) (most int) {
	w.t.Helper()
	start := w.now
	for w.step(); !w.settled; w.step() {
		if most = max(most, len(Moves(w.plan))); w.now-start > limit {
			w.t.Fatalf("not settled after %v: %q", limit, Moves(w.plan))
		}
	}
	return most
}

func (w *region) wantSpread(domains int) {
	w.t.Helper()
	check := func(names []string) {
		seen := map[string]bool{}
		for _, name := range names {
			if !w.alive(name) {
				w.t.Fatalf("%v names the dead %s", names, name)
			}
			seen[w.machines[name].Domain] = true
		}
		if len(seen) != domains {
			w.t.Fatalf("%v lie in %v", names, seen)
		}
	}
	for i := range w.plan.Ranges {
		check(w.plan.Holders(event.Range(i)))
	}
	for _, s := range w.plan.Shards {
		check(s.Nodes)
	}
}

// With ten nodes the lost domain is more than a third.
func TestALostDomainIsReplacedAndReturnsAFewMovesAtATime(t *testing.T) {
	for _, nodes := range []int{9, 10, 48} {
		w := newRegion(t, nodes, 4, 128, racks(3))
		w.setDomain("rack1", true)
		w.run(DefaultReplaceAfter)
		w.step()
		began := w.now
		replacing := w.mostMoves(3 * time.Minute)
		t.Logf("%d nodes: replaced in %v, with %d moves at once", nodes, w.now-began, replacing)
		w.wantSpread(2)
		w.setDomain("rack1", false)
		began = w.now
		returning := w.mostMoves(3 * time.Minute)
		t.Logf("%d nodes: back in %v, with %d moves at once", nodes, w.now-began, returning)
		w.wantSpread(3)
		if max(replacing, returning) > w.cfg.Ranges/2 {
			t.Errorf("%d nodes: %d moves at once to replace the domain, and %d at its return", nodes, replacing, returning)
		}
	}
}

func TestMovesThatAreSlowDoNotWidenTheWindow(t *testing.T) {
	w := newRegion(t, 9, 4, 64, racks(3))
	w.copyTime = 5 * time.Second
	w.setDomain("rack1", true)
	w.run(DefaultReplaceAfter + time.Second)
	if most := w.mostMoves(10 * time.Minute); float64(most) > 2*leastWindow*float64(w.cfg.Ranges) { // the logs' moves are quick, and widen it once
		t.Errorf("%d moves at once", most)
	}
}

func TestLagDefersMovesButNotForEver(t *testing.T) {
	w := newRegion(t, 9, 4, 128, racks(3))
	w.setDomain("rack1", true)
	w.setLag(time.Second)
	before := w.plan
	if w.run(DefaultReplaceAfter + longestDeferral - time.Second); w.copied > 0 || w.settled || !slices.EqualFunc(before.Shards, w.plan.Shards, plan.Shard.Equal) {
		t.Fatalf("under lag: %d copies, settled %t, logs %v", w.copied, w.settled, w.plan.Shards)
	}
	if most := w.mostMoves(30 * time.Minute); float64(most) > leastWindow*float64(w.cfg.Ranges) {
		t.Errorf("%d moves at once", most)
	}
	w.wantSpread(2)
}

func TestNothingIsBalancedWhileARangeLags(t *testing.T) {
	w := newRegion(t, 8, 4, 128)
	w.setLag(time.Second)
	w.run(time.Second)
	w.rates[7] = 50_000
	before := w.plan
	if w.run(longestDeferral - time.Second); w.plan != before {
		t.Fatalf("under lag: %q", Moves(w.plan))
	}
	w.setLag(0)
	if w.run(5 * time.Second); w.copied == 0 {
		t.Fatal("nothing moved once the lag was over")
	}
}

// Adding nodes is the cure for lag that lasts.
func TestAnAddedNodeGetsItsShareUnderLag(t *testing.T) {
	w := newRegion(t, 3, 4, 128)
	w.setLag(time.Second)
	w.run(5 * time.Second)
	w.add(1)
	w.setLag(time.Second)
	if most := w.mostMoves(time.Minute); float64(most) > leastWindow*float64(w.cfg.Ranges)+float64(w.cfg.Shards) { // a log that is copied stays listed a while
		t.Errorf("%d moves at once", most)
	}
	w.wantEven(12)
}

func TestWhatIsOnOneDiskIsCopiedWhateverLags(t *testing.T) {
	w := newRegion(t, 9, 4, 128, racks(3))
	w.setDomain("rack1", true)
	w.machines[name(2)].dead = true
	w.setLag(time.Second)
	if len(w.onOneDisk()) == 0 {
		t.Fatal("no range is on one disk")
	}
	if w.run(DefaultReplaceAfter + 5*time.Second); len(w.onOneDisk()) > 0 {
		t.Fatalf("the ranges %v are on one disk", w.onOneDisk())
	}
}

// busiestWithout returns the most work that a machine has, against the mean of all, once the standbys have taken over from a domain.
func (w *region) busiestWithout(domain string) float64 {
	work := map[string]float64{}
	var events, all float64
	for i, g := range w.plan.Ranges {
		events += replicas * w.rates[i]
		work[g.Replicas[0]] += w.rates[i]
		work[g.Replicas[1]] += w.rates[i]
		reader := g.Replicas[0]
		if w.machines[reader].Domain == domain {
			reader = g.Replicas[1]
		}
		work[reader] += eventsPerRead * w.readRates[i]
	}
	for _, s := range w.plan.Shards {
		for _, name := range s.Nodes {
			work[name] += logShare(len(w.machines)) * events / float64(len(s.Nodes)*len(w.plan.Shards))
		}
	}
	maps.DeleteFunc(work, func(name string, _ float64) bool { return w.machines[name].Domain == domain })
	for _, share := range work {
		all += share
	}
	return slices.Max(slices.Collect(maps.Values(work))) / (all / float64(len(work)))
}

// The six nodes without a log once had most of the replicas, and so most of the reads.
func TestSurvivorsHaveRoomForALostDomainsReads(t *testing.T) {
	w := newRegion(t, 48, 14, 128, racks(3))
	for i := range w.rates {
		w.rates[i] = 4000
		w.readRates[i] = 1600
	}
	w.run(time.Minute)
	w.settle(time.Minute)
	for _, domain := range []string{"rack0", "rack1", "rack2"} {
		busiest := w.busiestWithout(domain)
		if t.Logf("without %s, the busiest has %.2f times the mean", domain, busiest); busiest > 1.6 {
			t.Error("that is too much")
		}
	}
}

func TestANodeWithManyStreamsHasFewerRanges(t *testing.T) {
	w := newRegion(t, 6, 4, 128)
	for i := range w.rates {
		w.rates[i] = 4000
	}
	w.run(30 * time.Second)
	before := w.shares()[name(5)]
	w.machines[name(5)].streams = 150
	if w.run(30 * time.Second); w.shares()[name(5)] > before*2/3 {
		t.Fatalf("it had %d replicas, and the shares are now %v", before, w.shares())
	}
}

func TestReplacingADeadDomainMovesNoLeader(t *testing.T) {
	w := newRegion(t, 48, 14, 128, racks(3))
	leaders := func() (names []string) {
		for _, voters := range w.voters {
			names = append(names, voters[0])
		}
		return names
	}
	w.setDomain("rack1", true)
	w.run(DefaultReplaceAfter / 2)
	elected := leaders()
	w.run(3 * DefaultReplaceAfter)
	for shard, voters := range w.voters {
		if slices.ContainsFunc(voters, func(name string) bool { return !w.alive(name) }) {
			t.Fatalf("shard %d still has the voters %v", shard, voters)
		}
	}
	if now := leaders(); !slices.Equal(now, elected) {
		t.Fatalf("the leaders were %v, and are %v", elected, now)
	}
}

func TestBusyFoundersFeedFewOfManyNewNodesAndAreNotTakenToBeSlow(t *testing.T) {
	w := newRegion(t, 3, 4, 128)
	w.settle(time.Minute)
	founders := slices.Collect(maps.Values(w.machines))
	for _, m := range founders {
		m.busy = 0.8
		m.runDelay = 2 * Stalling
	}
	w.add(45)
	for len(Moves(w.plan)) == 0 {
		w.step()
	}
	if moves := Moves(w.plan); len(moves) > 1 || w.onProbation() > 0 {
		t.Errorf("%d moves began at once, and %d nodes are on probation", len(moves), w.onProbation())
	}
	for _, m := range founders {
		m.runDelay = 0
	}
	w.settle(3 * time.Minute)
}

func TestTheFirstOfManyNewNodesOpensNoWideWindow(t *testing.T) {
	w := newRegion(t, 3, 4, 128)
	w.settle(time.Minute)
	for _, m := range w.machines {
		m.busy = 0.8
	}
	w.add(1)
	w.run(time.Second)
	w.add(44)
	for len(Moves(w.plan)) == 0 {
		w.step()
	}
	if moves := Moves(w.plan); len(moves) > 1 {
		t.Errorf("%d moves began at once", len(moves))
	}
	w.settle(10 * time.Minute)
}

// The window once opened wholly, and the founders were marked, as soon as a quarter of the nodes had a lease.
func TestBusyFoundersAreSparedUntilTheRegionHasSettled(t *testing.T) {
	for _, joining := range []int{6, 45} {
		w := newRegion(t, 3, 4, 128)
		for _, m := range w.machines {
			m.busy = 0.5
		}
		w.machines[name(2)].busy = 0.9
		w.machines[name(1)].runDelay = 2 * Stalling
		w.add(joining)
		for w.step(); !w.settled; w.step() {
			if moves := len(Moves(w.plan)); float64(moves) > 2*leastWindow*float64(w.cfg.Ranges) || w.onProbation() > 0 || w.now > time.Hour {
				t.Fatalf("%d joined: at %v there are %d moves, and %d nodes on probation", joining, w.now, moves, w.onProbation())
			}
		}
		if w.run(2 * time.Second); w.slowness(name(1)) != plan.Stalls {
			t.Errorf("%d joined: a founder that still stalls is not marked", joining)
		}
	}
}

func TestIdleFoundersFeedAllNewNodesAtOnceAndASlowNewNodeIsMarked(t *testing.T) {
	w := newRegion(t, 3, 4, 128)
	w.add(45)
	w.machines[name(20)].runDelay = 2 * Stalling
	if most := w.mostMoves(time.Minute); most < w.cfg.Ranges*3/4 || w.slowness(name(20)) != plan.Stalls {
		t.Errorf("%d moves at once, and the slow node's mark is %q", most, w.slowness(name(20)))
	}
}

func TestBusyFoundersTradeNoLeasesAmongThemselves(t *testing.T) {
	w := newRegion(t, 3, 4, 128)
	for i := range w.rates {
		w.rates[i] = 1000 + 13_000/float64(1+i)
	}
	w.noise = 0.2
	w.run(time.Minute)
	for _, m := range w.machines {
		m.busy = 0.9
	}
	before := w.plan
	w.add(45)
	w.run(joinGrace)
	if !slices.EqualFunc(before.Ranges, w.plan.Ranges, plan.Range.Equal) {
		t.Errorf("ranges changed while nodes were still joining: %q", Moves(w.plan))
	}
}
