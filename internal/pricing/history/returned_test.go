package history

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
)

// One history loses a stretch of the east's steps, and is given more than that, twice. It must then read as the whole one does, from any Cursor.
func TestReturnedRecordsAreReadOnceAndInTheirPlace(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			loseAndReturn(t, seed)
		})
	}
}

func loseAndReturn(t *testing.T, seed uint64) {
	keep := []event.Millis{3_600_000, 200_000}[seed%2]
	whole, holed := newRig(t, seed, keep, 0), newRig(t, seed, keep, 0)
	advance := func(rounds int, loses bool) {
		for range rounds {
			for range whole.random.IntN(20) {
				step := whole.step(whole.random.IntN(8), 100)
				if holed.now = whole.now; !loses || step.Region != uint32(event.East) {
					holed.add(step)
				}
			}
			whole.checkpoint(true, func() {})
			holed.checkpoint(holed.random.IntN(5) > 0, func() {})
		}
	}
	advance(12, false)
	advance(10, true)
	advance(int(seed/2)*15, false)
	if len(holed.all) == len(whole.all) {
		t.Fatal("nothing was lost")
	}
	for _, limit := range []int{40, 70} {
		for after := epoch + 10_000; after < whole.now+20; {
			page, next, err := whole.View().Recall(event.East, after, whole.now+20, limit)
			if whole.must(err); len(page) > 0 {
				holed.must(holed.Return(page, ignoreQuote))
			}
			after = next
		}
		holed.checkpoint(limit == 40, func() {})
	}
	for round := range 30 {
		holed.all = whole.all
		holed.checkCell(cellNumbered(round % 5))
		from := max(holed.View().Start(), epoch) + 100
		from += event.Millis(holed.random.Int64N(int64(whole.now - from)))
		want := slices.DeleteFunc(inOrder(whole.all), func(r Record) bool { return r.Commit <= from })
		if got := holed.scan(Cursor{from, from}); !slices.Equal(got, want) {
			t.Fatalf("round %d: a scan gives %d records, and %d were made", round, len(got), len(want))
		}
		advance(5, false)
		holed.checkpoint(true, func() {})
		var err error
		holed.History, err = Load(holed.pieces, holed.disk, keep, holed.share)
		holed.must(err)
	}
	if expired := keep < whole.now-epoch; expired != (len(holed.view.returned) == 0) {
		t.Fatalf("%d pages are kept", len(holed.view.returned))
	}
}

// The twin was shipped a copy of a step, at a later commit time, and returns that.
func TestARestatedRecordIsReadOnceThoughItsCopyIsReturned(t *testing.T) {
	own, twin := newRig(t, 0, 3_600_000, 0), newRig(t, 0, 3_600_000, 0)
	var quote board.Dated
	quote.Cell, quote.Version, quote.Value, quote.Previous, quote.Published = cellNumbered(0), 1, rule.Par+10, rule.Par, epoch
	body := (&board.Step{Watermark: epoch + 500, Restated: []board.Dated{quote}}).Body()
	own.add(&leasepb.Step{Term: 1, CommitMs: int64(epoch + 1000), Body: body})
	own.checkpoint(true, func() {})
	twin.add(&leasepb.Step{Term: 1, CommitMs: int64(epoch + 9000), Body: body})
	page, _, err := twin.View().Recall(event.East, epoch, epoch+10_000, 10)
	own.must(err)
	own.must(own.Return(page, ignoreQuote))
	if got := own.scan(Cursor{}); len(got) != 1 {
		t.Fatalf("a scan gives %+v", got)
	}
}

func (g *rig) scan(after Cursor) (records []Record) {
	for page := (Page{Next: after, More: true}); page.More; {
		var err error
		page, err = g.View().Next(Query{After: page.Next, Trail: page.Trail, To: math.MaxInt64, Limit: 200})
		g.must(err)
		records = append(records, page.Records...)
	}
	return inOrder(records)
}

func inOrder(records []Record) []Record {
	return slices.SortedFunc(slices.Values(records), func(a, b Record) int { return cmp.Or(cmp.Compare(a.Commit, b.Commit), cmp.Compare(a.Cell, b.Cell)) })
}
