package shard

import (
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/known"
)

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
