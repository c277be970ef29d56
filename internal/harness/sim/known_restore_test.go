//go:build !race

package sim

import (
	"testing"
	"time"
)

// Most of the first log's replicas are of the later history, so nothing makes its election wait.
func TestTwoLaterDisksThatStartWithARestoredRegionCostNoRange(t *testing.T) {
	showBug(t, "STATE-18", "has lost a range", fiveThatTrim(1), func(r *run, east, _ *region) {
		r.pass(15 * time.Second)
		strays := east.plan.Shards[0].Nodes[:2]
		later := east.restoreAfter(10 * time.Second)
		for _, name := range strays {
			east.bad = east.find(name)
			east.bad.restore(later[east.bad])
		}
		r.pass(15 * time.Second)
	})
}
