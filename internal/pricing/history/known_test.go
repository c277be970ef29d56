package history

import (
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/known"
)

func TestAReaderGetsThePricesThatReturnBehindManyHolders(t *testing.T) {
	bug := known.Bug(t, "REC-15")
	begin := func() *rig { return newRig(t, 1, 3_600_000, 0).publish(1, 10) }
	lost, g := begin().publish(1, 25).View(), begin()
	for n := range maxPlaces + 1 {
		g.publish(uint64(7000+n), event.Millis(60+n))
	}
	cursor, _, err := readOn(rebuilt(g.View(), 100), "", 1000)
	g.must(err)
	page, _, err := lost.Recall(event.East, 0, epoch+25_000, 100)
	g.must(err)
	g.must(g.Return(page, ignoreQuote))
	_, records, err := readOn(rebuilt(g.View(), 100), cursor, 1000)
	if g.must(err); records != 3 {
		bug.Errorf("the reader got %d of the 3 publications that returned", records)
	}
}
