package planner

import (
	"slices"
	"testing"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/timing"
)

var symptoms = map[plan.Slowness]func(m *machine, shown time.Duration){
	plan.Stalls:   func(m *machine, shown time.Duration) { m.runDelay = shown * 400 / 1000 },
	plan.SlowDisk: func(m *machine, shown time.Duration) { m.slowSync = shown },
	plan.Lags:     func(m *machine, shown time.Duration) { m.behind = shown },
}

func (w *region) slowness(name string) plan.Slowness {
	m, _ := w.plan.Member(name)
	return m.Slow
}

func (w *region) onProbation() (count int) {
	return len(slices.DeleteFunc(slices.Clone(w.plan.Members), func(m plan.Member) bool { return m.Slow == "" }))
}

// untilTrusted returns how long a node's probation lasts from now.
func (w *region) untilTrusted(name string) time.Duration {
	began := w.now
	for w.slowness(name) != "" && w.now-began < time.Hour {
		w.step()
	}
	return (w.now - began).Round(time.Second)
}

func TestOneSlowNodeOfThreeLeadsLastAndNothingIsCopied(t *testing.T) {
	for why, show := range symptoms {
		w := newRegion(t, 3, 4, 16)
		slow := w.plan.Shards[0].Nodes[0]
		show(w.machines[slow], time.Second)
		if w.run(2 * time.Second); w.slowness(slow) != why || w.onProbation() != 1 {
			t.Fatalf("%s: %+v", why, w.plan.Members)
		}
		for s := range w.plan.Shards {
			if wish, _ := w.plan.Succession(event.Shard(s)); wish.Nodes[2] != slow {
				t.Errorf("%s: the succession is %v", why, wish.Nodes)
			}
		}
		if w.run(5 * time.Minute); w.slowness(slow) != why || w.copied > 0 || !w.settled {
			t.Errorf("%s: it is %q, after %d copies; settled: %t", why, w.slowness(slow), w.copied, w.settled)
		}
	}
}

func TestWhatSlowsEveryNodeMarksNone(t *testing.T) {
	for why, show := range symptoms {
		w := newRegion(t, 5, 4, 16)
		for i := range 5 {
			show(w.machines[name(i+1)], time.Second+time.Duration(i)*100*time.Millisecond)
		}
		if w.run(time.Minute); w.onProbation() > 0 {
			t.Errorf("%s: %+v", why, w.plan.Members)
		}
	}
}

func TestANodeThatIsCatchingUpIsNotSlow(t *testing.T) {
	w := newRegion(t, 3, 4, 16)
	m := w.machines[name(1)]
	for m.behind = 8 * time.Second; m.behind > 0; m.behind -= Pace(3) {
		if w.step(); w.onProbation() > 0 {
			t.Fatalf("%v behind: %+v", m.behind, w.plan.Members)
		}
	}
}

func TestProbationDoublesAtEachRelapseAndOutlivesThePlanner(t *testing.T) {
	w := newRegion(t, 3, 1, 4)
	spell := func() time.Duration {
		w.machines[name(1)].runDelay = time.Second
		w.run(3 * time.Second)
		w.machines[name(1)].runDelay = 0
		w.planner = New(w.cfg, w.now)
		return w.untilTrusted(name(1))
	}
	got := []time.Duration{spell(), spell(), spell()}
	w.run(forgetAfter)
	got = append(got, spell())
	if want := []time.Duration{30 * time.Second, time.Minute, 2 * time.Minute, 30 * time.Second}; !slices.Equal(got, want) {
		t.Fatalf("the probations lasted %v, not %v", got, want)
	}
}

func TestMostNodesStayTrusted(t *testing.T) {
	w := newRegion(t, 3, 1, 4)
	for i := 1; i <= 3; i++ {
		w.machines[name(i)].slowSync = time.Second
		if w.run(4 * time.Second); w.slowness(name(i)) != plan.SlowDisk || w.onProbation() != 1 {
			t.Fatalf("%+v", w.plan.Members)
		}
		w.machines[name(i)].slowSync = 0
	}
}

func TestANodeThatStaysSlowIsReplacedUntilItsProbationEnds(t *testing.T) {
	w := newRegion(t, 5, 4, 64)
	m := w.machines[name(2)]
	m.slowSync = 2 * time.Second
	if w.run(DefaultReplaceAfter - time.Second); w.copied > 0 {
		t.Fatalf("%d copies before its time", w.copied)
	}
	w.run(2 * time.Second)
	w.settle(time.Minute)
	m.slowSync = 0
	if w.run(firstProbation - time.Second); holders(w.plan)[m.Name] {
		t.Fatal("it holds something on probation")
	}
	w.run(2 * time.Second)
	if w.settle(time.Minute); w.shares()[m.Name] == 0 {
		t.Fatal("it was given nothing back")
	}
}

func TestADomainThatWasPausedIsTrustedANodeAtATime(t *testing.T) {
	w := newRegion(t, 9, 4, 64, racks(3))
	w.setDomain("rack1", true)
	w.run(20 * time.Second)
	w.setDomain("rack1", false)
	for _, m := range w.machines {
		if m.Domain == "rack1" {
			m.behind = 20 * time.Second
		}
	}
	w.step()
	w.setLag(0)
	var counts []int
	for range 40 {
		counts = append(counts, w.onProbation())
		w.run(time.Second)
	}
	if counts = slices.Compact(counts); !slices.Equal(counts, []int{3, 2, 1, 0}) || w.copied > 0 {
		t.Fatalf("on probation: %v; %d copies", counts, w.copied)
	}
}

func TestNodesThatStallByTurnsAreSoonTrustedAndNoneIsReplaced(t *testing.T) {
	w := newRegion(t, 5, 1, 4, func(w *region) { w.cfg.ReplaceAfter = 10 * time.Second })
	for turn := range 30 {
		m := w.machines[name(1+turn%5)]
		m.runDelay = time.Second
		w.run(2 * time.Second)
		m.runDelay = 0
	}
	if w.run(firstProbation + timing.Gone); w.onProbation() > 0 || w.copied > 0 {
		t.Fatalf("%d copies; %+v", w.copied, w.plan.Members)
	}
}

func TestBriefSymptomsGetNoNodeReplaced(t *testing.T) {
	w := newRegion(t, 5, 1, 4, func(w *region) { w.cfg.ReplaceAfter = 10 * time.Second })
	for range 5 {
		w.machines[name(1)].runDelay = time.Second
		w.run(time.Second)
		w.machines[name(1)].runDelay = 0
		w.run(5 * time.Second)
	}
	if w.slowness(name(1)) != plan.Probation || w.copied > 0 {
		t.Fatalf("%d copies; %+v", w.copied, w.plan.Members)
	}
}

func TestANodeThatReturnsWithOnlyItsLogBehindIsOnProbation(t *testing.T) {
	w := newRegion(t, 9, 1, 8, racks(3))
	m := w.machines[w.plan.Shards[0].Nodes[1]]
	m.dead = true
	w.run(20 * time.Second)
	report := w.report(m)
	report.Shards = []*apiv1.ShardStatus{{Role: "follower", ClosedMs: w.commitTime() - 20_000}}
	w.planner.Observe(report, w.now)
	next, _ := w.planner.Next(w.plan, w.now)
	if member, _ := next.Member(m.Name); member.Slow != plan.Probation {
		t.Errorf("it is to feed the ranges again at once: %+v", member)
	}
}
