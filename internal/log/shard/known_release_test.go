package shard

import (
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/known"
)

// As TestACopyThatTheTwinClashesWithIsKeptThoughTheDiskIsFull, with no larger disks.
func TestADrainOnFullDisksPassesAReusedIdentity(t *testing.T) {
	t.Parallel()
	bug := known.Bug(t, "LOAD-4")
	w, _ := withSmallWest(t)
	other, _ := event.DecodeBlock(nil, span("s", 0, 3).Block)
	other[1].Actor = 3
	w.cut = true
	w.send(west, []event.Span{span("s", 0, 3)})
	w.sendBulk(4 * smallReserve)
	w.send(east, []event.Span{event.NewSpan("s", 0, other)})
	if !w.drainsIntoWest() {
		bug.Errorf("the drain stands still, with %d bytes of room", w.leader(west).roomToMerge())
	}
}
