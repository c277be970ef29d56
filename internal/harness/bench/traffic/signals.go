package traffic

import "github.com/twinsurge/twinsurge/internal/event"

// Signals are those that the traffic has if Spec.Signals is not zero. A cluster must have them under these numbers.
var Signals = event.Signals{
	{Name: "bench_eta", Keep: event.KeepCount | event.KeepSum},
	{Name: "bench_opens", Keep: event.KeepCount | event.KeepDistinct},
	{Name: "bench_model", Keep: event.KeepLast},
	{Name: "bench_all", Keep: event.KeepAll},
}

// measure turns a share of ordinary events into signals', with the same times, cells and actors.
func (s *Source) measure(events []event.Event, d *dice) {
	for i := range events {
		if e, luck := &events[i], d.roll(); fraction(luck) < s.t.Signals {
			signal := int(luck % uint64(len(Signals)))
			e.Kind = event.Signal(signal + 1).Kind()
			if e.SetValue(0); Signals[signal].Keep&(event.KeepSum|event.KeepLast) != 0 {
				e.SetValue(int32(luck>>8%1024) - 100)
			}
		}
	}
}
