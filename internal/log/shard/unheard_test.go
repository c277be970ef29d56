package shard

import (
	"slices"
	"testing"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
)

// wantGap requires both regions' logs to give their ranges a gap of the east that has a commit time.
func (w *twins) wantGap(at event.Millis, growing bool) {
	w.t.Helper()
	for _, region := range []event.Region{east, west} {
		list := w.leader(region).history.Extent().Integrity.Gaps
		if !slices.ContainsFunc(list, func(gap *apiv1.Gap) bool {
			return gap.Region == east.String() && gap.Growing == growing && gap.AfterMs < int64(at) && (growing || int64(at) <= gap.ThroughMs)
		}) {
			w.t.Fatalf("%s lists %v, and no gap that has %d with growing=%t", region, list, at, growing)
		}
	}
}

func TestAGapGrowsUntilTheAbandonedNodesAreHeard(t *testing.T) {
	t.Parallel()
	w, survivors := newTwoLogsAfterAdmission(t, 1)
	for _, n := range w.abandoned {
		w.kill(n)
	}
	w.cut = false
	w.on(survivors, func() {
		for _, n := range slices.Concat(survivors, w.nodes[west]) {
			w.swap(n, n.disk)
		}
		w.place("c", "e")
		w.Run(time.Minute)
		w.wantGap(w.Now(), true)
	})
	returned := w.Now()
	w.apart = false
	w.restartAbandoned()
	w.awaitOneLog(w.survivor)
	w.Run(10 * time.Second)
	w.wantGap(returned, false)
}

func TestAGapEndsOnceItsNodesAreSaidToBeDestroyed(t *testing.T) {
	t.Parallel()
	w, survivors := newTwoLogsAfterAdmission(t, 1)
	for _, n := range w.abandoned {
		w.kill(n)
	}
	w.cut = false
	w.on(survivors, func() {
		w.Run(time.Minute)
		said, leader := w.Now(), w.leader(east)
		w.wantGap(said, true)
		leader.Receive(leader.env.Self(), &shardpb.Order{Id: 1, What: &shardpb.Order_Destroyed{Destroyed: &shardpb.Abandonment{Names: leader.Status().Unheard}}})
		w.Run(5 * time.Second)
		w.wantGap(said, false)
	})
}
