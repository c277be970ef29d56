package shard

import (
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
)

// A leader that has been deposed can't commit, and may be as far behind as the hole. So may a receipt that was long on its way.
func TestAReceiptFromBeforeTheHoleDoesNotConfirmAnOverride(t *testing.T) {
	w := newTwins(t, 1)
	survivor, twin := w.nodes[east][2], w.leader(west)
	w.Run(time.Second)
	from, stale := twin.env.Self(), &shardpb.Receipt{Greeting: twin.greeting(), Merged: int64(twin.ledger.twinClosed), Received: int64(twin.received), Restart: true}
	w.Run(time.Second)
	w.kill(survivor)
	w.send(east, []event.Span{span("s", 0, 10)})
	w.merged(west, 10*time.Second)
	w.cut = true
	w.kill(w.nodes[east][0])
	w.kill(w.nodes[east][1])
	w.goOnAlone(survivor)

	survivor.Receive(from, stale)
	w.Run(time.Second)
	if got := survivor.history.Extent().Integrity; !got.MayLackEvents() {
		t.Errorf("the log is taken for whole: %+v", got)
	}
	w.cut = false
	w.Run(5 * time.Second)
	if got := survivor.history.Extent().Integrity; got.Unconfirmed || !got.LacksEvents {
		t.Errorf("the twin has answered, and the log says %+v", got)
	}
}
