package check

import "github.com/twinsurge/twinsurge/internal/harness/chaos/record"

// measured adds three values of eta by two actors at one time, and has every read hold them. It returns the answer of the read that must.
func (s *story) measured() *record.Cell {
	eta := func(actor uint64, value int32) record.Event {
		return record.Event{TimeMS: t0, Cell: stadium, Signal: "eta", Actor: actor, Value: value}
	}
	s.send(east, 100, "eta", record.Ack{Accepted: 3}, eta(1, -7), eta(1, 5), eta(2, 3))
	for _, read := range []*record.Call{s.read, s.lagging, s.finalEast, s.finalWest} {
		got, total := cellOf(read), record.SignalWindow{Count: 3, Sum: 1}
		got.SignalTotals.ETA = record.SignalTotals{Totals: total, East: total}
		for w := range got.Windows {
			got.Windows[w].Signals.ETA = record.SignalWindow{Count: 3, Sum: 1, Distinct: 2, Last: 5}
		}
	}
	return cellOf(s.read)
}
