package ledger_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/feed"
	"github.com/twinsurge/twinsurge/internal/log/feed/feedpb"
	"github.com/twinsurge/twinsurge/internal/log/ledger"
	"github.com/twinsurge/twinsurge/internal/log/ledger/ledgertest"
	"github.com/twinsurge/twinsurge/internal/log/quorum"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/platform/actor/actortest"
)

// twoHistories is a replica with one entry of 1 event, which another history of the log has with 3, and a node that pulls from the replica.
type twoHistories struct {
	*ledger.History
	world     *actortest.World
	reader    actor.Env
	cursor    *feedpb.Cursor
	events    uint32
	giveWay   func()
	afterRead func()
}

func newTwoHistories(t *testing.T) *twoHistories {
	l := ledgertest.Open(t, event.East)
	var fork bytes.Buffer
	if err := ledger.WriteSnapshot(&fork, l.Ledger.Snapshot(), l.Applied.Dedupe().View()); err != nil {
		t.Fatal(err)
	}
	head := l.History.Extent().Head
	h := &twoHistories{History: l.History, world: actortest.NewWorld(1)}
	h.cursor = &feedpb.Cursor{At: &feedpb.Position{Incarnation: head.Incarnation, Closed: int64(head.Closed)}}
	for r := range uint32(l.Cluster.Ranges) {
		h.cursor.Ranges = append(h.cursor.Ranges, r)
	}
	closed := l.Accept(t, ledgertest.Span("given up", 0, 1)).Closed
	h.giveWay = func() {
		if err := l.Ledger.Restore(fork.Bytes()); err != nil {
			t.Fatal(err)
		}
		if _, err := l.Ledger.Enter(quorum.Committed{Index: 9}, &shardpb.Entry{Closed: closed, Accepted: ledgertest.Pack(ledgertest.Span("kept", 0, 3))}); err != nil {
			t.Fatal(err)
		}
	}
	h.world.Start(actor.Addr{Node: "log", Service: actor.Feed}, func(env actor.Env) actor.Actor {
		return feed.NewServer(env, l.Cluster, h, feed.HotPart, func() float64 { return 0 })
	})
	h.world.Start(actor.Addr{Node: "reader", Service: actor.State}, func(env actor.Env) actor.Actor {
		h.reader = env
		return h
	})
	return h
}

func (h *twoHistories) Read(closed event.Millis) ([]feed.Batch, []*leasepb.Step, error) {
	if h.afterRead != nil {
		defer h.afterRead()
		h.afterRead = nil
	}
	return h.History.Read(closed)
}

func (h *twoHistories) Receive(_ actor.Addr, msg any) {
	for _, count := range msg.(*feedpb.PullResponse).Counts {
		h.events += count
	}
}

func (h *twoHistories) wantPull(t *testing.T, events uint32) {
	t.Helper()
	h.events = 0
	h.reader.Send(actor.Addr{Node: "log", Service: actor.Feed}, &feedpb.Pull{Cursors: []*feedpb.Cursor{h.cursor}})
	if h.world.Run(time.Second); h.events != events {
		t.Fatalf("the pull gave %d events, not %d", h.events, events)
	}
}

// PROM-30
func TestAReplicaThatHasGivenWayFeedsNoEntryOfItsFormerHistory(t *testing.T) {
	h := newTwoHistories(t)
	h.wantPull(t, 1)
	h.giveWay()
	h.wantPull(t, 3)
}

func TestAReplicaThatGivesWayDuringAPullAnswersWithNoEntries(t *testing.T) {
	h := newTwoHistories(t)
	h.afterRead = h.giveWay
	h.wantPull(t, 0)
	h.wantPull(t, 3)
}
