package quorum

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinsurge/twinsurge/internal/cluster/plan"
)

// timeToJoin returns how long a fourth replica takes to get a log of 40 MiB and a vote.
func timeToJoin(t *testing.T, meanwhile func(*trio)) (took time.Duration) {
	w := newTrio(t, 1)
	for i := range 40 {
		w.write(strings.Repeat(string(rune('A'+i)), 1<<20))
	}
	d := &diary{name: "d", disk: vfs.NewCrashableMem()}
	w.start(d)
	for _, each := range append(w.running(), d) {
		each.SetWish(plan.Shard{Nodes: []string{w.leader().name, "a", "b", "c", "d"}})
	}
	for ; !d.Status().Voter; took += TickInterval {
		if w.Run(TickInterval); took == time.Second {
			meanwhile(w)
		} else if took > time.Minute {
			t.Fatal("it never joined")
		}
	}
	return took
}

func TestALearnerIsFedSlowlyUntilItIsNeeded(t *testing.T) {
	if took := timeToJoin(t, func(*trio) {}); took < 3500*time.Millisecond || took > 6*time.Second {
		t.Errorf("beside three voters it joined in %v", took)
	}
	loseFollower := func(w *trio) {
		if w.leader() == w.a {
			w.cutPower(w.b)
		} else {
			w.cutPower(w.a)
		}
	}
	if took := timeToJoin(t, loseFollower); took > 2500*time.Millisecond {
		t.Errorf("with a voter lost after a second it joined in %v", took)
	}
}
