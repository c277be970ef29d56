package bench

import (
	"context"
	"fmt"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/bench/recount"
	"github.com/twinsurge/twinsurge/internal/harness/bench/traffic"
)

// signals returns those that the load sends.
func (l Load) signals() event.Signals {
	if l.Signals == 0 {
		return nil
	}
	return traffic.Signals
}

func (r *run) declareSignals(ctx context.Context) error {
	for i, signal := range r.signals() {
		limited, cancel := context.WithTimeout(ctx, dialTimeout)
		declared, err := r.pinned[event.East].DeclareSignal(limited, signal.Name, signal.Keep.Names()...)
		if cancel(); err != nil {
			return fmt.Errorf("declaring the signal %s: %w", signal.Name, err)
		} else if int(declared.Number) != i+1 {
			return fmt.Errorf("--signals needs a cluster that had no other signals, and %s is its signal %d", signal.Name, declared.Number)
		}
	}
	return nil
}

func signalFrom(cell *apiv1.Cell, name string) (s recount.Signal) {
	totals := cell.SignalTotals[name].GetTotals()
	s.Totals = recount.SignalWindow{Count: int64(totals.GetCount()), Sum: totals.GetSum()}
	for i, window := range cell.Windows[:min(len(cell.Windows), len(s.Windows))] {
		w := window.Signals[name]
		s.Windows[i] = recount.SignalWindow{Count: int64(w.GetCount()), Sum: w.GetSum(), Distinct: int64(w.GetDistinct()), Last: int64(w.GetLast())}
	}
	return s
}
