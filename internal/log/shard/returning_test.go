package shard

import (
	"slices"
	"testing"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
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

// That node can't tell this from a side that was never resumed, and is gone for good.
func TestEventsStrandedByANodeThatMissedTheResumeAreDeclaredAndCanBeFetched(t *testing.T) {
	t.Parallel()
	w := newTwoLogs(t, 1, true)
	ahead, behind := w.abandoned[:2], w.abandoned[2]
	w.kill(w.survivor)
	w.goOnAlone(w.survivor)
	w.restartAbandoned()
	w.Run(5 * time.Second)
	w.kill(behind)
	w.Run(2 * time.Second)
	w.on(ahead, func() { w.resume(east) })
	w.sendTo(ahead, span("s", 0, 10))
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
	if later := ahead[0].Status().LaterHistoryOn; !slices.Equal(later, []string{"c", "d"}) {
		t.Errorf("status finds a later history on %v", later)
	}

	w.kill(w.survivor)
	w.kill(behind)
	w.Run(5 * time.Second)
	for _, n := range ahead {
		n.Receive(n.addr, &shardpb.Order{What: &shardpb.Order_Abandon{Abandon: &shardpb.Abandonment{Names: []string{"c", "d"}}}})
	}
	w.Run(time.Minute)
	w.wantSalvaged(west, 10)
}
