package shard

import (
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/platform/actor/actortest"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const smallReserve = 256 << 10

// withSmallWest gives the west's nodes disks of twice the reserve, and returns their size.
func withSmallWest(t *testing.T) (*twins, *int64) {
	w := newTwins(t, 1, func(w *twins) {
		w.tuning.DiskReserve, w.tuning.TrimSlack, w.tuning.Log.SegmentBytes = smallReserve, 0, 8<<10
	})
	size := new(int64(2 * smallReserve))
	for _, n := range w.nodes[west] {
		n.FS = sizedDisk{n.FS, size}
	}
	return w, size
}

// sendBulk has the east take about so many bytes, in many entries.
func (w *twins) sendBulk(bytes int) {
	events := make([]event.Event, 1024)
	for seq := 0; 8*seq < bytes; seq += len(events) {
		for i := range events {
			events[i] = event.Event{Time: actortest.Epoch, Cell: 0x892a100d2c3ffff, Actor: w.Rand.Uint64()}
		}
		w.send(east, []event.Span{event.NewSpan("bulk", uint64(seq), events)})
	}
}

// drainsIntoWest ends a cut, and reports whether the west then merges the east's log. Its ranges checkpoint when it is out of room.
func (w *twins) drainsIntoWest() bool {
	w.cut = false
	through := w.leader(east).ledger.Closed()
	for range 20 * time.Second / timing.Heartbeat {
		if w.leader(west).roomToMerge() < 0 {
			w.reportCheckpoints(west)
		}
		if w.Run(timing.Heartbeat); w.leader(west).ledger.TwinClosed() >= through {
			return true
		}
	}
	return false
}

func (w *twins) recountUntrimmed(region event.Region) map[uint64]taken {
	return w.recount(region, w.leader(region).history.Extent().Trimmed)
}

func TestABacklogLargerThanTheDiskDrainsAndItsEchoesAreFound(t *testing.T) {
	t.Parallel()
	w, _ := withSmallWest(t)
	w.cut = true
	w.send(west, []event.Span{span("s", 0, 3)})
	accepted := w.leader(west).ledger.Closed()
	w.sendBulk(4 * smallReserve)
	w.send(east, []event.Span{span("s", 1, 4)})
	if !w.drainsIntoWest() || w.leader(west).history.Extent().Trimmed < accepted {
		t.Fatalf("the west says %v", w.leader(west).Status())
	}
	counts, echo := w.recountUntrimmed(west), taken{east: 1, both: 1}
	if counts[1] != echo || counts[2] != echo || counts[3] != (taken{east: 1}) || w.leader(west).ledger.Clashes() != 0 {
		t.Fatalf("the west merged %v, %v and %v", counts[1], counts[2], counts[3])
	}
}

// Its record alone would have the west take the other version for an echo.
func TestACopyThatTheTwinClashesWithIsKeptThoughTheDiskIsFull(t *testing.T) {
	t.Parallel()
	w, size := withSmallWest(t)
	other, _ := event.DecodeBlock(nil, span("s", 0, 3).Block)
	other[1].Actor = 3
	w.cut = true
	w.send(west, []event.Span{span("s", 0, 3)})
	w.sendBulk(2 * smallReserve)
	w.send(east, []event.Span{event.NewSpan("s", 0, other)})
	if !w.drainsIntoWest() {
		*size *= 4
		w.settle()
	}
	if count := w.recountUntrimmed(west)[3]; count != (taken{east: 1}) {
		t.Fatalf("the west merged the east's version as %+v", count)
	}
}

func TestAClashThatBothHaveMergedHoldsNoDrainUp(t *testing.T) {
	t.Parallel()
	w, _ := withSmallWest(t)
	other, _ := event.DecodeBlock(nil, span("s", 0, 3).Block)
	other[1].Actor = 3
	w.cut = true
	w.send(west, []event.Span{span("s", 0, 3)})
	w.send(east, []event.Span{event.NewSpan("s", 0, other)})
	w.sendBulk(3 * smallReserve)
	if !w.drainsIntoWest() || w.leader(west).ledger.Clashes() != 1 {
		t.Fatalf("the west says %v", w.leader(west).Status())
	}
}

// The leader has room, and the log can't do without the keeper, since the third node is dead.
func TestMergingLeavesAFollowerTheRoomThatItsCopyWaitsFor(t *testing.T) {
	t.Parallel()
	const awaited = smallReserve / 2
	w, _ := withSmallWest(t)
	leader, keeper := w.nodes[west][0], w.nodes[west][1]
	leader.FS, keeper.Awaited = leader.disk, func() int64 { return awaited }
	w.kill(w.nodes[west][2])
	w.Run(5 * time.Second)
	w.sendBulk(2 * smallReserve)
	if usage, _ := keeper.FS.GetDiskUsage(keeper.Dir); usage.AvailBytes < awaited+smallReserve/8 {
		t.Fatalf("the keeper is left with %d bytes", usage.AvailBytes)
	}
}
