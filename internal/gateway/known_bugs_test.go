package gateway

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/known"
)

// The stream's node gets a range's last step under one holder and its first under the next at once, as when it wakes from a freeze.
func TestAStreamGivesNoEpochThatReadsHaveLeftBehind(t *testing.T) {
	bug := known.Bug(t, "PROM-12")
	inMadeUpTime(t, func(t *testing.T) {
		w := newWorld(t)
		ctx, hangUp := context.WithTimeout(t.Context(), time.Minute)
		defer hangUp()
		next, holder := watchers["REST"](ctx, t, w.nodes[0][0]), w.nodes[0][1]
		nearby := cellsAround(100)
		other := nearby[slices.IndexFunc(nearby, func(c event.Cell) bool {
			return c != testCell && c.Range(w.cluster.Ranges) == testCell.Range(w.cluster.Ranges)
		})]
		holder.publish(publication(testCell, 1<<32|1, 7, 34), publication(other, 1<<32|2, 1, 12))
		w.set(func() { w.quotes[testCell] = publication(testCell, 1<<32|2, 7, 34) })
		read, err := holder.Multiplier(testCell)
		if err != nil {
			t.Fatal(err)
		}
		if streamed := next(); streamed.Cell == testCell.String() && streamed.Epoch < uint64(read.Epoch) {
			bug.Errorf("a read gave epoch %#x, and then the stream %#x", read.Epoch, streamed.Epoch)
		}
	})
}
