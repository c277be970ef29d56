package shard

import (
	"slices"
	"testing"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/recovery"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
)

// wantPairing checks what a region's leader says of its twin.
func (w *twins) wantPairing(region event.Region, want string) {
	w.t.Helper()
	i := slices.IndexFunc(w.nodes[region], func(n *testNode) bool { return n.leader != nil })
	if i < 0 {
		w.t.Fatalf("the %v has no leader", region)
	}
	if got := w.nodes[region][i].Status().Pairing; got != want {
		w.t.Fatalf("the %v says %q, not %q", region, got, want)
	}
}

// The two used to pair as a new cluster, whose events were gone once the volumes were back.
func TestALogThatAwaitsItsRefillFoundsNothingWithAnEmptyTwin(t *testing.T) {
	t.Parallel()
	for name, empty := range map[string]func(*twins){
		"it has started over":   func(w *twins) { w.startsOver(east) },
		"it has lost its disks": func(w *twins) { w.wipe(east) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newTwins(t, 1)
			empty(w)
			w.Run(5 * time.Second)
			w.wantPairing(east, recovery.Disowned)
			own := w.bootEmpty(west)
			w.restartEast(nil)
			if w.Run(5 * time.Second); w.inPhase(east, shardpb.Phase_PHASE_OPEN)() || w.inPhase(west, shardpb.Phase_PHASE_OPEN)() {
				t.Fatal("a log takes events, as that of a new cluster")
			}
			w.wantPairing(east, recovery.BothEmpty)
			w.wantPairing(west, recovery.BothEmpty)
			w.putBack(west, own)
			w.refill(east)
		})
	}
}

// Both used to blame the west, which stopped taking events, and whose disks the operator was told to empty.
func TestARegionOnDisksFromBeforeItsTwinsRebuildIsTheOneToBeRebuilt(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1)
	w.send(west, []event.Span{span("s", 0, 2)})
	w.settle()
	w.cut = true
	w.send(east, []event.Span{span("s", 2, 4)})
	backup := w.restartEast(nil)
	w.wipe(west)
	w.cut = false
	w.refill(west)
	w.send(west, []event.Span{span("s", 4, 6)})
	w.send(east, []event.Span{span("s", 6, 8)})
	w.settle()

	w.cut = true
	w.restartEast(backup)
	w.wantDormant(east, apiv1.DormantTwin)
	w.resume(east)
	w.send(east, []event.Span{span("s", 0, 10)})
	w.cut = false
	w.Run(3 * time.Second)
	w.wantPairing(east, recovery.Disowned)
	w.wantPairing(west, recovery.TwinLost)
	if log := w.leader(east).history.Extent().Integrity; !log.LacksEvents || !log.LacksPrices {
		t.Errorf("the east's ranges aren't told that the west has the better answers: %+v", log)
	}
	w.send(west, []event.Span{span("s", 9, 12)})
	if !w.startsOver(east) {
		t.Fatal("the east doesn't start over")
	}
	w.refill(east)
	counts := w.recount(west, event.Millis(w.leader(west).ledger.Pairing().ShadowFrom))
	for actor := range uint64(12) {
		want := 1
		if actor < 4 { // the west has these by the east's checkpoints
			want = 0
		}
		if c := counts[actor]; c.east+c.west-c.both != want {
			t.Errorf("event %d is counted as %+v", actor, c)
		}
	}
}

// The west has lost every disk, and the east then boots without its volumes. Only the plan tells the two from a new cluster.
func TestARegionWithoutItsVolumesAcknowledgesNothingThoughItsTwinIsEmptyToo(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1)
	acked := span("s", 0, 10)
	w.send(east, []event.Span{acked})
	w.wipe(west)
	own := w.bootEmpty(east)
	if w.Run(time.Minute); w.inPhase(east, shardpb.Phase_PHASE_OPEN)() || w.inPhase(west, shardpb.Phase_PHASE_OPEN)() {
		t.Fatal("a log takes events, as that of a new cluster")
	}
	w.wantPairing(east, recovery.BothEmpty)
	w.wantPairing(west, recovery.BothEmpty)
	for i, n := range w.nodes[east] {
		w.swap(n, own[i])
	}
	w.Run(10 * time.Second)
	if w.wantPairing(west, recovery.Disowned); !w.nodes[east][0].holds(acked) {
		t.Fatal("the east lacks events that it had acknowledged")
	}
}
