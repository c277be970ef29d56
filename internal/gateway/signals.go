package gateway

import (
	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/state/window"
)

// bytesPerSignal is what a declared signal adds to a cell's answer: its reading, its messages and its JSON.
const bytesPerSignal = 1 << 10

// signalMessage holds the messages of one signal's windows in one allocation.
type signalMessage struct {
	windows  [len(window.Lengths)]apiv1.SignalWindow
	count    [len(window.Lengths)]uint64
	distinct [len(window.Lengths)]uint64
	sum      [len(window.Lengths)]int64
	last     [len(window.Lengths)]int32
}

// fillSignals gives each of a cell's windows every declared signal, and the cell the totals of those that it has seen.
func fillSignals(cell *apiv1.Cell, readings window.SignalReadings, declared event.Signals) error {
	if len(declared) == 0 && readings == "" {
		return nil
	}
	messages := make([]signalMessage, len(declared))
	cell.SignalTotals = map[string]*apiv1.SignalTotals{}
	for r := range readings.All {
		if r.Signal == 0 || int(r.Signal) > len(declared) {
			return errUnnamed
		}
		m := &messages[r.Signal-1]
		for w, from := range r.Windows {
			m.count[w] = uint64(from.Count)
			m.sum[w] = from.Sum
			m.distinct[w] = uint64(from.Distinct)
			m.last[w] = int32(from.Last)
		}
		cell.SignalTotals[declared.Name(r.Signal)] = signalTotals(r.Shards)
	}
	for w, into := range cell.Windows {
		into.Signals = make(map[string]*apiv1.SignalWindow, len(declared))
		for i, signal := range declared {
			m := &messages[i]
			out := &m.windows[w]
			out.Count = ifKept(signal, event.KeepCount, &m.count[w])
			out.Sum = ifKept(signal, event.KeepSum, &m.sum[w])
			out.Distinct = ifKept(signal, event.KeepDistinct, &m.distinct[w])
			out.Last = ifKept(signal, event.KeepLast, &m.last[w])
			into.Signals[signal.Name] = out
		}
	}
	return nil
}

func ifKept[T any](signal event.SignalSpec, what event.Keep, value *T) *T {
	if signal.Keep.Has(what) {
		return value
	}
	return nil
}

func signalTotals(s window.SignalShards) *apiv1.SignalTotals {
	parts := make([]apiv1.SignalTotals_Part, 4)
	for i, from := range [...]window.SignalTotal{s.Totals(), s.ByRegion[event.East], s.ByRegion[event.West], s.Both} {
		parts[i].Count = uint64(from.Count)
		parts[i].Sum = from.Sum
	}
	return &apiv1.SignalTotals{Totals: &parts[0], East: &parts[1], West: &parts[2], Both: &parts[3]}
}
