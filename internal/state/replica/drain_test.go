package replica

import (
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/admission/budget"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/timing"
)

func TestCountingYieldsOnlyInADrainAndWhileItKeepsUp(t *testing.T) {
	g := newRig(t).start().ready(5 * time.Second)
	merge := func(steps int) {
		for range steps {
			g.twinAt += 500
			g.Run(100 * time.Millisecond)
		}
	}
	g.yields = 0
	g.twinAt = g.TrueTime()
	if g.Run(20 * time.Second); g.yields > 0 || g.host.Draining() {
		t.Fatalf("a cut was taken for a drain, with %d yields", g.yields)
	}
	if merge(5); g.yields == 0 || !g.host.Draining() {
		t.Fatalf("a drain was not noticed, or had %d yields", g.yields)
	}
	g.speed = 0
	g.Run(time.Second)
	g.speed = 1
	g.yields = 0
	if merge(5); g.yields > 0 || !g.host.Draining() {
		t.Fatalf("ranges that are a second late yielded %d times, or missed the drain", g.yields)
	}
	g.speed = 1000
	g.twinAt = 0
	if g.Run(2 * time.Second); g.host.Draining() {
		t.Fatal("the drain has not ended")
	}
}

// The disk is quick, and the unsaved events reach their limit in about two seconds.
func TestRangesDoNotStopBetweenHurriedCheckpoints(t *testing.T) {
	g := newRig(t)
	g.maxUnsaved = 1 << 20
	g.start().ready(2 * time.Second)
	g.perEntry = 1000
	r := g.host.slots[cluster.RangeOf(stadium)].Load()
	if g.RunUntil(10*time.Second, func() bool { return r.paused }) {
		t.Fatalf("the range stopped with %d bytes unsaved", r.unsavedBytes())
	}
	g.checkLevel()
}

func TestFreedMemoryIsKeptOnlyInACutAndWhileThereIsPlenty(t *testing.T) {
	g, memory := newRig(t).start().ready(5*time.Second), budget.Memory{Limit: 8 << 30, Available: 5 << 30}
	g.host.cfg.Memory = func() budget.Memory { return memory }
	if g.host.expectsBacklog() {
		t.Error("it is kept with no cut")
	}
	g.twinAt = g.TrueTime()
	if g.Run(5 * time.Second); !g.host.expectsBacklog() {
		t.Error("it is not kept in a cut")
	}
	if memory.Available = 1 << 30; g.host.expectsBacklog() {
		t.Error("it is kept on a node that may run short")
	}
}

// Range 0 is this node's to publish, and range 2 is that of a node which serves nothing. Another node serves range 1.
func TestAfterAStartOnlyStandbysWaitForTheBacklogAndNotForEver(t *testing.T) {
	for _, backlog := range []time.Duration{10 * time.Second, time.Hour} {
		g := newRig(t).start().ready(5 * time.Second)
		g.twinAt = g.TrueTime()
		g.Run(2 * interval)
		g.start()
		view := &plan.View{Local: &plan.Plan{Version: 2,
			Members: []plan.Member{{Name: "a", Warming: true}, {Name: "b", Warming: true}, {Name: "c", Warming: true, Cold: true}},
			Ranges:  []plan.Range{{Replicas: []string{"a", "b"}}, {Replicas: []string{"b", "a"}}, {Replicas: []string{"c", "a"}}}}}
		g.Tell(addr(actor.State), view)
		g.Tell(addr(actor.Checkpoints), view)
		var loaded [3]time.Duration
		for elapsed := timing.Poll; elapsed < 2*timing.Restart; elapsed += timing.Poll {
			if g.twinAt += 10; elapsed > backlog {
				g.twinAt = g.TrueTime()
			}
			g.Run(timing.Poll)
			for id := range loaded {
				if g.host.slots[id].Load() == nil {
					loaded[id] = elapsed
				}
			}
		}
		if wait := min(backlog, timing.Restart); max(loaded[0], loaded[2]) > timing.Stuck || loaded[1] < wait-time.Second || loaded[1] > wait+2*time.Second {
			t.Errorf("with a backlog that takes %v, the ranges loaded after %v", backlog, loaded)
		}
	}
}

func TestADrainMayLeaveMoreUnsavedOnlyOnALargeNodeAndForAWhile(t *testing.T) {
	g, memory := newRig(t).start().ready(5*time.Second), budget.Memory{Limit: 8 << 30}
	g.host.cfg.Memory = func() budget.Memory { return memory }
	raised := func() bool { return g.host.unsavedInDrain() > smallUnsaved }
	g.twinAt = g.TrueTime()
	if g.Run(10 * time.Second); raised() {
		t.Error("the limit is raised in a cut")
	}
	g.twinAt += 500
	if g.Run(timing.Stuck); !raised() {
		t.Error("the limit falls before a checkpoint has saved the backlog")
	}
	if memory.Limit = 2 << 30; raised() {
		t.Error("the limit is raised on a small node")
	}
	memory.Limit = 8 << 30
	if g.Run(timing.Checkpoint); raised() {
		t.Error("the limit stays raised")
	}
}
