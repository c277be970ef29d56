package planner

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/cluster/plan"
)

// outage is a set of nodes that are down.
type outage map[string]bool

func outageOf(names []string) outage {
	down := outage{}
	for _, name := range names {
		down[name] = true
	}
	return down
}

func (o outage) takes(names []string) int {
	return len(slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !o[name] }))
}

func (o outage) stopsALog(p *plan.Plan) bool {
	return slices.ContainsFunc(p.Shards, func(s plan.Shard) bool { return 2*o.takes(s.Nodes) >= len(s.Nodes) })
}

func (o outage) stopsARange(p *plan.Plan) bool {
	return slices.ContainsFunc(p.Ranges, func(g plan.Range) bool { return o.takes(g.Replicas) == len(g.Replicas) })
}

// wantSmallBlastRadius requires every log and range to outlive any domain, and any run of 2% of
// the nodes by name or by number. It returns the share of random draws of 2% that stop a log.
func (w *region) wantSmallBlastRadius() float64 {
	w.t.Helper()
	byName := slices.Sorted(maps.Keys(w.machines))
	byNumber := slices.SortedStableFunc(slices.Values(byName), func(a, b string) int { return len(a) - len(b) })
	run, domains := max(len(byName)/50, 2), map[string][]string{}
	var losses [][]string
	for i, name := range byName {
		if domain := w.machines[name].Domain; domain != "" {
			domains[domain] = append(domains[domain], name)
		}
		losses = append(losses, byName[i:min(i+run, len(byName))], byNumber[i:min(i+run, len(byName))])
	}
	for _, lost := range slices.AppendSeq(losses, maps.Values(domains)) {
		if down := outageOf(lost); down.stopsALog(w.plan) || down.stopsARange(w.plan) {
			w.t.Fatalf("losing %v stops a log (%t) or a range (%t)", lost, down.stopsALog(w.plan), down.stopsARange(w.plan))
		}
	}
	const draws = 20_000
	stopped, rng := 0, rand.New(rand.NewPCG(1, 1))
	for range draws {
		for i := range run {
			j := i + rng.IntN(len(byName)-i)
			byName[i], byName[j] = byName[j], byName[i]
		}
		if outageOf(byName[:run]).stopsALog(w.plan) {
			stopped++
		}
	}
	return float64(stopped) / draws
}

// numbered names machines with no leading zeros, and gives each a domain by its number.
func numbered(domain func(int) any) func(*region) {
	return func(w *region) {
		w.label = func(m *machine, i int) {
			if m.Name = fmt.Sprint("east-", i); domain != nil {
				m.Domain = fmt.Sprint(domain(i - 1))
			}
		}
	}
}

func TestTheBlastRadiusAmong500Nodes(t *testing.T) {
	for name, layout := range map[string]func(*region){
		"no domains":            numbered(nil),
		"three, in turn":        racks(3),
		"three, in blocks":      numbered(func(i int) any { return i / 167 }),
		"three, uneven":         numbered(func(i int) any { return min(i/100, 2) }),
		"racks of twenty nodes": numbered(func(i int) any { return i / 20 }),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newRegion(t, 500, 64, 512, layout)
			first := w.wantSmallBlastRadius()
			zipf(w)
			w.run(time.Minute)
			w.settle(5 * time.Minute)
			if later := w.wantSmallBlastRadius(); max(first, later) > 0.01 {
				t.Errorf("a random 2%% stops a log in %.2f%% of draws, and under load in %.2f%%", 100*first, 100*later)
			} else {
				t.Logf("%.2f%%, and %.2f%%; at most %d logs on a node", 100*first, 100*later, w.mostLogs())
			}
		})
	}
}

func TestThreeReplicasDoOnlyForFewLogs(t *testing.T) {
	t.Parallel()
	few := newRegion(t, 500, maxThreefoldLogs, 512, racks(3))
	many := newRegion(t, 500, 64, 512, racks(3), func(w *region) { w.cfg.LogReplicas = 3 })
	a, b := few.wantSmallBlastRadius(), many.wantSmallBlastRadius()
	if t.Logf("%.2f%% and %.2f%%", 100*a, 100*b); len(few.plan.Shards[0].Nodes) != 3 || a > 0.011 || b < 0.05 { // 0.96% and 6.7%, but for the luck of the draws
		t.Error("the odds are not as worked out")
	}
}

func (w *region) mostLogs() int {
	logs := map[string]int{}
	for _, s := range w.plan.Shards {
		for _, name := range s.Nodes {
			logs[name]++
		}
	}
	return slices.Max(slices.Collect(maps.Values(logs)))
}

// With the advised number of shards nearly every node has a log, and a second would overload it.
func TestKeepingApartGivesNoNodeASecondLog(t *testing.T) {
	for _, size := range []struct{ nodes, shards int }{{12, 4}, {25, 7}, {50, 15}, {100, 31}, {180, 58}, {200, 64}} {
		for _, layout := range []func(*region){racks(0), racks(3), numbered(nil)} {
			w := newRegion(t, size.nodes, size.shards, 256, layout)
			if w.wantSmallBlastRadius(); w.mostLogs() > 1 {
				t.Errorf("%d nodes: %v", size.nodes, w.plan.Shards)
			}
		}
	}
}

func TestAGrownRegionIsSpreadLikeANewOne(t *testing.T) {
	t.Parallel()
	w := newRegion(t, 3, 64, 512, numbered(func(i int) any { return i % 3 }))
	w.add(497)
	t.Logf("settled in %v", w.settle(20*time.Minute))
	if share := w.wantSmallBlastRadius(); share > 0.01 {
		t.Errorf("a random 2%% stops a log in %.2f%% of draws", 100*share)
	}
}

func TestLogsGrowAndShrinkWithTheRegion(t *testing.T) {
	w := newRegion(t, 4, 4, 16, func(w *region) { w.cfg.LogReplicas = 5 })
	wantVoters := func(count int) {
		t.Helper()
		w.settle(time.Minute)
		for i, s := range w.plan.Shards {
			if len(s.Nodes) != count || len(w.voters[i]) != count {
				t.Fatalf("shard %+v has the voters %v, not %d", s, w.voters[i], count)
			}
		}
	}
	wantVoters(3)
	w.add(1)
	wantVoters(5)
	w.machines[name(1)].dead, w.machines[name(2)].dead = true, true
	w.run(2 * time.Minute) // so many that they are not replaced
	wantVoters(5)
	for _, i := range []int{1, 2} {
		if err := w.remove(name(i)); err != nil {
			t.Fatal(err)
		}
	}
	wantVoters(3)
}

func TestNoDomainHasMostOfTheCoordinators(t *testing.T) {
	inBlocks := func(size int) func(*region) {
		return func(w *region) {
			w.label = func(m *machine, number int) { m.Domain = fmt.Sprint("zone", (number-1)/size) }
		}
	}
	large := newRegion(t, 60, 4, 64, inBlocks(20))
	grown := newRegion(t, 3, 1, 8, inBlocks(3))
	grown.add(6)
	grown.settle(time.Minute)
	replaced := newRegion(t, 9, 1, 8, inBlocks(3))
	replaced.setDomain("zone1", true)
	replaced.run(2 * DefaultReplaceAfter)
	replaced.setDomain("zone1", false)
	replaced.run(time.Minute)
	for name, w := range map[string]*region{"large": large, "grown": grown, "replaced": replaced} {
		all, byDomain := 0, map[string]int{}
		for _, m := range w.plan.Members {
			if m.Coordinator {
				all++
				byDomain[m.Domain]++
			}
		}
		if 2*slices.Max(slices.Collect(maps.Values(byDomain))) > all {
			t.Errorf("a %s region has the coordinators %v", name, byDomain)
		}
	}
}
