package shard

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/known"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
)

// Nothing tells the survivor that the abandoned nodes run.
func TestNoWatermarkPassesWhatAbandonedNodesAcknowledge(t *testing.T) {
	bug, w := known.Bug(t, "LOG-35"), newTwoLogs(t, 1, false)
	w.sendTo(w.abandoned, span("s", 0, 10))
	acked := w.Now()
	w.Run(5 * time.Second)
	if log := w.leader(west).history.Extent(); log.Integrity.TwinWatermark(log.Head.TwinClosed) > acked && len(w.recount(west, 0)) == 0 {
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

// The abandoned log ran beside the override, and has a vote for its node all the same. That node's ranges stand at a commit time of both.
func TestRangesThatReadAnOutlivedOverrideAreFoundAstray(t *testing.T) {
	t.Parallel()
	check := func(t *testing.T, w *twins, c *testNode, override uint64, read event.Millis) {
		bug := known.Bug(t, "LOG-34")
		w.Run(10 * time.Second)
		if c.group.Lineage() != override && !c.history.lacks(read) && c.history.Extent().ContestedThrough < read {
			bug.Errorf("it has joined the abandoned log, which takes a range that read the override for one of its own")
		}
	}
	t.Run("the node had joined on an empty disk", func(t *testing.T) {
		w := newTwoLogs(t, 1, false)
		c := w.survivor
		w.sendTo(w.abandoned, span("s", 0, 10))
		w.Run(3 * time.Second)
		override, read := c.group.Lineage(), c.ledger.closed
		old := w.swap(c, vfs.NewMem())
		w.place("a", "b", "c", "d")
		w.apart = false
		w.awaitVote(c)
		w.swap(c, old)
		w.place("a", "b", "c", "d")
		check(t, w.twins, c, override, read)
	})
	t.Run("the node went on from an old disk, beside a log that never stopped", func(t *testing.T) {
		w := newTwins(t, 1)
		c, apart := w.nodes[east][2], false
		w.Lose = func(from, to actor.Addr, _ proto.Message) bool {
			return apart && from.Region == east && to.Region == east && (from.Node == "c") != (to.Node == "c")
		}
		w.Run(time.Second)
		old := w.swap(c, vfs.NewMem())
		w.restart(east)
		w.awaitVote(c)
		w.kill(c)
		c.disk, apart = old, true
		w.goOnAlone(c)
		w.Run(3 * time.Second)
		override, read := c.group.Lineage(), c.ledger.closed
		w.swap(c, c.disk)
		apart = false
		check(t, w, c, override, read)
	})
}
