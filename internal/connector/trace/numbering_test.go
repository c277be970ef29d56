package trace

import (
	"cmp"
	"iter"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
)

// sending is a file under one mapping: which of its records make events. Each has its place as its actor.
type sending []bool

func (s sending) records(n numbering) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		var events uint64
		for place, makesEvent := range s {
			if !makesEvent {
				continue
			}
			seq := map[numbering]uint64{byRecord: uint64(place), byEvent: events}[n]
			if events++; !yield(Record{Event: event.Event{Actor: uint64(place)}, Place: seq}, nil) {
				return
			}
		}
	}
}

// store cuts it into batches anywhere, and leaves some out, as a run that fails does.
func (s sending) store(r *rand.Rand, n numbering, held map[uint64]uint64) (stored batches) {
	var runs [][]Record
	for record := range s.records(n) {
		if _, taken := held[record.Place]; taken {
			continue
		}
		if last := len(runs) - 1; last < 0 || r.IntN(4) == 0 || runs[last][0].Place+uint64(len(runs[last])) != record.Place {
			runs = append(runs, nil)
		}
		runs[len(runs)-1] = append(runs[len(runs)-1], record)
	}
	for _, run := range slices.DeleteFunc(runs, func([]Record) bool { return r.IntN(5) == 0 }) {
		var events []event.Event
		for _, record := range run {
			events, held[record.Place] = append(events, record.Event), record.Actor
		}
		stored = append(stored, storedBatch{FirstSeq: run[0].Place, Count: uint32(len(run)), Digest: event.Summarize(run[0].Place, events).Digest})
	}
	return stored
}

func TestAGrowingFileCountsOnceWhoeverBeganItAndHoweverItsMappingIsMended(t *testing.T) {
	for seed := range uint64(5000) {
		r, held := rand.New(rand.NewPCG(seed, 0)), map[uint64]uint64{}
		file, began, mended := sending{}, numbering(r.IntN(2)), false
		grow := func() {
			for range r.IntN(12) {
				file = append(file, r.IntN(4) > 0)
			}
		}
		grow()
		stored := file.store(r, began, held)
		for range 3 {
			if grow(); len(file) > 0 && r.IntN(2) == 0 {
				file[r.IntN(len(file))], mended = true, true
			}
			n, err := stored.numbering("rides", []numbering{byRecord, byEvent}, file.records)
			if err != nil && (began == byRecord || !mended) {
				t.Fatalf("seed %d: %v", seed, err)
			} else if err == nil {
				stored = append(stored, file.store(r, n, held)...)
				slices.SortFunc(stored, func(a, b storedBatch) int { return cmp.Compare(a.FirstSeq, b.FirstSeq) })
			}
		}
		counted := map[uint64]bool{}
		for _, actor := range held {
			if counted[actor] {
				t.Fatalf("seed %d: record %d counts twice in %v", seed, actor, held)
			}
			counted[actor] = true
		}
	}
}
