package shard

import (
	"slices"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/harness/known"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
)

// Nothing tells the survivor that the abandoned nodes run.
func TestNoWatermarkPassesWhatAbandonedNodesAcknowledge(t *testing.T) {
	bug, w := known.Bug(t, "LOG-35"), newTwoLogs(t, 1, false)
	w.sendTo(w.abandoned, span("s", 0, 10))
	acked := w.Now()
	w.Run(5 * time.Second)
	if log := w.leader(west).history.Extent(); log.Head.TwinClosed > acked && len(w.recount(west, 0)) == 0 {
		bug.Errorf("the west's watermark has passed events that it lacks")
	}
}

func TestPricesOfAbandonedNodesThatWentOnJoinTheHistory(t *testing.T) {
	bug, w := known.Bug(t, "LOG-35"), newTwoLogs(t, 1, true)
	w.on(w.abandoned, func() { w.commitStep("quotes") })
	w.awaitOneLog()
	w.cut = false
	w.settle()
	history := w.leader(east).history
	var entries []*shardpb.Entry
	for at, ok := history.Next(0); ok; at, ok = history.Next(at.Closed) {
		e, err := history.entry(at.Closed)
		if err != nil {
			t.Fatal(err)
		}
		entries = append(entries, e)
	}
	if !slices.ContainsFunc(entries, func(e *shardpb.Entry) bool { return len(e.Steps) > 0 }) {
		bug.Errorf("the log lacks a price that the abandoned side committed")
	}
}

func TestBothVersionsCountOfAnIdentityThatTheTwoSidesAcknowledged(t *testing.T) {
	bug, w := known.Bug(t, "ROW-8"), newTwoLogs(t, 1, true)
	w.sendTo([]*testNode{w.survivor}, span("s", 0, 10))
	w.sendTo(w.abandoned, changedSpan(0, 10, 4, otherActor))
	w.awaitOneLog()
	if counts := w.recount(east, 0); counts[99] != (taken{east: 1}) {
		bug.Errorf("the east acknowledged a changed event, which it counts as %+v", counts[99])
	}
}

func TestWhatAbandonedNodesAcknowledgedCountsAtAnyAge(t *testing.T) {
	bug, w := known.Bug(t, "LOG-18"), newTwoLogs(t, 1, true, briefMemory)
	w.sendTo(w.abandoned, span("s", 0, 10))
	w.Run(90 * time.Second)
	if w.awaitOneLog(); len(w.recount(east, 0)) != 10 {
		bug.Errorf("the east counts %d of the 10 events that it acknowledged", len(w.recount(east, 0)))
	}
}
