package ledger_test

import (
	"math"
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/dedupe"
	"github.com/twinsurge/twinsurge/internal/log/ledger"
	"github.com/twinsurge/twinsurge/internal/log/ledger/ledgertest"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
)

func TestTheTipRunsAheadOfTheLedgerByTheEntriesInFlight(t *testing.T) {
	l := ledgertest.Open(t, event.East)
	before := l.Applied.Closed()
	e := l.Next()
	e.Accepted = ledgertest.Pack(ledgertest.Span("s", 0, 3))
	commit := event.Millis(e.Closed)
	l.Propose(e)
	if l.Tip.Closed() != commit || l.Applied.Closed() != before || l.History.Extent().Head.Closed != before {
		t.Fatalf("with %d in flight the tip is at %d, and the ledger at %d", commit, l.Tip.Closed(), l.Applied.Closed())
	}
	if got, err := l.EntryAt(commit); got != e {
		t.Fatalf("the entry in flight is %v: %v", got, err)
	}
	l.Commit(t)
	if l.History.Extent().Head.Closed != commit || len(l.Tip.InFlight()) != 0 || l.Applied.Accepted() != 3 {
		t.Fatalf("the history is at %v, with %d events", l.History.Extent().Head, l.Applied.Accepted())
	}
}

func TestAHeadAssertsTheOrderOfItsEntries(t *testing.T) {
	l := ledgertest.Open(t, event.East)
	ledgertest.WantPanic(t, "a repeated commit time", func() { l.Propose(&shardpb.Entry{Closed: int64(l.Tip.Closed())}) })
	ledgertest.WantPanic(t, "events with no commit time", func() { l.Propose(&shardpb.Entry{Accepted: someSpans}) })
	head := ledger.NewHead(l.Ledger)
	head.Propose(l.Next())
	second := l.Next()
	head.Propose(second)
	ledgertest.WantPanic(t, "a commit out of order", func() { head.Commit(second) })
}

func TestADeposedLeaderForgetsOnlyTheIdentitiesInFlight(t *testing.T) {
	l := ledgertest.Open(t, event.East)
	kept := ledgertest.Span("s", 0, 3)
	lost := ledgertest.Span("s", 3, 6)
	key := dedupe.KeyOf("s", 0)
	l.Accept(t, kept)
	l.Applied.Add(key, &lost, event.East, event.Millis(l.Next().Closed))
	l.Ledger.TakeBack()
	if table := l.Applied.Dedupe(); table.Overlaps(key, &kept) == nil || table.Overlaps(key, &lost) != nil {
		t.Fatalf("the table has %v of the committed span, and %v of the other", table.Overlaps(key, &kept), table.Overlaps(key, &lost))
	}
}

func TestANewIncarnationForgetsEventsAndHistory(t *testing.T) {
	l := ledgertest.Open(t, event.East)
	s := ledgertest.Span("s", 0, 3)
	l.Accept(t, s)
	l.Append(t, &shardpb.Entry{Pairing: &shardpb.Pairing{Incarnation: 9}})
	if l.Tip.Closed() != 0 || l.History.AcceptedAfter(0) != 0 || l.Applied.Dedupe().Overlaps(dedupe.KeyOf("s", 0), &s) != nil {
		t.Fatalf("the log is at %d, and has %d bytes", l.Tip.Closed(), l.History.AcceptedAfter(0))
	}
}

func TestASetOfSeqsHasJustWhatWasAdded(t *testing.T) {
	for _, base := range []uint64{0, math.MaxUint64 - 199} {
		for _, bounds := range [][2]int{{0, 1}, {0, 64}, {63, 65}, {5, 200}, {8, 136}, {199, 200}} {
			set := ledger.SeqSet{}
			set.Add(new(event.NewSpan("s", base+uint64(bounds[0]), make([]event.Event, bounds[1]-bounds[0]))))
			for from := range 200 {
				for to := from + 1; to <= 200; to++ {
					want := from < bounds[1] && bounds[0] < to
					if set.HasAny("s", base+uint64(from), to-from) != want || set.HasAny("t", base+uint64(from), to-from) {
						t.Fatalf("from %d, %v and [%d, %d) meet: %v", base, bounds, from, to, want)
					}
				}
			}
		}
	}
}
