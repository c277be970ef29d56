//go:build !race

package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
)

// Each region loses a part of a climb, which the other holds. No event is lost.
func TestARebuildKeepsThePricesThatTheTwinHasLostToo(t *testing.T) {
	slowClimbs := func(s *shape) {
		calmRegions(3, 1)(s)
		quietly(s)
		s.tuning.TrimSlack, s.cluster.Price.Step = time.Hour, 1
	}
	showBug(t, "ROW-10", "the rebuild has dropped", slowClimbs, func(r *run, east, west *region) {
		east.spared, west.spared = true, true
		centre, _ := r.border()
		var cell event.Cell
		for _, g := range r.regions {
			cells := around(centre, 6)
			cell = cells[slices.IndexFunc(cells, func(c event.Cell) bool { return r.shape.cluster.Home(c.Zone()) == g.id })]
			r.crowd(g, cell, event.RideRequest)
			r.pass(2 * time.Second)
			g.abandonBehind(8 * time.Second)
			r.pass(45 * time.Second)
		}
		listed := func(g *region) int { return len(g.published(cell, 1)) }
		held := listed(east)
		if len(east.status().Shards[0].LackingPrices) != 2 || held <= listed(west) {
			r.fail(fmt.Errorf("the regions don't both lack prices: the east has %d and the west %d, and status says %v", held, listed(west), east.status().Problems))
		}
		east.spared = false
		r.pass(time.Minute)
		west.spared = false
		r.await(r.unhealthy)
		if listed(east) < held {
			r.fail(fmt.Errorf("the rebuild has dropped %d of the %d publications that the east held", held-listed(east), held))
		}
	})
}
