package dedupe

import (
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/known"
)

func TestAReuseWithinAStoredBatchsTimesIsRefused(t *testing.T) {
	bug := known.Bug(t, "KAFKA-3")
	batch := event.Summarize(0, []event.Event{{Time: 1, Actor: 1}, {Time: 3, Actor: 2}})
	stored := Record{First: 0, Last: 1, Earliest: batch.Earliest, Latest: batch.Latest, Digest: batch.Digest}
	if verdict := Sift(1, []event.Event{{Time: 2, Actor: 9}}, []Record{stored})[0]; verdict != Reused {
		bug.Errorf("another event under a known identity has the verdict %d", verdict)
	}
}
