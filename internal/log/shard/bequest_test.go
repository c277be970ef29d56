package shard

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
)

// twoLogs is an east in which c went on alone, and the nodes that had dropped it went on too. They can't hear each other yet.
type twoLogs struct {
	*twins
	survivor           *testNode
	abandoned          []*testNode
	apart, survivorCut bool
}

func newTwoLogs(t *testing.T, seed uint64, cut bool, options ...func(*twins)) *twoLogs {
	w := &twoLogs{twins: newTwins(t, seed, options...)}
	d := &testNode{addr: actor.Addr{Region: east, Node: "d", Service: actor.Log}, disk: vfs.NewMem()}
	w.nodes[east] = append(w.nodes[east], d)
	w.survivor, w.abandoned = w.nodes[east][2], []*testNode{w.nodes[east][0], w.nodes[east][1], d}
	w.Lose = func(from, to actor.Addr, _ proto.Message) bool {
		if from.Region != to.Region {
			return w.cut || w.survivorCut && (from == w.survivor.addr || to == w.survivor.addr)
		}
		return w.apart && from.Region == east && (from.Node == "c") != (to.Node == "c")
	}
	w.Run(time.Second)
	w.kill(w.survivor)
	w.start(d)
	w.place("a", "b", "d")
	w.Run(10 * time.Second)
	for _, n := range w.abandoned {
		w.kill(n)
	}
	w.cut, w.apart = cut, true
	w.goOnAlone(w.survivor)
	w.restartAbandoned()
	w.Run(5 * time.Second)
	return w
}

// place tells the running nodes of both regions where the east's log is to be.
func (w *twoLogs) place(nodes ...string) {
	plans := [2]*plan.Plan{{Shards: []plan.Shard{{Nodes: nodes}}}, {Shards: []plan.Shard{{Nodes: names}}}}
	for _, n := range slices.Concat(w.nodes[:]...) {
		if n.Shard != nil {
			w.Tell(n.addr, &plan.View{Local: plans[n.addr.Region], Twin: plans[n.addr.Region.Twin()]})
		}
	}
}

func (w *twoLogs) restartAbandoned() {
	for _, n := range w.abandoned {
		w.swap(n, n.disk)
	}
	w.place("a", "b", "c", "d")
}

// on does something as if the east were only that side.
func (w *twoLogs) on(side []*testNode, do func()) {
	all := w.nodes[east]
	w.nodes[east] = side
	do()
	w.nodes[east] = all
}

func (w *twoLogs) sendTo(side []*testNode, s event.Span) {
	w.on(side, func() { w.send(east, []event.Span{s}) })
}

func (w *twoLogs) awaitOneLog() {
	w.t.Helper()
	w.apart = false
	w.await("the abandoned nodes to join the survivor's log", 20*time.Second, func() bool {
		return !slices.ContainsFunc(w.abandoned, func(n *testNode) bool {
			return n.replica == nil || n.group.Lineage() != w.survivor.group.Lineage() || !n.group.Status().Voter
		})
	})
}

// After a power cut no replica leads, and no disk need know that the last entry was committed.
func TestWhatAbandonedNodesAcknowledgedInACutJoinsTheSurvivorsLog(t *testing.T) {
	for _, powerCut := range []bool{false, true} {
		w := newTwoLogs(t, 1, true)
		w.sendTo([]*testNode{w.survivor}, span("s", 0, 10))
		caps := newCapSetter(w.twins)
		w.on(w.abandoned, func() { caps.set(east) })
		w.sendTo(w.abandoned, span("s", 5, 20))
		if powerCut {
			w.restartAbandoned()
		}
		w.awaitOneLog()
		w.cut = false
		w.settle()
		w.wantEachOnce(20)
		if held := w.leader(west).ledger.register.InForce(1); len(caps.acked) != 1 || held != 1 {
			t.Fatalf("%d caps were acknowledged, and the west has %d", len(caps.acked), held)
		}
	}
}

// With an odd seed the survivor's link comes and goes, so that the twin changes sides.
func TestTheTwinGetsAllThatTwoLogsAcknowledgedBesideEachOther(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := newTwoLogs(t, seed, false)
			for from := 0; from < 60; from += 2 {
				w.sendTo([]*testNode{w.survivor}, span("s", from, from+1))
				w.sendTo(w.abandoned, span("s", from+1, from+2))
				w.survivorCut = seed%2 == 1 && from/10%2 == 0
				w.Run(time.Duration(w.Rand.IntN(1000)) * time.Millisecond)
			}
			w.awaitOneLog()
			w.wantInWest(60)
		})
	}
}

// The twin has gone on along the abandoned side, to a commit time that the survivor has too. In the cut that follows, a leader changes.
func TestTheTwinGetsWhatItPassedOverThoughALeaderChanges(t *testing.T) {
	t.Parallel()
	restartLeader := func(w *twoLogs, region event.Region) {
		leader := w.leader(region).env.Self()
		n := w.nodes[region][slices.IndexFunc(w.nodes[region], func(n *testNode) bool { return n.addr == leader })]
		w.swap(n, n.disk)
	}
	for name, change := range map[string]func(w *twoLogs){
		"the twin's":     func(w *twoLogs) { restartLeader(w, west) },
		"the survivor's": func(w *twoLogs) { restartLeader(w, east) },
	} {
		for _, seed := range []uint64{1, 8} {
			t.Run(fmt.Sprint(name, " ", seed), func(t *testing.T) {
				w := newTwoLogs(t, seed, false)
				w.survivorCut = true
				for from := 0; from < 20; from += 2 {
					w.sendTo([]*testNode{w.survivor}, span("s", from, from+1))
					w.sendTo(w.abandoned, span("s", from+1, from+2))
					w.Run(500 * time.Millisecond)
				}
				w.Run(time.Duration(w.Rand.IntN(1000)) * time.Millisecond)
				w.cut = true
				w.awaitOneLog()
				change(w)
				w.place("a", "b", "c", "d")
				w.Run(5 * time.Second)
				w.cut, w.survivorCut = false, false
				w.wantInWest(20)
			})
		}
	}
}

func TestAbandonedNodesKeepTheirLogIfTheSurvivorIsLostBeforeItHasTheirEvents(t *testing.T) {
	w := newTwoLogs(t, 1, true)
	w.sendTo(w.abandoned, span("s", 0, 10))
	w.survivor.group.SetDiskLow(true)
	w.apart = false
	w.await("them to stand aside", 5*time.Second, func() bool {
		return !slices.ContainsFunc(w.abandoned, func(n *testNode) bool { return n.leader != nil })
	})
	w.swap(w.survivor, vfs.NewMem())
	w.cut = false
	w.wantInWest(10)
}

func TestAnIdentityThatTheTwoSidesGaveToDifferentEventsIsReported(t *testing.T) {
	w := newTwoLogs(t, 1, true)
	w.sendTo([]*testNode{w.survivor}, span("s", 0, 10))
	w.sendTo(w.abandoned, changedSpan(0, 10, 4, otherActor))
	if w.awaitOneLog(); w.survivor.Status().IdentityClashes == 0 {
		t.Fatal("status reports no clash")
	}
}

func TestEventsThatAreTooOldToBeHandedOverAreCountedAndKept(t *testing.T) {
	w := newTwoLogs(t, 1, true, shortMemory)
	w.sendTo(w.abandoned, span("s", 0, 10))
	w.Run(4 * time.Minute)
	w.awaitOneLog()
	if left := w.survivor.Status().EventsLeftOut; left < 10 || len(w.abandoned[0].astrayFiles()) == 0 {
		t.Fatalf("status says that %d events are left out, and the files %v are kept", left, w.abandoned[0].astrayFiles())
	}
}

// The two logs have the same commit times. Had the survivor joined the other, its ranges would have gone on from theirs, without events 0 to 9.
func TestASurvivorThatRestartsDoesNotJoinTheAbandonedLog(t *testing.T) {
	w := newTwoLogs(t, 1, false)
	c, override := w.survivor, w.survivor.group.Lineage()
	w.sendTo(w.abandoned, span("s", 0, 10))
	w.Run(3 * time.Second)
	read := c.ledger.closed
	w.swap(c, c.disk)
	w.place("a", "b", "c", "d")
	w.apart = false
	if w.Run(10 * time.Second); c.group.Lineage() != override {
		t.Fatalf("it has joined the abandoned log; that would notice its ranges: %v", c.history.lacks(read))
	}
	w.wantLaterHistory(w.abandoned[0], "c")

	for _, n := range w.nodes[east] {
		w.kill(n)
	}
	w.goOnAlone(c)
	w.restartAbandoned()
	w.awaitOneLog()
	w.wantInWest(10)
}

// The region restarts with one node on a disk from before two overrides. It never went on by itself, and the log can have no leader without it.
func TestADiskFromBeforeTwoOverridesDoesNotHoldUpARestart(t *testing.T) {
	w := newTwins(t, 1)
	a, b, c := w.nodes[east][0], w.nodes[east][1], w.nodes[east][2]
	w.Run(time.Second)
	w.kill(c)
	w.cut = true
	w.send(east, []event.Span{span("s", 0, 10)})
	w.kill(a)
	w.kill(b)
	w.cut = false
	w.goOnAlone(c)
	w.kill(c)
	w.goOnAlone(c)
	old := w.swap(a, vfs.NewMem())
	w.swap(b, vfs.NewMem())
	w.awaitVote(a)
	w.awaitVote(b)
	w.Run(time.Second)
	w.swap(a, old)
	w.restart(east)
	w.leader(east)
}

// No replica leads when they meet, so only their era shows that they went on.
func TestAbandonedNodesThatWentOnHandOverToAFurtherOverride(t *testing.T) {
	w := newTwoLogs(t, 1, true)
	w.sendTo(w.abandoned, span("s", 0, 10))
	w.kill(w.survivor)
	w.goOnAlone(w.survivor)
	w.restartAbandoned()
	w.awaitOneLog()
	w.cut = false
	w.wantInWest(10)
}

// The node that went on had lost its disk, so its log has no entry in common with theirs, and takes no events until it is rebuilt.
func TestAbandonedNodesHandOverToAnOverrideFromAnEmptyDisk(t *testing.T) {
	t.Parallel()
	t.Run("that is rebuilt before they return", func(t *testing.T) {
		w := newTwoLogs(t, 1, true)
		w.overrideFromAnEmptyDisk()
		w.rebuildSurvivor()
		w.acknowledgeAndRestart(span("s", 0, 10))
		w.awaitOneLog()
		w.cut = false
		w.wantInWest(10)
	})
	t.Run("that is rebuilt after they meet", func(t *testing.T) {
		w := newTwoLogs(t, 1, true)
		w.overrideFromAnEmptyDisk()
		w.acknowledgeAndRestart(span("s", 0, 10))
		w.apart = false
		w.Run(10 * time.Second)
		w.wantLaterHistory(w.abandoned[0], "c")
		w.rebuildSurvivor()
		w.awaitOneLog()
		w.cut = false
		w.wantInWest(10)
	})
}

// overrideFromAnEmptyDisk leaves the abandoned nodes down. The survivor has heard the name of their lineage, and none of its entries.
func (w *twoLogs) overrideFromAnEmptyDisk() {
	for _, n := range w.abandoned[1:] {
		w.kill(n)
	}
	w.swap(w.survivor, vfs.NewMem())
	w.swap(w.abandoned[0], w.abandoned[0].disk)
	w.place("a", "b", "c", "d")
	w.apart = false
	w.Run(2 * time.Second)
	w.apart = true
	w.kill(w.abandoned[0])
	w.kill(w.survivor)
	w.goOnAlone(w.survivor)
}

// rebuildSurvivor has the link up for as long as that takes.
func (w *twoLogs) rebuildSurvivor() {
	w.t.Helper()
	w.cut = false
	w.Run(5 * time.Second)
	order := &shardpb.Order{Id: uint64(w.Uptime()), What: &shardpb.Order_RebuildTwin{RebuildTwin: true}}
	if !w.insist(west, order, w.inPhase(east, shardpb.Phase_PHASE_SHADOWING)) {
		w.t.Fatal("the east is not being refilled")
	}
	for i := 0; i < 20 && !w.survivor.leader.open(); i++ {
		w.reportCheckpointsTo(w.survivor.leader)
		w.Run(500 * time.Millisecond)
	}
	w.cut = true
}

func (w *twoLogs) acknowledgeAndRestart(s event.Span) {
	w.restartAbandoned()
	w.Run(3 * time.Second)
	w.sendTo(w.abandoned, s)
	w.Run(50 * time.Millisecond) // a replica without the events would have nothing to hand over, and join at once
	w.restartAbandoned()
}

// The rebuilt log is whole, so a range that it took for another log's would be stranded, and so would every checkpoint.
func TestADiskThatHandsOverAfterARebuildStrandsNoRange(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1)
	a, b, c := w.nodes[east][0], w.nodes[east][1], w.nodes[east][2]
	w.Run(time.Second)
	before := w.swap(c, vfs.NewMem())
	w.restart(east)
	w.awaitVote(c)
	w.cut = true
	w.send(east, []event.Span{span("s", 0, 10)})
	for _, n := range w.nodes[east] {
		w.kill(n)
	}
	old := a.disk
	a.disk, b.disk, c.disk, w.cut = vfs.NewMem(), vfs.NewMem(), before, false
	w.goOnAlone(c)
	w.start(a)
	w.start(b)
	w.awaitVote(a)
	w.awaitVote(b)
	if w.Run(5 * time.Second); !w.startsOver(east) {
		t.Fatal("the east doesn't start over")
	}
	w.refill(east)

	read := c.history.Extent().Head
	w.swap(a, old)
	if w.wantInWest(10); !w.feeds(c, read) {
		t.Error("a range that has read only the rebuilt log can't go on")
	}
}
