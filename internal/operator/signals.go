package operator

import (
	"math"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
)

// A signal's sum and last value can fall, and Compare needs counters that only grow. Neither changes
// without an event, so each is raised, for every event of all time, by as much as one can lower it.
var signalCounterNames = []string{"count", "sum (plus 2^31 for each event)", "distinct", "last (plus 2^32 for each event)"}

func risingSum(sum int64, events uint64) uint64 { return uint64(sum) + events*-math.MinInt32 }

func signalShards(totals *apiv1.SignalTotals) (counters []uint64) {
	for _, shard := range []*apiv1.SignalTotals_Part{totals.East, totals.West, totals.Both} {
		counters = append(counters, shard.GetCount(), risingSum(shard.GetSum(), shard.GetCount()))
	}
	return counters
}

func appendSignalWindows(to []uint64, cell *apiv1.Cell, signal string) []uint64 {
	events := cell.SignalTotals[signal].GetTotals().GetCount()
	for _, w := range cell.Windows {
		s := w.Signals[signal]
		to = append(to, s.GetCount(), risingSum(s.GetSum(), events), s.GetDistinct(), uint64(s.GetLast())+events<<32)
	}
	return to
}
