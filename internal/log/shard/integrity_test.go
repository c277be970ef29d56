package shard

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/recovery"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// A leader that has been deposed can't commit, and may be as far behind as the hole. So may a receipt that was long on its way.
func TestAReceiptFromBeforeTheHoleDoesNotConfirmAnOverride(t *testing.T) {
	w := newTwins(t, 1)
	survivor, twin := w.nodes[east][2], w.leader(west)
	w.Run(time.Second)
	from, stale := twin.env.Self(), &shardpb.Receipt{Greeting: twin.greeting(), Merged: int64(twin.ledger.TwinClosed()), Received: int64(twin.merger.Received()), Restart: true}
	w.Run(time.Second)
	w.kill(survivor)
	w.send(east, []event.Span{span("s", 0, 10)})
	w.merged(west, 10*time.Second)
	w.cut = true
	w.kill(w.nodes[east][0])
	w.kill(w.nodes[east][1])
	w.goOnAlone(survivor)

	w.swap(w.nodes[east][0], vfs.NewMem())
	w.wantDormant(east, apiv1.DormantTwin)
	for range 10 {
		w.leader(east).Receive(from, stale)
		w.Run(200 * time.Millisecond)
	}
	w.wantDormant(east, apiv1.DormantAdmission)
	if got := survivor.history.Extent().Integrity; !got.MayLackEvents() {
		t.Errorf("the log is taken for whole: %+v", got)
	}
	w.cut = false
	w.Run(5 * time.Second)
	w.wantDormant(east, apiv1.DormantRefused)
	if got := survivor.history.Extent().Integrity; !got.LacksEvents {
		t.Errorf("the twin has answered, and the log says %+v", got)
	}
}

// attest gives the east an operator's word that its disks are the latest.
func (w *twins) attest() {
	order := &shardpb.Order{Id: uint64(w.Uptime()), What: &shardpb.Order_ResumePricing{ResumePricing: true}, LatestDisks: true}
	answered := func() bool {
		l := w.leader(east)
		known := l.orders.Find(order.Id)
		return known != nil && l.ownership.Done(known) || l.objection(order) != ""
	}
	for began := w.Uptime(); w.Uptime()-began < time.Second || !answered(); { // as the Dispatcher does, through a change of leader
		if w.Uptime()-began > timing.Stuck {
			w.t.Fatal("the order is neither done nor refused")
		}
		w.Tell(w.leader(east).env.Self(), order)
		w.Run(timing.Heartbeat)
	}
}

func TestTheWordThatDisksAreTheLatestHoldsUntilTheRegionRestarts(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1)
	want := func(held bool, when string) {
		t.Helper()
		w.Run(3 * time.Second)
		l := w.leader(east)
		if log := l.history.Extent().Integrity; log.MayLackEvents() != held || log.MayLackPrices() != held || log.MayLackKeptPrices() != held || l.Status().Unconfirmed != held {
			t.Fatalf("%s, the log says %+v", when, log)
		}
	}
	w.cut = true
	for range 2 {
		w.restartEast(nil)
		want(true, "after a restart")
		for range 2 {
			w.attest()
			want(false, "after the word")
		}
		for _, n := range w.nodes[east] {
			w.swap(n, n.disk)
			want(false, "after a restart of one node")
		}
	}
}

func TestALossIsFoundThoughTheDisksWereCalledTheLatest(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1)
	backup := w.restartEast(nil)
	w.send(east, []event.Span{span("s", 0, 10)})
	acked := w.leader(east).ledger.Closed()
	w.settle()
	w.cut = true
	w.restartEast(backup)
	w.attest()
	w.send(east, []event.Span{span("s", 10, 20)})
	w.cut = false
	w.wantDormant(east, apiv1.DormantRefused)
	w.wantSalvaged(west, 20)
	w.cut = true
	w.attest()
	if l := w.leader(east); !l.history.Extent().Integrity.LacksEvents || l.history.Extent().Integrity.IntactThrough >= acked || len(l.Status().Forgetful) == 0 {
		t.Errorf("events that were acknowledged by %d are lost, and the log says %+v", acked, l.history.Extent().Integrity)
	}
}

func TestDisksThatWentOnAloneAreNotTakenForTheLatest(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1)
	w.cut = true
	for _, n := range w.nodes[east] {
		w.kill(n)
	}
	w.goOnAlone(w.nodes[east][2])
	w.attest()
	if l := w.leader(east); l.unmuted || l.ledger.Recovery().LatestDisks || !l.history.Extent().Integrity.MayLackEvents() {
		t.Errorf("the order was taken: %v", l.ledger.Pairing())
	}
}

func TestTheWordThatDisksAreTheLatestIsNotRestoredWithThem(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1)
	w.cut = true
	w.restartEast(nil)
	w.attest()
	backup := w.restartEast(nil)
	w.attest()
	w.send(east, []event.Span{span("s", 0, 10)})
	acked := w.leader(east).ledger.Closed()
	w.restartEast(backup)
	w.RunUntil(5*time.Second, func() bool {
		for _, n := range w.nodes[east] {
			if log := n.history.Extent().Integrity; n.replica != nil && n.ledger.Closed() >= acked && !(log.MayLackEvents() && log.MayLackKeptPrices()) {
				t.Fatalf("%s is past events that it lacks, and says %+v", n.addr.Node, log)
			}
		}
		return false
	})
	if w.leader(east).ledger.Closed() < acked {
		t.Error("the log has not gone on")
	}
}

func TestDisksFromBeforeARebuildAreNotTakenForTheLatest(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1)
	backup := w.restartEast(nil)
	w.settle()
	w.wipe(east)
	w.refill(east)
	w.restartEast(backup)
	w.Run(5 * time.Second)
	w.attest()
	if l := w.leader(east); l.recovery.Mismatch() != recovery.Disowned || l.unmuted || l.ledger.Recovery().LatestDisks {
		t.Errorf("the log is %q, and has %v", l.recovery.Mismatch(), l.ledger.Pairing())
	}
}
