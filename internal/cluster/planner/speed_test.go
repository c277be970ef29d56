package planner

import (
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/cluster/plan"
)

// workshop makes a region's machines as busy as their duties and speeds have it.
// Its costs are those of real one-core machines, and not the planner's.
type workshop struct {
	*region
	traffic float64 // against a load that keeps the usual machine half busy
	jitter  float64 // of a machine's speed, from one ten seconds to the next
	speeds  map[string]float64
}

func newWorkshop(t *testing.T, nodes, shards int) *workshop {
	w := &workshop{region: newRegion(t, nodes, shards, 128, zipf), traffic: 1, speeds: map[string]float64{}}
	for name := range w.machines {
		w.speeds[name] = 1
	}
	return w
}

func (w *workshop) costs() map[string]float64 {
	var events float64
	for _, rate := range w.rates {
		events += rate
	}
	costs, scale := map[string]float64{}, w.traffic*float64(len(w.machines))/50
	for i, g := range w.plan.Ranges {
		for _, name := range g.Replicas {
			costs[name] += scale * 3.2 * w.rates[i] / events
		}
	}
	for _, s := range w.plan.Shards {
		a, _ := w.plan.Member(s.Nodes[1])
		b, _ := w.plan.Member(s.Nodes[2])
		replicas := []float64{4.5, 4, 4}
		if a.Outpaces(&b) {
			replicas = []float64{4.5, 5, 2}
		} else if b.Outpaces(&a) {
			replicas = []float64{4.5, 2, 5}
		}
		for slot, name := range s.Nodes {
			costs[name] += scale * replicas[slot] / float64(len(w.plan.Shards))
		}
	}
	for name, speed := range w.speeds {
		costs[name] = (costs[name] + 0.1) / speed
	}
	return costs
}

func (w *workshop) work(d time.Duration) {
	luck := map[string]float64{}
	for second := range int(d.Seconds()) {
		costs := w.costs()
		for _, m := range w.plan.Members {
			if second%10 == 0 {
				luck[m.Name] = math.Exp(w.jitter * w.rng.NormFloat64())
			}
			w.machines[m.Name].busy = min(costs[m.Name]*luck[m.Name], 1)
		}
		w.run(time.Second)
	}
}

func (w *workshop) busiest() (busy float64) {
	for _, cost := range w.costs() {
		busy = max(busy, cost)
	}
	return busy
}

func (w *workshop) leads(name string) bool {
	return slices.ContainsFunc(w.plan.Shards, func(s plan.Shard) bool { return s.Nodes[0] == name })
}

func TestASlowMachineIsRelievedUntilItHasLongBeenCalm(t *testing.T) {
	w := newWorkshop(t, 50, 15)
	w.work(time.Minute)
	slow := w.plan.Shards[7].Nodes[0]
	w.speeds[slow] = 0.5
	before := w.costs()[slow]
	if w.work(16 * time.Second); w.leads(slow) {
		t.Fatal("it still leads a log")
	}
	if w.work(5 * time.Minute); w.leads(slow) || w.costs()[slow] > 0.75*before {
		t.Fatalf("it leads (%t), or is %.2f busy, after %.2f", w.leads(slow), w.costs()[slow], before)
	}
	w.speeds[slow], w.traffic = 1, 0.2
	w.work(calmFor + time.Minute)
	if m, _ := w.plan.Member(slow); m.Speed() != 1 || w.shares()[slow] == 0 {
		t.Fatalf("it is rated %v, and has %d ranges", m.Speed(), w.shares()[slow])
	}
}

func TestASmallRegionMovesNothingForABusySpell(t *testing.T) {
	w := newWorkshop(t, 4, 4)
	w.work(time.Minute)
	before := w.copied
	w.speeds[w.plan.Members[1].Name], w.traffic = 0.6, 1.5
	if w.work(5 * time.Minute); w.copied != before {
		t.Errorf("%d copies were made", w.copied-before)
	}
}

func TestUnevenMachinesAreLevelledWithoutAStorm(t *testing.T) {
	for _, size := range [][2]int{{10, 3}, {10, 4}, {50, 15}, {50, 16}} {
		w := newWorkshop(t, size[0], size[1])
		for _, m := range w.plan.Members {
			w.speeds[m.Name] = math.Exp(0.2 * w.rng.NormFloat64())
		}
		w.speeds[w.plan.Shards[1].Nodes[1]] = 0.55
		w.jitter = 0.1
		before := w.busiest()
		w.work(time.Minute)
		first, after := w.copied, w.busiest()
		w.work(10 * time.Minute)
		t.Logf("%v: the busiest went from %.2f to %.2f with %d copies, and in ten more minutes to %.2f with %d", size, before, after, first, w.busiest(), w.copied-first)
		if max(after, w.busiest()) > 0.9*before || w.copied > w.cfg.Ranges*plan.Copies {
			t.Error("that gains too little, or copies more than all there is")
		}
	}
}

func TestMachinesThatAreSlowByTurnsComeToRest(t *testing.T) {
	w := newWorkshop(t, 10, 4)
	a, b := w.plan.Members[4].Name, w.plan.Members[7].Name
	w.speeds[a] = 0.55
	copiesIn := func(minutes int) int {
		before := w.copied
		for range minutes {
			w.work(time.Minute)
			w.speeds[a], w.speeds[b] = w.speeds[b], w.speeds[a]
		}
		return w.copied - before
	}
	if first, later := copiesIn(6), copiesIn(6); first == 0 || later > 0 {
		t.Fatalf("%d copies in six minutes, and %d in the next six", first, later)
	}
}

func TestNodesThatShareAMachineAreNotRated(t *testing.T) {
	w := newRegion(t, 10, 4, 128, zipf)
	for range 10 {
		w.add(1)
		for range 30 {
			busy := 0.5 + 0.5*w.rng.Float64()
			for _, m := range w.machines {
				m.busy = busy
			}
			w.run(time.Second)
		}
	}
	if slices.ContainsFunc(w.plan.Members, func(m plan.Member) bool { return m.SpeedPercent != 0 }) {
		t.Fatal(w.plan.Members)
	}
}

func TestARegionThatIsBusyAllOverMovesNothing(t *testing.T) {
	w := newRegion(t, 50, 20, 128)
	for _, m := range w.machines {
		m.busy = 0.8 + 0.2*w.rng.Float64()
	}
	want := w.plan.Successor()
	want.UnderLoad = true
	if w.run(time.Minute); !reflect.DeepEqual(w.plan, want) {
		t.Fatalf("under load: %t; members: %v; %d copies", w.plan.UnderLoad, w.plan.Members, w.copied)
	}
}

func TestOnlyALargeAndBusyRegionIsUnderLoad(t *testing.T) {
	for _, nodes := range []int{4, 50} {
		w := newRegion(t, nodes, 4, 16)
		for _, step := range []struct {
			busy   float64
			loaded bool
		}{{0.3, false}, {0.5, true}, {0.3, true}, {0.2, false}} {
			for _, m := range w.machines {
				m.busy = step.busy
			}
			if w.run(time.Second); w.plan.UnderLoad != (step.loaded && nodes == 50) {
				t.Errorf("%d nodes, %v busy: under load is %t", nodes, step.busy, w.plan.UnderLoad)
			}
		}
	}
}

// A bulky range once went to and fro between the tiers, and used up the budget that its neighbours needed to leave.
func TestABusyRegionWithBulkyRangesComesToRest(t *testing.T) {
	for seed := range uint64(4) {
		w := newRegion(t, 50, 15, 128)
		w.rng = rand.New(rand.NewPCG(seed, 0))
		zipf(w)
		for _, m := range w.machines {
			m.busy = 0.5
		}
		w.run(2 * time.Minute)
		before := w.copied
		if w.run(time.Minute); w.copied > before {
			t.Errorf("seed %d: %d more copies", seed, w.copied-before)
		}
	}
}

func TestTheHottestRangeGoesWhereThereIsNoLog(t *testing.T) {
	w := newRegion(t, 50, 15, 128, zipf)
	w.run(2 * time.Minute)
	for _, name := range w.plan.Ranges[slices.Index(w.rates, slices.Max(w.rates))].Replicas {
		if slices.ContainsFunc(w.plan.Shards, func(s plan.Shard) bool { return slices.Contains(s.Nodes, name) }) {
			t.Errorf("%s has it, and a log", name)
		}
	}
}
