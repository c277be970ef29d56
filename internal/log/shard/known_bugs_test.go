package shard

import (
	"slices"
	"testing"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/harness/known"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
)

// The gap, the status and the runbook's step are required even while the bug is open.
func TestAnAbandonedNodeThatReturnsFirstStrandsNoEvent(t *testing.T) {
	t.Parallel()
	bug := known.Bug(t, "LOG-41")
	w := newTwoLogsWithANodeBehind(t)
	ahead, behind := w.abandoned[:2], w.abandoned[2]
	acked := max(ahead[0].Status().ClosedMs, ahead[1].Status().ClosedMs)
	for _, n := range ahead {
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
	if len(w.recount(west, 0)) == 10 {
		return
	}
	bug.Errorf("the west lacks events that the east acknowledged")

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
