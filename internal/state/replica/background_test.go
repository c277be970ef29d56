package replica

import (
	"slices"
	"testing"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/state/checkpoint"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// tellPlan gives the Host alone a plan in which every range is placed alike.
func (g *rig) tellPlan(self, other plan.Member, placed plan.Range) {
	self.Name, other.Name = "a", "b"
	g.Tell(addr(actor.State), &plan.View{Local: &plan.Plan{Members: []plan.Member{self, other},
		Ranges: slices.Repeat([]plan.Range{placed}, cluster.Ranges)}})
	g.Run(time.Second)
}

func TestALoadGivesWayOnlyForAWhileFromWhenItWasAskedFor(t *testing.T) {
	for _, goal := range [][]string{nil, {"a", "b", "c"}} {
		g := newRig(t).start().ready(5 * time.Second)
		g.tellPlan(plan.Member{Warming: goal == nil}, plan.Member{}, plan.Range{Replicas: []string{"b", "a"}, Goal: goal})
		begun := g.host.canWait(0)
		if g.Run(longestInBackground / 2); !begun() {
			t.Errorf("with the goal %v, it doesn't give way", goal)
		}
		if g.Run(longestInBackground / 2); begun() || g.host.canWait(0)() {
			t.Errorf("with the goal %v, it gives way for ever", goal)
		}
	}
}

func TestAReplayCanWaitUntilTheRangeServes(t *testing.T) {
	g := newRig(t)
	g.Run(5 * time.Second)
	g.start().speed = 0
	g.tellPlan(plan.Member{Warming: true}, plan.Member{}, plan.Range{Replicas: []string{"b", "a"}})
	if g.Run(2 * time.Second); !(*sink)(g.host).CanWait(0) {
		t.Error("it can't wait while it catches up")
	}
	g.speed = 1000
	if g.Run(2 * time.Second); (*sink)(g.host).CanWait(0) {
		t.Error("it can wait while it serves")
	}
}

func TestTheBacklogOfANodeOnProbationCanWaitWhileATrustedNodeServes(t *testing.T) {
	probation := plan.Member{Slow: plan.Probation}
	for name, c := range map[string]struct {
		self, other plan.Member
		behindFor   time.Duration
		want        bool
	}{
		"far behind":          {probation, plan.Member{}, timing.Stuck, true},
		"a little behind":     {probation, plan.Member{}, 0, false},
		"for too long":        {probation, plan.Member{}, longestInBackground, false},
		"not on probation":    {plan.Member{}, plan.Member{}, timing.Stuck, false},
		"the other is down":   {probation, plan.Member{Down: true}, timing.Stuck, false},
		"the other is no use": {probation, probation, timing.Stuck, false},
	} {
		g := newRig(t).start().ready(5 * time.Second)
		g.speed = 0
		g.tellPlan(c.self, c.other, plan.Range{Replicas: []string{"a", "b"}})
		if g.Run(c.behindFor); (*sink)(g.host).CanWait(0) != c.want {
			t.Errorf("%s: it can wait: %t", name, !c.want)
		}
	}
}

func TestOnlyRangesThatNobodyServesLoadOnEveryCore(t *testing.T) {
	warming, cold := plan.Member{Warming: true}, plan.Member{Warming: true, Cold: true}
	first, second := []string{"a", "b"}, []string{"b", "a"}
	for name, c := range map[string]struct {
		self, other plan.Member
		placed      plan.Range
		want        [2]int // on two cores and on four
	}{
		"a restart of the region": {cold, cold, plan.Range{Replicas: first}, [2]int{2, 4}},
		"its standbys":            {warming, warming, plan.Range{Replicas: second}, [2]int{1, 3}},
		"those of a slower node":  {warming, cold, plan.Range{Replicas: second}, [2]int{2, 4}},
		"a restart":               {warming, plan.Member{}, plan.Range{Replicas: first}, [2]int{1, 3}},
		"a move":                  {placed: plan.Range{Replicas: second, Goal: []string{"a", "b", "c"}}, want: [2]int{1, 3}},
	} {
		g := newRig(t).start()
		g.tellPlan(c.self, c.other, c.placed)
		for i, cores := range []int{2, 4} {
			if g.host.cfg.Loaders = cores; g.host.loaders(0) != c.want[i] {
				t.Errorf("%s: %d loaders on %d cores", name, g.host.loaders(0), cores)
			}
		}
	}
}

func TestARangeThatNobodyServesStartsWithinASecondOfTheClock(t *testing.T) {
	for _, otherWarming := range []bool{false, true} {
		g := newRig(t)
		g.Run(2 * time.Second)
		g.start().speed = 0
		g.tellPlan(plan.Member{Warming: true}, plan.Member{Warming: otherWarming}, plan.Range{Replicas: []string{"a", "b"}})
		g.Run(2 * time.Second)
		g.speed, g.hidden = 1000, g.TrueTime()-timing.Lagging-100
		g.Run(500 * time.Millisecond)
		if _, err := g.read(); (err == nil) != otherWarming {
			t.Errorf("with the other replica warming %v: %v", otherWarming, err)
		}
	}
}

func TestANodeIsStartingOnlyWhileItServesNothingAndOthersWaitForIt(t *testing.T) {
	for _, otherWarming := range []bool{false, true} {
		g := newRig(t)
		g.Run(5 * time.Second)
		g.start().speed = 0
		g.tellPlan(plan.Member{Warming: true}, plan.Member{Warming: otherWarming}, plan.Range{Replicas: []string{"a", "b"}})
		if g.Run(time.Second); g.host.Starting() != otherWarming {
			t.Errorf("with the other replica warming %v, Starting says otherwise", otherWarming)
		}
		g.speed = 1000
		if g.ready(5 * time.Second); g.host.Starting() {
			t.Error("it serves, and is still starting")
		}
	}
}

func TestStandbysThatNobodyServesAreServedBeforeTheOthersLoad(t *testing.T) {
	g := newRig(t).start().ready(5 * time.Second)
	g.Run(2 * interval)
	g.start().speed = 0
	view := &plan.View{Local: &plan.Plan{Version: 2,
		Members: []plan.Member{{Name: "a", Warming: true}, {Name: "b", Warming: true}, {Name: "c", Warming: true, Cold: true}},
		Ranges:  []plan.Range{{Replicas: []string{"a", "b"}}, {Replicas: []string{"b", "a"}}, {Replicas: []string{"c", "a"}}}}}
	g.Tell(addr(actor.State), view)
	g.Tell(addr(actor.Checkpoints), view)
	var order []event.Range
	for range cluster.Ranges {
		g.Run(5 * time.Second)
		if len(g.host.running) != len(order)+1 {
			t.Fatalf("after %v, %d ranges are running", order, len(g.host.running))
		}
		next := g.host.running[len(order)]
		order, g.speed = append(order, next.id), 1000
		g.RunUntil(5*time.Second, func() bool { return next.serving.Load() })
		g.speed = 0
	}
	if !slices.Equal(order, []event.Range{0, 2, 1}) {
		t.Errorf("they were served in the order %v", order)
	}
}

func TestTheLogsAreKeptForARangeWhileItLoads(t *testing.T) {
	g := newRig(t).start().ready(5 * time.Second)
	g.Run(2 * interval)
	g.start().speed = 0
	g.tellPlan(plan.Member{}, plan.Member{}, plan.Range{Replicas: []string{"a", "b"}})
	g.host.load(checkpoint.Load{Manifest: &checkpoint.Manifest{Range: 0, At: g.at[0]}, Attempt: 99})
	if !slices.Equal(g.loading[0], g.at[0]) || len(g.at[0]) == 0 {
		t.Errorf("a load from %v keeps the logs from %v", g.at[0], g.loading)
	}
	g.host.load(checkpoint.Load{Manifest: &checkpoint.Manifest{Range: 1, At: g.at[1]}, Attempt: 99})
	g.host.retire(1)
	if g.Run(time.Second); len(g.loading) > 0 {
		t.Errorf("they are still kept for %v", g.loading)
	}
}

// By that the planner knows that the node is warming, and the others that it serves nothing.
func TestACheckpointShowsInStatusBeforeItIsVerified(t *testing.T) {
	g := newRig(t).start().ready(5 * time.Second)
	g.Run(2 * interval)
	g.start()
	unverified := func(c *apiv1.RangeCopy) bool { return c.CheckpointBytes > 0 && c.CheckpointMs == 0 }
	if !g.RunUntil(5*time.Second, func() bool { return slices.ContainsFunc(g.host.Status(), unverified) }) {
		t.Errorf("only ever %v", g.host.Status())
	}
}
