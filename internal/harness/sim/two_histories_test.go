//go:build !race

package sim

import (
	"fmt"
	"slices"
	"testing"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
)

// The frozen nodes go on with no election, and the twin still takes their log for the right one.
func TestARebuildBesideASecondHistoryLeavesTheRegionServing(t *testing.T) {
	scenario(t, 3, func(s *shape) { calmRegions(3, 2)(s); s.sendEvery = 100 * ms }, func(r *run, east, _ *region) {
		_, heal := east.overrideApart()
		leads := func(s *apiv1.ShardStatus) bool { return s.Shard == 0 && s.Role == "leader" }
		if leaders := slices.DeleteFunc(east.shards(), func(s *apiv1.ShardStatus) bool { return !leads(s) }); len(leaders) != 2 {
			r.fail(fmt.Errorf("the log hasn't two histories: %v", east.shards()))
		}
		heal()
		for range 1200 {
			east.attendRebuild()
			r.pass(100 * ms)
		}
		for _, s := range east.status().Shards {
			if s.Role != "leader" || s.Pairing != "paired" || s.Dormant != "" || len(s.LaterHistoryOn) > 0 {
				r.fail(fmt.Errorf("the east is left without one log that serves: %v", s))
			}
		}
		east.unattended = false
	})
}
