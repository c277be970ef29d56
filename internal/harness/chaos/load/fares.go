package load

import (
	"sync"

	"github.com/twinsurge/twinsurge/internal/harness/chaos/record"
)

// fares keeps some reads of each cell's multiplier, spread evenly over the run, to be looked up by their as_of_ms at its end.
type fares struct {
	mu     sync.Mutex
	byCell map[string]*sample
}

// sample has every read whose number is a multiple of 1<<halvings.
type sample struct {
	kept           []record.Fare
	seen, halvings int
}

const faresPerCell = 16

func (f *fares) note(call *record.Call) *record.Call {
	if !call.OK() {
		return call
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, m := range call.Price.Answers {
		if f.byCell[m.Cell] == nil {
			f.byCell[m.Cell] = new(sample)
		}
		f.byCell[m.Cell].add(record.Fare{Multiplier: m, At: call.End})
	}
	return call
}

func (s *sample) add(fare record.Fare) {
	if s.seen%(1<<s.halvings) == 0 {
		s.kept = append(s.kept, fare)
	}
	if s.seen++; len(s.kept) == faresPerCell {
		for i := range faresPerCell / 2 {
			s.kept[i] = s.kept[2*i]
		}
		s.kept = s.kept[:faresPerCell/2]
		s.halvings++
	}
}

// of must be called only once the reads have ended.
func (f *fares) of(cell string) []record.Fare {
	f.mu.Lock()
	defer f.mu.Unlock()
	if s := f.byCell[cell]; s != nil {
		return s.kept
	}
	return nil
}
