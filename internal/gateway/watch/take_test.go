package watch

import (
	"testing"

	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/event"
)

func TestPagesThatArePartlyDueDontOverfillATake(t *testing.T) {
	from, s := newLatest(), &Subscriber{budget: admission.NewBudget(streamMemory, 1<<20), unsent: map[int]uint64{}}
	for cell := range event.Cell(1000) {
		var p Publication
		p.Cell = cell
		if slot := from.keep(&p); slot > 0 {
			s.mark(slot)
		}
	}
	for left := s.behind(); left > 0; {
		taken, err := s.take(from, func(*Publication) verdict { return give })
		if err != nil || len(taken) == 0 || len(taken) > quotesPerTake {
			t.Fatalf("a take has %d of %d: %v", len(taken), left, err)
		}
		left -= len(taken)
	}
}
