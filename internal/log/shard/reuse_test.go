package shard

import (
	"maps"
	"testing"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/admission/budget"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

// changedSpan is span("s", from, to) with the event at one seq changed.
func changedSpan(from, to, seq int, change func(*event.Event)) event.Span {
	events, _ := event.DecodeBlock(nil, span("s", from, to).Block)
	change(&events[seq-from])
	return event.NewSpan("s", uint64(from), events)
}

func otherActor(e *event.Event) { e.Actor = 99 }

func trimsAtOnce(w *twins) { w.tuning.TrimSlack, w.tuning.Log.SegmentBytes = 0, 512 }

// forgetWhatTheWestTrimmed has a region take events 0 to 9. Once the west has only their record, the east loses them, in a cut.
func (w *twins) forgetWhatTheWestTrimmed(first event.Region) {
	w.goOnFromBehind(0, func() {
		w.send(first, []event.Span{span("s", 0, 10)})
		w.settle()
		w.awaitTrim(west)
	})
}

// The twin has only the first batch's digest, which doesn't say which event differs. So the east must not take another version for new.
func TestALogThatHasLostABatchAcknowledgesNoOtherVersionOfIt(t *testing.T) {
	t.Parallel()
	for first := range event.Region(2) {
		w := newTwins(t, 1, trimsAtOnce)
		w.forgetWhatTheWestTrimmed(first)
		before := w.leader(west).ledger.Closed()
		w.cut = false
		w.rebuild(east)
		if ack, err := w.try(east, "client", changedSpan(0, 10, 4, otherActor)); refusal.ReasonOf(err) != refusal.IdentityReused {
			t.Errorf("%v first: another version got %+v, %v", first, ack, err)
		}
		if ack, err := w.try(east, "client", span("s", 0, 10)); err != nil || ack.Duplicates != 10 {
			t.Errorf("%v first: a resend got %+v, %v", first, ack, err)
		}
		if w.settle(); len(w.recount(west, before)) > 0 {
			t.Errorf("%v first: the west has since merged %v", first, w.recount(west, before))
		}
	}
}

// Only an operator who resumes the log can let it take the other version.
func TestAReuseCountsNoUnchangedEventAgainThoughTheTwinHasTrimmedIt(t *testing.T) {
	later := func(e *event.Event) { e.Actor, e.Time = 99, e.Time+1 }
	for first := range event.Region(2) {
		for name, change := range map[string]func(*event.Event){"actor": otherActor, "time": later} {
			w := newTwins(t, 1, trimsAtOnce)
			w.forgetWhatTheWestTrimmed(first)
			w.resume(east)
			before := w.leader(west).ledger.Closed()
			w.send(east, []event.Span{changedSpan(0, 10, 4, change)})
			acked := w.leader(east).ledger.Closed()
			w.cut = false
			w.wantDormant(east, apiv1.DormantRefused)
			w.Run(5 * time.Second)
			counts := w.recount(west, before)
			for actor := range uint64(10) {
				if c := counts[actor]; c.east != c.both {
					t.Errorf("%v first, another %s: event %d is counted again, as %+v", first, name, actor, c)
				}
			}
			if name == "time" && counts[99] != (taken{east: 1}) {
				t.Errorf("%v first: the event whose time shows it to be another is counted as %+v", first, counts[99])
			}
			if clashes := w.leader(west).ledger.Clashes(); clashes != 1 {
				t.Errorf("%v first, another %s: %d clashes are reported", first, name, clashes)
			}
			if counts[99] != (taken{east: 1}) && !declares(w.leader(west), acked) {
				t.Errorf("%v first, another %s: the changed event is neither counted nor in a gap", first, name)
			}
		}
	}
}

// wantTheSameInBoth checks that the west has come to count what the refused east does, and that a rebuild and a resend add nothing.
func (w *twins) wantTheSameInBoth() {
	w.t.Helper()
	inEast := w.recount(east, 0)
	w.wantKeptThroughRebuild(10)
	if inWest := w.recount(west, 0); !maps.Equal(inEast, inWest) {
		w.t.Fatalf("the east counted %v, and the west counts %v", inEast, inWest)
	}
}

// A part of a batch passes for a duplicate whatever its content, so the twin must be sent what the log holds.
func TestAChangedResendIsNotShippedInPlaceOfWhatTheTwinPassedOver(t *testing.T) {
	w := newTwins(t, 1)
	w.giveUpAndLose(span("s", 0, 10), func() {})
	w.cut = true
	w.startAll(east)
	w.wantDormant(east, apiv1.DormantTwin)
	w.resume(east)
	w.send(east, []event.Span{changedSpan(2, 6, 4, otherActor)})
	w.cut = false
	w.wantTheSameInBoth()
}

// The west has taken its own version meanwhile. The east gets the west's counts by its rebuild.
func TestBothVersionsCountAfterAnOlderHistoryReturns(t *testing.T) {
	t.Parallel()
	for i, theirs := range []event.Span{span("s", 0, 10), changedSpan(0, 10, 4, otherActor), changedSpan(2, 12, 4, otherActor)} {
		w := newTwins(t, 1)
		w.giveUpAndLose(span("s", 0, 10), func() { w.send(west, []event.Span{theirs}) })
		w.startAll(east)
		w.wantSalvaged(west, 10)
		w.rebuild(east)
		w.wantInWest(10)
		counts, changed := w.recount(west, 0), min(i, 1)
		if counts[99] != (taken{west: changed}) || counts[4].east != 1 || counts[5] != (taken{1, 1, 1}) || w.leader(east).ledger.Clashes() != uint64(changed) {
			t.Errorf("the west counts %v, and the east reports %d clashes", counts, w.leader(east).ledger.Clashes())
		}
	}
}

func TestAResendIsAcknowledgedWhateverItsClientHoldsAfterAnOverride(t *testing.T) {
	w := newTwins(t, 1, smallMachines)
	w.cut = true
	w.fill(east, "greedy", "identities", tinySources("a"))
	w.Run(3 * time.Second)
	for _, n := range w.nodes[east] {
		w.kill(n)
	}
	w.goOnWithout(w.nodes[east][2])
	w.wantDormant(east, apiv1.DormantTwin)
	w.resume(east)
	accepted := w.leader(east).ledger.Accepted()
	for i, when := range []string{"in the cut", "after it"} {
		if ack, err := w.try(east, "greedy", tinySources("a")(i)...); err != nil || ack.Duplicates != 500 {
			t.Errorf("a resend %s got %d duplicates, %v", when, ack.Duplicates, err)
		}
		w.cut = false
		w.Run(2 * time.Second)
	}
	if more := w.leader(east).ledger.Accepted() - accepted; more != 0 {
		t.Errorf("status has %d more events accepted", more)
	}
}

// Together the clients hold most of the memory for identities, so a second copy of those wouldn't fit in it.
func TestEveryResendIsAcknowledgedAfterARestartInACut(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1, smallMachines, func(w *twins) { w.memory = budget.Memory{Limit: 6 << 20, Available: 6 << 20} })
	w.cut = true
	stored := map[admission.Client]int{}
	clients := []admission.Client{"a", "b", "c", "d"}
	for _, client := range clients {
		w.fill(east, client, "identities", func(i int) []event.Span { stored[client] = i; return tinySources(string(client))(i) })
	}
	before := w.leader(east).ledger.Dedupe().Bytes()
	for range 2 {
		w.restart(east)
		w.wantDormant(east, apiv1.DormantTwin)
		w.resume(east)
		for _, client := range clients {
			for i := range stored[client] {
				w.wantTaken(east, client, tinySources(string(client))(i)...)
			}
		}
	}
	if after := w.leader(east).ledger.Dedupe().Bytes(); after > 2*before {
		t.Errorf("the identities took %d bytes, and now take %d", before, after)
	}
}

// The digest of a batch of one says which event differs.
func TestAChangedBatchOfOneCountsThoughTheTwinHasTrimmedItsFirstVersion(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1, trimsAtOnce)
	w.goOnFromBehind(0, func() {
		w.send(east, []event.Span{span("s", 0, 1)})
		w.settle()
		w.awaitTrim(west)
	})
	w.resume(east)
	before := w.leader(west).ledger.Closed()
	w.send(east, []event.Span{changedSpan(0, 1, 0, otherActor)})
	w.cut = false
	w.wantDormant(east, apiv1.DormantRefused)
	if w.Run(5 * time.Second); w.recount(west, before)[99] != (taken{east: 1}) {
		t.Errorf("the west has since merged %v", w.recount(west, before))
	}
}
