package history

import (
	"math"
	"slices"
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
)

// pageAfter reads as a client does, which has only the cursor's text.
func pageAfter(t *testing.T, v View, cursor string, limit int) (Page, string) {
	t.Helper()
	after, trail, ok := ParseCursor(cursor)
	page, err := v.Next(Query{After: after, Trail: trail, To: math.MaxInt64, Limit: limit})
	if !ok || err != nil {
		t.Fatal(cursor, err)
	}
	return page, FormatCursor(page.Next, page.Trail)
}

// The reader goes to and fro between a replica that has rewritten the steps and one that has not. Both regions commit at the same times.
func TestAPageEndsWithinAStep(t *testing.T) {
	replicas := [...]*rig{newRig(t, 1, 3_600_000, 0), newRig(t, 1, 3_600_000, 0)}
	for n := range 24 {
		step := new(board.Step)
		for cell := range 20 {
			var q board.Dated
			q.Cell, q.Version, q.Published, q.Cap = cellNumbered(cell), uint64(n+1), epoch, uint64(cell%3)
			step.Published = append(step.Published, q)
		}
		for _, g := range replicas {
			g.add(&leasepb.Step{Region: uint32(n % 2), CommitMs: int64(epoch) + int64(n/2), Body: step.Body()})
		}
		replicas[0].checkpoint(true, func() {})
	}
	for _, limit := range []int{1, 7, 10, 20, 33} {
		var got []Record
		for i, cursor, page := 0, "", (Page{More: true}); page.More; i++ {
			if page, cursor = pageAfter(t, replicas[i%2].View(), cursor, limit); len(page.Records) > limit {
				t.Fatalf("a page of %d has %d records", limit, len(page.Records))
			}
			got = append(got, page.Records...)
		}
		if !slices.Equal(got, replicas[0].all) {
			t.Errorf("pages of %d give %d of %d records, or in another order", limit, len(got), len(replicas[0].all))
		}
	}
}

func TestTheCursorOfAnEmptyRangeIsToldWhatHasExpired(t *testing.T) {
	const keep event.Millis = 5000
	g := newRig(t, 1, keep, 0)
	_, cursor := pageAfter(t, g.View(), "", 100)
	for g.View().Start() == 0 {
		g.step(1, 1)
		g.checkpoint(true, func() {})
	}
	if page, _ := pageAfter(t, g.View(), cursor, 100); !page.Skipped {
		t.Errorf("%s is not told", cursor)
	}
	if page, _ := pageAfter(t, g.View(), "", 100); page.Skipped {
		t.Error("a new reader is told that it has skipped some")
	}
}

func TestARecordThatASegmentHasTwiceIsGivenOnce(t *testing.T) {
	r, w := &Record{Commit: epoch}, newWriter()
	r.Cell, r.Version = cellNumbered(0), 1
	w.add(r)
	w.add(r)
	s, given := segment{data: w.finish()}, 0
	s.Size = int64(len(s.data))
	if err := s.each(nil, anyCell, func(*Record) { given++ }); err != nil || given != 1 {
		t.Errorf("it is given %d times: %v", given, err)
	}
}

func ignoreQuote(*board.Quote) {}
