package shard

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
)

// restartLeader waits for its successor.
func (w *twins) restartLeader(region event.Region) {
	n := w.nodes[region][slices.Index(names, w.leader(region).env.Self().Node)]
	w.swap(n, n.disk)
	w.leader(region)
}

// probeLate gives the west a probe of a leader that is gone.
func (w *twins) probeLate(nonce uint64) {
	ours := w.leader(east)
	probe := ours.probe()
	probe.Greeting.Nonce = nonce
	w.leader(west).Receive(ours.env.Self(), probe)
}

func TestNoTicketComesTwice(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1)
	var given []uint64
	note := func() {
		ticket := w.leader(west).ticket()
		if slices.Contains(given, ticket) {
			t.Fatalf("after %v comes %d", given, ticket)
		}
		given = append(given, ticket)
	}
	w.cut = true
	for range 2 {
		w.restartLeader(west)
		note()
		for _, nonce := range []uint64{1, 3, 1} {
			w.probeLate(nonce)
			note()
		}
	}
}

// A sender that heard nothing would go on only after timing.LinkSilence.
func TestARefusedShipmentIsAnsweredWithTheTicket(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1)
	w.cut = true
	w.probeLate(1)
	var answer *shardpb.Receipt
	w.Lose = func(_, _ actor.Addr, msg proto.Message) bool {
		answer, _ = msg.(*shardpb.Receipt)
		return false
	}
	ours, theirs := w.leader(east), w.leader(west)
	theirs.Receive(ours.env.Self(), &shardpb.Shipment{Greeting: ours.greeting(), Ticket: ours.sentUnder})
	if answer.GetTicket() != theirs.ticket() {
		t.Fatalf("the answer is %v", answer)
	}
	w.merged(west, 500*time.Millisecond)
}

// A history that is gone may have been given the same ticket.
func TestAnUnaskedReceiptSettlesNoDoubt(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1)
	w.Lose = func(_, _ actor.Addr, msg proto.Message) bool {
		s, ok := msg.(*shardpb.Shipment)
		_, detour := msg.(*shardpb.Detour)
		return ok && s.Probe || detour
	}
	w.restart(east)
	w.restart(west)
	w.Run(5 * time.Second)
	ours, theirs := w.leader(east), w.leader(west)
	if w.Run(2 * time.Second); theirs.echo != ours.nonce {
		t.Fatal("the leaders have not heard each other")
	} else if !ours.inDoubt(ours.tip.pairing) || ours.linked() {
		t.Fatal("the east goes by a receipt that answers no probe of its own")
	}
	w.Lose = nil
	w.settle()
}

// It commits only what it is shipped, so no echo can show that it still leads.
func TestADeposedLeaderOfARefillSettlesNoDoubt(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1)
	w.wipe(west)
	w.Run(5 * time.Second)
	if !w.insist(east, &shardpb.Order{Id: 1, What: &shardpb.Order_RebuildTwin{RebuildTwin: true}}, w.inPhase(west, shardpb.Phase_PHASE_SHADOWING)) {
		t.Fatal("the west is not being refilled")
	}
	w.cut = true
	w.restart(east)
	w.Run(5 * time.Second)
	ours := w.leader(east)
	theirs := w.nodes[west][slices.IndexFunc(w.nodes[west], func(n *testNode) bool { return n.leader != nil })].leader
	deposed := theirs.env.Self()
	w.Lose = func(from, to actor.Addr, _ proto.Message) bool {
		if from.Region != to.Region {
			return from != deposed && to != deposed
		}
		return from == deposed || to == deposed
	}
	if w.Run(5 * time.Second); theirs.prober != ours.nonce {
		t.Fatal("the old leader heard no probe")
	} else if ours.twinHasSaid {
		t.Fatal("its position was believed")
	}
	w.cut, w.Lose = false, nil
	w.await("the next leader's answer", 2*time.Second, ours.linked)
}

// What is on its way under the old ticket will be refused, so the sender need not wait to be told of the gap.
func TestANewTicketRewindsShippingAtOnce(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1)
	w.settle()
	w.cut = true
	w.Run(300 * time.Millisecond)
	ours, theirs := w.leader(east), w.leader(west)
	if !ours.linked() || ours.sent <= theirs.received {
		t.Fatal("nothing is on its way")
	}
	w.probeLate(1)
	var after []event.Millis
	w.Lose = func(from, to actor.Addr, msg proto.Message) bool {
		if r, ok := msg.(*shardpb.Receipt); ok && r.Restart {
			return true
		}
		if s, ok := msg.(*shardpb.Shipment); ok && from.Region == east && s.Ticket == theirs.ticket() {
			after = append(after, event.Millis(s.After))
		}
		return false
	}
	received := theirs.received
	theirs.sendReceipt(ours.env.Self(), false, 0)
	w.await("a shipment with the new ticket", time.Second, func() bool { return len(after) > 0 })
	if after[0] != received {
		t.Errorf("shipping goes on after %d, though the twin has only %d", after[0], received)
	}
}
