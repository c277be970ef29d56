package traffic

import (
	"math"
	"slices"
	"testing"

	"github.com/uber/h3-go/v4"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/settings"
)

const from, seconds = 1_800_000_000_000, 300

func small(t testing.TB, shape string, scale float64) *Traffic {
	tr, err := New(Spec{Seed: 7, Shape: shape, Rate: StandardRate * scale, Cells: int(StandardCells * scale), Sources: 20, Parts: 1, From: from})
	if err != nil {
		t.Fatal(err)
	}
	tr.Reschedule(Schedule{Start: from, End: from + seconds*1000, Crowd: from + (seconds-1)*1000})
	return tr
}

func TestStandardLoadIsAsSpecified(t *testing.T) {
	tr := small(t, "standard", 0.002)
	var cluster settings.Cluster
	var all, east, strays, late, moves float64
	var kinds [event.Kinds]float64
	cells, places := map[event.Cell]float64{}, map[uint64]event.Cell{}
	for _, s := range tr.sources[:tr.Sources] {
		for tick := range int64(seconds * 20) {
			for _, e := range s.Append(nil, tick) {
				all, kinds[e.Kind], cells[e.Cell] = all+1, kinds[e.Kind]+1, cells[e.Cell]+1
				east += float64(1 - s.Region)
				switch {
				case cluster.Home(e.Cell.Zone()) != s.Region:
					strays++
				case Millis(s.Due(tick))-e.Time > 50:
					late++
				case e.Kind <= event.DriverBusy && places[e.Actor] != e.Cell:
					moves, places[e.Actor] = moves+1, e.Cell
				}
			}
		}
	}
	harmonic := math.Log(float64(tr.Cells)) + 0.5772
	for name, pair := range map[string][2]float64{
		"rate":            {all / seconds, tr.Rate},
		"east":            {east / all, 0.5},
		"strays":          {strays / all, 0.05},
		"late":            {late / (all - strays), 0.01},
		"available":       {kinds[event.DriverAvailable] / all, 0.9 * 0.6},
		"busy":            {kinds[event.DriverBusy] / all, 0.9 * 0.4},
		"requests":        {kinds[event.RideRequest] / all, 0.08},
		"trips":           {kinds[event.TripCompleted] / all, 0.02},
		"drivers":         {float64(len(places)), float64(tr.Cells)},
		"moves a minute":  {(moves/float64(len(places)) - 1) / (seconds / 60), 1},
		"hottest cell":    {cells[tr.sample[0]] / all, 1 / harmonic},
		"second hottest":  {cells[tr.sample[1]] / all, 1 / harmonic / 2},
		"cells with load": {float64(len(cells)), float64(tr.Cells)},
	} {
		if got, want := pair[0], pair[1]; math.Abs(got/want-1) > 0.05 {
			t.Errorf("%s: got %.4g, want %.4g", name, got, want)
		}
	}
	for cell := range cells {
		if c := h3.Cell(cell); !c.IsValid() || c.Resolution() != 9 || !tr.Contains(cell) {
			t.Fatalf("%s is not a cell of resolution 9 in the area", cell)
		}
	}
}

func TestAStadiumsCrowdFillsCellsOfOneParent(t *testing.T) {
	tr := small(t, "standard", 0.0001)
	tr.Stadium = true
	cells := map[event.Cell]bool{}
	for _, e := range tr.sources[tr.Sources].Append(nil, seconds*20-2) {
		if cells[e.Cell] = true; e.Cell.Parent(6) != tr.ConcertCell().Parent(6) || e.Cell == tr.MeetingCell() {
			t.Fatalf("%v is not in the stadium", e.Cell)
		}
	}
	recounted := slices.DeleteFunc(tr.Checked(), func(c event.Cell) bool { return !cells[c] })
	if len(cells) != stadiumCells || len(recounted) != stadiumCells {
		t.Errorf("the crowd is in %d cells, of which %d are recounted", len(cells), len(recounted))
	}
}

// The recount adds distinct counts over groups, which is right only if this holds.
func TestGroupsShareNoActorInACell(t *testing.T) {
	type presence struct {
		cell  event.Cell
		actor uint64
	}
	for _, shape := range Shapes() {
		groupOf := map[presence]int{}
		for i, group := range small(t, shape, 0.0001).Replay(nil) {
			group(func(events []event.Event) {
				for _, e := range events {
					p := presence{e.Cell, e.Actor}
					if other, seen := groupOf[p]; seen && other != i || !e.Cell.Valid() {
						t.Fatalf("%s: groups %d and %d both have %+v", shape, other, i, e)
					}
					groupOf[p] = i
				}
			})
		}
	}
}

func TestReplayLeavesOutSkippedTicks(t *testing.T) {
	s := small(t, "standard", 0.001).sources[3]
	var want, got []event.Event
	for tick := range int64(seconds*20 - 1) {
		if tick != 0 && (tick < 10 || tick > 20) {
			want = s.Append(want, tick)
		}
	}
	s.replay([]Ticks{{0, 0}, {10, 20}}, func(events []event.Event) { got = append(got, events...) })
	if !slices.Equal(got, want) {
		t.Errorf("replayed %d events, sent %d", len(got), len(want))
	}
}

func BenchmarkEvent(b *testing.B) {
	tr, _ := New(Spec{Seed: 7, Shape: "standard", Rate: StandardRate, Cells: StandardCells, Sources: StandardSources, Parts: 1, From: from})
	var events []event.Event
	b.ResetTimer()
	for made, i := 0, 0; made < b.N; made, i = made+len(events), i+1 {
		events = tr.sources[i%tr.Sources].Append(events[:0], int64(i/tr.Sources))
	}
}
