package ingest

import (
	"math/rand/v2"
	"testing"

	"github.com/twinsurge/twinsurge/internal/admission/budget"
	"github.com/twinsurge/twinsurge/internal/event"
)

// The sets are larger than the processor's caches, which in a node are full of other things.
func BenchmarkSiftKnownCells(b *testing.B) {
	const ranges, cells, perSpan = 64, 20_000_000, 500
	nth := func(i int) event.Cell { return 0x89280000003ffff | event.Cell(i)<<18 }
	known := knownCells{partitioner: event.Partitioner{Ranges: ranges}, ranges: make([]rangeCells, ranges)}
	for i := range known.ranges {
		known.ranges[i].CellSet = budget.NewCellSet(cells/ranges*11/10, rand.Uint64())
	}
	for i := range cells {
		r, key := known.locate(&event.Event{Cell: nth(i)})
		r.Add(key)
	}
	spans := make([]event.Span, 10_000)
	events := make([]event.Event, perSpan)
	for i := range spans {
		for j := range events {
			events[j].Cell = nth(rand.IntN(cells))
		}
		spans[i].Block = event.AppendBlock(nil, events)
	}
	stored := 0
	for b.Loop() {
		known.sift(&quota{}, &spans[stored%len(spans)], func(*event.Span) { stored++ })
	}
	if stored != b.N || len(known.events) != perSpan {
		b.Fatalf("%d spans of %d events were stored, of %d", stored, len(known.events), b.N)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*perSpan), "ns/event")
}
