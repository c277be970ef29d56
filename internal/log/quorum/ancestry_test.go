package quorum

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/wal"
	"github.com/twinsurge/twinsurge/internal/platform/actor/actortest"
)

func fresh(name string) *diary { return &diary{name: name, disk: vfs.NewCrashableMem()} }

// foundAndCopy returns a log that has "before", and copies of its disks from before its first roster.
func foundAndCopy(t *testing.T, seed uint64) (*trio, map[*diary]*vfs.MemFS) {
	w := &trio{actortest.NewWorld(seed), t, fresh("a"), fresh("b"), fresh("c")}
	w.start(w.a, w.b, w.c)
	early := map[*diary]*vfs.MemFS{}
	w.RunUntil(time.Minute, func() bool {
		for _, d := range w.running() {
			if d.log.Last().Index <= 1 {
				early[d] = d.synced()
			}
		}
		return w.leader() != nil
	})
	w.write("before")
	w.settle()
	return w, early
}

// leaveAFounderAstray founds a log on a, b and c. The disks of a and b then go back to the first entry, and go on with d under the same lineage.
// Replica c is left down. It has applied "before", and holds "unapplied".
func leaveAFounderAstray(t *testing.T, seed uint64) *trio {
	w, early := foundAndCopy(t, seed)
	w.c.log.Append(0, wal.Entry{ID: wal.ID{Term: w.c.log.Last().Term, Index: w.c.log.Last().Index + 1}, Data: []byte("unapplied")})
	if err := w.c.log.Flush()(); err != nil {
		t.Fatal(err)
	}
	lineage := w.c.Lineage()
	w.cutPower(w.a, w.b, w.c)
	w.a.disk, w.b.disk = early[w.a], early[w.b]
	for _, d := range []*diary{w.a, w.b, fresh("d")} {
		w.start(d)
		d.SetWish(plan.Shard{Nodes: []string{"a", "b", "d"}, Founders: []string{"a", "b", "d"}})
	}
	if w.write("after"); w.leader().Lineage() != lineage {
		t.Fatal("the log went on under another lineage")
	}
	return w
}

func TestAStrayGivesWayUnaskedOnlyIfItNeverOpenedAndTheOtherLogIsAdmitted(t *testing.T) {
	for _, c := range []struct {
		name             string
		adding, admitted bool
		unappliedCommit  event.Millis
		givesWay         bool
	}{
		{name: "never opened", adding: true, admitted: true, givesWay: true},
		{name: "opened", admitted: true},
		{name: "opened in an unapplied entry", adding: true, admitted: true, unappliedCommit: 1},
		{name: "the other is not admitted", adding: true},
	} {
		for seed := range uint64(3) {
			t.Run(fmt.Sprint(c.name, " ", seed), func(t *testing.T) {
				w := leaveAFounderAstray(t, seed)
				w.a.admitted, w.b.admitted = c.admitted, c.admitted
				w.start(w.c)
				w.c.host.Adding = func() bool { return c.adding }
				w.c.host.Inspect = func([]byte) (event.Millis, Scope) { return c.unappliedCommit, BothRegions }
				w.c.SetWish(w.a.wish)
				retired := w.RunUntil(time.Minute, func() bool { return w.c.Status().Retired })
				if retired != c.givesWay || slices.Contains(w.c.entries, "before") == c.givesWay {
					t.Errorf("the stray has %q, and says %+v", w.c.entries, w.c.Status())
				}
			})
		}
	}
}

// The log runs throughout on a and b. Meanwhile c goes on from its first entry with two other founders, which then stop.
func TestALaterStrayThatNeverOpenedJoinsTheAdmittedLog(t *testing.T) {
	w, early := foundAndCopy(t, 0)
	w.cutPower(w.c)
	w.c.disk = early[w.c]
	strays := []*diary{w.c, fresh("d"), fresh("e")}
	for _, d := range strays {
		w.start(d)
		d.SetWish(plan.Shard{Nodes: []string{"c", "d", "e"}, Founders: []string{"c", "d", "e"}})
	}
	if w.Run(5 * time.Second); !w.c.Status().Voter || w.c.Lineage() != w.a.Lineage() {
		t.Fatalf("no second history has the log's lineage: %+v", w.c.Status())
	}
	w.cutPower(strays...)
	w.a.admitted, w.b.admitted = true, true
	w.start(w.c)
	w.c.host.Adding = func() bool { return true }
	w.c.host.Inspect = func([]byte) (event.Millis, Scope) { return 0, BothRegions }
	if !w.RunUntil(time.Minute, func() bool { return slices.Contains(w.c.entries, "before") }) {
		if !slices.Contains(w.leader().Status().LaterHistories, "c") {
			t.Errorf("the leader doesn't name the stray: %+v", w.leader().Status())
		}
		t.Errorf("the stray still waits: %+v", w.c.Status())
	}
}
