package history

import (
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/known"
)

func TestAReaderGetsThePricesThatReturnBehindItsCursor(t *testing.T) {
	bug := known.Bug(t, "REC-15")
	old, resumed := newRig(t, 1, 3_600_000, 0), newRig(t, 1, 3_600_000, 0)
	lost := old.step(1, 1)
	resumed.add(old.step(1, 1))
	_, cursor := pageAfter(t, resumed.View(), "", 100)
	returned, _, err := old.View().Recall(event.East, 0, event.Millis(lost.CommitMs), 100)
	old.must(err)
	resumed.must(resumed.Return(returned, ignoreQuote))
	if all, _ := pageAfter(t, resumed.View(), "", 100); len(all.Records) != 2 {
		t.Fatalf("the history has %d records", len(all.Records))
	}
	if page, _ := pageAfter(t, resumed.View(), cursor, 100); len(page.Records) == 0 {
		bug.Errorf("%s is never given the publication that was returned", cursor)
	}
}
