package planner

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
)

// zipf loads the ranges as a million events a second over Zipf(1) cells would.
func zipf(w *region) {
	for rank := 1; rank < 100_000; rank++ {
		w.rates[w.rng.IntN(len(w.rates))] += 1e6 / 12 / float64(rank)
	}
	w.noise = 0.2
}

func racks(n int) func(*region) { return func(w *region) { w.domains = n } }

func (w *region) wantEven(slack int) {
	w.t.Helper()
	counts := slices.Collect(maps.Values(w.shares()))
	if len(counts) != len(w.plan.Members) || slices.Max(counts)-slices.Min(counts) > slack {
		w.t.Fatalf("replicas are spread as %v", w.shares())
	}
}

// wantEvenDuties is wantEven where logs can't be shared out equally. It counts a
// log replica and a coordinator as the range replicas that they stand for.
func (w *region) wantEvenDuties(slack float64) {
	w.t.Helper()
	all, duties := float64(replicas*w.cfg.Ranges), map[string]float64{}
	for _, m := range w.plan.Members {
		if duties[m.Name] = float64(w.shares()[m.Name]); m.Coordinator {
			duties[m.Name] += 2 * all / fullTimeCoordinator
		}
	}
	for _, s := range w.plan.Shards {
		for _, name := range s.Nodes {
			duties[name] += logShare(len(w.plan.Members)) * all / float64(plan.Copies*w.cfg.Shards)
		}
	}
	if loads := slices.Collect(maps.Values(duties)); slices.Max(loads)-slices.Min(loads) > slack {
		w.t.Fatalf("duties are spread as %v", duties)
	}
}

func TestFirstPlanWaitsForTheExpectedNodes(t *testing.T) {
	pl := New(Config{Shards: 4, Ranges: 8, Expect: 4}, 0)
	for i := range 4 {
		if p, _ := pl.Next(nil, 0); p != nil {
			t.Fatalf("a plan was made for %d nodes", i)
		}
		pl.Observe(Report{Member: plan.Member{Name: name(i)}}, 0)
	}
	p, _ := pl.Next(nil, 0)
	for _, s := range p.Shards {
		if len(s.Founders) != plan.Copies || !slices.Equal(s.Founders, s.Nodes) {
			t.Fatalf("shard %+v", s)
		}
	}
}

func TestFirstPlanNeedsNoMoves(t *testing.T) {
	for _, nodes := range []int{3, 4, 5, 10, 60} {
		w := newRegion(t, nodes, 4, 128)
		if w.plan.Version != 1 {
			t.Errorf("%d nodes: %d plans before settling", nodes, w.plan.Version)
		}
	}
}

func TestAddThenRemove(t *testing.T) {
	w := newRegion(t, 3, 4, 128)
	w.add(1)
	took := w.settle(time.Minute)
	t.Logf("added in %v with %d copies: %v", took, w.copied, w.shares())
	w.wantEven(12)
	if w.copied > 110 {
		t.Errorf("%d copies, when the new node's share is 96", w.copied)
	}
	if err := w.remove(name(1)); err != nil {
		t.Fatal(err)
	}
	t.Logf("removed in %v", w.settle(time.Minute))
	w.wantEven(14)
	if _, member := w.plan.Member(name(1)); member || w.remove(name(1)) != nil {
		t.Fatal("the node is still a member, or its removal can't be repeated")
	}
	if err := w.remove(name(2)); err == nil || !strings.Contains(err.Error(), "would leave 2") {
		t.Fatalf("removing one of three: %v", err)
	}
}

func TestARemovedNameReturnsOnlyOnAnEmptyDisk(t *testing.T) {
	w := newRegion(t, 4, 4, 16)
	if err := w.remove(name(4)); err != nil {
		t.Fatal(err)
	}
	w.run(time.Minute) // and it goes on reporting
	if len(w.plan.Members) != 3 {
		t.Fatalf("members: %v", w.plan.Members)
	}
	w.machines[name(4)].following = nil
	w.settle(time.Minute)
	if w.shares()[name(4)] == 0 || len(w.plan.Removed) > 0 {
		t.Fatalf("shares %v, removed %v", w.shares(), w.plan.Removed)
	}
}

func TestRemovalOutlivesTheNode(t *testing.T) {
	w := newRegion(t, 4, 4, 128)
	if err := w.remove(name(2)); err != nil {
		t.Fatal(err)
	}
	w.run(2 * time.Second)
	w.machines[name(2)].dead = true
	w.settle(40 * time.Second)
	if len(w.plan.Members) != 3 {
		t.Fatalf("members: %v", w.plan.Members)
	}
}

func TestOnlyALongSilenceMovesAnything(t *testing.T) {
	w := newRegion(t, 5, 4, 128)
	before := w.plan
	w.machines[name(1)].dead = true
	w.run(50 * time.Second)
	w.planner = New(w.cfg, w.now) // a new planner starts counting again
	w.run(50 * time.Second)
	if m, _ := w.plan.Member(name(1)); !m.Down || !reflect.DeepEqual(before.Ranges, w.plan.Ranges) || !reflect.DeepEqual(before.Shards, w.plan.Shards) {
		t.Fatalf("down: %v; moves: %q", m.Down, Moves(w.plan))
	}
	w.run(11 * time.Second)
	w.settle(time.Minute)
	if m, _ := w.plan.Member(name(1)); holders(w.plan)[name(1)] || m.Coordinator {
		t.Fatal("the dead node still has duties")
	}
	w.machines[name(1)].dead = false
	w.settle(time.Minute)
	w.wantEvenDuties(9)
}

// The node that is to replace a replica said that it was ready, and has been silent since.
func TestAnOverdueReportFinishesNoMove(t *testing.T) {
	w := newRegion(t, 4, 1, 1)
	before := w.plan.Ranges[0]
	goal := []string{before.Replicas[0], without(slices.Sorted(maps.Keys(w.machines)), w.plan.Holders(0)...)[0], before.Keepers[0]}
	moving := w.plan.Successor()
	moving.Ranges[0] = plan.Range{Replicas: union(before.Replicas, goal[:replicas]), Keepers: before.Keepers, Goal: goal}
	for silence, finishes := range map[time.Duration]bool{Pace(4): true, time.Second: false} {
		pl := New(w.cfg, 0)
		for _, m := range moving.Members {
			at := time.Minute
			if m.Name == goal[1] {
				at -= silence
			}
			pl.Observe(Report{Member: m, Version: moving.Version, Ranges: []*apiv1.RangeCopy{{State: serving, CheckpointMs: 1}}}, at)
		}
		if next, _ := pl.Next(moving, time.Minute); slices.Contains(next.Ranges[0].Replicas, before.Replicas[1]) == finishes {
			t.Errorf("after %v of silence the range is %+v", silence, next.Ranges[0])
		}
	}
}

func TestAnOutageCopiesOnlyWhatIsOnOneDisk(t *testing.T) {
	w := newRegion(t, 9, 4, 64)
	for i := 1; i <= 4; i++ {
		w.machines[name(i)].dead = true
	}
	before, alone := w.plan, w.onOneDisk()
	w.run(3 * time.Minute)
	if len(alone) == 0 || w.copied != 2*len(alone) || len(w.onOneDisk()) > 0 {
		t.Fatalf("%d copies, for %d ranges on one disk, of which %d are left", w.copied, len(alone), len(w.onOneDisk()))
	}
	for i, g := range w.plan.Ranges {
		if !slices.Contains(alone, i) && !g.Equal(before.Ranges[i]) {
			t.Errorf("range %d has moved", i)
		}
	}
	if !reflect.DeepEqual(before.Shards, w.plan.Shards) {
		t.Error("a log has moved")
	}
}

func TestAStoppingNodeLeadsNothing(t *testing.T) {
	w := newRegion(t, 3, 4, 128)
	m := w.machines[name(1)]
	m.stopping = true
	w.run(3 * time.Second)
	if slices.Contains(w.lease, m.Name) || slices.ContainsFunc(w.voters, func(v []string) bool { return v[0] == m.Name }) {
		t.Fatal("it still leads")
	}
	m.stopping = false
	w.run(5 * time.Second)
	if leases := len(w.lease) - len(without(w.lease, m.Name)); leases < 35 || w.copied > 0 {
		t.Fatalf("back with %d leases, after %d copies", leases, w.copied)
	}
}

// After a return to an old plan, the only copies may be on nodes that it doesn't list.
func TestAnOldPlanIsMadeToListWhatIsNeeded(t *testing.T) {
	w := newRegion(t, 6, 1, 1)
	names := slices.Sorted(maps.Keys(w.machines))
	stray, voter := without(names, w.plan.Holders(0)...)[0], without(names, w.plan.Shards[0].Nodes...)[0]
	pl, now := New(w.cfg, 0), time.Minute
	for _, m := range w.plan.Members {
		r := Report{Member: m, Version: w.plan.Version, Shards: []*apiv1.ShardStatus{{WaitingFor: []string{voter}}}}
		if m.Name == stray {
			r.Ranges = []*apiv1.RangeCopy{{State: leaving, CheckpointMs: 1}}
		}
		pl.Observe(r, now)
	}
	next, _ := pl.Next(w.plan, now)
	if !slices.Contains(next.Holders(0), stray) || !slices.Contains(next.LogNodes(0), voter) || next.Check(1, 1) != nil {
		t.Fatalf("%+v does not list %s, or %+v %s", next.Ranges, stray, next.Shards, voter)
	}
}

func TestSteadyLoadMovesNothing(t *testing.T) {
	for _, nodes := range []int{3, 8, 40} {
		w := newRegion(t, nodes, 4, 128, zipf)
		w.run(time.Minute)
		before := w.plan.Version
		w.run(3 * time.Minute)
		if w.plan.Version != before {
			t.Errorf("%d nodes: %d more plans", nodes, w.plan.Version-before)
		}
	}
}

func TestAHotRangeEndsUpNearlyAlone(t *testing.T) {
	for _, background := range []float64{300, 500} {
		w := newRegion(t, 8, 4, 128)
		for i := range w.rates {
			w.rates[i] = background
		}
		w.run(30 * time.Second)
		w.rates[7] = 50_000
		w.run(90 * time.Second)
		for _, name := range w.plan.Ranges[7].Replicas {
			if n := w.shares()[name]; n > 3 {
				t.Errorf("beside ranges of %v events/s, %s has the hot range and %d others", background, name, n-1)
			}
		}
	}
}

func TestSharesFollowCores(t *testing.T) {
	w := newRegion(t, 6, 4, 128)
	w.machines[name(6)].cores = 2
	w.settle(time.Minute)
	if shares := w.shares(); shares[name(6)] < shares[name(5)]*3/2 {
		t.Fatal(shares)
	}
}

func TestCopiesSpreadOverDomains(t *testing.T) {
	w := newRegion(t, 3, 4, 64, racks(1))
	w.domains = 3
	w.add(6)
	w.settle(3 * time.Minute)
	spread := func(names []string) {
		seen := map[string]bool{}
		for _, name := range names {
			seen[w.machines[name].Domain] = true
		}
		if len(seen) != plan.Copies {
			t.Fatalf("%v lie in %v", names, seen)
		}
	}
	for i := range w.plan.Ranges {
		spread(w.plan.Holders(event.Range(i)))
	}
	for _, s := range w.plan.Shards {
		spread(s.Nodes)
	}
}

func TestGrowth(t *testing.T) {
	for _, size := range []struct{ nodes, shards, ranges, logReplicas int }{{100, 4, 128, 3}, {500, 32, 1024, 5}} {
		t.Run(fmt.Sprint(size.nodes), func(t *testing.T) {
			w := newRegion(t, 3, size.shards, size.ranges)
			w.add(size.nodes - 3)
			took := w.settle(10 * time.Minute)
			logs, shares := map[string]bool{}, w.shares()
			for _, s := range w.plan.Shards {
				for _, name := range s.Nodes {
					logs[name] = true
				}
			}
			most := slices.Max(slices.Collect(maps.Values(shares)))
			t.Logf("%v, %d plans, %d copies; %d log nodes, %d state nodes with up to %d replicas", took, w.plan.Version, w.copied, len(logs), len(shares), most)
			for _, m := range w.plan.Members {
				if apart := logs[m.Name] || m.Coordinator; apart && shares[m.Name] > 1 || !apart && shares[m.Name] == 0 {
					t.Errorf("%+v (log: %v) has %d replicas", m, logs[m.Name], shares[m.Name])
				}
			}
			if len(logs) != size.logReplicas*size.shards || most > 2*size.ranges/len(shares)+2 {
				t.Error("load is not spread")
			}
		})
	}
}

// churn adds, removes, kills and revives nodes and replaces the planner, in
// the middle of moves, and returns the plan that the region settles on.
func churn(t *testing.T, seed uint64) *plan.Plan {
	w := newRegion(t, 5, 3, 24, zipf, racks(int(seed%4)), func(w *region) { w.cfg.ReplaceAfter = 8 * time.Second })
	w.rng = rand.New(rand.NewPCG(seed, 0))
	for range 30 {
		m := w.machines[w.plan.Members[w.rng.IntN(len(w.plan.Members))].Name]
		switch w.rng.IntN(6) {
		case 0:
			w.add(1)
		case 1:
			_ = w.remove(m.Name) // may rightly be refused
		case 2:
			m.dead = true
		case 3:
			w.planner = New(w.cfg, w.now)
		default:
			m.dead = false
		}
		w.run(time.Duration(w.rng.IntN(6000)) * time.Millisecond)
	}
	for _, m := range w.machines {
		m.dead = false
	}
	w.settle(3 * time.Minute)
	return w.plan
}

func TestChurn(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { churn(t, seed) })
	}
	if !reflect.DeepEqual(churn(t, 1), churn(t, 1)) {
		t.Fatal("the same reports gave different plans")
	}
}

func BenchmarkRoundOf500(b *testing.B) {
	w := newRegion(b, 500, 64, 1024)
	zipf(w)
	w.run(2 * time.Minute)
	for b.Loop() {
		w.planner.Next(w.plan, w.now)
	}
}

func TestEveryNodeIsWarmingWhileTheRegionIsRebuilt(t *testing.T) {
	w := newRegion(t, 5, 1, 16)
	warming := func(pairing string) (count int) {
		report := w.report(w.machines[w.voters[0][0]])
		report.Shards[0].Pairing = pairing
		w.planner.Observe(report, w.now)
		w.plan, _ = w.planner.Next(w.plan, w.now)
		return len(slices.DeleteFunc(slices.Clone(w.plan.Members), func(m plan.Member) bool { return !m.Warming }))
	}
	if during, after := warming("rebuilding"), warming("paired"); during != 5 || after != 0 {
		t.Errorf("%d nodes are warming during the rebuild, and %d after it", during, after)
	}
}

func TestAWarmingNodeIsColdUntilItServesThoseThatItIsPreferredFor(t *testing.T) {
	w := newRegion(t, 3, 1, 16)
	m := w.machines[name(1)]
	for _, loadingFrom := range []int{0, 1} { // its place among a range's replicas
		report := w.report(m)
		for _, c := range report.Ranges {
			if slices.Index(w.plan.Ranges[c.Range].Replicas, m.Name) >= loadingFrom {
				c.State, c.CheckpointBytes = "loading", 1
			}
		}
		w.planner.Observe(report, w.now)
		w.plan, _ = w.planner.Next(w.plan, w.now)
		if got, _ := w.plan.Member(m.Name); !got.Warming || got.Cold != (loadingFrom == 0) {
			t.Errorf("loading from place %d, it is %+v", loadingFrom, got)
		}
	}
}

// A removal can't be called off, and a draining node takes no copies. So this one leaves two nodes to do with.
func TestARemovalThatLeavesTwoRunningNodesIsRefused(t *testing.T) {
	w := newRegion(t, 4, 4, 16)
	w.machines[name(4)].dead = true
	w.run(2 * time.Minute)
	w.planner = New(w.cfg, w.now) // another node becomes the planner
	w.run(10 * time.Second)
	if dead, _ := w.plan.Member(name(4)); !dead.Down {
		t.Fatal("the dead node is not marked down")
	}
	if w.remove(name(3)) != nil {
		return
	}
	w.run(10 * time.Minute)
	t.Errorf("of four nodes one had been dead for two minutes, yet another's removal was accepted; ten minutes later: %q; removing the dead one: %v",
		Moves(w.plan)[0], w.remove(name(4)))
}
