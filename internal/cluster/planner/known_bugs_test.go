package planner

import (
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/harness/known"
)

// A removal can't be called off, and a draining node takes no copies. So this one leaves two nodes to do with.
func TestARemovalThatLeavesTwoRunningNodesIsRefused(t *testing.T) {
	bug := known.Bug(t, "STATE-9")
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
	bug.Errorf("of four nodes one had been dead for two minutes, yet another's removal was accepted; ten minutes later: %q; removing the dead one: %v",
		Moves(w.plan)[0], w.remove(name(4)))
}
