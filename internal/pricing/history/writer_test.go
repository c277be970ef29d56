package history

import (
	"cmp"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/state/window"
)

// oddRecords have numbers of every length, and every flag.
func oddRecords(n, cells int) []Record {
	random := rand.NewPCG(1, 2)
	below := func(n uint64) uint64 { return random.Uint64() % n }
	number := func() uint64 { return random.Uint64() >> below(64) }
	records, last := make([]Record, n), map[event.Cell]Record{}
	for i := range records {
		r := &records[i]
		r.Cell = cellNumbered(int(below(uint64(cells))))
		r.Demand, r.Supply = number(), number()
		r.Value, r.Previous, r.Version = rule.Code(uint16(number())).Price(), last[r.Cell].Value, last[r.Cell].Version+1
		if below(4) == 0 {
			r.Previous, r.Version = rule.Code(uint16(number())).Price(), number()
		}
		step := below(20)
		r.Region, r.Node, r.Epoch = event.Region(step%2), string(rune('a'+step%3)), lease.Epoch(step/5)
		r.Policy, r.Cap = step/7, step%3
		r.Restated, r.Reaffirmed = step%5 == 0, step%10 == 0
		r.Commit = epoch + 250*event.Millis(step)
		r.Watermark, r.Published = r.Commit-300, r.Commit+250*event.Millis(below(3))
		r.Receipt = rule.Receipt(strings.Repeat(string(rune('a'+below(5))), int(below(3)*below(100))))
		last[r.Cell] = *r
	}
	return records
}

func written(records []Record) []byte {
	w := newWriter()
	for i := range records {
		w.add(&records[i])
	}
	return w.finish()
}

func checkSegment(t *testing.T, data []byte, records []Record) {
	t.Helper()
	slices.SortStableFunc(records, func(a, b Record) int { return cmp.Compare(a.Cell, b.Cell) })
	s := segment{Piece: window.Piece{Size: int64(len(data))}, data: data}
	for _, only := range []event.Cell{anyCell, cellNumbered(-1), cellNumbered(0), cellNumbered(7), cellNumbered(250), cellNumbered(499), cellNumbered(500)} {
		var got []Record
		err := s.each(nil, only, func(r *Record) { got = append(got, *r) })
		want := slices.DeleteFunc(slices.Clone(records), func(r Record) bool { return only != anyCell && r.Cell != only })
		if err != nil || !slices.Equal(got, want) {
			t.Fatalf("cell %v: got %d records, want %d, or they differ (%v)", only, len(got), len(want), err)
		}
	}
}

func TestASegmentGivesBackItsRecords(t *testing.T) {
	for _, c := range []struct{ records, cells int }{{0, 1}, {1, 1}, {2, 1}, {5000, 1}, {3 * blockRows, 500}} {
		records := oddRecords(c.records, c.cells)
		for i := range records {
			records[i].Label = []string{"", "control", "gentle"}[i*c.cells%3]
		}
		checkSegment(t, written(records), records)
	}
}

func TestASegmentOfVersion3IsReadWhole(t *testing.T) {
	data, err := os.ReadFile("testdata/version-3.segment")
	if err != nil {
		t.Fatal(err)
	}
	checkSegment(t, data, oddRecords(100, 10))
}

// The rig's counts are random, and so take more bits than real ones.
func TestRewritingShrinksSteps(t *testing.T) {
	g := newRig(t, 1, 3_600_000, 0)
	for range 480 {
		g.step(50, 500)
	}
	g.checkpoint(true, func() {})
	if steps, rewritten := g.View().Bytes(), int64(len(written(g.all))); rewritten > steps*2/5 {
		t.Errorf("%d bytes of steps became %d", steps, rewritten)
	}
}
