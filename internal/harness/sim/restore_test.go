//go:build !race

package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/settings/register/registerpb"
)

// The twin is alive, and has every publication that the region has forgotten.
func TestARegionOnAnOldSnapshotGivesNoOldEpoch(t *testing.T) {
	untrimmed := func(s *shape) { calmRegions(3, 1)(s); s.tuning.TrimSlack = time.Hour }
	scenario(t, 3, untrimmed, func(r *run, east, _ *region) {
		cells, release := east.holdStill()
		defer release()
		r.clients.closing = true // a region that has lost events gives no price at all
		r.crowd(east, cells[0], event.RideRequest)
		r.pass(time.Second) // the price is still climbing
		putBack := east.copyDisks()
		r.pass(15 * time.Second)
		last := east.awaitPrice(cells[0])
		putBack()
		east.spared = true
		defer func() { east.spared = false }()
		for range 1500 {
			r.pass(10 * ms)
			for _, n := range east.nodes {
				if got, err := n.Prices.Multiplier(cells[0]); err == nil && (got.Epoch < last.Epoch || got.Epoch == last.Epoch && got.Version < last.Version) {
					r.fail(fmt.Errorf("%s is back at its old epoch: (%#x, %d) after (%#x, %d)", n.Name, got.Epoch, got.Version, last.Epoch, last.Version))
				}
			}
		}
	})
}

// Only empty disks and a rebuild can follow, and they would drop the cap.
func TestARegionThatItsTwinRefusesAcknowledgesNoCap(t *testing.T) {
	scenario(t, 3, calmRegions(3, 1), func(r *run, _, west *region) {
		putBack := west.copyDisks()
		r.await(r.unhealthy)
		loseRegion(west, 0)()
		r.await(func() error {
			if !west.established {
				return errors.New("the west is being rebuilt")
			}
			return nil
		})
		r.prices.Unordered, west.spared = true, true
		putBack()
		r.pass(15 * time.Second)
		set := &registerpb.Request_SetCap{SetCap: &apiv1.SetCapRequest{Id: "00000000000000ff", Max: 1}}
		west.order(&shardpb.Order{What: &shardpb.Order_Register{Register: &registerpb.Request{Call: set}}}, func(err error) {
			if err == nil {
				r.fail(fmt.Errorf("the west acknowledged a cap, and its log is %s", west.status().Shards[0].Pairing))
			}
		})
		r.pass(2 * orderTimeout)
		west.spared = false
	})
}
