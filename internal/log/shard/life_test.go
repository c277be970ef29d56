package shard

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// awaitLeader waits until a region has a leader that passes a test.
func (w *twins) awaitLeader(region event.Region, what string, limit time.Duration, passes func(*leader) bool) (found *leader) {
	w.t.Helper()
	w.await(fmt.Sprint("the ", region, " ", what), limit, func() bool {
		for _, n := range w.nodes[region] {
			if n.Shard != nil && n.replica != nil && n.leader != nil && n.leader.tip.Open() && passes(n.leader) {
				found = n.leader
			}
		}
		return found != nil
	})
	return found
}

func (w *twins) admitted(region event.Region) *leader {
	w.t.Helper()
	return w.awaitLeader(region, "to be admitted", time.Minute, (*leader).Admitted)
}

// resume repeats that order until the region serves.
func (w *twins) resume(region event.Region) {
	w.t.Helper()
	order := &shardpb.Order{Id: uint64(w.Uptime()), What: &shardpb.Order_ResumePricing{ResumePricing: true}}
	for deadline := w.Uptime() + time.Minute; w.leader(region).recovery.Dormant(); w.Run(timing.Heartbeat) {
		if w.Uptime() > deadline {
			w.t.Fatalf("the %v can't be resumed: %s", region, w.leader(region).objection(order))
		}
		w.Tell(w.leader(region).env.Self(), order)
	}
}

// wantDormant waits until a region's status gives one of the apiv1.Dormant values, and checks that it then refuses events at once.
func (w *twins) wantDormant(region event.Region, why string) {
	w.t.Helper()
	l := w.awaitLeader(region, "to wait for "+why, time.Minute, func(l *leader) bool { return l.Status().Dormant == why })
	var got error
	l.Receive(l.env.Self(), &Append{Spans: []event.Span{span("refused", 1000, 1001)}, Done: func(_ Ack, err error) { got = err }})
	if got == nil || refusal.ReasonOf(got) != refusal.Unavailable {
		w.t.Fatalf("the %v waits for %q, and answers a sender with %v", region, why, got)
	}
}

// wantSalvaged checks that a region comes to count each of the events [0, n) once, though its twin may be refused.
func (w *twins) wantSalvaged(by event.Region, n int) {
	w.t.Helper()
	w.Run(10 * time.Second)
	counts := w.recount(by, 0)
	for actor := range uint64(n) {
		if c := counts[actor]; c.east+c.west-c.both != 1 {
			w.t.Fatalf("event %d was acknowledged, and the %v counts it as %+v", actor, by, c)
		}
	}
}

// goOnWithout starts the other nodes of a node's region, and has them abandon it.
func (w *twins) goOnWithout(gone *testNode) {
	order := &shardpb.Order{What: &shardpb.Order_Abandon{Abandon: &shardpb.Abandonment{Names: []string{gone.addr.Node}}}}
	others := slices.DeleteFunc(slices.Clone(w.nodes[gone.addr.Region]), func(n *testNode) bool { return n == gone })
	for _, n := range others {
		w.start(n)
	}
	w.Run(time.Second)
	for _, n := range others {
		n.Receive(n.addr, order)
	}
	w.Run(5 * time.Second)
}

// declares reports whether a log lists a commit time of the east's as given up.
func declares(l *leader, commit event.Millis) bool {
	return slices.ContainsFunc(l.history.Extent().Integrity.Gaps, func(g *apiv1.Gap) bool {
		return g.Region == east.String() && g.AfterMs < int64(commit) && int64(commit) <= g.ThroughMs
	})
}

func TestAPowerCutWithTheLinkUpNeedsNoOperatorAndNoLongWait(t *testing.T) {
	t.Parallel()
	for _, regions := range [][]event.Region{{east}, {east, west}} {
		w := newTwins(t, 1)
		w.cut = true
		w.send(east, []event.Span{span("s", 0, 5)})
		for _, region := range regions {
			w.restart(region)
		}
		w.cut = false
		began := w.Uptime()
		w.wantDormant(east, apiv1.DormantSettling)
		w.send(east, []event.Span{span("s", 3, 10)})
		w.send(west, []event.Span{span("s", 8, 15)})
		if took := w.Uptime() - began; took > 6*time.Second {
			t.Errorf("after a restart of %v, events were refused for %v", regions, took)
		}
		w.settle()
		w.wantEachOnce(15)
		if log := w.leader(east).history.Extent().Integrity; log.MayLackEvents() || len(log.Gaps) > 0 {
			t.Errorf("the log still says %+v", log)
		}
	}
}

func TestADormantLogTakesNoCapsAndLetsNobodyPrice(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1)
	w.cut = true
	w.restart(east)
	w.wantDormant(east, apiv1.DormantTwin)
	caps := newCapSetter(w)
	caps.set(east)
	w.Run(5 * time.Second)
	if l := w.leader(east); len(caps.acked) > 0 || l.ledger.Register().InForce(1) > 0 || l.ledger.Pricing() || !l.Status().Resumable {
		t.Fatalf("%d caps were acknowledged, pricing is %t, and status says %v", len(caps.acked), l.ledger.Pricing(), l.Status())
	}
	w.resume(east)
	caps.set(east)
	if w.Run(time.Second); len(caps.acked) != 1 || !w.leader(east).ledger.Pricing() {
		t.Errorf("once resumed, %d caps were acknowledged, and pricing is %t", len(caps.acked), w.leader(east).ledger.Pricing())
	}
}

// Another log of the region may yet refuse the order, as in a restore from mixed disks.
func TestATentativeOrderOpensNoLog(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1)
	w.cut = true
	w.restart(east)
	order := &shardpb.Order{Id: 1, What: &shardpb.Order_ResumePricing{ResumePricing: true}, Tentative: true}
	if w.insist(east, order, func() bool { return !w.leader(east).recovery.Dormant() }) {
		t.Error("the log opened")
	}
}

func TestNoOrderOpensALogThatARangeCannotFollow(t *testing.T) {
	t.Parallel()
	for _, order := range []*shardpb.Order{{What: &shardpb.Order_ResumePricing{ResumePricing: true}}, {What: &shardpb.Order_RebuildTwin{RebuildTwin: true}}} {
		w := newTwins(t, 1, quickTrims)
		w.Run(5 * time.Second)
		w.trimEast()
		w.Run(5 * time.Second)
		w.wipe(west)
		w.restart(east)
		opens := func() bool { return !w.leader(east).recovery.Dormant() }
		if w.insist(east, order, opens) {
			t.Fatalf("{%v} opened the log, though no range has a checkpoint", order)
		}
		if !w.insist(east, order, func() bool { w.reportCheckpoints(east); return opens() }) {
			t.Errorf("{%v} didn't open the log", order)
		}
	}
}

func TestNoWatermarkPassesLostEventsBeforeTheirGapIsDeclared(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(w *twins){
		"an override": func(w *twins) {
			a, b, c := w.nodes[east][0], w.nodes[east][1], w.nodes[east][2]
			w.kill(a)
			w.kill(b)
			w.cut = false
			w.goOnAlone(c)
			w.swap(a, vfs.NewMem())
			w.swap(b, vfs.NewMem())
		},
		"a rebuild": func(w *twins) {
			w.wipe(east)
			w.cut = false
			w.refill(east)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newTwins(t, 1)
			w.send(east, []event.Span{span("s", 0, 5)})
			kept := w.leader(east).ledger.Closed()
			w.settle()
			w.kill(w.nodes[east][2])
			w.cut = true
			w.Run(time.Second)
			w.send(east, []event.Span{span("s", 5, 10)})
			lost, twin := w.leader(east).ledger.Closed(), w.leader(west)
			life := twin.history.Extent().Integrity.TwinLife
			var watch func()
			watch = func() {
				if twin.ledger.TwinClosed() >= lost && !declares(twin, lost) {
					t.Fatal("the west's watermark has passed lost events, and it declares no gap")
				}
				w.After(time.Millisecond, watch)
			}
			watch()
			lose(w)
			w.admitted(east)
			w.settle()
			for _, l := range []*leader{w.leader(east), twin} {
				if !declares(l, lost) || declares(l, kept) {
					t.Errorf("events at %d were kept and those at %d lost, and the %v declares %v", kept, lost, l.ledger.Region(), l.ledger.Recovery().Gaps)
				}
			}
			if now := twin.history.Extent().Integrity.TwinLife; now == life || now != w.leader(east).history.Extent().Integrity.Life {
				t.Errorf("the west named the life %d, and now names %d", life, now)
			}
		})
	}
}

func TestARebuildOfALogThatHasDrainedLeavesNoGap(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1)
	w.send(east, []event.Span{span("s", 0, 5)})
	if w.settle(); !w.startsOver(east) {
		t.Fatal("the log doesn't start over")
	}
	if w.refill(east); len(w.leader(west).ledger.Recovery().Gaps) > 0 {
		t.Errorf("the west declares %v", w.leader(west).ledger.Recovery().Gaps)
	}
}

// Both regions were put on a backup, and then the east on its own disks again. Each has since been resumed in a cut.
func TestARebuildBetweenTwoRefusedLogsKeepsWhatBothAcknowledgedSince(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1)
	var backups [2][]vfs.FS
	for region, nodes := range w.nodes {
		for _, n := range nodes {
			backups[region] = append(backups[region], w.copyOf(n.disk))
		}
	}
	w.send(east, []event.Span{span("forgotten", 100, 101)})
	w.send(west, []event.Span{span("forgotten", 101, 102)})
	w.settle()
	backups[east] = w.putBack(east, backups[east])
	w.putBack(west, backups[west])
	w.send(east, []event.Span{span("s", 0, 1)})
	w.settle()
	w.cut = true
	for _, region := range []event.Region{east, west} {
		w.putBack(region, backups[region])
		w.resume(region)
		w.send(region, []event.Span{span("s", 1+4*int(region), 6+4*int(region))})
	}
	w.cut = false
	w.wantDormant(east, apiv1.DormantRefused)
	w.wantDormant(west, apiv1.DormantRefused)
	if !w.startsOver(east) {
		t.Fatal("the east doesn't start over")
	}
	w.refill(east)
	w.send(east, []event.Span{span("s", 0, 12)})
	w.wantSalvaged(west, 12)
}

func (w *twins) copyOf(disk vfs.FS) vfs.FS {
	clone := vfs.NewMem()
	if _, err := vfs.Clone(disk, clone, "/", "/"); err != nil {
		w.t.Fatal(err)
	}
	return clone
}

// A deposed leader's disk has proposals with later commit times than an event that its successor acknowledged.
func TestNoWatermarkRestsOnProposalsThatOnlyAnOverrideCommitted(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1)
	l := w.leader(east)
	deposed := w.nodes[east][slices.Index(names, l.env.Self().Node)]
	w.Lose = func(from, to actor.Addr, _ proto.Message) bool {
		return from.Region != to.Region || (from == deposed.addr) != (to == deposed.addr)
	}
	p := l.begin()
	p.Closed = int64(l.tip.Closed() + millis(10*time.Second))
	l.propose(p)
	w.Run(timing.Heartbeat)
	w.kill(deposed)
	w.send(east, []event.Span{span("s", 0, 10)})
	acked := w.leader(east).ledger.Closed()
	for _, n := range w.nodes[east] {
		w.kill(n)
	}
	var watch func()
	watch = func() {
		if log := deposed.history.Extent(); log.Head.Closed >= acked && !log.Integrity.MayLackEvents() {
			t.Fatal("the log vouches for a time at which it lacks events")
		}
		w.After(100*time.Microsecond, watch)
	}
	w.After(time.Second, watch)
	if w.goOnAlone(deposed); deposed.ledger.Closed() < acked {
		t.Error("the proposal was not committed")
	}
}
