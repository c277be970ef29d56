//go:build !race

package sim

import (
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
