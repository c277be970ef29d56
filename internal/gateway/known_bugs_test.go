package gateway

import (
	"context"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/harness/known"
)

// The publication has left the node when the lease moves, and the client looks at it after a read.
func TestAPublicationOnItsWayIsNotOvertakenByARead(t *testing.T) {
	bug := known.Bug(t, "PROM-12")
	inMadeUpTime(t, func(t *testing.T) {
		w := newWorld(t)
		ctx, hangUp := context.WithTimeout(t.Context(), time.Minute)
		defer hangUp()
		next, holder := watchers["REST"](ctx, t, w.nodes[0][0]), w.nodes[0][1]
		holder.publish(publication(testCell, 1<<32|1, 7, 34))
		time.Sleep(time.Second)
		w.set(func() { w.quotes[testCell] = publication(testCell, 1<<32|2, 7, 34) })
		read, err := holder.Multiplier(testCell)
		if err != nil {
			t.Fatal(err)
		}
		if streamed := next(); streamed.Epoch < uint64(read.Epoch) {
			bug.Errorf("a read gave epoch %#x, and then the stream %#x", read.Epoch, streamed.Epoch)
		}
	})
}
