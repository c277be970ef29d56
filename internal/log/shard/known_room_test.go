//go:build !race

package shard

import (
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/known"
	"github.com/twinsurge/twinsurge/internal/log/feed/feedpb"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// The windows are half full when the cut begins, and those events then age out.
func TestTheMergeFitsAfterAFloodTakesTheRoomOfAgedEvents(t *testing.T) {
	t.Parallel()
	const capacity, eventBytes, batch = 4 << 20, 32, 4000
	bug, w := known.Bug(t, "NEW-5"), newTwins(t, 1)
	w.Run(10 * time.Second)
	report := func(region event.Region, used int64) {
		w.reportRoom(region, &feedpb.Room{FreeCells: 1 << 30, Bytes: used, FreeBytes: capacity - used})
		w.Run(2 * timing.Report)
	}
	report(east, capacity/2)
	report(west, capacity/2)
	w.cut = true
	w.Run(5 * time.Second)
	var used [2]int64
	for _, region := range []event.Region{east, west} {
		for report(region, 0); ; report(region, used[region]) {
			if _, err := w.try(region, "greedy", w.events(region, batch, w.newRider)); err != nil {
				w.wantRefused(err, "windows")
				break
			}
			used[region] += batch * eventBytes
		}
	}
	if both := used[east] + used[west]; both > capacity {
		bug.Errorf("the merge needs %d bytes of %d", both, capacity)
	}
}
