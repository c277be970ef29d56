package shard

import (
	"fmt"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/known"
)

// The twin has only the first batch's digest, which doesn't say which event differs.
func TestAChangedEventCountsThoughTheTwinHasTrimmedItsFirstVersion(t *testing.T) {
	bug := known.Bug(t, "ROW-8")
	if counts := newTwins(t, 1, trimsAtOnce).reuseWhatTheWestTrimmed(east, changedSpan(0, 10, 4, otherActor)); counts[99] != (taken{east: 1}) {
		bug.Errorf("the east acknowledged a changed event, which the west counts as %+v", counts[99])
	}
}

// Its events leave the log for the checkpoints, on the same disk, where they take more room than they did.
func TestAClientIsChargedForItsEventsInTheCheckpoints(t *testing.T) {
	bug := known.Bug(t, "SEC-5")
	const room, eventBytes, each = 2 << 20, 9, 2000
	w := newTwins(t, 1, func(w *twins) { w.tuning.DiskReserve, w.tuning.TrimSlack, w.tuning.Log.SegmentBytes = 1<<20, 0, 4<<10 })
	size := w.tuning.DiskReserve + room
	for _, n := range w.nodes[east] {
		n.FS = sizedDisk{n.FS, &size}
	}
	var taken int64
	for round := 0; round < 200 && taken < room*2/3; round++ {
		if _, err := w.try(east, "greedy", span(fmt.Sprint(round), 0, each)); err == nil {
			taken, size = taken+each*eventBytes, size-each*eventBytes
		}
		w.reportCheckpoints(east)
		w.Run(500 * time.Millisecond)
	}
	if taken >= room*2/3 {
		bug.Errorf("one client has filled %d of the %d bytes that there is room for", taken, room)
	}
}

// The west has lost every disk, and the east then boots without its volumes. No node has anything to tell the two from a new cluster.
func TestARegionWithoutItsVolumesAcknowledgesNothingThoughItsTwinIsEmptyToo(t *testing.T) {
	bug := known.Bug(t, "STATE-1")
	w := newTwins(t, 1)
	w.wipe(west)
	own := w.bootEmpty(east)
	acked := span("s", 0, 10)
	w.send(east, []event.Span{acked})
	for i, n := range w.nodes[east] {
		w.swap(n, own[i])
	}
	if w.leader(east); !w.nodes[east][0].holds(acked) {
		bug.Errorf("the cluster lacks events that were acknowledged while its last disks were away")
	}
}

func TestResendsAmongManyOtherEventsShareOneReadingOfTheLog(t *testing.T) {
	bug := known.Bug(t, "LOG-10")
	if reads, entries := failOver(t, 10, 2000); reads > 2*entries {
		bug.Errorf("the east read %d entries, and has %d", reads, entries)
	}
}
