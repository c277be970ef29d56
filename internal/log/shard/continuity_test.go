package shard

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
)

func shortMemory(w *twins) { w.cluster.MaxAge = 2 * time.Minute }

func (w *twins) startAll(region event.Region) {
	for _, n := range w.nodes[region] {
		w.start(n)
	}
}

func (w *twins) restart(region event.Region) {
	for _, n := range w.nodes[region] {
		w.swap(n, n.disk)
	}
}

// wantInWest checks that the regions exchange entries, and that the west counts each of the events [0, n) once.
func (w *twins) wantInWest(n int) {
	w.t.Helper()
	w.settle()
	w.wantSalvaged(west, n)
}

// rebuild does what status asks for a region that is refused.
func (w *twins) rebuild(region event.Region) {
	w.t.Helper()
	w.wantDormant(region, apiv1.DormantRefused)
	if !w.startsOver(region) {
		w.t.Fatalf("the %v doesn't start over: %v", region, w.leader(region).Status())
	}
	w.refill(region)
}

// wantKeptThroughRebuild checks that the east is refused, that the west gets the events [0, n) from it all the same,
// and that the east knows their identities once it is rebuilt.
func (w *twins) wantKeptThroughRebuild(n int) {
	w.t.Helper()
	w.wantDormant(east, apiv1.DormantRefused)
	w.wantSalvaged(west, n)
	if w.rebuild(east); w.Uptime() < w.cluster.MaxAge {
		w.send(east, []event.Span{span("s", 0, n)})
	}
	w.wantInWest(n)
}

// goOnFromBehind has the east override its log in a cut, with clocks that are slow, from disks that lack what was
// committed meanwhile. Two replicas take part, so an operator may resume it. The third then joins on an empty disk.
func (w *twins) goOnFromBehind(slowBy time.Duration, meanwhile func()) {
	w.t.Helper()
	a, b, c := w.nodes[east][0], w.nodes[east][1], w.nodes[east][2]
	w.Run(time.Second)
	w.kill(c)
	old := w.copyOf(b.disk)
	meanwhile()
	w.cut = true
	w.kill(a)
	w.kill(b)
	b.disk = old
	w.Skew = -slowBy
	w.goOnWithout(a)
	w.swap(a, vfs.NewMem())
	w.wantDormant(east, apiv1.DormantSettling)
	w.wantDormant(east, apiv1.DormantTwin)
}

// The resumed log commits behind the twin's position. It takes a resend of what it had lost too, which must not count twice, however long the cut.
func TestEventsTakenAfterAnOverrideInACutReachTheTwin(t *testing.T) {
	t.Parallel()
	for _, cut := range []time.Duration{time.Second, 5 * time.Minute} {
		w := newTwins(t, 1, shortMemory)
		w.goOnFromBehind(45*time.Second, func() {
			w.send(east, []event.Span{span("s", 0, 5)})
			w.Run(time.Minute)
		})
		w.resume(east)
		if w.send(east, []event.Span{span("s", 0, 10)}); w.leader(east).ledger.Closed() > w.leader(west).merger.Received() {
			t.Fatal("the events are not behind the twin's position")
		}
		w.Skew = 0
		w.Run(cut)
		w.cut = false
		w.wantKeptThroughRebuild(10)
	}
}

// By the survivor's clock the events are in time, but the twin has forgotten that time's identities.
func TestASurvivorWithASlowClockAcknowledgesNothingBehindTheTwinsTime(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1, shortMemory)
	a, b, c := w.nodes[east][0], w.nodes[east][1], w.nodes[east][2]
	w.kill(c)
	w.Run(200 * time.Second)
	w.cut = true
	w.kill(a)
	w.kill(b)
	watermark := w.leader(west).merger.Received()
	w.Skew = -100 * time.Second // less than the age limit
	w.goOnAlone(c)
	w.wantDormant(east, apiv1.DormantSettling)
	w.swap(a, vfs.NewMem())
	if w.resumes(east) {
		t.Fatal("a log that went on from one replica was resumed")
	}
	w.wantDormant(east, apiv1.DormantTwin)
	w.cut = false
	w.wantDormant(east, apiv1.DormantClock)
	w.Skew = 0
	if opened := w.admitted(east).ledger.Closed(); opened <= watermark {
		t.Errorf("the log opened %d ms behind a watermark of the twin's", watermark-opened)
	}
	w.send(east, []event.Span{w.events(east, 10, fleet)})
	if w.wantInWest(10); w.leader(east).Status().EventsLeftOut != 0 {
		t.Errorf("status says %v", w.leader(east).Status())
	}
}

// Both versions were acknowledged as new, so both count.
func TestAReuseByAResumedLogCountsInTheTwin(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1)
	w.goOnFromBehind(45*time.Second, func() {
		w.Run(20 * time.Second)
		w.send(east, []event.Span{span("s", 0, 1)})
		w.Run(time.Second)
	})
	w.resume(east)
	w.send(east, []event.Span{changedSpan(0, 1, 0, func(e *event.Event) { e.FareCents++ })})
	w.Skew = 0
	w.cut = false
	w.wantDormant(east, apiv1.DormantRefused)
	if w.Run(10 * time.Second); w.leader(west).ledger.Clashes() != 1 || w.recount(west, 0)[0] != (taken{east: 2}) {
		t.Fatalf("the west counts %v, and %d clashes", w.recount(west, 0), w.leader(west).ledger.Clashes())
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
	lost := w.leader(west).ledger.TwinLast().Events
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
	w.wantDormant(east, apiv1.DormantRefused)
}

// giveUpAndLose has the east give up a span that never crossed, with an override that the twin admits. It then loses
// the two disks that knew of the override. Its nodes are left down, with the older history on the disks of a and b.
func (w *twins) giveUpAndLose(givenUp event.Span, meanwhile func()) {
	w.t.Helper()
	a, b, c := w.nodes[east][0], w.nodes[east][1], w.nodes[east][2]
	w.Run(time.Second)
	w.kill(c)
	w.cut = true
	w.send(east, []event.Span{givenUp})
	w.kill(a)
	w.kill(b)
	w.cut = false
	w.goOnAlone(c)
	w.wantDormant(east, apiv1.DormantVoters)
	old := w.swap(b, vfs.NewMem())
	w.settle()
	meanwhile()
	w.kill(b)
	w.kill(c)
	b.disk = old
	c.disk = vfs.NewMem()
}

// Simulator seed 63611. The resend used to be acknowledged as a duplicate, and never shipped.
func TestAResendReachesTheTwinAfterAnOlderHistoryReturns(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1)
	w.giveUpAndLose(span("s", 0, 10), func() {})
	w.startAll(east)
	w.wantKeptThroughRebuild(10)
}

// The sender had its ack, and so has no reason to resend. It may have sent some of them to the twin as well.
func TestWhatAnOlderHistoryHoldsReachesTheTwinWithoutAResend(t *testing.T) {
	t.Parallel()
	for _, outage := range []time.Duration{0, 5 * time.Minute} {
		w := newTwins(t, 1, shortMemory)
		w.giveUpAndLose(span("s", 0, 10), func() {
			w.send(east, []event.Span{span("s", 0, 3)})
			w.send(west, []event.Span{span("s", 2, 6)})
			w.settle()
		})
		w.Run(outage)
		w.startAll(east)
		w.wantKeptThroughRebuild(10)
	}
}

// The survivors go on for longer than the age limit. Some of the events that they gave up were resent, to either region.
func TestWhatAnOlderHistoryHoldsReachesTheTwinAtAnyAge(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1, func(w *twins) { w.cluster.MaxAge = 40 * time.Second }) // an override takes over 30 s
	w.giveUpAndLose(span("s", 0, 10), func() {
		w.send(east, []event.Span{span("s", 0, 3)})
		w.send(west, []event.Span{span("s", 2, 6)})
		w.Run(100 * time.Second)
		w.restart(west)
		w.settle()
	})
	w.startAll(east)
	if w.wantKeptThroughRebuild(10); w.leader(west).ledger.Dedupe().Bytes() > 0 {
		t.Error("the west still spares identities")
	}
}

func TestIdentitiesAreSparedOnlyUntilAnOverriddenLogIsOnThreeDisks(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1, briefMemory)
	w.send(west, []event.Span{span("west", 0, 10)})
	w.giveUpAndLose(span("s", 0, 10), func() {
		if w.Run(70 * time.Second); w.leader(west).ledger.Dedupe().Bytes() == 0 {
			t.Error("the west spares no identities")
		}
		w.swap(w.nodes[east][0], vfs.NewMem())
		w.Run(30 * time.Second)
	})
	if w.leader(west).ledger.Dedupe().Bytes() > 0 {
		t.Error("the west still spares identities")
	}
}

// The twin took the resend for new, though by its position it had seen the entry that holds those events.
func TestAResendToTheTwinCountsOnceWhereAnOlderHistoryHoldsItToo(t *testing.T) {
	t.Parallel()
	for _, cut := range []time.Duration{0, 5 * time.Second} {
		w := newTwins(t, 1)
		w.giveUpAndLose(span("s", 0, 10), func() { w.send(west, []event.Span{span("s", 2, 6)}) })
		w.cut = true
		w.startAll(east)
		w.Run(cut)
		w.cut = false
		w.wantSalvaged(east, 10)
		w.wantKeptThroughRebuild(10)
	}
}

// An override gives up a life that had shipped for seconds more. Those shipments arrive once the twin has recorded the new life, and before the new life's do.
func TestLateShipmentsOfADeadHistoryDoNotMoveTheTwin(t *testing.T) {
	t.Parallel()
	for _, silence := range []time.Duration{0, 5 * time.Second} {
		w := newTwins(t, 1)
		var late []func()
		holdBack := false
		w.Lose = func(from, to actor.Addr, msg proto.Message) bool {
			s, ships := msg.(*shardpb.Shipment)
			if _, detour := msg.(*shardpb.Detour); !ships || s.Probe || from.Region != east || !holdBack {
				return detour || w.cut && from.Region != to.Region
			}
			late = append(late, func() { w.leader(west).Receive(from, msg) })
			return true
		}
		w.goOnFromBehind(0, func() {
			holdBack = true
			w.send(east, []event.Span{span("given up", 50, 60)})
			w.Run(3 * time.Second)
		})
		ofTheDead := late
		w.cut = false
		w.send(east, []event.Span{span("s", 0, 10)})
		w.cut = true
		w.Run(silence)
		before := w.leader(west).merger.Received()
		for _, deliver := range ofTheDead {
			deliver()
		}
		if moved := w.leader(west).merger.Received() - before; moved != 0 || len(ofTheDead) == 0 {
			t.Fatalf("%d late shipments moved the twin by %d ms", len(ofTheDead), moved)
		}
		w.Lose = nil
		w.settle()
		w.wantEachOnce(10)
	}
}

func TestARegionThatRestartsIsAdmittedAndLogsNothingAgain(t *testing.T) {
	w := newTwins(t, 1)
	w.send(east, []event.Span{span("s", 0, 10)})
	w.merged(west, time.Minute)
	before := w.leader(east).ledger.Closed()
	w.restart(east)
	w.wantInWest(10)
	if w.admitted(east).history.AcceptedAfter(before) != 0 {
		t.Fatal("the twin's position was not believed")
	}
}

// The disks that knew of the override are lost, and the twin, which has what they acknowledged, is out of reach.
func TestNoWatermarkPassesWhatAForgottenOverrideAcknowledged(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1)
	var acked event.Millis
	w.giveUpAndLose(span("s", 0, 10), func() {
		w.send(east, []event.Span{span("s", 10, 20)})
		acked = w.leader(east).ledger.Closed()
		w.settle()
	})
	w.cut = true
	w.startAll(east)
	w.wantDormant(east, apiv1.DormantTwin)
	for range 2 {
		w.Run(10 * time.Second)
		if log := w.leader(east).history.Extent(); !log.Integrity.MayLackEvents() || log.Integrity.IntactThrough >= acked {
			t.Errorf("the log vouches for everything up to %d, and lacks events that were acknowledged by %d", log.Head.Closed, acked)
		}
		w.resume(east)
	}
}

func TestARegionThatRestartsVouchesForItsEventsOnceItHearsTheTwin(t *testing.T) {
	w := newTwins(t, 1)
	w.cut = true
	w.restart(east)
	w.wantDormant(east, apiv1.DormantTwin)
	w.resume(east)
	w.send(east, []event.Span{span("s", 0, 10)})
	w.cut = false
	if w.Run(time.Second); w.leader(east).history.Extent().Integrity.MayLackEvents() {
		t.Fatal("its watermark is still held")
	}
	w.settle()
	w.wantEachOnce(10)
}

// Its marks prove that its disks are the latest, so it needs neither the twin nor an operator. It may have been taken over, so it gives no prices.
func TestARegionThatCrashesInACutVouchesForItsEventsAndItsHistory(t *testing.T) {
	t.Parallel()
	for _, returning := range []int{2, 3} {
		w := newTwins(t, 1)
		w.Run(time.Second)
		w.cut = true
		w.send(east, []event.Span{span("s", 0, 5)})
		for _, n := range w.nodes[east] {
			w.crash(n)
		}
		const outage = 20 * time.Second
		w.Run(outage)
		for _, n := range w.nodes[east][:returning] {
			w.start(n)
		}
		w.send(east, []event.Span{span("s", 3, 10)})
		l := w.leader(east)
		if log := l.history.Extent().Integrity; log.MayLackEvents() || log.MayLackKeptPrices() || l.ledger.Pricing() {
			t.Errorf("pricing is %t, and the log says %+v", l.ledger.Pricing(), log)
		}
		acked := l.ledger.Closed()
		if w.Run(outage + time.Second); w.leader(east).ledger.WatermarkBound() < acked { // in a cut, a watermark takes no leap
			t.Errorf("the east's own watermark is %d ms before an event that it has acknowledged", acked-w.leader(east).ledger.WatermarkBound())
		}
		w.cut = false
		w.settle()
		w.wantEachOnce(10)
	}
}

func TestNoWatermarkOfTheTwinMovesOverWhatItHasPassedOver(t *testing.T) {
	t.Parallel()
	for name, passOver := range map[string]func(w *twins){
		"a slow clock": func(w *twins) {
			w.goOnFromBehind(45*time.Second, func() { w.Run(20 * time.Second) })
			w.resume(east)
			w.send(east, []event.Span{span("s", 0, 10)})
			w.Skew = 0
		},
		"an older history": func(w *twins) {
			w.giveUpAndLose(span("s", 0, 10), func() {})
			w.cut = true
			w.startAll(east)
		},
		"a backup in between": func(w *twins) {
			w.cut = true
			backup := w.restartEast(nil)
			w.resume(east)
			w.send(east, []event.Span{span("s", 0, 10)})
			own := w.restartEast(backup)
			w.cut = false
			w.settle()
			w.cut = true
			w.restartEast(own)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newTwins(t, 1)
			passOver(w)
			_, acked := w.leader(east).history.AcceptedWithin(0, w.leader(east).ledger.Closed())
			w.Run(20 * time.Second)
			ofTheCut := w.leader(west).ledger.TwinClosed()
			w.cut = false
			w.await("the events", time.Minute, func() bool { return w.leader(west).ledger.Merged() > 0 })
			if moved := w.leader(west).ledger.TwinClosed() - ofTheCut; moved != 0 {
				t.Errorf("the west's watermark moved by %d ms while it lacked acknowledged events", moved)
			}
			if w.Run(time.Second); acked == 0 || acked <= ofTheCut && !declares(w.leader(west), acked) || name == "a slow clock" && acked > ofTheCut {
				t.Errorf("the west's watermark was past events of %d, and it declares %v", acked, w.leader(west).ledger.Recovery().Gaps)
			}
			w.wantKeptThroughRebuild(10)
		})
	}
}

// awaitTrim returns once every replica of a region has trimmed all that its log has now.
func (w *twins) awaitTrim(region event.Region) {
	w.t.Helper()
	stored := w.leader(region).ledger.Closed()
	w.await("a trim", time.Minute, func() bool {
		w.reportCheckpoints(region)
		return !slices.ContainsFunc(w.nodes[region], func(n *testNode) bool { return n.history.Extent().Trimmed < stored })
	})
}

// The west has trimmed what the east has lost. It has answered a leader that is gone, and its receipts reach the next before that has probed.
func TestAStrandedLogHandsItsEventsOverAfterASecondElection(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1, trimsAtOnce)
	w.Run(time.Second)
	old := w.backUp(east)
	w.Run(2 * time.Second)
	w.awaitTrim(west)
	before := w.leader(west).ledger.Closed()
	w.cut = true
	w.putBack(east, old)
	w.resume(east)
	w.send(east, []event.Span{span("s", 0, 10)})

	var probes, shipments bool // which of the east's are lost
	w.Lose = func(from, _ actor.Addr, msg proto.Message) bool {
		s, ok := msg.(*shardpb.Shipment)
		return ok && from.Region == east && (s.Probe && probes || !s.Probe && shipments)
	}
	shipments = true
	w.restart(west)
	w.wantDormant(east, apiv1.DormantRefused)
	w.wantPairing(east, "stranded")
	probes = true
	w.restart(east)
	w.Run(3 * time.Second)
	w.Lose = nil
	w.wantDormant(west, apiv1.DormantTwinRefused)
	w.await("the salvage", 10*time.Second, w.leader(east).recovery.TailReplayed)
	if counts := w.recount(west, before); len(counts) != 10 || counts[0] != (taken{east: 1}) {
		t.Errorf("the west counts %v", counts)
	}
}

// backUp returns copies of a region's disks, as they are while it runs.
func (w *twins) backUp(region event.Region) (copies []vfs.FS) {
	for _, n := range w.nodes[region] {
		copies = append(copies, w.copyOf(n.disk))
	}
	return copies
}

// Its successor may have taken late shipments that it knows nothing of. In a refill it commits only what it is shipped, so it may not notice.
func TestALeaderThatCannotCommitAdmitsNoLife(t *testing.T) {
	t.Parallel()
	for _, refilling := range []bool{false, true} {
		w := newTwins(t, 1)
		if refilling {
			w.wipe(west)
			w.Run(5 * time.Second)
			if !w.insist(east, &shardpb.Order{Id: 1, What: &shardpb.Order_RebuildTwin{RebuildTwin: true}}, w.inPhase(west, shardpb.Phase_PHASE_SHADOWING)) {
				t.Fatal("the west is not being refilled")
			}
		}
		w.cut = true
		w.restart(east)
		w.Run(10 * time.Second)
		ours := w.leader(east)
		theirs := w.nodes[west][slices.IndexFunc(w.nodes[west], func(n *testNode) bool { return n.leader != nil })].leader
		deposed := theirs.env.Self()
		w.Lose = func(from, to actor.Addr, _ proto.Message) bool {
			if from.Region != to.Region {
				return from != deposed && to != deposed
			}
			return from == deposed || to == deposed
		}
		for range 3 { // sooner than the east would probe, as the old leader soon steps down
			probe := ours.shipper.Probe()
			probe.Greeting = ours.greeting()
			theirs.Receive(ours.env.Self(), probe)
			w.Run(120 * time.Millisecond)
		}
		if w.Run(5 * time.Second); theirs.tip.Recovery().Record.GetLife() != ours.group.Life().ID {
			t.Fatal("the old leader never tried to record the life")
		}
		w.wantDormant(east, apiv1.DormantTwin)
		w.Lose = nil
		w.await("the next leader's answer", 2*time.Second, ours.linked)
		if w.send(east, []event.Span{span("s", 0, 10)}); !refilling {
			w.wantInWest(10)
		}
	}
}
