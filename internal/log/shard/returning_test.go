package shard

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// returnBehindFirst stops the abandoned nodes that run, starts all three with the last one first, and heals the cut.
func (w *twoLogs) returnBehindFirst() {
	for _, n := range w.abandoned[:2] {
		w.kill(n)
	}
	w.apart = false
	for _, n := range slices.Backward(w.abandoned) {
		w.start(n)
		w.place("a", "b", "c", "d")
		w.Run(5 * time.Second)
	}
	w.cut = false
	w.Run(time.Minute)
}

func TestAnAbandonedNodeThatReturnsFirstStrandsNoEvent(t *testing.T) {
	t.Parallel()
	w := newTwoLogsWithANodeBehind(t)
	w.returnBehindFirst()
	if got := len(w.recount(west, 0)); got != 10 {
		t.Errorf("the west has %d of the 10 events that the east acknowledged", got)
	}
}

// That node would join the override, and after a restart the others could not ship what they had acknowledged.
func TestALogIsNotResumedWhileAVoterWouldMissTheResume(t *testing.T) {
	t.Parallel()
	for name, silence := range map[string]time.Duration{"long down": 2 * time.Second, "dies as the order comes": 0} {
		t.Run(name, func(t *testing.T) {
			w := newTwoLogs(t, 1, true)
			ahead, behind := w.abandoned[:2], w.abandoned[2]
			w.kill(w.survivor)
			w.goOnAlone(w.survivor)
			w.restartAbandoned()
			w.Run(5 * time.Second)
			w.kill(behind)
			w.Run(silence)
			w.on(ahead, func() { w.wantResumeToAwait("d") })

			w.start(behind)
			w.place("a", "b", "c", "d")
			w.on(w.abandoned, func() { w.resume(east) })
			w.kill(behind)
			w.sendTo(ahead, span("s", 0, 10))
			w.returnBehindFirst()
			w.wantSalvaged(west, 10)
		})
	}
}

func (w *twins) wantResumeToAwait(node string) {
	w.t.Helper()
	if w.resumes(east) {
		w.t.Fatalf("the log was resumed without %s", node)
	}
	w.wantDormant(east, apiv1.DormantTwin)
	if status := w.leader(east).Status(); status.Resumable || !slices.Equal(status.ResumeAwaits, []string{node}) {
		w.t.Fatalf("status says that the resume waits for %v, and resumable=%t", status.ResumeAwaits, status.Resumable)
	}
}

// The voter has only the first phase on its disk, and may not have applied that.
func TestAVoterThatDiesBetweenThePhasesOfAResumeStrandsNoEvent(t *testing.T) {
	t.Parallel()
	w := newTwoLogs(t, 1, true)
	ahead, behind := w.abandoned[:2], w.abandoned[2]
	w.kill(w.survivor)
	w.goOnAlone(w.survivor)
	w.restartAbandoned()
	w.Run(5 * time.Second)
	w.on(ahead, func() {
		l := w.leader(east)
		w.await("an idle leader", time.Second, func() bool { return len(l.proposed) == 0 })
		applied := func() uint64 {
			_, index := l.group.Applied()
			return index
		}
		prepared := applied() + 1
		l.recovery.PrepareResume(l.recoveryInputs())
		w.await("the entry", time.Second, func() bool { return len(l.proposed) > 0 })
		lose := w.Lose
		w.Lose = func(from, to actor.Addr, msg proto.Message) bool {
			return lose(from, to, msg) || to == behind.addr && applied() >= prepared
		}
		w.await("every voter", time.Second, func() bool { return applied() >= prepared && l.group.AllVotersHave(prepared) })
		l.resumeIndex = prepared
		w.kill(behind)
		w.Lose = lose
		w.resume(east)
	})
	w.sendTo(ahead, span("s", 0, 10))
	w.returnBehindFirst()
	w.wantSalvaged(west, 10)
}

// crashTwoForLong leaves a dormant log in a cut, whose first two nodes have elected a leader by their marks.
func (w *twins) crashTwoForLong(meanwhile func(third *testNode)) {
	nodes := w.nodes[east]
	w.Run(time.Second)
	w.Lose = func(from, to actor.Addr, _ proto.Message) bool {
		return from.Region != to.Region || from.Region == east && (from.Node == "c") != (to.Node == "c")
	}
	w.crash(nodes[0])
	w.crash(nodes[1])
	w.kill(nodes[2])
	meanwhile(nodes[2])
	w.Run(timing.Lapse + time.Second)
	w.start(nodes[0])
	w.start(nodes[1])
}

func TestAbandonedNodesAreNotResumedWithoutTheVoterThatWentOnAlone(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1)
	w.crashTwoForLong(w.goOnAlone)
	w.nodes[east] = w.nodes[east][:2]
	w.wantResumeToAwait("c")
}

func TestALogCanBeResumedOnceADeadVoterIsReplacedOrAbandoned(t *testing.T) {
	t.Parallel()
	for name, step := range map[string]func(w *twins){
		"replaced": func(w *twins) {
			d := &testNode{addr: actor.Addr{Region: east, Node: "d", Service: actor.Log}, disk: vfs.NewMem()}
			w.nodes[east] = append(w.nodes[east], d)
			w.start(d)
			(&twoLogs{twins: w}).place("a", "b", "d")
		},
		"abandoned": func(w *twins) {
			w.kill(w.nodes[east][0])
			w.kill(w.nodes[east][1])
			w.goOnWithout(w.nodes[east][2])
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newTwins(t, 1)
			w.crashTwoForLong(func(*testNode) {})
			w.wantResumeToAwait("c")
			step(w)
			w.resume(east)
			w.send(east, []event.Span{span("s", 0, 10)})
		})
	}
}

// A node on an empty disk can't tell this from a side that is gone for good, so it joins the override.
func TestEventsStrandedByANodeThatLostItsDiskAreDeclaredAndCanBeFetched(t *testing.T) {
	t.Parallel()
	w := newTwoLogsWithANodeBehind(t)
	ahead, behind := w.abandoned[:2], w.abandoned[2]
	behind.disk = vfs.NewMem()
	acked := max(ahead[0].Status().ClosedMs, ahead[1].Status().ClosedMs)
	w.returnBehindFirst()

	covers := func(gap *apiv1.Gap) bool {
		return gap.Region == "east" && gap.AfterMs < acked && acked <= gap.ThroughMs
	}
	for _, n := range []*testNode{w.survivor, w.nodes[west][0]} {
		if gaps := n.Status().Gaps; !slices.ContainsFunc(gaps, covers) {
			t.Errorf("%v declares no gap at %d, only %v", n.addr, acked, gaps)
		}
	}
	w.Run(10 * time.Second)
	counts := w.recount(west, 0)
	for actor := range uint64(10) {
		if c := counts[actor]; c.east != 1 || c.west != 0 {
			t.Errorf("with no operator, the west counts event %d as %+v", actor, c)
		}
	}
}
