package shard

import (
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
)

// The east's disks go back, and the west, which has the last copy of the east's events, is rebuilt for the sake of another log.
func TestARebuildKeepsWhatTheLogHoldsOfItsTwins(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1)
	old := w.backUp(east)
	w.send(east, []event.Span{span("s", 0, 10)})
	w.settle()
	w.restartEast(old)
	if w.Run(10 * time.Second); !w.startsOver(west) {
		t.Fatal("the west doesn't start over")
	}
	w.refill(west)
	w.wantSalvaged(east, 10)
}
