package shard

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
)

// wantInWest checks the region from which the east would be rebuilt.
func (w *twins) wantInWest(n int) {
	w.t.Helper()
	w.Run(10 * time.Second)
	w.settle()
	counts := w.recount(west, 0)
	for actor := range uint64(n) {
		if c := counts[actor]; c.east+c.west-c.both != 1 {
			w.t.Fatalf("event %d was acknowledged and is in the east's log, but the west counts it as %+v", actor, c)
		}
	}
}

func shortMemory(w *twins) { w.cluster.MaxAge = 2 * time.Minute }

// The replica that goes on has a clock 45 s slow, and can't ask the twin how far it has merged.
// It takes a resend of what it had lost too, which must not count twice, however long the cut.
func TestEventsTakenAfterAnOverrideInACutReachTheTwin(t *testing.T) {
	for _, cut := range []time.Duration{time.Second, 5 * time.Minute} {
		w := newTwins(t, 1, shortMemory)
		a, b, c := w.nodes[east][0], w.nodes[east][1], w.nodes[east][2]
		w.kill(c)
		w.send(east, []event.Span{span("s", 0, 5)})
		w.Run(time.Minute)
		w.cut = true
		w.kill(a)
		w.kill(b)
		w.Skew = -45 * time.Second
		w.goOnAlone(c)
		w.send(east, []event.Span{span("s", 0, 10)})
		w.Skew = 0
		w.Run(cut)
		w.cut = false
		w.wantInWest(10)
	}
}

// Both versions were acknowledged as new, so both count.
func TestAReuseThatIsLoggedAgainCountsInTheTwin(t *testing.T) {
	w := newTwins(t, 1)
	a, b, c := w.nodes[east][0], w.nodes[east][1], w.nodes[east][2]
	w.kill(c)
	w.Run(20 * time.Second)
	first := span("s", 0, 1)
	w.send(east, []event.Span{first})
	w.Run(time.Second)
	w.cut = true
	w.kill(a)
	w.kill(b)
	w.Skew = -15 * time.Second
	w.goOnAlone(c)
	changed, _ := event.DecodeBlock(nil, first.Block)
	changed[0].FareCents++
	w.send(east, []event.Span{event.NewSpan("s", 0, changed)})
	w.Skew, w.cut = 0, false
	if w.Run(10 * time.Second); w.leader(west).ledger.clashes != 1 {
		t.Fatal("the west has dropped the second version")
	}
}

// With a slow clock, the log that goes on passes through the commit times of the entries that it lost.
func TestALossIsFoundThoughAnotherEntryHasTheSameCommitTime(t *testing.T) {
	w := newTwins(t, 1)
	a, b, c := w.nodes[east][0], w.nodes[east][1], w.nodes[east][2]
	w.kill(c)
	w.Run(20 * time.Second)
	w.send(east, []event.Span{span("s", 0, 5)})
	w.Run(time.Second)
	lost := w.leader(west).ledger.twinLast.events
	w.cut = true
	w.kill(a)
	w.kill(b)
	w.Skew = -15 * time.Second
	w.goOnAlone(c)
	l := w.leader(east)
	p := l.begin()
	p.Closed = int64(lost)
	l.propose(p)
	w.Run(time.Second)
	w.Skew, w.cut = 0, false
	if w.Run(5 * time.Second); !w.leader(east).history.Extent().Integrity.LacksEvents {
		t.Fatal("the log vouches for events that it has lost")
	}
}

// giveUpAndLose has the east give up events 0 to 9 with an override, and then lose the one disk that knew of it.
func (w *twins) giveUpAndLose(meanwhile func()) {
	a, b, c := w.nodes[east][0], w.nodes[east][1], w.nodes[east][2]
	w.Run(time.Second)
	w.kill(c)
	w.cut = true
	w.send(east, []event.Span{span("s", 0, 10)})
	w.kill(a)
	w.kill(b)
	w.cut = false
	w.goOnAlone(c)
	meanwhile()
	w.kill(c)
	c.disk = vfs.NewMem()
}

func (w *twins) startAll(region event.Region) {
	for _, n := range w.nodes[region] {
		w.start(n)
	}
}

// Simulator seed 63611.
func TestAResendReachesTheTwinAfterAnOlderHistoryReturns(t *testing.T) {
	w := newTwins(t, 1)
	w.giveUpAndLose(w.settle)
	w.startAll(east)
	w.send(east, []event.Span{span("s", 0, 10)})
	w.wantInWest(10)
}

// The sender had its ack, and so has no reason to resend. It may have sent some of them to the twin as well.
func TestWhatAnOlderHistoryHoldsReachesTheTwinWithoutAResend(t *testing.T) {
	for _, outage := range []time.Duration{0, 5 * time.Minute} {
		w := newTwins(t, 1, shortMemory)
		w.giveUpAndLose(func() {
			w.send(east, []event.Span{span("s", 0, 3)})
			w.send(west, []event.Span{span("s", 2, 6)})
			w.settle()
		})
		w.Run(outage)
		w.startAll(east)
		w.wantInWest(10)
	}
}

// The survivor goes on for longer than the age limit. Some of the events that it gave up were resent, to either region.
func TestWhatAnOlderHistoryHoldsReachesTheTwinAtAnyAge(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1, briefMemory)
	w.giveUpAndLose(func() {
		w.send(east, []event.Span{span("s", 0, 3)})
		w.send(west, []event.Span{span("s", 2, 6)})
		w.Run(100 * time.Second)
		w.restart(west)
		w.settle()
	})
	w.startAll(east)
	if w.wantInWest(10); w.leader(west).ledger.dedupe.Bytes() > 0 {
		t.Error("the west still spares identities")
	}
}

func TestIdentitiesAreSparedOnlyUntilAnOverriddenLogIsOnThreeDisks(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1, briefMemory)
	w.giveUpAndLose(func() {
		w.send(west, []event.Span{span("s", 0, 10)})
		w.swap(w.nodes[east][0], vfs.NewMem())
		w.swap(w.nodes[east][1], vfs.NewMem())
		w.Run(100 * time.Second)
	})
	if w.leader(west).ledger.dedupe.Bytes() > 0 {
		t.Error("the west still spares identities")
	}
}

func (w *twins) restart(region event.Region) {
	for _, n := range w.nodes[region] {
		w.swap(n, n.disk)
	}
}

// The twin took the resend for new, though by its position it had seen the entry that holds those events.
func TestAResendToTheTwinCountsOnceWhereAnOlderHistoryHoldsItToo(t *testing.T) {
	for _, cut := range []time.Duration{0, 5 * time.Second} {
		w := newTwins(t, 1)
		w.giveUpAndLose(func() {
			w.settle()
			w.send(west, []event.Span{span("s", 2, 6)})
		})
		w.cut = true
		w.startAll(east)
		w.Run(cut)
		w.cut = false
		w.wantInWest(10)
		for actor, c := range w.recount(east, 0) {
			if c.east+c.west-c.both != 1 {
				t.Fatalf("the east counts event %d as %+v", actor, c)
			}
		}
	}
}

func TestLateShipmentsOfADeadHistoryDoNotMoveTheTwin(t *testing.T) {
	w := newTwins(t, 1)
	if moved := w.deliverLate(func(*shardpb.Shipment) {}); moved != 0 {
		t.Fatalf("the late shipments moved the twin by %d ms", moved)
	}
	w.wantInWest(10)
}

// deliverLate has the twin still at an entry of the older history when that returns, and then all that the other one sent arrives.
func (w *twins) deliverLate(change func(*shardpb.Shipment)) (moved event.Millis) {
	var late []func()
	holdBack := false
	w.Lose = func(from, to actor.Addr, msg proto.Message) bool {
		s, ships := msg.(*shardpb.Shipment)
		if !ships || s.Probe || from.Region != east {
			return w.cut && from.Region != to.Region
		}
		if from.Node == "c" && !holdBack {
			change(s)
			late = append(late, func() { w.leader(west).Receive(from, msg) })
			return true
		}
		return w.cut || holdBack
	}
	a, b, c := w.nodes[east][0], w.nodes[east][1], w.nodes[east][2]
	w.Run(5 * time.Second)
	w.cut = true
	w.Run(time.Second)
	w.kill(c)
	w.send(east, []event.Span{span("s", 0, 10)})
	w.kill(a)
	w.kill(b)
	w.cut, late = false, nil
	w.goOnAlone(c)
	w.kill(c)
	c.disk, holdBack = vfs.NewMem(), true
	w.startAll(east)
	w.Run(5 * time.Second)
	before := w.leader(west).received
	for _, deliver := range late {
		deliver()
	}
	w.Lose = nil
	return w.leader(west).received - before
}

func TestARegionThatRestartsLogsNothingAgain(t *testing.T) {
	w := newTwins(t, 1)
	w.send(east, []event.Span{span("s", 0, 10)})
	w.merged(west, time.Minute)
	for _, n := range w.nodes[east] {
		w.swap(n, n.disk)
	}
	if w.wantInWest(10); !w.leader(east).Admitted() {
		t.Fatal("the twin's position was not believed")
	}
}

// The one disk that knew of the override is lost, and the twin, which has what it acknowledged, is out of reach.
func TestNoWatermarkPassesWhatAForgottenOverrideAcknowledged(t *testing.T) {
	w := newTwins(t, 1)
	var acked event.Millis
	w.giveUpAndLose(func() {
		w.send(east, []event.Span{span("s", 10, 20)})
		acked = w.leader(east).ledger.closed
		w.settle()
	})
	w.cut = true
	w.startAll(east)
	w.Run(10 * time.Second)
	if log := w.leader(east).history.Extent(); log.Head.Closed > acked && (!log.Integrity.MayLackEvents() || log.Integrity.IntactThrough >= acked) {
		t.Errorf("the log vouches for everything up to %d, and lacks events that were acknowledged by %d", log.Head.Closed, acked)
	}
}

func TestARegionThatRestartsVouchesForItsEventsOnceItHearsTheTwin(t *testing.T) {
	w := newTwins(t, 1)
	w.cut = true
	w.restartEast(nil)
	w.send(east, []event.Span{span("s", 0, 10)})
	w.cut = false
	if w.Run(time.Second); w.leader(east).history.Extent().Integrity.MayLackEvents() {
		t.Fatal("its watermark is still held")
	}
}

// What is logged again crosses behind all the entries of the cut.
func TestNoWatermarkOfTheTwinMovesOverWhatIsYetToBeShippedAgain(t *testing.T) {
	t.Parallel()
	for name, passOver := range map[string]func(w *twins){
		"a slow clock": func(w *twins) {
			a, b, c := w.nodes[east][0], w.nodes[east][1], w.nodes[east][2]
			w.kill(c)
			w.Run(20 * time.Second)
			w.cut = true
			w.kill(a)
			w.kill(b)
			w.Skew = -15 * time.Second
			w.goOnAlone(c)
			w.send(east, []event.Span{span("s", 0, 10)})
			w.Skew = 0
		},
		"an older history": func(w *twins) {
			w.giveUpAndLose(w.settle)
			w.cut = true
			w.startAll(east)
		},
		"a backup in between": func(w *twins) {
			w.cut = true
			backup := w.restartEast(nil)
			w.send(east, []event.Span{span("s", 0, 10)})
			own := w.restartEast(backup)
			w.cut = false
			w.Run(3 * time.Second)
			w.cut = true
			w.restartEast(own)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newTwins(t, 1)
			passOver(w)
			w.Run(20 * time.Second)
			w.cut = false
			w.wantNoWatermarkOver(10)
		})
	}
}

// wantNoWatermarkOver follows the west's log as a range would, up to the entry that brings the last of n events.
func (w *twins) wantNoWatermarkOver(n int) {
	w.t.Helper()
	history := w.leader(west).history
	start := history.Extent().Head
	w.wantInWest(n)
	for at, _ := history.Next(start.Closed); len(w.recount(west, at.Closed)) > 0; at, _ = history.Next(at.Closed) {
		if mark := at.TwinClosed; mark >= start.TwinClosed {
			w.t.Fatalf("a range that lacks acknowledged events has a watermark %d ms past that of the cut", mark-start.TwinClosed)
		}
	}
}

// The west has trimmed what the east has lost, so it never takes the east for linked, and goes on announcing its new leader.
// It has told its position to a leader that is gone, and its receipts reach the next before that has probed.
func TestAStrandedLogShipsAfterASecondElection(t *testing.T) {
	w := newTwins(t, 1, trimsAtOnce)
	w.Run(time.Second)
	old := w.restartEast(nil)
	w.Run(2 * time.Second)
	w.settle()
	passed := w.leader(west).ledger.closed
	w.await("the west to trim", time.Minute, func() bool {
		w.reportCheckpoints(west)
		return !slices.ContainsFunc(w.nodes[west], func(n *testNode) bool { return n.history.Extent().Trimmed < passed })
	})

	var probes, shipments bool // which of the east's are lost
	w.Lose = func(from, _ actor.Addr, msg proto.Message) bool {
		s, ok := msg.(*shardpb.Shipment)
		return ok && from.Region == east && (s.Probe && probes || !s.Probe && shipments)
	}
	shipments = true
	w.restart(west)
	w.Run(2 * time.Second)
	w.restartEast(old)
	w.await("a doubt that is told the position", 10*time.Second, func() bool { return w.leader(west).theirNonce == w.leader(east).nonce })
	w.Run(time.Second)

	probes = true
	w.restartEast(nil)
	w.Run(3 * time.Second)
	probes, shipments = false, false
	w.merged(west, 10*time.Second)
}

// Its successor may have taken late shipments that it knows nothing of.
func TestALeaderThatCannotCommitSettlesNoDoubt(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1)
	w.cut = true
	w.restart(east)
	ours, theirs := w.leader(east), w.leader(west)
	deposed := theirs.env.Self()
	w.Lose = func(from, to actor.Addr, _ proto.Message) bool {
		if from.Region != to.Region {
			return from != deposed && to != deposed
		}
		return from == deposed || to == deposed
	}
	if w.Run(5 * time.Second); theirs.theirNonce != ours.nonce {
		t.Fatal("the old leader heard no probe")
	} else if !ours.dormant() {
		t.Fatal("its position was believed")
	}
	w.cut, w.Lose = false, nil
	w.send(east, []event.Span{span("s", 0, 10)})
	w.wantInWest(10)
}
