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

// meetSlowTwinAfter restarts a region while its twin is down. The twin returns with its clocks 20 s behind.
func (g *region) meetSlowTwinAfter(restart func()) (putRight func()) {
	heal := cutRegions(g, 0)
	for _, n := range g.twin().nodes {
		n.Kill()
	}
	restart()
	g.run.pass(20 * time.Second)
	g.twin().restartWithClocksMoved(-20 * time.Second)
	heal()
	g.run.pass(timing.Stuck)
	return func() { g.twin().moveClocks(20 * time.Second) }
}

// resumeAfterAPowerCut has 10 s pass that none of the region's machines sees.
func (g *region) resumeAfterAPowerCut() {
	for _, n := range g.nodes {
		n.Reboot()
		g.run.After(10*time.Second, n.hold())
	}
	g.run.pass(20 * time.Second)
	g.resume(resumeOrder)
}

func TestARestartedLogTakesEventsBesideATwinThatIsBehind(t *testing.T) {
	scenario(t, 3, withWildClocks, func(_ *run, east, _ *region) {
		defer east.meetSlowTwinAfter(func() { east.restartWithClocksMoved(0) })()
		east.expectEventsTaken()
	})
}

func TestARebootedLogTakesEventsBesideATwinThatIsBehind(t *testing.T) {
	showBug(t, "REC-24", logIsAhead, withWildClocks, func(_ *run, east, _ *region) {
		defer east.meetSlowTwinAfter(east.resumeAfterAPowerCut)()
		east.expectEventsTaken()
	})
}

func TestBothRegionsThatRanAheadTakeEventsOnceTheClocksAreRight(t *testing.T) {
	showBug(t, "REC-23", logIsAhead, withWildClocks, func(r *run, east, _ *region) {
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

const logIsAhead = "the east refuses events: the log's time is ahead of the clocks;.*"
