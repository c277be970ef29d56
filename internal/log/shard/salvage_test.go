package shard

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/feed/feedpb"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// briefMemory has identities forgotten after 80 s.
func briefMemory(w *twins) { w.cluster.MaxAge = 20 * time.Second }

// insist repeats an order to a region's replicas, as the Dispatcher does, and reports whether it had its effect.
func (w *twins) insist(region event.Region, order *shardpb.Order, done func() bool) bool {
	for range 30 {
		for _, n := range w.nodes[region] {
			w.Tell(n.addr, order)
		}
		if w.Run(timing.Heartbeat); done() {
			return true
		}
	}
	return false
}

func (w *twins) inPhase(region event.Region, phase shardpb.Phase) func() bool {
	return func() bool {
		return slices.ContainsFunc(w.nodes[region], func(n *testNode) bool {
			return n.Shard != nil && n.replica != nil && n.leader != nil && n.ledger.Pairing().GetPhase() == phase
		})
	}
}

// refill rebuilds a region whose log is empty.
func (w *twins) refill(region event.Region) {
	w.t.Helper()
	w.Run(5 * time.Second)
	order := &shardpb.Order{Id: uint64(w.Uptime()), What: &shardpb.Order_RebuildTwin{RebuildTwin: true}}
	if !w.insist(region.Twin(), order, w.inPhase(region, shardpb.Phase_PHASE_SHADOWING)) {
		w.t.Fatalf("the %v is not being refilled", region)
	}
	for i := 0; i < 70 && !w.inPhase(region, shardpb.Phase_PHASE_OPEN)(); i++ {
		for _, n := range w.nodes[region] {
			if n.leader != nil {
				w.reportCheckpointsTo(n.leader)
			}
		}
		w.Run(500 * time.Millisecond)
	}
	w.settle()
}

// startsOver reports whether a region's log drains and starts over when it is told to.
func (w *twins) startsOver(region event.Region) bool {
	twin := w.leader(region.Twin()) // whose range must be served
	head := twin.history.Extent().Head
	twin.Receive(twin.env.Self().At("reader"), &feedpb.Progress{Seq: uint64(head.Closed), ValidForMs: 10_000,
		Applied: []*feedpb.Cursor{{At: &feedpb.Position{Incarnation: head.Incarnation, Closed: int64(head.Closed)}, Ranges: []uint32{0}}}})
	w.insist(region, &shardpb.Order{What: &shardpb.Order_Drain{Drain: true}}, w.leader(region).drained)
	return w.insist(region, &shardpb.Order{What: &shardpb.Order_StartOver{StartOver: true}}, w.inPhase(region, shardpb.Phase_PHASE_PAIRING))
}

// putBack restarts a region on other disks, and returns those that it had.
func (w *twins) putBack(region event.Region, disks []vfs.FS) (old []vfs.FS) {
	for i, n := range w.nodes[region] {
		old = append(old, w.swap(n, disks[i]))
	}
	return old
}

// Some of the events are resends of what the east, or the west's later log, has taken. Every leader offers them anew.
func TestWhatDisksFromBeforeARebuildAcknowledgedReachesTheTwinOnce(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1, func(w *twins) { w.cluster.MaxAge = 40 * time.Second }) // a refill takes over 30 s
	w.send(west, []event.Span{span("s", 0, 2)})
	w.Run(time.Second)
	old := w.bootEmpty(west)
	w.refill(west)
	w.send(west, []event.Span{span("s", 2, 4)})
	w.send(east, []event.Span{span("s", 4, 6)})
	w.settle()

	w.cut = true
	w.putBack(west, old)
	w.wantDormant(west, apiv1.DormantTwin)
	w.resume(west)
	w.send(west, []event.Span{span("s", 0, 10)})
	w.send(east, []event.Span{span("s", 9, 12)})
	w.Run(110 * time.Second)
	w.cut = false
	w.Run(5 * time.Second)
	w.putBack(west, old)
	if w.Run(5 * time.Second); !w.startsOver(west) {
		t.Fatalf("the log doesn't start over: %v", w.leader(west).Status())
	}
	w.refill(west)
	w.wantInWest(0)
	counts := w.recount(east, 0)
	for actor := range uint64(12) {
		if c := counts[actor]; c.east+c.west-c.both != 1 || actor < 10 && c.west != 1 {
			t.Fatalf("event %d is counted as %+v", actor, c)
		}
	}
}

// The twin can't take a shipment while its disks are full, though it answers.
func TestDisksFromBeforeARebuildAreNotGivenUpUntilTheTwinHasTheirEvents(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1)
	old := w.bootEmpty(west)
	w.refill(west)
	w.cut = true
	later := w.putBack(west, old)
	w.wantDormant(west, apiv1.DormantTwin)
	w.resume(west)
	w.send(west, []event.Span{span("s", 0, 10)})
	size := new(int64)
	for _, n := range w.nodes[east] {
		n.FS = sizedDisk{n.FS, size}
	}
	w.Run(time.Second)
	if w.cut = false; w.startsOver(west) {
		t.Fatal("the log has started over with events that the east lacks")
	}
	*size = 1 << 40
	w.await("the salvage", 10*time.Second, w.leader(west).drained)

	// The log that replaced it comes back, and must learn that it lacks them.
	w.putBack(west, later)
	if w.wantDormant(west, apiv1.DormantRefused); !w.leader(west).history.Extent().Integrity.MayLackEvents() {
		t.Fatal("the west vouches for its events, and lacks some that the east counts as its")
	}
}

// The twin has forgotten these, which the old log never heard it confirm.
func TestDisksFromLongBeforeARebuildAddNothingTwice(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1, briefMemory)
	w.Lose = loseFrom(east)
	w.send(west, []event.Span{span("s", 0, 10)})
	w.Run(200 * time.Millisecond)
	old := w.bootEmpty(west)
	w.Lose = nil
	w.refill(west)
	w.Run(90 * time.Second)
	w.putBack(west, old)
	if w.Run(5 * time.Second); !w.startsOver(west) {
		t.Fatal("the log doesn't start over")
	}
	if c := w.recount(east, 0)[0]; c != (taken{west: 1}) {
		t.Fatalf("an event is counted as %+v", c)
	}
}

// loseFrom cuts the link in one direction.
func loseFrom(region event.Region) func(from, to actor.Addr, _ proto.Message) bool {
	return func(from, to actor.Addr, _ proto.Message) bool { return from.Region == region && to.Region != region }
}

func (l *leader) drained() bool { return l.recovery.Drained(l.backlog()) }

func (w *twins) takeBack(order *shardpb.TakeBack, nodes ...*testNode) {
	for _, n := range nodes {
		w.Tell(n.addr, &shardpb.Order{What: &shardpb.Order_TakeBack{TakeBack: order}})
	}
	w.Run(5 * time.Second)
}
