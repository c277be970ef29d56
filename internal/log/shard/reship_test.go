package shard

import (
	"maps"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/admission/budget"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
)

// changedSpan is span("s", from, to) with the event at one seq changed.
func changedSpan(from, to, seq int, change func(*event.Event)) event.Span {
	events, _ := event.DecodeBlock(nil, span("s", from, to).Block)
	change(&events[seq-from])
	return event.NewSpan("s", uint64(from), events)
}

func otherActor(e *event.Event) { e.Actor = 99 }

func trimsAtOnce(w *twins) { w.tuning.TrimSlack, w.tuning.Log.SegmentBytes = 0, 512 }

// reuseWhatTheWestTrimmed has a region take events 0 to 9. The east loses them, and takes another version once
// the west has only their record. It returns what the west then merges.
func (w *twins) reuseWhatTheWestTrimmed(first event.Region, second event.Span) map[uint64]taken {
	stale := w.nodes[east][2]
	w.Run(time.Second)
	w.kill(stale)
	w.send(first, []event.Span{span("s", 0, 10)})
	w.settle()
	stored := w.leader(west).ledger.closed
	w.await("west to trim", time.Minute, func() bool {
		w.reportCheckpoints(west)
		return !slices.ContainsFunc(w.nodes[west], func(n *testNode) bool { return n.history.Extent().Trimmed < stored })
	})
	w.kill(w.nodes[east][0])
	w.kill(w.nodes[east][1])
	w.goOnAlone(stale)
	before := w.leader(west).ledger.closed
	w.send(east, []event.Span{second})
	w.merged(west, 10*time.Second)
	return w.recount(west, before)
}

func TestAReuseCountsNoUnchangedEventAgainThoughTheTwinHasTrimmedIt(t *testing.T) {
	later := func(e *event.Event) { e.Actor, e.Time = 99, e.Time+1 }
	for first := range event.Region(2) {
		for name, change := range map[string]func(*event.Event){"actor": otherActor, "time": later} {
			w := newTwins(t, 1, trimsAtOnce)
			counts := w.reuseWhatTheWestTrimmed(first, changedSpan(0, 10, 4, change))
			for actor := range uint64(10) {
				if c := counts[actor]; c.east != c.both {
					t.Errorf("%v first, another %s: event %d is counted again, as %+v", first, name, actor, c)
				}
			}
			if name == "time" && counts[99] != (taken{east: 1}) {
				t.Errorf("%v first: the event whose time shows it to be another is counted as %+v", first, counts[99])
			}
			if clashes := w.leader(west).ledger.clashes; clashes != 1 {
				t.Errorf("%v first, another %s: %d clashes are reported", first, name, clashes)
			}
		}
	}
}

func (w *twins) wantTheSameInBoth() {
	w.t.Helper()
	w.Run(10 * time.Second)
	w.settle()
	if inEast, inWest := w.recount(east, 0), w.recount(west, 0); !maps.Equal(inEast, inWest) {
		w.t.Fatalf("the east counts %v, and the west %v", inEast, inWest)
	}
}

// A part of a batch passes for a duplicate whatever its content, so the twin must be sent what the log holds.
func TestAChangedResendIsNotShippedInPlaceOfWhatTheTwinPassedOver(t *testing.T) {
	w := newTwins(t, 1)
	w.giveUpAndLose(w.settle)
	w.cut = true
	w.startAll(east)
	w.send(east, []event.Span{changedSpan(2, 6, 4, otherActor)})
	w.cut = false
	w.wantTheSameInBoth()
	w.wantEachOnce(10)
}

// The east merges the west's version before it logs its own again.
func TestBothVersionsCountInBothRegionsAfterAnOlderHistoryReturns(t *testing.T) {
	for _, theirs := range []event.Span{span("s", 0, 10), changedSpan(0, 10, 4, otherActor), changedSpan(2, 12, 4, otherActor)} {
		w := newTwins(t, 1)
		w.giveUpAndLose(func() {
			w.settle()
			w.send(west, []event.Span{theirs})
		})
		w.loseReceipts(func() {
			w.startAll(east)
			w.Run(5 * time.Second)
		})
		w.wantTheSameInBoth()
		w.wantEachOnce(10)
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
	w.goOnAlone(w.nodes[east][0])
	accepted := w.leader(east).ledger.accepted
	for i, when := range []string{"in the cut", "after it"} {
		if ack, err := w.try(east, "greedy", tinySources("a")(i)...); err != nil || ack.Duplicates != 500 {
			t.Errorf("a resend %s got %d duplicates, %v", when, ack.Duplicates, err)
		}
		w.cut = false
		w.Run(2 * time.Second)
	}
	if more := w.leader(east).ledger.accepted - accepted; more != 0 {
		t.Errorf("status has %d more events accepted", more)
	}
}

// Together the clients hold most of the memory for identities, so what is logged again doesn't fit in it.
func TestEveryResendIsAcknowledgedAfterARestartInACut(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1, smallMachines, func(w *twins) { w.memory = budget.Memory{Limit: 6 << 20, Available: 6 << 20} })
	w.cut = true
	stored := map[admission.Client]int{}
	clients := []admission.Client{"a", "b", "c", "d"}
	for _, client := range clients {
		w.fill(east, client, "identities", func(i int) []event.Span { stored[client] = i; return tinySources(string(client))(i) })
	}
	before := w.leader(east).ledger.dedupe.Bytes()
	for range 2 {
		w.restartEast(nil)
		for _, client := range clients {
			for i := range stored[client] {
				w.wantTaken(east, client, tinySources(string(client))(i)...)
			}
		}
	}
	if after := w.leader(east).ledger.dedupe.Bytes(); after > 2*before {
		t.Errorf("the identities took %d bytes, and now take %d", before, after)
	}
}

// loseReceipts keeps the east from hearing how far the west has come, and from nothing else.
func (w *twins) loseReceipts(meanwhile func()) {
	usual := w.Lose
	w.Lose = func(from, to actor.Addr, msg proto.Message) bool {
		_, receipt := msg.(*shardpb.Receipt)
		return receipt && to.Region == east || usual(from, to, msg)
	}
	meanwhile()
	w.Lose = usual
}
