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
		page, err = v.Next(history.Query{After: page.Next, To: math.MaxInt64, Limit: 100})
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
