package history

import (
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
)

// publish adds a step of three cells at each of some seconds.
func (g *rig) publish(rangeTerm uint64, seconds ...event.Millis) *rig {
	for _, second := range seconds {
		step := new(board.Step)
		for cell := range 3 {
			q := board.Dated{ZoneTerm: 1}
			q.Cell, q.Version, q.Published = cellNumbered(cell), uint64(second), epoch+1000*second
			step.Published = append(step.Published, q)
		}
		g.add(&leasepb.Step{Term: rangeTerm, CommitMs: int64(epoch + 1000*second), Body: step.Body()})
	}
	return g
}

// The east is resumed on its disks of second 20. Its later disks return, with the end of one holder's steps and all of another's.
func TestAReaderGetsThePricesThatReturnBehindItsCursor(t *testing.T) {
	begin := func() *rig { return newRig(t, 1, 3_600_000, 0).publish(1, 10) }
	lost := begin().publish(1, 25, 30).publish(2, 40, 80).View()
	g := begin().publish(7000, 60, 90)
	resumed := rebuilt(g.View(), 100)
	var mended []View
	for _, span := range [][2]event.Millis{{0, epoch + 25_000}, {epoch + 25_000, epoch + 80_000}} {
		page, _, err := lost.Recall(event.East, span[0], span[1], 100)
		g.must(err)
		g.must(g.Return(page, ignoreQuote))
		mended = append(mended, rebuilt(g.View(), 100))
	}
	pageAfter(t, mended[1], "", 1) // another reader has filled the index that these Views share
	for name, route := range map[string][]View{
		"passed the gap":             {resumed, mended[1], resumed, mended[1]},
		"sees the pages one by one":  {resumed, mended[0], mended[1]},
		"had the prices that return": {lost, mended[1]},
	} {
		for _, limit := range []int{1, 2, 100} {
			cursor, given := "", map[[2]uint64]int{}
			for _, v := range route {
				for page := (Page{More: true}); page.More; {
					page, cursor = pageAfter(t, v, cursor, limit)
					for _, r := range page.Records {
						key := [2]uint64{uint64(r.Cell), r.Version}
						if given[key]++; given[key] > 1 {
							t.Errorf("a reader that %s got version %d twice", name, r.Version)
						}
					}
				}
			}
			if len(given) != 7*3 {
				t.Errorf("a reader that %s got %d of 21 publications, in pages of %d", name, len(given), limit)
			}
		}
	}
}

func TestACursorStaysShortAndExactThroughManyHolders(t *testing.T) {
	g := newRig(t, 1, 3_600_000, 0)
	for n := range 200 {
		g.publish(uint64(1+n), event.Millis(1+n))
	}
	if cursor, records, err := readOn(g.View(), "", 10_000); err != nil || records != 600 || len(cursor) > 1000 {
		t.Errorf("%d records, %v, and the cursor %s", records, err, cursor)
	}
}

func TestAReaderGetsThePricesThatReturnBehindManyHolders(t *testing.T) {
	readBehindHolders(t, maxPlaces+1, 1)
	readBehindHolders(t, maxPlaces+5, 3)
}

func readBehindHolders(t *testing.T, holders, termsApart int) {
	begin := func() *rig { return newRig(t, 1, 3_600_000, 0).publish(1, 10) }
	lost, g := begin().publish(1, 25).View(), begin()
	for n := range holders {
		g.publish(uint64(7000+termsApart*n), event.Millis(60+n))
	}
	cursor, _, err := readOn(rebuilt(g.View(), 100), "", 1000)
	g.must(err)
	page, _, err := lost.Recall(event.East, 0, epoch+25_000, 100)
	g.must(err)
	g.must(g.Return(page, ignoreQuote))
	_, records, err := readOn(rebuilt(g.View(), 100), cursor, 1000)
	if g.must(err); records != 3 {
		t.Errorf("the reader got %d of the 3 publications that returned", records)
	}
}
