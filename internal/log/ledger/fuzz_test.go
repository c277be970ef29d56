package ledger_test

import (
	"bytes"
	"reflect"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/ledger"
	"github.com/twinsurge/twinsurge/internal/log/ledger/ledgertest"
	"github.com/twinsurge/twinsurge/internal/log/quorum"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/platform/actor/actortest"
	"github.com/twinsurge/twinsurge/internal/settings"
)

const soon = int64(actortest.Epoch) + 5000

var someSpans = ledgertest.Pack(ledgertest.Span("s", 2, 9), ledgertest.Span("t", 0, 1))

func marshal(m proto.Message) []byte {
	data, _ := proto.Marshal(m)
	return data
}

func FuzzSpans(f *testing.F) {
	parse := func(data []byte) (spans []event.Span, again []byte, err error) {
		err = ledger.EachSpan(data, func(s *event.Span) error {
			spans, again = append(spans, *s), ledger.AppendSpan(again, s)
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
		l, next := ledger.New(event.East, new(settings.Default()), new(ledger.History), 0), new(bytes.Buffer)
		if err := l.Restore(snapshot); err != nil {
			return nil, err
		}
		if err := l.Apply(quorum.Committed{Data: entry}); err != nil {
			return nil, err
		}
		err := ledger.WriteSnapshot(next, l.Snapshot(), l.Dedupe().View())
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
