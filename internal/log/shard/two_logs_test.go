package shard

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/feed"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
)

// twoLogs is an east in which c went on alone, and the nodes that had dropped it went on too. They can't hear each other yet.
type twoLogs struct {
	*twins
	survivor  *testNode
	abandoned []*testNode
	apart     bool
}

func newTwoLogs(t *testing.T, seed uint64, cut bool, options ...func(*twins)) *twoLogs {
	w := abandonThree(t, seed, cut, options...)
	w.restartAbandoned()
	w.Run(5 * time.Second)
	return w
}

// newTwoLogsAfterAdmission has the survivor admitted beside a new node, e, before the others return behind a cut.
func newTwoLogsAfterAdmission(t *testing.T, seed uint64, options ...func(*twins)) (_ *twoLogs, survivors []*testNode) {
	w := abandonThree(t, seed, false, options...)
	e := &testNode{addr: actor.Addr{Region: east, Node: "e", Service: actor.Log}, disk: vfs.NewMem()}
	w.nodes[east] = append(w.nodes[east], e)
	w.start(e)
	w.place("a", "c", "e")
	w.admitted(east)
	w.settle()
	w.cut = true
	w.restartAbandoned()
	w.on(w.abandoned, func() { w.wantDormant(east, apiv1.DormantTwin) })
	return w, []*testNode{w.survivor, e}
}

func abandonThree(t *testing.T, seed uint64, cut bool, options ...func(*twins)) *twoLogs {
	w := &twoLogs{twins: newTwins(t, seed, options...)}
	d := &testNode{addr: actor.Addr{Region: east, Node: "d", Service: actor.Log}, disk: vfs.NewMem()}
	w.nodes[east] = append(w.nodes[east], d)
	w.survivor, w.abandoned = w.nodes[east][2], []*testNode{w.nodes[east][0], w.nodes[east][1], d}
	w.Lose = func(from, to actor.Addr, _ proto.Message) bool {
		if from.Region != to.Region {
			return w.cut
		}
		return w.apart && from.Region == east && strings.Contains("ce", from.Node) != strings.Contains("ce", to.Node)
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
	w.place([]string{"a", "b", "c", "d", "e"}[:len(w.nodes[east])]...)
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

// awaitOneLog lets the sides meet, and waits until every node votes in the log that one of them has now.
func (w *twoLogs) awaitOneLog(of *testNode) {
	w.t.Helper()
	w.await("its log to open", time.Second, func() bool { return of.replica != nil })
	lineage := of.group.Lineage()
	w.apart = false
	w.await("every node to join the log of "+of.addr.Node, 20*time.Second, func() bool {
		return !slices.ContainsFunc(w.nodes[east], func(n *testNode) bool {
			return n.replica == nil || n.group.Lineage() != lineage || !n.group.Status().Voter
		})
	})
}

// resumeAbandoned has them acknowledge some events, on an operator's word.
func (w *twoLogs) resumeAbandoned(s event.Span) {
	w.on(w.abandoned, func() { w.resume(east) })
	w.sendTo(w.abandoned, s)
}

func TestAbandonedNodesThatReturnAcknowledgeNothingAndJoinTheAdmittedLog(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		w, survivors := newTwoLogsAfterAdmission(t, seed)
		w.sendTo(survivors, span("s", 0, 10))
		w.cut = false
		w.on(w.abandoned, func() { w.wantDormant(east, apiv1.DormantRefused) })
		w.sendTo(survivors, span("s", 10, 20))
		var read feed.Position
		w.await("a commit time of both logs", 10*time.Second, func() bool {
			read = w.abandoned[0].history.Extent().Head
			return !w.survivor.history.Lacks(read.Closed)
		})
		w.awaitOneLog(w.survivor)
		w.settle()
		w.wantEachOnce(20)
		w.wantAstray(read, survivors...) // or a range that read their log would pass over those events
	}
}

// They return before the survivor has asked for admission, so the override costs nothing.
func TestTheTwinAdmitsOnlyOneOfTwoLogs(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		w := newTwoLogs(t, seed, seed%2 == 1)
		w.on([]*testNode{w.survivor}, func() { w.wantDormant(east, [...]string{apiv1.DormantRefused, apiv1.DormantVoters}[seed%2]) })
		w.cut = false
		w.sendTo(w.abandoned, span("s", 0, 10))
		w.on([]*testNode{w.survivor}, func() { w.wantDormant(east, apiv1.DormantRefused) })
		read := w.survivor.history.Extent().Head
		if seed > 3 {
			w.swap(w.survivor, w.survivor.disk)
			w.place("a", "b", "c", "d")
		}
		w.awaitOneLog(w.abandoned[0])
		w.settle()
		w.wantEachOnce(10)
		w.wantAstray(read, w.nodes[east]...)
	}
}

// After a power cut no replica leads, and no disk need know that the last entry was committed.
func TestAbandonedNodesThatWereResumedKeepTheirLogUntilTheTwinHasIt(t *testing.T) {
	t.Parallel()
	for _, powerCut := range []bool{false, true} {
		w, survivors := newTwoLogsAfterAdmission(t, 1)
		w.sendTo(survivors, span("s", 0, 10))
		w.resumeAbandoned(span("s", 5, 12))
		caps := newCapSetter(w.twins)
		w.on(w.abandoned, func() { caps.set(east) })
		w.sendTo(w.abandoned, span("s", 12, 20))
		if powerCut {
			w.restartAbandoned()
		}
		w.apart = false
		w.Run(10 * time.Second)
		w.cut = false
		w.wantSalvaged(west, 20)
		if held := w.leader(west).ledger.Register().InForce(1); len(caps.acked) != 1 || held != 1 {
			t.Fatalf("%d caps were acknowledged, and the west has %d", len(caps.acked), held)
		}
		w.awaitOneLog(w.survivor)
		w.wantDormant(east, apiv1.DormantRefused)
		if !w.startsOver(east) {
			t.Error("the east can't be rebuilt")
		}
	}
}

func TestAbandonedNodesKeepTheirLogIfTheSurvivorIsLost(t *testing.T) {
	t.Parallel()
	w := newTwoLogs(t, 1, true)
	w.resumeAbandoned(span("s", 0, 10))
	w.apart = false
	w.Run(5 * time.Second)
	w.swap(w.survivor, vfs.NewMem())
	w.cut = false
	w.settle()
	w.wantEachOnce(10)
}

func TestBothVersionsCountOfAnIdentityThatTheTwoSidesAcknowledged(t *testing.T) {
	t.Parallel()
	w, survivors := newTwoLogsAfterAdmission(t, 1)
	w.sendTo(survivors, span("s", 0, 10))
	w.resumeAbandoned(changedSpan(0, 10, 4, otherActor))
	w.cut = false
	w.wantSalvaged(west, 10)
	if changed, clashes := w.recount(west, 0)[99], w.leader(west).Status().IdentityClashes; changed != (taken{east: 1}) || clashes == 0 {
		t.Errorf("the changed event counts as %+v, and status reports %d clashes", changed, clashes)
	}
}

// The twin spares the identities of that time for as long as the survivor has under three voters.
func TestWhatAbandonedNodesAcknowledgedCountsPastTheAgeLimit(t *testing.T) {
	t.Parallel()
	w, _ := newTwoLogsAfterAdmission(t, 1, shortMemory)
	w.resumeAbandoned(span("s", 0, 10))
	for _, n := range w.abandoned {
		w.kill(n)
	}
	w.cut = false
	w.Run(150 * time.Second)
	w.restartAbandoned()
	w.wantSalvaged(west, 10)
}

// No replica leads when they meet, so only their era shows that they went on.
func TestAbandonedNodesThatWentOnKeepTheirLogBesideAFurtherOverride(t *testing.T) {
	t.Parallel()
	for name, override := range map[string]func(w *twoLogs){
		"from the survivor's disk": func(w *twoLogs) {
			w.kill(w.survivor)
			w.goOnAlone(w.survivor)
		},
		"from an empty disk": (*twoLogs).overrideFromAnEmptyDisk,
	} {
		t.Run(name, func(t *testing.T) {
			w := newTwoLogs(t, 1, true)
			override(w)
			w.restartAbandoned()
			w.resumeAbandoned(span("s", 0, 10))
			w.restartAbandoned()
			w.apart = false
			w.Run(10 * time.Second)
			w.wantLaterHistory(w.abandoned[0], "c")
			w.cut = false
			w.wantSalvaged(west, 10)
		})
	}
}

// newTwoLogsWithANodeBehind has the abandoned nodes acknowledge ten events in a cut, while the last of them is down.
func newTwoLogsWithANodeBehind(t *testing.T) *twoLogs {
	w := newTwoLogs(t, 1, true)
	w.kill(w.survivor)
	w.goOnAlone(w.survivor)
	w.restartAbandoned()
	w.on(w.abandoned, func() { w.resume(east) })
	w.kill(w.abandoned[2])
	w.sendTo(w.abandoned, span("s", 0, 10))
	return w
}

func TestAnAbandonedNodeThatMissedAnEventWaitsForTheOthersThatWentOn(t *testing.T) {
	t.Parallel()
	w := newTwoLogsWithANodeBehind(t)
	w.restartAbandoned()
	w.apart = false
	w.Run(10 * time.Second)
	w.cut = false
	w.wantSalvaged(west, 10)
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

// The disk has an election that the survivor missed, and uncrossed events which the override gave up.
// The rebuilt log is whole, so a range that it took for another log's would be stranded, and so would every checkpoint.
func TestADiskThatReturnsAfterARebuildRejoinsAndStrandsNoRange(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1)
	a, b, c := w.nodes[east][0], w.nodes[east][1], w.nodes[east][2]
	w.Run(time.Second)
	before := w.swap(c, vfs.NewMem())
	w.restart(east)
	w.awaitVote(c)
	w.admitted(east)
	w.cut = true
	w.send(east, []event.Span{span("s", 0, 10)})
	acked := w.leader(east).ledger.Closed()
	w.Run(time.Second) // for the disks to say that it is committed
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
	if w.awaitVote(a); len(a.astrayFiles()) == 0 || !declares(w.leader(west), acked) {
		t.Errorf("the disk has lost the events that were given up, or they are in none of the gaps %v", w.leader(west).Status().Gaps)
	}
	if !w.feeds(c, read) {
		t.Error("a range that has read only the rebuilt log can't go on")
	}
}

// That override descends from the first, so it can't tell that the abandoned nodes' log is the one which it replaced. But it holds nothing.
func TestAFurtherOverrideFromAnEmptyDiskJoinsTheLogThatTheTwinAdmits(t *testing.T) {
	t.Parallel()
	w := newTwoLogs(t, 1, true)
	w.overrideFromAnEmptyDisk()
	first := w.survivor.group.Lineage()
	w.kill(w.survivor)
	w.goOnAlone(w.survivor)
	if w.survivor.leader == nil || w.survivor.group.Lineage() <= first {
		t.Fatal("the survivor leads no further override")
	}
	w.restartAbandoned()
	w.cut = false
	w.on(w.abandoned, func() { w.admitted(east) })
	w.sendTo(w.abandoned, span("s", 0, 10))
	w.awaitOneLog(w.abandoned[0])
}

// With no event, the twin has no reason to refuse the override, and that has none to give way.
func TestALogThatServesIsNotEmptiedBesideAnOverride(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1)
	c := w.nodes[east][2]
	w.Lose = func(from, to actor.Addr, _ proto.Message) bool { return (from == c.addr) != (to == c.addr) }
	w.kill(c)
	w.goOnAlone(c)
	w.Lose = nil
	if w.Run(5 * time.Second); c.leader == nil {
		t.Fatal("the override has no leader")
	}
	if w.nodes[east] = w.nodes[east][:2]; w.startsOver(east) {
		t.Error("the log that served has started over")
	}
}
