//go:build !race

package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/state/replica"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// These first showed bugs whose fixes have other scripts.

func TestStormsThatOnceFailed(t *testing.T) {
	for _, seed := range []uint64{261000113, 1041002258, 41005754, 17010230} {
		if err := runSeed(t, seed).Err; err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

func TestNoReplicaVouchesForTheWrongPresentAfterAllClocksLeap(t *testing.T) {
	scenario(t, 3, calmRegions(3, 1), func(r *run, east, _ *region) {
		cells, release := east.holdStill()
		defer release()
		const leap = 90 * time.Second
		for _, g := range r.regions {
			g.restartWithClocksMoved(leap)
			defer g.moveClocks(-leap)
		}
		r.pass(15 * time.Second)
		for _, n := range east.nodes {
			got := new(replica.Reading)
			if n.State.Read(cells[0], (r.Now()+event.Millis(leap/ms)).Second()+1, got) == nil && got.Watermarks.Least() > r.Now()+timing.Partial {
				r.fail(fmt.Errorf("%s vouches for a window that ends in the future", n.Name))
			}
		}
	})
}
