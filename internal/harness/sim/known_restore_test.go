//go:build !race

package sim

import (
	"fmt"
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

// A log that starts over needs no checkpoint, so its candidate doesn't wait for the ranges, and the restored replicas take its history.
func TestALaterDiskThatHadStartedOverDoesNotEmptyARestoredLog(t *testing.T) {
	showBug(t, "STATE-18", "the restored log is both_empty", fiveThatTrim(1), func(r *run, east, _ *region) {
		east.spared = true
		r.After(20*time.Second, func() {
			east.order(drainOrder, func(error) { east.order(startOverOrder, func(error) {}) })
		})
		stray, backup := east.restoreBesideALaterDisk()
		if east.led() {
			r.fail(fmt.Errorf("the restored log is %s", east.status().Shards[0].Pairing))
		}
		stray.restore(backup)
		stray.start()
		east.spared = false
	})
}
