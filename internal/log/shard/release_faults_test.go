package shard

import (
	"maps"
	"testing"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// tally counts a region's log as a range does, and so keeps what is trimmed.
type tally struct {
	region  event.Region
	through event.Millis
	counts  map[uint64]taken
}

func newTally(region event.Region) *tally { return &tally{region: region, counts: map[uint64]taken{}} }

// catchUp leaves out the events of sendBulk.
func (c *tally) catchUp(w *twins) map[uint64]taken {
	for actor, more := range w.recount(c.region, c.through) {
		if was := c.counts[actor]; actor < 1<<16 {
			c.counts[actor] = taken{was.east + more.east, was.west + more.west, was.both + more.both}
		}
	}
	c.through = w.leader(c.region).history.Extent().Head.Closed
	return c.counts
}

// checkpoint lets the log be trimmed to where it is.
func (c *tally) checkpoint(w *twins) {
	c.catchUp(w)
	w.reportCheckpoints(c.region)
	w.Run(timing.Heartbeat)
}

func (c *tally) checkpointUntil(w *twins, limit time.Duration, done func() bool) bool {
	for range limit / timing.Heartbeat {
		if c.checkpoint(w); done() {
			return true
		}
	}
	return false
}

// wantSameAs lets the drain end, and compares the west's count with the east's.
func (c *tally) wantSameAs(w *twins, size *int64) {
	w.t.Helper()
	*size, w.cut = 1<<30, false
	w.Run(10 * time.Second)
	w.settle()
	if inEast, inWest := newTally(east).catchUp(w), c.catchUp(w); !maps.Equal(inEast, inWest) {
		w.t.Fatalf("the east counts %v, and the west %v", inEast, inWest)
	}
}

// A part of a batch passes for a duplicate whatever its content. The twin has the batch, or it would not have been trimmed.
func TestAChangedResendOfWhatADrainHasTrimmedIsNotShipped(t *testing.T) {
	t.Parallel()
	w, size := withSmallWest(t)
	inWest := newTally(west)
	w.cut = true
	w.send(west, []event.Span{span("s", 0, 10)})
	accepted := w.leader(west).ledger.Closed()
	w.sendBulk(4 * smallReserve)
	w.cut = false
	trimmed := func() bool {
		for _, n := range w.nodes[west] {
			if n.history.Extent().Trimmed < accepted {
				return false
			}
		}
		return true
	}
	if !inWest.checkpointUntil(w, 10*time.Second, trimmed) || w.leader(west).ledger.TwinSaw() >= accepted {
		t.Fatalf("the west says %v", w.leader(west).Status())
	}
	*size, w.cut = 1<<30, true
	for _, n := range w.nodes[west] {
		w.kill(n)
	}
	w.startAll(west)
	w.wantDormant(west, apiv1.DormantTwin)
	if inWest.catchUp(w); !w.resumes(west) {
		t.Fatal("the west is not resumed")
	}
	w.send(west, []event.Span{changedSpan(2, 6, 4, otherActor)})
	inWest.wantSameAs(w, size)
}

// The west has passed over the east's version, so its position doesn't show that it has had that.
func TestACopyIsKeptForAClashWithWhatARefusedTwinHasYetToHandOver(t *testing.T) {
	t.Parallel()
	w, size := withSmallWest(t)
	inWest := newTally(west)
	w.giveUpAndLose(changedSpan(0, 10, 4, otherActor), func() {})
	w.cut = true
	w.startAll(east)
	w.wantDormant(east, apiv1.DormantTwin)
	w.resume(east)
	w.send(west, []event.Span{span("s", 0, 10)})
	w.sendBulk(4 * smallReserve)
	w.cut = false
	inWest.checkpointUntil(w, 10*time.Second, func() bool { return false })
	*size = 1 << 30
	w.wantDormant(east, apiv1.DormantRefused)
	w.await("the salvage", time.Minute, w.leader(east).recovery.TailReplayed)
	want := map[uint64]taken{99: {east: 1}}
	for actor := range uint64(10) {
		want[actor] = taken{1, 1, 1}
	}
	if want[4] = (taken{west: 1}); !maps.Equal(inWest.catchUp(w), want) {
		t.Fatalf("the west counts %v", inWest.counts)
	}
}
