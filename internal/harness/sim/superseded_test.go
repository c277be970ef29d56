//go:build !race

package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/pricing/history"
)

// The west prices in a cut, and is then rebuilt on other disks. By the time that its first ones return, the east is long past those prices.
func TestPricesThatNeverCrossedAreKeptWhenTheirDisksReturn(t *testing.T) {
	scenario(t, 2, slowClimbsUnwitnessed, func(r *run, _, west *region) {
		cell, given := west.returnWithUncrossedPrices()
		west.spared = false
		r.await(r.unhealthy)
		r.pass(5 * time.Second)
		now := west.awaitPrice(cell)
		r.pass(5 * time.Second)
		for _, g := range r.regions {
			g.expectScanned(cell, event.West, given)
			g.expectInForce(cell, given[0].Publication)
			g.expectInForce(cell, now)
		}
	})
}

// The command was interrupted when one log had started over, so the other hands its prices over again. After a restart or a refill no range is served.
func TestAnInterruptedRebuildOfDisksThatHaveReturnedEnds(t *testing.T) {
	for _, then := range []string{"nothing", "restart", "refill"} {
		scenario(t, 1, func(s *shape) { slowClimbsUnwitnessed(s); s.cluster.Shards = 2 }, func(r *run, east, west *region) {
			cell, given := east.returnWithUncrossedPrices()
			drained := errors.New("the logs have not drained")
			r.await(func() error {
				east.order(drainOrder, func(err error) { drained = err })
				return drained
			})
			r.await(func() error {
				if !east.status().Shards[1].Superseded {
					return nil
				}
				for _, n := range east.nodes {
					n.Post(n.addr(actor.Log, 1), startOverOrder)
					n.Post(n.addr(actor.Log, 1), drainOrder)
				}
				return errors.New("the second log has not started over")
			})
			if then == "restart" {
				east.restartWithClocksMoved(0)
			}
			for range 20 {
				if r.pass(time.Second); then == "refill" {
					west.order(rebuildTwinOrder, func(error) {})
				}
			}
			east.spared = false
			r.await(r.unhealthy)
			for _, g := range r.regions {
				r.expect(r.shape.cluster.Lease, func() error { // health says nothing of leases
					if len(g.holders(g.rangeOf(cell))) == 0 {
						return fmt.Errorf("nobody in the %v holds the lease", g.id)
					}
					return nil
				})
				g.expectScanned(cell, event.East, given)
			}
		})
	}
}

// returnWithUncrossedPrices has the region rebuilt after it has priced a cell in a cut, and starts it on the disks of that time.
func (g *region) returnWithUncrossedPrices() (cell event.Cell, given []history.Record) {
	r := g.run
	cells, release := g.holdStill()
	release()
	heal := cutRegions(g, 0)
	r.crowd(g, cells[0], event.RideRequest)
	r.pass(5 * time.Second)
	if given = g.scanned(cells[0], g.id); len(given) == 0 {
		r.fail(errors.New("nothing was published in the cut"))
	}
	putBack := g.copyDisks()
	r.ledger.LoseRegion(g.id, r.Elapsed())
	g.wipe()
	start := losePowerEverywhere(g, 0)
	r.pass(time.Second)
	heal()
	start()
	r.await(func() error {
		if !g.established {
			return errors.New("it is being rebuilt")
		}
		return nil
	})
	r.await(r.unhealthy)
	r.disorder()
	g.spared = true
	for _, n := range g.nodes {
		n.Kill()
	}
	r.pass(time.Second)
	putBack()
	r.pass(10 * time.Second)
	return cells[0], given
}

func (g *region) expectInForce(cell event.Cell, want board.Publication) {
	v, _, err := g.holderOf(cell).Prices.PriceHistory(g.rangeOf(cell))
	g.run.fail(err)
	got, err := v.At(cell, g.run.shape.cluster.Home(cell.Zone()), want.Published)
	if g.run.fail(err); got == nil || !sameQuote(&got.Quote, &want.Quote) {
		g.run.fail(fmt.Errorf("the %v has %+v in force, and not %+v", g.id, got, want))
	}
}
