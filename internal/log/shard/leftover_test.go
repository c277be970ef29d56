package shard

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
)

// The two logs share events that the override never saw confirmed.
func TestTheLastOfSeveralOverridesGivesWayToTheLogThatOutlivedThem(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1)
	a, b, c := w.nodes[east][0], w.nodes[east][1], w.nodes[east][2]
	w.cut = true
	w.send(east, []event.Span{span("s", 0, 10)})
	w.Run(time.Second)
	w.kill(a)
	w.kill(b)
	for range 2 {
		w.kill(c)
		w.goOnAlone(c)
	}
	old := w.swap(c, vfs.NewMem())
	w.cut = false
	w.start(a)
	w.start(b)
	w.awaitVote(c)
	w.admitted(east)
	w.swap(c, old)
	w.Run(5 * time.Second)
	w.wantLaterHistory(a)
	w.awaitVote(c)
	w.settle()
	w.wantEachOnce(10)
}

func TestTheLastOfSeveralOverridesKeepsWhatAnEarlierOneAcknowledged(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1)
	w.cut = true
	a, c := w.returnFromAnOverride(func() {
		b, c := w.nodes[east][1], w.nodes[east][2]
		w.send(east, []event.Span{span("s", 0, 10)})
		w.kill(b)
		w.kill(c)
		w.goOnAlone(c)
		w.start(b)
	}, func() {
		w.cut = false
		w.Run(10 * time.Second)
		w.cut = true
	})
	if w.wantLaterHistory(a, "c"); len(c.astrayFiles()) > 0 {
		t.Fatal("the last copy of acknowledged events was set aside, with no word from an operator")
	}
}

// The override has events that the twin lacks, so it stays, and greets the new node as often as the leader does.
func TestANewNodeJoinsTheAdmittedLogBesideAnOverrideThatIsLeftOver(t *testing.T) {
	t.Parallel()
	w := &twoLogs{twins: newTwins(t, 1)}
	w.returnFromAnOverride(func() {
		w.send(east, []event.Span{span("s", 0, 10)})
		w.Run(3 * time.Second)
	}, func() {
		w.wipe(west)
		w.refill(west)
	})
	d := &testNode{addr: actor.Addr{Region: east, Node: "d", Service: actor.Log}, disk: vfs.NewMem()}
	w.nodes[east] = append(w.nodes[east], d)
	w.start(d)
	w.place("a", "b", "c", "d")
	w.awaitVote(d)
	w.wantLaterHistory(d, "c")
}

// The leader gives way as soon as it has applied the entry which says that the twin has the tail.
func TestFollowersGiveWayWithTheirLeaderThoughTheyMissItsLastCommit(t *testing.T) {
	t.Parallel()
	w, survivors := newTwoLogsAfterAdmission(t, 1)
	w.on(w.abandoned, func() { w.resume(east) })
	w.kill(w.abandoned[2])
	w.sendTo(w.abandoned, span("s", 0, 10))
	leader, follower := w.abandoned[0], w.abandoned[1]
	if leader.leader == nil {
		leader, follower = follower, leader
	}
	w.cut = false
	w.await("the twin to have the tail", time.Minute, func() bool { return leader.ledger.Pairing().SalvagedThrough != 0 })
	w.kill(follower)
	w.apart = false
	w.await("the leader to give way", 10*time.Second, func() bool { return leader.replica != nil && leader.group.Lineage() == w.survivor.group.Lineage() })
	w.start(follower)
	w.place("a", "b", "c", "d", "e")
	w.wantSalvaged(west, 10)
	w.nodes[east] = append(survivors, w.abandoned[:2]...)
	w.awaitOneLog(w.survivor)
	w.wantDormant(east, apiv1.DormantRefused)
}
