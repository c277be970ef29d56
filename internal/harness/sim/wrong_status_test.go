//go:build !race

package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
)

func TestARegionIsNotHealthyOnceItsLeasesHaveRunOut(t *testing.T) {
	showBug(t, "STATE-17", "healthy with no publisher", calmRegions(3, 1), func(r *run, east, _ *region) {
		cells, release := east.holdStill()
		defer release()
		r.Network.Lose = func(msg any) bool { _, renewal := msg.(*leasepb.Renewal); return renewal }
		defer func() { r.Network.Lose = nil }()
		r.pass(r.shape.cluster.Lease + 3*time.Second)
		if _, given := east.priceNow(cells[0]); !given && r.unhealthy() == nil {
			r.fail(errors.New("status says healthy with no publisher"))
		}
	})
}
