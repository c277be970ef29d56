package budget

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
)

func BenchmarkTake(b *testing.B) {
	events := make([]event.Event, 1<<20)
	for i := range events {
		events[i] = event.Event{Time: 1 << 40, Cell: event.Cell(rand.N(3_000_000)), Actor: rand.Uint64N(3_000_000), Kind: event.DriverBusy}
		if rand.N(5) < 3 {
			events[i].Kind = event.DriverAvailable
		}
	}
	survey := NewSurvey(1, 0, 0)
	for b.Loop() {
		for span := range slices.Chunk(events, 500) {
			survey.Take(span, 1<<40, new(Findings))
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(events)), "ns/event")
}
