package planner

import (
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
)

// leaseLogs returns in how many logs a publisher has its leases, on average and at most.
func (w *region) leaseLogs() (mean float64, most int) {
	logs := map[string]map[event.Shard]bool{}
	for i, g := range w.plan.Ranges {
		if logs[g.Replicas[0]] == nil {
			logs[g.Replicas[0]] = map[event.Shard]bool{}
		}
		logs[g.Replicas[0]][event.Range(i).LeaseShard(w.cfg.Shards)] = true
	}
	for _, held := range logs {
		mean += float64(len(held)) / float64(len(logs))
		most = max(most, len(held))
	}
	return mean, most
}

func TestANodesLeasesLieInFewLogs(t *testing.T) {
	for _, size := range []struct{ nodes, shards, ranges int }{{12, 4, 128}, {48, 14, 128}, {48, 14, 512}, {500, 64, 512}} {
		w := newRegion(t, size.nodes, size.shards, size.ranges, func(w *region) { w.domains = 3 })
		check := func(when string, limit float64) {
			mean, most := w.leaseLogs()
			if t.Logf("%+v, %s: %.1f logs, and at most %d", size, when, mean, most); mean > limit {
				t.Errorf("that is over %v", limit)
			}
		}
		check("new", 2)
		for i := range w.rates {
			w.rates[i] = 10_000 + 130_000/float64(1+i*37%size.ranges)
		}
		w.run(30 * time.Second)
		w.settle(10 * time.Minute)
		check("under uneven load", 2)
		w.add(size.nodes / 2)
		w.settle(10 * time.Minute)
		check("grown by half", 3) // logs move too, and no range follows for that alone
	}
}
