//go:build !race

package sim

import (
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
		east.expectProblem("no node holds the lease")
	})
	if !ranOut {
		t.Error("the lease ran out under no seed")
	}
}
