//go:build !race

package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/timing"
)

func (g *region) expectEventsTaken() {
	if why := g.leader().shards()[0].Refusing; why != "" {
		g.run.fail(fmt.Errorf("the %v refuses events: %s", g.id, why))
	}
}

func TestARestartedLogTakesEventsBesideATwinThatIsBehind(t *testing.T) {
	showBug(t, "REC-24", "refuses events", withWildClocks, func(r *run, east, west *region) {
		heal := cutRegions(east, 0)
		for _, n := range west.nodes {
			n.Kill()
		}
		east.restartWithClocksMoved(0)
		r.pass(20 * time.Second)
		west.restartWithClocksMoved(-20 * time.Second)
		defer west.moveClocks(20 * time.Second)
		heal()
		r.pass(timing.Stuck)
		east.expectEventsTaken()
	})
}

func TestBothRegionsThatRanAheadTakeEventsOnceTheClocksAreRight(t *testing.T) {
	showBug(t, "REC-23", "refuses events", withWildClocks, func(r *run, east, _ *region) {
		for _, g := range r.regions {
			g.restartWithClocksMoved(time.Hour)
		}
		r.pass(10 * time.Second)
		for _, g := range r.regions {
			g.moveClocks(-time.Hour)
		}
		r.pass(20 * time.Second)
		east.expectEventsTaken()
	})
}
