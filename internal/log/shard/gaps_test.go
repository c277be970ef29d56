package shard

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/recovery"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// acknowledged sends a span to the east, and returns the commit time in its ack.
func (w *twins) acknowledged(s event.Span) (commit event.Millis) {
	w.t.Helper()
	w.Tell(w.leader(east).env.Self(), &Append{Spans: []event.Span{s}, Done: func(ack Ack, err error) {
		if err != nil {
			w.t.Fatal(err)
		}
		commit = ack.Commit
	}})
	w.await("the ack", timing.Stuck, func() bool { return commit != 0 })
	return commit
}

// wantGapAt checks that the east declares a commit time as it is admitted, and that the west does too.
func (w *twins) wantGapAt(lost event.Millis) {
	w.t.Helper()
	if l := w.admitted(east); !declares(l, lost) {
		w.t.Fatalf("the east has lost what it acknowledged at %d, and declares %v", lost, l.ledger.Recovery().Gaps)
	}
	if w.settle(); !declares(w.leader(west), lost) {
		w.t.Errorf("the west's watermark has passed %d, and it declares %v", lost, w.leader(west).ledger.Recovery().Gaps)
	}
}

// Seed 7119732. The late greeting says nothing of a rebuild, so the new log took its admission for a founding.
func TestALostRegionDeclaresItsGapThoughAGreetingFromBeforeTheRebuildComesLate(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1)
	w.cut = true
	lost := w.acknowledged(span("s", 0, 5))
	w.wipe(east)
	w.cut = false
	survivor := w.leader(west)
	late := &shardpb.Receipt{Greeting: survivor.greeting()}
	lose := w.Lose
	w.Lose = func(from, to actor.Addr, msg proto.Message) bool {
		n := w.nodes[east][slices.Index(names, to.Node)]
		if from.Region == west && to.Region == east && n.leader != nil && n.ledger.Recovery().GetStage() != recovery.Admitted && survivor.ledger.Recovery().GetRecord() != nil {
			w.After(0, func() {
				n.Receive(from, msg)
				if survivor.ledger.Pairing().TwinRebuiltAt != 0 {
					n.Receive(from, late)
				}
			})
			return true
		}
		return lose(from, to, msg)
	}
	w.refill(east)
	w.wantGapAt(lost)
}

// The entries that the twin has beyond the copy are empty, so the log is admitted. They still show that it has gone back.
func TestOldDisksDeclareAGapIfTheTwinHeardAnythingLater(t *testing.T) {
	t.Parallel()
	for _, resumed := range []bool{false, true} {
		w := newTwins(t, 1)
		old := w.backUp(east)
		w.Run(time.Second)
		w.cut = true
		lost := w.acknowledged(span("s", 0, 5))
		w.putBack(east, old)
		if resumed {
			w.resume(east)
		}
		w.cut = false
		w.wantGapAt(lost)
	}
}

// The twin has heard nothing later than the copy. The processes also crash once more before they have a leader.
func TestOldDisksDeclareAGapIfAMarkNamesALaterEntry(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1)
	w.cut = true
	w.Run(time.Second)
	old := w.backUp(east)
	lost := w.acknowledged(span("s", 0, 5))
	for i, n := range w.nodes[east] {
		w.crash(n)
		n.disk = old[i]
	}
	for _, n := range w.nodes[east] {
		w.start(n)
		w.Run(timing.Heartbeat)
		w.crash(n)
	}
	w.startAll(east)
	w.cut = false
	w.wantGapAt(lost)
}

func TestOneOldDiskInAPowerCutLeavesNoGap(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1)
	old := w.backUp(east)
	w.send(east, []event.Span{span("s", 0, 5)})
	leader := w.leader(east).env.Self()
	for i, n := range w.nodes[east] {
		if n.addr == leader || old == nil {
			w.kill(n)
			continue
		}
		w.crash(n)
		n.disk = old[i]
		old = nil
	}
	w.startAll(east)
	if declared := w.admitted(east).ledger.Recovery().Gaps; len(declared) > 0 {
		t.Errorf("nothing was lost, and the east declares %v", declared)
	}
}

// The ack of a duplicate rides in an empty entry, which the twin has. The event is missing here until the twin has shipped it again.
func TestAGapCoversALostAckOfTheTwinsEvent(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1)
	var lost event.Millis
	w.goOnFromBehind(0, func() {
		w.send(west, []event.Span{span("s", 0, 5)})
		w.settle()
		lost = w.acknowledged(span("s", 0, 5))
		w.settle()
	})
	w.cut = false
	w.wantGapAt(lost)
}

// The gap that the resume declares ends at the log's own time, which is before the lost ack.
func TestTheTwinsTimeEndsTheGapOfAnOverrideThatWasResumedWithSlowClocks(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1)
	var lost event.Millis
	w.goOnFromBehind(50*time.Second, func() {
		w.cut = true
		w.Run(time.Minute)
		lost = w.acknowledged(span("s", 0, 5))
	})
	w.resume(east)
	w.Skew = 0
	w.cut = false
	w.wantGapAt(lost)
}

// A longer step of the clocks would have left the log dormant.
func TestAGapCoversWhatALostRegionAcknowledgedAheadOfTheTime(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1)
	w.cut = true
	for _, n := range w.nodes[west] { // or it would share the step
		w.kill(n)
	}
	w.Skew = timing.Lapse - timing.Failover
	w.Run(time.Minute)
	lost := w.acknowledged(span("s", 0, 5))
	if lost-w.TrueTime() < millis(w.Skew)-timing.Partial {
		t.Fatal("the log has not followed its clocks")
	}
	w.Skew = 0
	w.wipe(east)
	w.startAll(west)
	w.cut = false
	w.refill(east)
	w.wantGapAt(lost)
}

func TestADrainedLogDeclaresAGapIfItsTwinThenGoesBack(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1)
	old := w.backUp(west)
	lost := w.acknowledged(span("s", 0, 5))
	if w.settle(); !w.startsOver(east) {
		t.Fatal("the log doesn't start over")
	}
	w.putBack(west, old)
	w.refill(east)
	w.wantGapAt(lost)
}

func TestAfterCrashesInACutARegionsOwnWatermarkKeepsUp(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1)
	w.Run(time.Second)
	w.cut = true
	for round := range 2 {
		for _, n := range w.nodes[east] {
			w.crash(n)
		}
		w.Run(20 * time.Second)
		w.startAll(east)
		w.send(east, []event.Span{span("s", round, round+1)})
		acked := w.leader(east).ledger.Closed()
		if w.Run(time.Second); w.leader(east).ledger.WatermarkBound() < acked {
			t.Fatalf("the watermark is %d ms before an event that the east has acknowledged", acked-w.leader(east).ledger.WatermarkBound())
		}
	}
}

func TestStatusShowsALeapForAsLongAsItIsInDoubt(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1)
	for _, n := range slices.Concat(w.nodes[east], w.nodes[west]) {
		w.kill(n)
	}
	w.Run(time.Minute)
	w.startAll(east)
	w.startAll(west)
	w.admitted(east)
	if w.Run(5 * time.Second); w.leader(east).Status().LeapInDoubtMs < time.Minute.Milliseconds() {
		t.Fatalf("status says %v", w.leader(east).Status())
	}
	w.send(east, []event.Span{event.NewSpan("s", 0, []event.Event{{Time: w.TrueTime(), Cell: 0x892a100d2c3ffff}})})
	if w.Run(5 * time.Second); w.leader(east).Status().LeapInDoubtMs != 0 {
		t.Errorf("after an event of the present time, status says %v", w.leader(east).Status())
	}
}

// The copy looked like a power cut, and was admitted. The twin's watermark and its readers' cursors have since passed what the later disks hold.
func TestLaterDisksThatReturnDeclareWhatTheTwinHasPassedOver(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1)
	w.cut = true
	w.Run(time.Second)
	old := w.backUp(east)
	lost := w.acknowledged(span("s", 0, 5))
	later := w.putBack(east, old)
	w.cut = false
	w.admitted(east)
	w.Run(time.Minute)
	w.putBack(east, later)
	w.wantDormant(east, apiv1.DormantRefused)
	w.wantSalvaged(west, 5)
	if twin := w.leader(west); !declares(twin, lost) || declares(twin, lost+timing.Partial) {
		t.Errorf("the west had passed over an entry at %d, and declares %v", lost, twin.ledger.Recovery().Gaps)
	}
}

// When each region has lost events, in different logs, some log is rebuilt from a twin that lacks more.
func TestARebuildFromALogThatHasLostItsOwnEventsDeclaresThem(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1)
	w.Run(time.Second)
	var copies []vfs.FS
	for _, n := range w.nodes[east] {
		copies = append(copies, w.copyOf(n.disk))
	}
	w.send(east, []event.Span{span("s", 0, 10)})
	acked := w.leader(east).ledger.Closed()
	w.settle()
	w.putBack(east, copies)
	w.wantDormant(east, apiv1.DormantRefused)
	if !w.startsOver(west) {
		t.Fatal("the west doesn't start over")
	}
	w.refill(west)
	w.settle()
	for _, region := range []event.Region{east, west} {
		if l := w.leader(region); !declares(l, acked) {
			t.Errorf("the %v declares no gap at %d, only %v", region, acked, l.Status().Gaps)
		}
	}
}
