//go:build !race

package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// A slow link ages the windows by about as much as the rounds of a large region do.
func TestAHolderThatWakesGivesNoPriceUntilItIsFresh(t *testing.T) {
	steered(t, func(s *shape) { calmRegions(3, 1)(s); s.far = 500 * ms }, func(r *run, east *region, cells []event.Cell) {
		east.climbSlowly(cells[0])
		for _, cell := range cells[:2] { // one price is moving, and the other at rest
			for stall := 1000 * ms; stall < 1600*ms; stall += 170 * ms {
				r.pass(timing.Gone + stall)
				east.find(east.holders(0)[0]).Freeze(stall)
				r.pass(stall)
				if _, price, _, wait := east.worstAges(cell, 2*time.Second); price >= timing.Partial || wait >= 1000 {
					r.fail(fmt.Errorf("after a stall of %v, a price was %d ms old, and none was given for %d ms", stall, price, wait))
				}
			}
		}
	})
}

func TestAHolderThatWakesInACutGivesItsPartialPriceAtOnce(t *testing.T) {
	steered(t, calmRegions(3, 1), func(r *run, east *region, cells []event.Cell) {
		defer cutRegions(east, 0)()
		r.pass(timing.Stuck)
		east.find(east.holders(0)[0]).Freeze(time.Second)
		r.pass(time.Second)
		if _, _, _, wait := east.worstAges(cells[0], time.Second); wait > 50 {
			r.fail(fmt.Errorf("no price was given for %d ms", wait))
		}
	})
}
