package shard

import (
	"fmt"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
)

// current returns the events [from, to) of a source, of the present time.
func (w *twins) current(source string, from, to int) event.Span {
	var events []event.Event
	for seq := from; seq < to; seq++ {
		events = append(events, event.Event{Time: w.Now(), Cell: 0x892a100d2c3ffff, Actor: uint64(seq)})
	}
	return event.NewSpan(source, uint64(from), events)
}

// giveUpEast leaves the link cut. The east has acknowledged the events [0, 10), of which [0, 4) were resent to the west.
func giveUpEast(t *testing.T) *twins {
	w := newTwins(t, 1, briefMemory, smallBlocks)
	w.cut = true
	w.send(east, []event.Span{span("s", 0, 10)})
	w.send(west, []event.Span{span("s", 0, 4)})
	w.Run(15 * time.Second)
	if !w.insist(west, &shardpb.Order{Id: 1, What: &shardpb.Order_TakeOver{TakeOver: true}, GiveUp: true}, w.leader(west).ledger.TwinGivenUp) {
		t.Fatal("the east is not given up")
	}
	return w
}

// sendSteadily has the west take events with digests, all of actors from 1000 on.
func (w *twins) sendSteadily(while time.Duration) {
	for end := w.Uptime() + while; w.Uptime() < end; w.Run(5 * time.Second) {
		w.send(west, []event.Span{digested(w.current(fmt.Sprint("steady", w.Uptime()), 1000, 1100))})
	}
}

// NEW6-5
func TestIdentitiesAndDigestsExpireAfterTheTwinIsGivenUp(t *testing.T) {
	t.Parallel()
	w := giveUpEast(t)
	w.eachNode(east, w.kill)
	n := w.nodes[west][0]
	w.sendSteadily(4 * time.Minute)
	files, bytes := len(n.digestFiles()), n.ledger.Dedupe().Bytes()
	w.eachNode(west, func(n *testNode) {
		w.crash(n)
		w.start(n)
		w.Run(5 * time.Second)
	})
	w.sendSteadily(4 * time.Minute)
	if now := len(n.digestFiles()); files == 0 || now > files*5/4 || n.ledger.Dedupe().Bytes() > bytes*5/4 {
		t.Fatalf("%d files of digests have become %d, and %d bytes of identities %d", files, now, bytes, n.ledger.Dedupe().Bytes())
	}
	w.startAll(east)
	w.cut = false
	w.wantKeptThroughRebuild(10)
	if w.Run(3 * time.Minute); n.ledger.Dedupe().Bytes() > 0 {
		t.Error("the west still spares identities after the rebuild")
	}
}

// The east was only cut off, and the west has trimmed nothing, so the east's log could otherwise be merged as usual.
func TestEventsThatATwinTakesAfterItIsGivenUpNeverCountTwice(t *testing.T) {
	t.Parallel()
	w := giveUpEast(t)
	w.sendSteadily(2 * time.Minute)
	both := w.current("s", 10, 15)
	w.send(east, []event.Span{both, w.current("s", 15, 20)})
	lost := w.leader(east).ledger.Closed()
	w.send(west, []event.Span{both})
	if w.sendSteadily(2 * time.Minute); w.nodes[west][0].holds(both) {
		t.Fatal("the west still knows the identities")
	}
	w.send(east, []event.Span{w.current("s", 20, 25)})
	// A shipment that the east sent before it heard of this may arrive at any time.
	sender, receiver := w.leader(east), w.leader(west)
	received := receiver.merger.Received()
	receiver.Receive(sender.env.Self(), &shardpb.Shipment{Greeting: sender.greeting(), After: int64(received), Through: int64(lost)})
	if receiver.merger.Received() != received {
		t.Fatal("the west takes the east's entries as usual")
	}
	w.cut = false
	w.wantSalvaged(west, 15)
	if counts := w.recount(west, 0); counts[20].east != 1 || !declares(w.leader(west), lost) {
		t.Fatalf("a recent event counts as %+v, and the gaps are %v", counts[20], w.leader(west).ledger.Recovery().Gaps)
	}
	w.rebuild(east)
	w.Run(5 * time.Second)
	w.takeBack(&shardpb.TakeBack{Id: 2}, w.nodes[east][0])
	w.wantSalvaged(west, 25)
}
