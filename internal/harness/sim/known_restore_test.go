//go:build !race

package sim

import (
	"testing"
	"time"
)

// The later disk wins the election, and its log has been trimmed past the checkpoints of the ranges that it doesn't hold.
func TestALaterDiskThatStartsWithARestoredRegionCostsNoRange(t *testing.T) {
	showBug(t, "STATE-18", "has lost a range", func(s *shape) {
		calmRegions(5, 4)(s)
		s.checkpointEvery, s.tuning.TrimSlack, s.tuning.Log.SegmentBytes = time.Second, 0, 512
	}, func(r *run, east, _ *region) {
		r.pass(15 * time.Second)
		stray := east.find(east.plan.Shards[0].Nodes[0])
		later := east.restoreAfter(10 * time.Second)
		east.bad = stray
		stray.restore(later[stray])
		r.pass(15 * time.Second)
	})
}
