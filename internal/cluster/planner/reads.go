package planner

import (
	"math"
	"slices"
	"time"
)

// readRates is the moving average of the reads a second that one node answers, by range.
//
// Each node has an average of its own, which changes only at its own reports. An average that a range's replicas
// shared would rise at the lease holder's reports and sink at the standby's. Whichever node had just reported
// would seem the busiest, and leases would move for ever.
type readRates struct {
	latest, previous map[int]float64 // at the node's last two reports
	previousAt       time.Duration
}

// countReads returns the rates as of h, the report that follows last. A range that has left the node fades
// from its rates as quickly as it grows in the next node's, so a move leaves the sum as it was.
func countReads(last, h *heard) readRates {
	const negligible = 0.01
	elapsed := max(h.at-last.at, 0)
	span := (smoothing + elapsed).Seconds()
	rates := map[int]float64{}
	for i, rate := range last.reads.latest {
		if rate > negligible {
			rates[i] = rate * smoothing.Seconds() / span
		}
	}
	for i, after := range h.copies {
		if before := last.copies[i]; before != nil && after.GetReads() > before.GetReads() {
			rates[i] += float64(after.GetReads()-before.GetReads()) / span
		}
	}
	return readRates{latest: rates, previous: last.reads.latest, previousAt: last.at}
}

// addReads adds the node's rates at a time to sums, which are by range. A silent node's rates fade.
func (h *heard) addReads(sums []float64, at time.Duration) {
	var latest, previous float64
	switch {
	case at >= h.at:
		latest = math.Exp(-(at - h.at).Seconds() / smoothing.Seconds())
	case at > h.reads.previousAt:
		latest = float64(at-h.reads.previousAt) / float64(h.at-h.reads.previousAt)
		previous = 1 - latest
	default:
		previous = 1
	}
	for i, rate := range h.reads.latest {
		sums[i] += latest * rate
	}
	for i, rate := range h.reads.previous {
		sums[i] += previous * rate
	}
}

// readWeights returns what each range's reads cost, in events a second. Each replica is weighed with all of the range's
// reads, which it gets once the other is lost. So a placement that is level leaves room for any failure domain's loss.
func (r *round) readWeights() []float64 {
	// All nodes have reported since this moment, so a rising load is not taken for the load of the last to report.
	at := r.now - Interval(len(r.nodes))
	weights := make([]float64, len(r.loads))
	for _, n := range r.nodes {
		if h := r.heard[n.Name]; h != nil {
			h.addReads(weights, at)
		}
	}
	// One factor discounts all ranges. Taking idleReads from each would make 130 reads weigh three times 110.
	discount := 1 - idleReads/max(slices.Max(weights), idleReads)
	for i := range weights {
		weights[i] *= discount * eventsPerRead
	}
	return weights
}
