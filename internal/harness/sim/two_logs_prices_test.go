//go:build !race

package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/sim/world"
	"github.com/twinsurge/twinsurge/internal/pricing/history"
)

// The abandoned side hears the twin, and then prices in a cut.
func TestPricesOfAnAbandonedSideAreKept(t *testing.T) {
	scenario(t, 2, func(s *shape) { slowClimbsUnwitnessed(s); s.nodes, s.replaceAfter = 4, 5*time.Second }, func(r *run, east, _ *region) {
		cells, release := east.holdStill()
		release()
		survivor := east.find(east.plan.Shards[0].Nodes[2])
		survivor.Kill()
		release = survivor.hold()
		r.pass(20 * time.Second)
		endOverride := survivor.goOnInCut(0)
		release()
		r.pass(15 * time.Second)
		mend := r.Network.Sever(func(from, to *world.Machine) bool { return (from == survivor.Machine) != (to == survivor.Machine) })
		r.pass(10 * ms) // or a message of the survivor that is under way would reach the other side
		endOverride()
		r.pass(20 * time.Second)
		heal := cutRegions(east, 0)
		from := r.Now()
		for range 4 { // some go to the survivor
			r.crowd(east, cells[0], event.RideRequest)
			r.pass(2 * time.Second)
		}
		var given []history.Record
		for _, n := range east.present() {
			if _, _, err := n.Prices.PriceHistory(east.rangeOf(cells[0])); n != survivor && err == nil && given == nil {
				given = slices.DeleteFunc(n.scanned(cells[0], event.East), func(p history.Record) bool { return p.Commit < from })
			}
		}
		if len(given) == 0 {
			r.fail(errors.New("nothing was published in the cut"))
		}
		mend()
		r.pass(10 * time.Second)
		heal()
		r.await(r.unhealthy)
		r.pass(10 * time.Second)
		for _, g := range r.regions {
			var got []history.Record
			for _, n := range g.present() {
				if _, _, err := n.Prices.PriceHistory(g.rangeOf(cells[0])); err == nil {
					got = n.scanned(cells[0], event.East)
				}
			}
			if slices.ContainsFunc(given, func(p history.Record) bool { return !slices.Contains(got, p) }) {
				r.fail(errors.New("the " + g.id.String() + " lacks prices that the abandoned side published"))
			}
		}
	})
}
