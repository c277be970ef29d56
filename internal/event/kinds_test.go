package event

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

func eventsOfKinds(random *rand.Rand, n int, kinds []Kind, fares, origins int) []Event {
	events := make([]Event, n)
	for i := range events {
		events[i] = Event{Time: 1 + Millis(random.IntN(50)), Cell: Cell(random.Uint32()), Actor: random.Uint64(),
			Kind: kinds[random.IntN(len(kinds))], FareCents: uint32(random.IntN(fares)), Origin: Origin(random.IntN(origins))}
	}
	return events
}

func TestCountingABlockAgreesWithItsEvents(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 5000 {
		kinds := make([]Kind, 1+random.IntN(4))
		limit := []int{Kinds, Kinds, len(KindCounts{})}[random.IntN(3)]
		for i := range kinds {
			kinds[i] = Kind(random.IntN(limit))
		}
		events := eventsOfKinds(random, random.IntN(300), kinds, 1+random.IntN(2), 1+random.IntN(4))
		var got, want KindCounts
		for _, e := range events {
			want[e.Kind]++
		}
		block := AppendBlock(nil, events)
		if got.AddBlock(block); got != want {
			t.Fatalf("%d events of %v: got %v, want %v", len(events), kinds, got, want)
		}
		got.AddBlock(block[:random.IntN(len(block))]) // must not panic
	}
}

func BenchmarkCountKinds(b *testing.B) {
	for _, kinds := range [][]Kind{{0, 1, 2, 3}, {0, 1, 2, 3, 4}} {
		for _, n := range []int{1, 100, 5000} {
			block := append(AppendBlock(nil, eventsOfKinds(rand.New(rand.NewPCG(1, 2)), n, kinds, 2, 1)), make([]byte, 16)...)
			b.Run(fmt.Sprintf("kinds=%d/events=%d", len(kinds), n), func(b *testing.B) {
				var counts KindCounts
				for b.Loop() {
					counts.AddBlock(block[:len(block)-16])
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*n), "ns/event")
			})
		}
	}
}
