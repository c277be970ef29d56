//go:build !race

package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/known"
	"github.com/twinsurge/twinsurge/internal/harness/sim/audit"
	"github.com/twinsurge/twinsurge/internal/settings/rule"
)

// Word of the caps that has waited out the freeze comes as if it were new, and the slow clock finds it so too.
// There is such word only if the freeze begins while a pull is under way.
func TestAHolderThatWakesWithASlowClockGivesNoPriceAboveACap(t *testing.T) {
	bug := known.Bug(t, "PRICE-2")
	for phase := 20 * ms; phase < 250*ms; phase += 40 * ms {
		err := playScenario(t, 0, func(s *shape) { calmRegions(3, 1)(s); s.cluster.Lease = 8 * time.Second }, func(r *run, east, _ *region) {
			r.prices = audit.NewPrices(1000) // as in steered
			cells, release := east.holdStill()
			defer release()
			r.crowd(east, cells[0], event.RideRequest)
			holder := east.holderOf(cells[0])
			defer holder.drift(-2*time.Second, cells[0])()
			r.pass(phase)
			holder.Freeze(3 * time.Second)
			r.pass(100 * ms)
			east.acknowledge(capOrder(1))
			east.expectCeiling(cells[0], rule.Par, 8*time.Second)
		})
		if err != nil && strings.Contains(err.Error(), "was due") {
			bug.Fatalf("%v", err)
		} else if err != nil {
			t.Error(err)
		}
	}
}

// As TestARegionOnAnOldSnapshotGivesNoOldEpoch, but in a cut, where the witness lets the region publish.
func TestTheWitnessLetsNoRegionOnAnOldSnapshotGiveAnOldEpoch(t *testing.T) {
	showBug(t, "PROM-7", "back at its old epoch|went back", func(s *shape) { calmRegions(3, 1)(s); s.witness = true }, func(r *run, east, _ *region) {
		cells, release := east.holdStill()
		defer release()
		r.awaitWitness()
		r.clients.closing = true
		r.crowd(east, cells[0], event.RideRequest)
		r.pass(time.Second)
		putBack := east.copyDisks()
		r.pass(15 * time.Second)
		last := east.awaitPrice(cells[0])
		defer cutRegions(east, 0)()
		for _, n := range east.nodes {
			n.Kill()
		}
		putBack()
		for range 1500 {
			r.pass(10 * ms)
			if got, given := east.priceNow(cells[0]); given && (got.Epoch < last.Epoch || got.Epoch == last.Epoch && got.Version < last.Version) {
				r.fail(fmt.Errorf("the east is back at its old epoch: (%#x, %d) after (%#x, %d)", got.Epoch, got.Version, last.Epoch, last.Version))
			}
		}
	})
}
