//go:build !race

package sim

import (
	"slices"
	"testing"
	"time"
)

// The operator's word lets the log go on from the best disk that is left, whatever its ranges say.
func TestALaterDiskCostsNoRangeThoughAnotherNodeIsAbandoned(t *testing.T) {
	showBug(t, "STATE-18", "has lost a range", fiveThatTrim(1), func(r *run, east, _ *region) {
		stray, _ := east.restoreBesideALaterDisk()
		voters := east.plan.Shards[0].Nodes
		lost := east.find(voters[slices.IndexFunc(voters, func(name string) bool { return name != stray.Name })])
		lost.givenUp = true
		lost.Kill()
		r.pass(30 * time.Second)
		lost.givenUp = false
		lost.start()
	})
}
