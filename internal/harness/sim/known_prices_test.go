//go:build !race

package sim

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/pricing/history"
)

func TestACursorGetsThePricesOfDisksThatReturn(t *testing.T) {
	showBug(t, "LOG-18", "the cursor passed over", slowClimbsUnwitnessed, func(r *run, east, west *region) {
		cell, _ := west.returnWithUncrossedPrices()
		read, cursor := east.scanFrom(history.Cursor{}, cell)
		west.spared = false
		r.await(r.unhealthy)
		r.pass(5 * time.Second)
		east.expectTheRest(read, cursor, cell)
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

// expectTheRest goes on with a scan, which must then have given all that a new one gives.
func (g *region) expectTheRest(read []history.Record, cursor history.Cursor, cell event.Cell) {
	rest, _ := g.scanFrom(cursor, cell)
	all, _ := g.scanFrom(history.Cursor{}, cell)
	read = append(read, rest...)
	if missed := slices.DeleteFunc(all, func(r history.Record) bool { return slices.Contains(read, r) }); len(missed) > 0 {
		g.run.fail(fmt.Errorf("the cursor passed over %d records", len(missed)))
	}
}
