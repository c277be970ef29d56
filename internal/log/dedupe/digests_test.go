package dedupe

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
)

func TestAReuseWithinAStoredBatchsTimesIsRefused(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	events := make([]event.Event, 1<<event.PageBits)
	for i := range events {
		events[i] = event.Event{Time: 5, Actor: r.Uint64()}
	}
	key := KeyOf("producer", 0)
	table := NewTable()
	table.SealAt(100)
	for from, to := 0, 0; from < len(events); from = to {
		to = min(from+1+r.IntN(200), len(events))
		whole := event.Span{Source: "producer", DigestEach: true}
		table.Add(key, RecordOf(new(whole.Part(events, from, to)), event.Region(r.IntN(2)), event.Millis(to)))
	}
	var saved bytes.Buffer
	loaded := NewTable()
	if _, err := table.View().Encode(&saved, 0, math.MaxInt64, math.MaxInt); err != nil || loaded.Load(saved.Bytes()) != nil {
		t.Fatal("the table can't be saved and loaded")
	}
	if perEvent := float64(loaded.Bytes()) / float64(len(events)); perEvent < digestBytes || perEvent > digestBytes+1 {
		t.Errorf("an event takes %.1f bytes", perEvent)
	}
	for _, table := range []*Table{table, loaded} {
		for range 1000 {
			from := r.IntN(len(events))
			resent := append([]event.Event(nil), events[from:min(from+1+r.IntN(300), len(events))]...)
			changed := r.IntN(len(resent))
			resent[changed].Actor++
			for i, verdict := range Sift(uint64(from), resent, table.Overlaps(key, new(event.NewSpan("producer", uint64(from), resent)))) {
				if verdict == New || (verdict == Reused) != (i == changed) {
					t.Fatalf("seq %d has the verdict %d, and %d was changed", from+i, verdict, from+changed)
				}
			}
		}
	}
}
