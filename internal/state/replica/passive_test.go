package replica

import (
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/harness/known"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/state/checkpoint/checkpointpb"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// restartPassive restarts the node with a checkpoint, as the standby of a publisher that lives until silence is called.
func (g *rig) restartPassive() (silence func()) {
	g.start().ready(2 * time.Second).Run(interval)
	alive := true
	g.start().place(plan.Range{Replicas: []string{"b", "a"}})
	g.Start(addr(actor.Checkpoints).At("b"), func(env actor.Env) actor.Actor {
		beat := func() {
			if alive {
				env.Send(addr(actor.Checkpoints), &checkpointpb.Heartbeat{Publishing: []uint32{0, 1, 2}})
			}
		}
		beat()
		actor.OnBeat(env, 200*time.Millisecond, beat)
		return g
	})
	g.Run(5 * time.Second)
	return func() { alive = false }
}

func TestAPassiveStandbyIsPreloadedUnlessItsLoadIsShort(t *testing.T) {
	for coldLoad, wantPreloaded := range map[time.Duration]bool{time.Microsecond: true, time.Second: false} {
		g, id := newRig(t), cluster.RangeOf(stadium)
		g.coldLoad = coldLoad
		silence := g.restartPassive()
		preloaded := g.host.preloads[id].windows
		if _, err := g.read(); refusal.ReasonOf(err) != refusal.Passive || g.replayed > 0 || !g.host.Ready() || (preloaded != nil) != wantPreloaded {
			t.Fatalf("with %v: %v, %d events counted, preloaded is %t: %v", coldLoad, err, g.replayed, preloaded != nil, g.host.Status())
		}
		silence()
		g.speed = 0
		g.Run(1100 * time.Millisecond)
		replaying := g.host.slots[id].Load()
		replaying.mu.Lock() // a refusal must not wait for the replay
		if _, err := g.read(); refusal.ReasonOf(err) != refusal.Waking {
			t.Errorf("in the replay, a read got %v", err)
		}
		replaying.mu.Unlock()
		g.speed = 1000
		g.Run(300 * time.Millisecond)
		if g.checkLevel(); wantPreloaded && g.host.slots[id].Load().windows != preloaded {
			t.Error("the takeover loaded the checkpoint again")
		}
		if age := int64(g.TrueTime()) - g.host.Status()[id].CheckpointMs; age > 500 {
			t.Errorf("after the takeover, the checkpoint is %d ms old", age)
		}
	}
}

func TestOnlyATrustedStandbyWakesForALatePublisher(t *testing.T) {
	for slow, wakes := range map[plan.Slowness]bool{"": true, plan.Probation: false} {
		g := newRig(t)
		g.restartPassive()()
		placed := plan.Range{Replicas: []string{"b", "a"}}
		g.Tell(addr(actor.Checkpoints), &plan.View{Local: &plan.Plan{Version: 2,
			Members: []plan.Member{{Name: "a", Slow: slow}, {Name: "b"}}, Ranges: []plan.Range{placed, placed, placed}}})
		g.Start(addr(actor.State).At("b"), func(env actor.Env) actor.Actor {
			env.Send(addr(actor.Checkpoints), &checkpointpb.Heartbeat{Publishing: []uint32{0, 1, 2}, Late: true})
			return g
		})
		if g.Run(300 * time.Millisecond); g.host.passive(0) == wakes {
			t.Errorf("with the mark %q: %v", slow, g.host.Status())
		}
	}
}

func TestNoStandbyWakesForALatePublisherDuringMoves(t *testing.T) {
	g := newRig(t)
	g.restartPassive()()
	placed := plan.Range{Replicas: []string{"b", "a"}}
	moving := plan.Range{Replicas: []string{"b", "a"}, Keepers: []string{"c", "d"}, Goal: []string{"b", "a", "d"}}
	g.Tell(addr(actor.Checkpoints), &plan.View{Local: &plan.Plan{Version: 2,
		Members: []plan.Member{{Name: "a"}, {Name: "b"}}, Ranges: []plan.Range{placed, placed, moving}}})
	g.Start(addr(actor.State).At("b"), func(env actor.Env) actor.Actor {
		env.Send(addr(actor.Checkpoints), &checkpointpb.Heartbeat{Publishing: []uint32{0, 1, 2}, Late: true})
		return g
	})
	if g.Run(300 * time.Millisecond); !g.host.passive(0) {
		t.Errorf("it woke: %v", g.host.Status())
	}
}

func TestATakeoverDoesNotGiveWayThoughItsRangeIsMoving(t *testing.T) {
	g, id := newRig(t), cluster.RangeOf(stadium)
	silence := g.restartPassive()
	moving := plan.Range{Replicas: []string{"b", "a"}, Keepers: []string{"c", "d"}, Goal: []string{"b", "a", "d"}}
	g.Tell(addr(actor.State), &plan.View{Local: &plan.Plan{Members: []plan.Member{{Name: "b"}}, Ranges: []plan.Range{moving, moving, moving}}})
	silence()
	g.speed = 0
	if g.Run(1100 * time.Millisecond); (*sink)(g.host).CanWait(id) {
		t.Error("the replay gives way, as if the publisher were alive")
	}
}

func TestATakeoverServesThoughTheNodeLagsALittle(t *testing.T) {
	g := newRig(t)
	g.restartPassive()()
	g.hidden = g.TrueTime() + 600
	g.Run(1400 * time.Millisecond)
	if _, err := g.read(); err != nil {
		t.Error(err)
	}
}

// The survivor has CPU to read the log at twice its pace, and the last checkpoint is nearly an interval old.
func TestATakeoverWithLittleCPUToSpareServesInTime(t *testing.T) {
	bug := known.Bug(t, "STATE-42")
	g, id := newRig(t), cluster.RangeOf(stadium)
	silence := g.restartPassive()
	age := time.Duration(g.TrueTime()-g.host.reports[id].Saved.At.Least()) * time.Millisecond
	if age >= interval {
		t.Fatalf("the checkpoint is %v old already", age)
	}
	g.Run(max(interval-time.Second-age, 0))
	silence()
	g.speed = 2
	lost := g.TrueTime()
	g.RunUntil(timing.Restart, func() bool { _, err := g.read(); return err == nil })
	took := time.Duration(g.TrueTime()-lost) * time.Millisecond
	g.Run(timing.Fresh)
	if g.checkLevel(); took > timing.Stuck {
		bug.Errorf("the range was served after %v", took)
	}
}
