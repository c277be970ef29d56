package shard

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/platform/actor/actortest"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

// version returns a full batch whose i-th event has actor(i).
func version(source string, actor func(i int) uint64) event.Span {
	events := make([]event.Event, 50_000)
	for i := range events {
		events[i] = event.Event{Time: actortest.Epoch, Cell: 0x892a100d2c3ffff, Actor: actor(i)}
	}
	return event.NewSpan(source, 0, events)
}

func TestVersionsThatDifferInEveryOtherEventStayOneSpanEach(t *testing.T) {
	source := strings.Repeat("s", event.MaxSourceBytes)
	versions := [2]event.Span{version(source, func(int) uint64 { return 0 }), version(source, func(i int) uint64 { return uint64(i % 2) })}
	w := newTwins(t, 1)
	w.cut = true
	w.send(east, []event.Span{versions[east]})
	w.send(west, []event.Span{versions[west]})
	w.cut = false
	w.settle()
	for _, region := range []event.Region{east, west} {
		// A resend of either version is a duplicate.
		w.send(region, []event.Span{versions[east]}, []event.Span{versions[west]})
		counts, l := w.recount(region, 0), w.leader(region)
		if counts[0] != (taken{east: 50_000, west: 25_000, both: 25_000}) || counts[1] != (taken{west: 25_000}) || l.ledger.Clashes() != 25_000 {
			t.Errorf("%v counts %+v, and %d clashes", region, counts, l.ledger.Clashes())
		}
		if logBytes, _, _ := l.log.Bytes(0); logBytes > 256<<10 || l.ledger.Dedupe().Bytes() > 4<<10 {
			t.Errorf("%v holds %d bytes of log and %d of identities", region, logBytes, l.ledger.Dedupe().Bytes())
		}
	}
}

// Together the batches are more than the cache of copies holds unpacked.
func TestAResendThatHopsBetweenManyLargeBatchesUnpacksEachOnce(t *testing.T) {
	const batches, hops = 48, 2000
	large := slices.Repeat([]event.Span{version("", func(int) uint64 { return 0 })}, batches)
	for i := range large {
		large[i].Source = fmt.Sprint("s", i)
	}
	var small []event.Span
	for i := range hops {
		small = append(small, span(large[i%batches].Source, i, i+1))
	}
	w := newTwins(t, 1)
	w.cut = true
	w.send(east, large)
	w.send(west, small)
	w.cut = false
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	w.settle()
	runtime.ReadMemStats(&after)
	if allocated := after.TotalAlloc - before.TotalAlloc; allocated > 1<<30 {
		t.Errorf("merging allocated %d MiB", allocated>>20)
	}
}

// echoInOtherBatches has both regions take the same events, the west in a larger batch. It returns other content for the east's.
func (w *twins) echoInOtherBatches() []event.Span {
	w.cut = true
	w.send(east, []event.Span{span("echoed", 100, 110)})
	w.send(west, []event.Span{span("echoed", 100, 120)})
	w.cut = false
	w.settle()
	changed, _ := event.DecodeBlock(nil, span("echoed", 100, 110).Block)
	changed[3].Actor = 99
	return []event.Span{event.NewSpan("echoed", 100, changed)}
}

func TestAReuseWithTheSameBoundsIsRefusedAfterAnEcho(t *testing.T) {
	w := newTwins(t, 1)
	w.clash()
	if ack, err := w.answer(east, w.echoInOtherBatches()); refusal.ReasonOf(err) != refusal.IdentityReused {
		t.Errorf("got %+v, %v", ack, err)
	}
}

func TestAReuseAfterAnEchoIsRefusedThoughOtherEventsHaveClashed(t *testing.T) {
	w := newTwins(t, 1)
	changed := w.echoInOtherBatches()
	w.clash()
	if ack, err := w.answer(east, changed); refusal.ReasonOf(err) != refusal.IdentityReused {
		t.Errorf("got %+v, %v", ack, err)
	}
}

// The east has the batch's first half from an earlier one, so its record is narrower than it was.
func TestAReuseOfABatchThatWasPartlyKnownIsRefusedAfterAClash(t *testing.T) {
	w := newTwins(t, 1)
	w.clash()
	w.cut = true
	w.send(east, []event.Span{span("echoed", 90, 105)})
	w.send(east, []event.Span{span("echoed", 100, 110)})
	w.send(west, []event.Span{span("echoed", 100, 120)})
	w.cut = false
	w.settle()
	changed, _ := event.DecodeBlock(nil, span("echoed", 100, 110).Block)
	changed[7].Actor = 99
	if ack, err := w.answer(east, []event.Span{event.NewSpan("echoed", 100, changed)}); refusal.ReasonOf(err) != refusal.IdentityReused {
		t.Errorf("got %+v, %v", ack, err)
	}
}

// The twin's side in the bounds of ours can't be told from a third version. It is refused, as it was before the heal, and still counts.
func TestEitherSideOfAClashCanBeResentAndNoOtherContentPassesInItsBounds(t *testing.T) {
	w := newTwins(t, 1)
	theirs, _ := event.DecodeBlock(nil, span("s", 0, 20).Block)
	third := slices.Clone(theirs)
	theirs[3].Actor, third[3].Actor = 20, 99
	w.cut = true
	w.send(east, []event.Span{span("s", 0, 10)})
	w.send(west, []event.Span{event.NewSpan("s", 0, theirs)})
	w.cut = false
	w.settle()
	for _, s := range []event.Span{span("s", 0, 10), event.NewSpan("s", 0, theirs), event.NewSpan("s", 0, theirs[:9]), event.NewSpan("s", 1, theirs[1:10]),
		event.NewSpan("s", 0, theirs[:15])} {
		for region := range event.Region(2) {
			if ack, err := w.answer(region, []event.Span{s}); err != nil || ack.Duplicates != s.Count {
				t.Errorf("%v answers a resend with %+v, %v", region, ack, err)
			}
		}
	}
	for _, other := range [][]event.Event{third[:10], theirs[:10]} {
		if ack, err := w.answer(east, []event.Span{event.NewSpan("s", 0, other)}); refusal.ReasonOf(err) != refusal.IdentityReused {
			t.Errorf("other content in the bounds of the east's batch got %+v, %v", ack, err)
		}
	}
	w.settle()
	w.wantEachOnce(21)
}
