package city

import (
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/event/grid"
)

func TestDriversMoveFromCellToCellAndAreBusyOnTheirTrips(t *testing.T) {
	c, last, trips := New(1), map[uint64]event.Event{}, 0
	for second := range event.Second(60) {
		for _, e := range c.Step(second, false) {
			before, known := last[e.Actor]
			if e.Kind == event.RideRequest {
				continue
			} else if last[e.Actor] = e; !known {
				continue
			}
			near := e.Cell == before.Cell
			for neighbour := range grid.Neighbours(before.Cell) {
				near = near || neighbour == e.Cell
			}
			if !near {
				t.Fatalf("%+v came after %+v", e, before)
			}
			if e.Kind == event.TripCompleted && before.Kind == event.DriverBusy {
				trips++
			}
		}
	}
	if trips < 60*requestsPerSecond/2 {
		t.Errorf("only %d trips in a minute", trips)
	}
}

func TestMeasures(t *testing.T) {
	const venue, beside, away event.Cell = 0x892a100d2c3ffff, 0x892a100d2c7ffff, 0x892a1072893ffff
	c := &City{Cells: []event.Cell{venue, beside, away}, Venue: venue}
	got := c.Measure(Prices{
		venue:  {{0, 100, 140}, {104_000, 140, 290}, {107_000, 290, 320}, {167_250, 320, 300}},
		beside: {{20_000, 100, 110}, {30_000, 110, 120}, {85_000, 120, 100}},
		away:   {{10, 100, 200}},
	}, Night{From: 10_000, Concert: 100_000, To: 150_000})
	want := Quality{LargestGap: 2.2, LargestUsualGap: 0.4, Changes: 5, Reversed: 0.2, ConcertS: 7, Surging: 2.0 / 3, Highest: 2}
	if got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}
