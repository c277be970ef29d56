//go:build !race

package sim

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/pricing/history"
)

// Only the twin's leader knows which doubt it has answered.
func TestLateShipmentsHideNoPricesThoughTheTwinChangesLeader(t *testing.T) {
	scenario(t, 1, calmRegions(3, 1), func(r *run, _, _ *region) {
		w := r.watchTwinsHistory()
		deliver, end := w.priceBehindLateShipments()
		w.failAfterTheAnswer(deliver, func() {
			leader := w.home.twin().leader()
			leader.Kill()
			r.After(5*time.Second, leader.start)
		})
		end()
		w.wantEachOnce()
	})
}

// The twin hears a late probe of the history that was given up, and then its shipments.
func TestLateShipmentsHideNoPricesBehindALateProbe(t *testing.T) {
	scenario(t, 1, calmRegions(3, 1), func(r *run, _, _ *region) {
		w := r.watchTwinsHistory()
		deliver, end := w.priceBehindLateShipments()
		w.failAfterTheAnswer(deliver, func() {
			n := w.home.twin().leader()
			n.do(func() { n.Shards[0].Receive(w.heldFrom, &shardpb.Shipment{Greeting: w.held[0].Greeting, Probe: true}) })
		})
		end()
		w.wantEachOnce()
	})
}

// The first late shipment came from the survivor's node, which so hears where the twin stands before any probe has crossed. The rest follow.
func TestLateShipmentsHideNoPricesBehindAnUnaskedReceipt(t *testing.T) {
	scenario(t, 1, calmRegions(3, 1), func(r *run, _, _ *region) {
		w := r.watchTwinsHistory()
		deliver, end := w.priceBehindLateShipments()
		r.Network.Lose = func(msg any) bool {
			s, ships := msg.(*shardpb.Shipment)
			return ships && s.Greeting.Pairing.OverriddenAt != 0
		}
		n := w.home.twin().leader()
		n.do(func() { n.Shards[0].Receive(w.heldFrom.At(w.survivor.Name), w.held[0]) })
		r.After(2*time.Second, func() { deliver(); r.Network.Lose = nil })
		end()
		w.wantEachOnce()
	})
}

// The lists of eras are full.
func TestPricesOutlastAnyNumberOfRestartsInOneDoubt(t *testing.T) {
	showBug(t, "JUDGE-2", " 0 times", calmRegions(3, 1), overrideAfterRestarts(130))
}

// Each start is on the same snapshot, and the second reads the same time as the first.
func TestARegionOnAnOldSnapshotGivesNoOldEpochThoughItsClocksAreBehind(t *testing.T) {
	showBug(t, "ROW-6", "old epoch", calmWithWitness, func(r *run, east, _ *region) {
		cells, release := east.holdStill()
		defer release()
		r.awaitWitness()
		defer cutRegions(east, 0)()
		r.pass(5 * time.Second)
		putBack := east.snapshotInASurge(cells[0])
		r.prices.Abandon(r.Elapsed(), r.Elapsed()+time.Minute) // the price can't but jump
		r.pass(15 * time.Second)
		for _, slowBy := range []time.Duration{0, 25 * time.Second} {
			last := east.awaitPrice(cells[0])
			east.moveClocks(-slowBy)
			putBack()
			r.pass(100 * ms) // for the last asks to reach the old witness
			r.thirdSite.restart()
			east.expectNothingBefore(last)
		}
		east.moveClocks(25 * time.Second)
	})
}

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
