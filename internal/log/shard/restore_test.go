package shard

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
)

// restartEast stops the east, starts it on those disks or else its own, and returns copies of what it had.
func (w *twins) restartEast(on []vfs.FS) (had []vfs.FS) {
	for i, n := range w.nodes[east] {
		w.kill(n)
		had = append(had, vfs.NewMem())
		if _, err := vfs.Clone(n.disk, had[i], "/", "/"); err != nil {
			w.t.Fatal(err)
		}
		if on != nil {
			n.disk = on[i]
		}
	}
	w.startAll(east)
	return had
}

// electAhead has the east hold an election with its clocks hours ahead. The log's time doesn't follow them, but its era does.
func (w *twins) electAhead() {
	for _, n := range w.nodes[west] {
		w.kill(n)
	}
	w.Skew = 8 * time.Hour
	w.restartEast(nil)
	w.Run(2 * time.Second)
	w.Skew = 0
	w.startAll(west)
	w.settle()
}

func quickTrims(w *twins) { w.tuning.TrimSlack, w.tuning.Log.SegmentBytes = 0, 4<<10 }

// trimEast lets the east's leader trim all that it has now.
func (w *twins) trimEast() {
	w.t.Helper()
	for now, i := w.leader(east).ledger.Closed(), 0; w.leader(east).history.Extent().Trimmed < now; i++ {
		if i == 100 {
			w.t.Fatal("the log is not trimmed")
		}
		w.reportCheckpoints(east)
		w.Run(500 * time.Millisecond)
	}
}

// Both regions are restored as the guide says. A machine that was given up then returns, with its disk from after the backup.
func TestADiskFromBeforeARestoreIsNotTakenForTheLog(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ aheadBefore, aheadAfter, trimmed, early bool }{
		"with right clocks":                          {},
		"though clocks were ahead before the backup": {aheadBefore: true},
		"though its terms are the later ones":        {aheadAfter: true},
		"though the log is trimmed past it":          {trimmed: true},
		"before the twin's rebuild":                  {early: true},
		"likewise, though clocks were ahead":         {early: true, aheadBefore: true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newTwins(t, 1, quickTrims)
			if c.aheadBefore {
				w.electAhead()
			}
			backup, givenUp := w.restartEast(nil), span("given up", 0, 10)
			w.send(east, []event.Span{givenUp})
			if w.settle(); c.aheadAfter {
				w.electAhead()
			}
			w.wipe(west)
			later := w.restartEast(backup)
			if w.wantDormant(east, apiv1.DormantTwin); c.early {
				w.resume(east)
			} else {
				w.refill(west)
			}
			w.send(east, []event.Span{span("s", 0, 10)})
			if w.Run(30 * time.Second); c.trimmed {
				w.trimEast()
			}

			i := slices.IndexFunc(w.nodes[east], func(n *testNode) bool { return n.leader == nil })
			stray := w.nodes[east][i]
			w.swap(stray, later[i])
			if w.Run(10 * time.Second); stray.ledger.Closed() > w.leader(east).ledger.Closed()-1000 && stray.holds(givenUp) {
				t.Errorf("a replica follows the log, and holds events that the others don't")
			}
			if c.early {
				w.refill(west)
			}
			if w.awaitVote(stray); !stray.holds(span("s", 0, 10)) || len(stray.astrayFiles()) == 0 {
				t.Errorf("it has not taken the log of the others, or has kept nothing of its own")
			}
		})
	}
}

func TestATermDoesNotRecurAfterARestoreThoughClocksWereOnceAhead(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1)
	w.electAhead()
	backup := w.restartEast(nil)
	first := w.leader(east).log.Last().Term
	w.Run(5 * time.Second)
	w.restartEast(backup)
	if second := w.leader(east).log.Last().Term; second>>24 == first>>24 {
		t.Fatalf("the elections of two histories had the terms %d and %d, in one era", first, second)
	}
}

// No operator has chosen the restored log, and the real disks hold events that never crossed the link.
func TestRealDisksThatReturnOneAtATimeAfterAMistakenRestoreLoseNothing(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1, quickTrims)
	var backup []vfs.FS
	for _, n := range w.nodes[east] { // with no restart, whose life would show the twin that the backup is old
		backup = append(backup, w.copyOf(n.disk))
	}
	w.Run(5 * time.Second)
	w.cut = true
	w.send(east, []event.Span{span("s", 0, 10)})
	w.Run(time.Second)
	real := w.restartEast(backup)
	w.cut = false
	w.admitted(east)
	w.trimEast() // so that a snapshot would replace them
	for i, n := range w.nodes[east] {
		w.swap(n, real[i])
		if w.Run(5 * time.Second); i == 0 {
			w.wantLaterHistory(n, "b", "c")
		}
	}
	w.wantDormant(east, apiv1.DormantRefused)
	w.wantSalvaged(west, 10)
}

// The disks are left as a power cut before the ack would have left them.
func TestTheTwinShowsThatEveryReplicaHasLostItsLastWrites(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1)
	var before []vfs.FS
	for i, n := range w.nodes[east] {
		before = append(before, vfs.NewMem())
		if _, err := vfs.Clone(n.disk, before[i], "/", "/"); err != nil {
			t.Fatal(err)
		}
	}
	w.send(east, []event.Span{span("s", 0, 10)})
	acked := w.leader(east).ledger.Closed()
	w.merged(west, time.Second)
	w.restartEast(before)
	w.Run(5 * time.Second)
	l := w.leader(east)
	if log := l.history.Extent().Integrity; !log.LacksEvents || log.IntactThrough >= acked || len(l.Status().Forgetful) == 0 {
		t.Errorf("the loss goes unseen: %+v", log)
	}
}
