package shard

import (
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

// The east's disks go back, and the west, which has the last copy of the east's events, is rebuilt for the sake of another log.
func TestARebuildKeepsWhatTheLogHoldsOfItsTwins(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1)
	old := w.backUp(east)
	w.send(east, []event.Span{span("s", 0, 10)})
	w.settle()
	w.restartEast(old)
	if w.Run(10 * time.Second); !w.startsOver(west) {
		t.Fatal("the west doesn't start over")
	}
	w.refill(west)
	w.wantSalvaged(east, 10)
}

// As above, but the west is restored on empty disks, and one of its earlier ones turns up.
func TestADiskThatSawTheBackupRunUndoesNoRestore(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1)
	old := w.backUp(east)
	w.send(east, []event.Span{span("s", 0, 10)})
	w.settle()
	w.restartEast(old)
	w.Run(10 * time.Second)
	later := w.bootEmpty(west)
	w.refill(west)
	c := w.nodes[west][2]
	w.swap(c, later[2])
	w.awaitVote(c)
	if w.Run(10 * time.Second); c.holds(span("s", 0, 10)) || len(c.Status().SetAside) != 1 {
		t.Errorf("the events are back, or status doesn't name their files: %v", c.Status().SetAside)
	}
}

// abandonTwo has a and b do something that doesn't cross, while c is down. It abandons them, and they return.
func (w *twins) abandonTwo(act func()) {
	a, b, c := w.nodes[east][0], w.nodes[east][1], w.nodes[east][2]
	w.kill(c)
	w.Run(5 * time.Second)
	act()
	w.kill(a)
	w.kill(b)
	w.goOnAlone(c)
	w.cut = false
	w.Run(time.Minute)
	w.start(a)
	w.start(b)
	w.Run(20 * time.Second)
}

func TestAbandonedNodesThatReturnBeforeTheRebuildHandOverAfterIt(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1)
	w.abandonTwo(func() {
		w.send(east, []event.Span{span("s", 0, 5)})
		w.settle()
		w.cut = true
		w.send(east, []event.Span{span("s", 5, 10)})
	})
	w.rebuild(east)
	w.wantSalvaged(west, 10)
}

func TestAHandoverBringsBackReservations(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1)
	w.cut = true
	w.abandonTwo(func() { w.send(east, []event.Span{reservation, reservedSpan(0, 5)}) })
	w.wantSalvaged(west, 5)
	if _, err := w.try(west, "", span("s", 5, 10)); refusal.ReasonOf(err) != refusal.IdentityReused {
		t.Errorf("new events for the page get %v", err)
	}
}

func TestAHandoverBringsBackACapFromALongCut(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1, briefMemory)
	w.cut = true
	w.abandonTwo(func() {
		caps := newCapSetter(w)
		caps.set(east)
		w.await("the cap", 10*time.Second, func() bool { return len(caps.acked) > 0 })
	})
	if caps := w.leader(west).ledger.Register().Records().GetCaps(); len(caps) != 1 {
		t.Errorf("the west has the caps %v", caps)
	}
}

func TestALogKeepsNothingForATwinOnOldDisksThatIsGivenUp(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1, func(w *twins) { w.tuning.Log.SegmentBytes = 16 << 10 })
	old := w.backUp(east)
	w.send(east, []event.Span{span("s", 0, 10)})
	w.settle()
	w.restartEast(old)
	w.Run(10 * time.Second)
	w.cut = true
	w.Run(10 * time.Second)
	if !w.insist(west, &shardpb.Order{Id: 1, What: &shardpb.Order_TakeOver{TakeOver: true}, GiveUp: true}, w.leader(west).ledger.TwinGivenUp) {
		t.Fatal("the east is not given up")
	}
	for range 60 {
		w.reportCheckpoints(west)
		w.Run(time.Second)
	}
	if w.leader(west).history.Extent().Trimmed == 0 {
		t.Error("the log is not trimmed")
	}
}
