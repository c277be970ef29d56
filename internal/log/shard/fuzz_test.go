package shard

import (
	"bytes"
	"reflect"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/feed/feedpb"
	"github.com/twinsurge/twinsurge/internal/log/quorum"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/platform/actor/actortest"
	"github.com/twinsurge/twinsurge/internal/settings"
)

const soon = int64(actortest.Epoch) + 5000

var someSpans = appendSpan(appendSpan(nil, new(span("s", 2, 9))), new(span("t", 0, 1)))

func marshal(m proto.Message) []byte {
	data, _ := proto.Marshal(m)
	return data
}

func FuzzSpans(f *testing.F) {
	parse := func(data []byte) (spans []event.Span, again []byte, err error) {
		err = eachSpan(data, func(s *event.Span) error {
			spans, again = append(spans, *s), appendSpan(again, s)
			return nil
		})
		return spans, again, err
	}
	f.Add(someSpans)
	f.Fuzz(func(t *testing.T, data []byte) {
		first, again, _ := parse(data)
		if second, _, err := parse(again); err != nil || !reflect.DeepEqual(first, second) {
			t.Fatalf("%v came back as %v: %v", first, second, err)
		}
	})
}

// FuzzLedger applies any entry to any snapshot. What comes of it must restore.
func FuzzLedger(f *testing.F) {
	step := func(snapshot, entry []byte) ([]byte, error) {
		l, next := newLedger(east, new(settings.Default()), new(History)), new(bytes.Buffer)
		if err := l.Restore(snapshot); err != nil {
			return nil, err
		}
		if err := l.Apply(quorum.Committed{Data: entry}); err != nil {
			return nil, err
		}
		err := writeSnapshot(next, l.snapshot(), l.dedupe.View())
		return next.Bytes(), err
	}
	entry := marshal(&shardpb.Entry{Closed: soon, TwinClosed: soon, Accepted: someSpans, Merged: []*shardpb.Merged{{Fresh: someSpans, Echoes: someSpans}},
		Pairing: &shardpb.Pairing{Incarnation: 1}, Ownership: &leasepb.Change{TakeOver: true}, Clashes: 1, Seed: &shardpb.Seed{Through: 1}})
	snapshot, _ := step(nil, entry)
	f.Add(snapshot, entry)
	f.Fuzz(func(t *testing.T, snapshot, entry []byte) {
		if next, err := step(snapshot, entry); err == nil {
			if _, err := step(next, nil); err != nil {
				t.Fatal(err)
			}
		}
	})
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
