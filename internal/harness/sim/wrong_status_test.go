//go:build !race

package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
)

func TestARegionIsNotHealthyOnceItsLeasesHaveRunOut(t *testing.T) {
	ranOut := false
	scenario(t, 3, calmRegions(3, 1), func(r *run, east, _ *region) {
		cells, release := east.holdStill()
		defer release()
		r.Network.Lose = func(msg any) bool { _, renewal := msg.(*leasepb.Renewal); return renewal }
		defer func() { r.Network.Lose = nil }()
		r.pass(r.shape.cluster.Lease + 3*time.Second)
		if _, given := east.priceNow(cells[0]); given {
			return // the holder leads the log, so its renewals cross no network
		}
		ranOut = true
		for _, n := range east.nodes { // health's TestProblems goes on from such reports
			for _, c := range n.RangeStatus() {
				if c.State == "serving" && !c.OnStandby {
					r.fail(fmt.Errorf("status takes %s for a publisher", n.Name))
				}
			}
		}
	})
	if !ranOut {
		t.Error("the lease ran out under no seed")
	}
}
