//go:build !race

package sim

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/pricing/history"
)

// The prices join the history behind the cursor, which was told of the gap as it passed.
func TestACursorMissesThePricesOfDisksThatReturnOnlyInADeclaredGap(t *testing.T) {
	scenario(t, 3, slowClimbsUnwitnessed, func(r *run, east, west *region) {
		cell, given := west.returnWithUncrossedPrices()
		read, _ := east.scanFrom(history.Cursor{}, cell)
		v, _, err := east.holderOf(cell).Prices.PriceHistory(east.rangeOf(cell))
		r.fail(err)
		west.spared = false
		missed := slices.DeleteFunc(given, func(p history.Record) bool { return slices.Contains(read, p) })
		if len(missed) == 0 {
			r.fail(errors.New("the prices had crossed"))
		}
		for _, p := range missed {
			if !slices.ContainsFunc(v.Scope.Gaps, func(g *apiv1.Gap) bool {
				return g.Region == "west" && g.AfterMs < int64(p.Commit) && int64(p.Commit) <= g.ThroughMs
			}) {
				r.fail(fmt.Errorf("the cursor passed over %+v, and was told of the gaps %v", p, v.Scope.Gaps))
			}
		}
	})
}

// scanFrom returns a cell's records after a cursor, and the cursor to go on from.
func (g *region) scanFrom(cursor history.Cursor, cell event.Cell) (records []history.Record, next history.Cursor) {
	v, _, err := g.holderOf(cell).Prices.PriceHistory(g.rangeOf(cell))
	g.run.fail(err)
	page := history.Page{More: true, Next: cursor}
	for page.More {
		page, err = v.Next(history.Query{After: page.Next, Trail: page.Trail, To: math.MaxInt64, Limit: 100})
		g.run.fail(err)
		records = append(records, page.Records...)
	}
	return slices.DeleteFunc(records, func(r history.Record) bool { return r.Cell != cell }), page.Next
}

// The twin never hears how far ahead the region ran. The ledger judges the reads whose watermarks pass the lost acks.
func TestAGapHoldsTheAcksOfALostRegionThatRanAheadUnheard(t *testing.T) {
	const by = 2 * time.Minute
	withASurge(t, 1, func(r *run, g *region) {
		heal := cutRegions(g, 0)
		g.restartWithClocksMoved(by)
		r.pass(8 * time.Second)
		g.resume(resumeOrder)
		lost := r.crowdOf(10, g, crowded, event.DriverAvailable, r.Now())[0]
		r.pass(time.Second)
		g.loseWithClocksMoved(-by, heal)
		gaps := g.twin().shards()[0].Gaps
		if len(gaps) != 1 || !gaps[0].OpenEnded || int64(lost.Commit()) <= gaps[0].ThroughMs {
			r.fail(fmt.Errorf("an ack at %d was lost, and the gaps are %v", lost.Commit(), gaps))
		}
		r.pass(by)
		if mark := g.ownWatermark(); mark < lost.Commit() {
			r.fail(fmt.Errorf("the watermark %d has not passed the ack at %d", mark, lost.Commit()))
		}
	})
}

// A climb never crosses the link. Its log's disks and its range's processes are lost together, before the next checkpoint.
func TestPricesThatNoDiskKeptAreInADeclaredGap(t *testing.T) {
	scenario(t, 2, func(s *shape) {
		slowClimbs(7)(s)
		s.cluster.Ranges = 32
		s.checkpointEvery = time.Minute
	}, func(r *run, east, west *region) {
		cells, release := east.holdStill()
		cell, holders, log := east.apartFromTheLog(cells)
		east.spared = true
		heal := cutRegions(east, 0)
		r.crowd(east, cell, event.RideRequest)
		r.pass(time.Second)
		log[0].Kill()
		r.pass(3 * time.Second)
		given := east.scanned(cell, event.East)
		for _, n := range holders {
			n.Kill()
		}
		east.goOnFrom(log, log[0])
		startEmpty(log[1:])
		for _, n := range holders {
			n.start()
		}

		// watch holds every replica's scan to its watermark, and returns the regions that have declared a price lost.
		watch := func(span time.Duration) (declared [2]bool) {
			for end := r.Elapsed() + span; r.Elapsed() < end; r.pass(100 * ms) {
				for _, n := range r.nodes() {
					if !n.Running() {
						continue
					}
					v, watermarks, err := n.Prices.PriceHistory(east.rangeOf(cell))
					if err != nil {
						continue
					}
					held := n.scanned(cell, event.East)
					for _, p := range given {
						covers := func(g *apiv1.Gap) bool {
							return g.Region == "east" && g.AfterMs < int64(p.Commit) && int64(p.Commit) <= g.ThroughMs
						}
						switch {
						case slices.Contains(held, p) || watermarks[event.East] < p.Commit:
						case slices.ContainsFunc(v.Scope.Gaps, covers):
							declared[n.region.id] = true
						default:
							r.fail(fmt.Errorf("%s lacks %+v, at the watermarks %v and with the gaps %v", n.Name, p, watermarks, v.Scope.Gaps))
						}
					}
				}
			}
			return declared
		}
		watch(40 * time.Second)
		heal()
		east.spared = false
		release()
		watch(30 * time.Second)
		r.await(r.unhealthy)
		if declared := watch(time.Second); declared != [2]bool{true, true} {
			r.fail(fmt.Errorf("by region, a lost price was in a gap: %v", declared))
		}
	})
}
