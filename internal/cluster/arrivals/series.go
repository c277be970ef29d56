package arrivals

import (
	"math"

	pb "github.com/twinsurge/twinsurge/internal/cluster/clusterpb"
	"github.com/twinsurge/twinsurge/internal/event"
)

// seriesSteps is how far back a series goes.
const seriesSteps = keptMinutes * stepsPerMinute

// series counts one kind's events in each step, the latest first. An index into it is an age.
type series []float64

// sum adds up n steps, from an age back. What the series doesn't reach counts as zero.
func (s series) sum(age, n int) (total float64) {
	for _, count := range s[min(age, len(s)):min(age+n, len(s))] {
		total += count
	}
	return total
}

// join sets each step of s to f of that and of the other's, and returns s, which it may have lengthened.
func (s series) join(other series, f func(a, b float64) float64) series {
	s = append(s, make(series, max(len(other)-len(s), 0))...)
	for age, count := range other {
		s[age] = f(s[age], count)
	}
	return s
}

func plus(a, b float64) float64   { return a + b }
func larger(a, b float64) float64 { return max(a, b) }

// traffic has a series for each kind. All end with the same step.
type traffic []series

func newTraffic() traffic { return make(traffic, len(event.KindCounts{})) }

// origin is what the logs know of one region's senders: for each shard, the history of each replica.
type origin [][]*pb.Arrivals_History

// lastWholeStep returns the last step of which every shard has all the events.
func (o origin) lastWholeStep() int64 {
	least := int64(math.MaxInt64)
	for _, replicas := range o {
		var closed int64
		for _, h := range replicas {
			closed = max(closed, h.GetClosedMs())
		}
		least = min(least, closed)
	}
	return stepOf(event.Millis(least)) - 1
}

// through adds up the shards, up to a step. A replica that lags or has restarted knows
// a part of what its log has, so each step goes by the replica that counted most.
func (o origin) through(last int64) traffic {
	total := newTraffic()
	for _, replicas := range o {
		shard := newTraffic()
		for _, h := range replicas {
			for _, k := range h.GetKinds() {
				if int(k.Kind) < len(shard) {
					shard[k.Kind] = shard[k.Kind].join(expand(k, stepOf(event.Millis(h.ClosedMs)), last), larger)
				}
			}
		}
		for kind, s := range shard {
			total[kind] = total[kind].join(s, plus)
		}
	}
	return total
}

// expand turns a history that ends with the step head into a series that ends with the step last.
// Beyond the steps that are kept, each minute's events are spread evenly over it.
func expand(k *pb.Arrivals_Kind, head, last int64) (s series) {
	kept := func(step int64) float64 {
		if i := head - step; i < int64(len(k.Steps)) {
			return float64(k.Steps[i])
		}
		return 0
	}
	oldestKept := head - keptSteps + 1
	for i, count := range k.Minutes {
		first := (head/stepsPerMinute - int64(i)) * stepsPerMinute
		end := min(first+stepsPerMinute, head+1)
		rest := float64(count)
		for step := end - 1; step >= first; step-- {
			var events float64
			if step >= oldestKept {
				events = kept(step)
			} else {
				events = rest / float64(step-first+1)
			}
			rest -= events
			if age := last - step; age >= 0 && age < seriesSteps {
				s = append(s, make(series, int(age)-len(s))...)
				s = append(s, events)
			}
		}
	}
	return s
}
