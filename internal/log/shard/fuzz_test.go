package shard

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/feed/feedpb"
	"github.com/twinsurge/twinsurge/internal/log/ledger"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/platform/actor/actortest"
)

const soon = int64(actortest.Epoch) + 5000

var someSpans = ledger.AppendSpan(ledger.AppendSpan(nil, new(span("s", 2, 9))), new(span("t", 0, 1)))

func marshal(m proto.Message) []byte {
	data, _ := proto.Marshal(m)
	return data
}

// FuzzLeader hands a running leader a message of any kind that it takes. One from
// the twin starts out with a true greeting, so that it gets past the door.
func FuzzLeader(f *testing.F) {
	for kind, msg := range []proto.Message{
		&shardpb.Shipment{Through: soon, Entries: []*shardpb.Shipped{{Closed: soon, Spans: someSpans}, {Closed: soon + 1, Saw: 1, Spans: someSpans}}},
		&shardpb.Receipt{Restart: true, Received: 1, Merged: 1, Seeded: 1, Greeting: &shardpb.Greeting{Pairing: &shardpb.Pairing{Phase: 1}}},
		&shardpb.Order{Id: 1, What: &shardpb.Order_HandOver{HandOver: 5}},
		&leasepb.Renewal{Session: 1, Seq: 1, Node: "a", Bids: []*leasepb.Bid{{Range: 9}}},
		&feedpb.Progress{ValidForMs: 900, Applied: []*feedpb.Cursor{{Ranges: []uint32{0, 1}}}},
	} {
		f.Add(uint8(kind), marshal(msg))
	}
	f.Fuzz(func(t *testing.T, kind uint8, data []byte) {
		w := newTwins(t, 1)
		w.send(east, []event.Span{span("s", 0, 5)})
		l, twin := w.leader(east), w.leader(west)
		from, greeting := l.env.Self(), proto.CloneOf(twin.greeting())
		kinds := []proto.Message{&shardpb.Shipment{Greeting: greeting}, &shardpb.Receipt{Greeting: greeting},
			new(shardpb.Order), new(leasepb.Renewal), new(feedpb.Progress)}
		msg := kinds[int(kind)%len(kinds)]
		if int(kind)%len(kinds) < 2 {
			from = twin.env.Self()
		}
		if (proto.UnmarshalOptions{Merge: true}).Unmarshal(data, msg) != nil {
			return
		}
		l.Receive(from, msg)
		w.Run(time.Second)
		if got := w.recount(east, 0)[0]; got.east != 1 {
			t.Fatalf("an acknowledged event is now counted as %+v", got)
		}
	})
}
