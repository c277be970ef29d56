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

// The surge's publications don't cross the link before the takeover, and its riders have left the windows by the heal.
// The cell has never published before them, or has come to rest.
func TestTheHistoryEndsASurgeThatATakeoverEnded(t *testing.T) {
	for _, rested := range []bool{false, true} {
		scenario(t, 2, func(s *shape) { calmRegions(3, 1)(s); s.cluster.PriceHistory = time.Hour }, func(r *run, _, _ *region) {
			const quiet = event.Cell(0x892a100d2c3ffff + 3<<18)
			home := r.regions[r.shape.cluster.Home(quiet.Zone())]
			_, release := home.holdStill()
			defer release()
			if rested {
				r.crowdAt(home, quiet, event.RideRequest, r.Now()-898_000)
				r.pass(20 * time.Second)
			}
			heal := cutRegions(home, 0)
			r.crowdAt(home, quiet, event.RideRequest, r.Now()-895_000)
			r.pass(2 * time.Second)
			for _, n := range home.nodes {
				n.Kill()
			}
			home.twin().insist(takeOverOrder, func() {})
			r.pass(10 * time.Second)
			heal()
			for _, n := range home.nodes {
				n.start()
			}
			r.pass(10 * time.Second)
			r.expectHistoryToEndAtThePrice(home.twin(), quiet)
			r.pass(10 * r.shape.checkpointEvery) // by when the steps have been rewritten
			r.expectHistoryToEndAtThePrice(home.twin(), quiet)
		})
	}
}

func (r *run) expectHistoryToEndAtThePrice(owner *region, cell event.Cell) {
	price := owner.awaitPrice(cell)
	for _, n := range r.nodes() {
		v, _, err := n.Prices.PriceHistory(0)
		if err != nil {
			continue
		}
		listed, _ := v.Between(cell, 1, r.Now(), 1000)
		var scanned []history.Record
		for page := (history.Page{More: true}); page.More; {
			page, _ = v.Next(history.Query{After: page.Next, Trail: page.Trail, To: math.MaxInt64, Limit: 1000})
			scanned = append(scanned, slices.DeleteFunc(page.Records, func(p history.Record) bool { return p.Cell != cell })...)
		}
		for _, records := range [][]history.Record{listed, scanned} {
			if len(records) < 2 || records[len(records)-1].Value != price.Value {
				r.fail(fmt.Errorf("the price is %v, and the history at %s is %+v", price.Value, n.Name, records))
			}
		}
		if last := listed[len(listed)-1]; !last.Reaffirmed || last.Version != price.Version || last.Published != price.Published {
			r.fail(fmt.Errorf("the list at %s ends on %+v, and a read gives %+v", n.Name, last, price))
		}
	}
}
