//go:build !race

package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/known"
	"github.com/twinsurge/twinsurge/internal/harness/sim/audit"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/settings/rule"
	"github.com/twinsurge/twinsurge/internal/state/replica"
)

func untrimmedRegions(s *shape) { calmRegions(7, 32)(s); s.tuning.TrimSlack = time.Hour }

// As TestAStrayedRangeIsNotClearedByAComparisonThatProvedNothing, but the senders go on giving events to both regions.
func TestStatusReportsARangeThatRefusesItsCounts(t *testing.T) {
	noSurges := func(s *shape) { untrimmedRegions(s); s.cluster.Price.Max = rule.Par } // a lost price would be reported
	showBug(t, "OVER-3", "still refuses", noSurges, func(r *run, east, west *region) {
		cells, release := east.holdStill()
		cell, holders, log := east.apartFromTheLog(cells)
		send := r.newCrowd([]event.Cell{cell})
		east.spared, r.clients.closing = true, true
		log[0].Kill()
		r.pass(3 * time.Second)
		send(west)
		r.pass(time.Second)
		heal := cutRegions(east, 0)
		east.goOnFrom(log, log[0])
		startEmpty(log[1:])
		r.pass(2 * time.Second)
		send(east)
		r.pass(time.Second)
		heal()
		release()
		for i := range 60 {
			both := r.newCrowdFrom(fmt.Sprint("both-", i), []event.Cell{cell})
			both(east)
			both(west)
			r.pass(time.Second)
		}
		err := holders[0].State.Read(cell, r.Now().Second()+1, new(replica.Reading))
		if status := east.status(); refusal.ReasonOf(err) == refusal.Unsound && !status.NeedsRebuild {
			r.fail(fmt.Errorf("a minute after the heal the range still refuses its counts, and status asks for no rebuild; its problems are %q", status.Problems))
		}
		east.spared = false
	})
}

// As TestARangeThatMissedPricesInAnotherHistoryIsNotClearedByItsCounts, but the replica restarts once more before the heal.
func TestARangeThatMissedPricesRemembersThatThroughARestart(t *testing.T) {
	showBug(t, "OVER-3", "history lacks", untrimmedRegions, func(r *run, east, _ *region) {
		cells, release := east.holdStill()
		cell, holders, log := east.apartFromTheLog(cells)
		east.spared, r.clients.closing = true, true
		r.crowd(east, cell, event.RideRequest)
		r.pass(time.Second)
		holders[1].Freeze(8 * time.Second)
		log[0].Kill()
		r.pass(7 * time.Second)
		heal := cutRegions(east, 0)
		east.goOnFrom(log, log[0])
		r.pass(r.shape.checkpointEvery*2 + 3*time.Second)
		east.goOnFrom(log, log[1:]...)
		startEmpty(log[:1])
		r.pass(r.shape.checkpointEvery*2 + 3*time.Second)
		holders[1].Kill()
		holders[1].start()
		heal()
		for range 30 {
			r.pass(time.Second)
			r.readHistory(holders[1], cell)
		}
		east.spared = false
		release()
	})
}

// Word of the caps that has waited out the freeze comes as if it were new, and the slow clock finds it so too.
// There is such word only if the freeze begins while a pull is under way.
func TestAHolderThatWakesWithASlowClockGivesNoPriceAboveACap(t *testing.T) {
	bug := known.Bug(t, "PRICE-2")
	for phase := 20 * ms; phase < 250*ms; phase += 40 * ms {
		err := playScenario(t, 0, func(s *shape) { calmRegions(3, 1)(s); s.cluster.Lease = 8 * time.Second }, func(r *run, east, _ *region) {
			r.prices = audit.NewPrices(1000) // as in steered
			cells, release := east.holdStill()
			defer release()
			r.crowd(east, cells[0], event.RideRequest)
			holder := east.holderOf(cells[0])
			defer holder.drift(-2*time.Second, cells[0])()
			r.pass(phase)
			holder.Freeze(3 * time.Second)
			r.pass(100 * ms)
			east.acknowledge(capOrder(1))
			east.expectCeiling(cells[0], rule.Par, 8*time.Second)
		})
		if err != nil && strings.Contains(err.Error(), "was due") {
			bug.Fatalf("%v", err)
		} else if err != nil {
			t.Error(err)
		}
	}
}

// As TestARegionOnAnOldSnapshotGivesNoOldEpoch, but in a cut, where the witness lets the region publish.
func TestTheWitnessLetsNoRegionOnAnOldSnapshotGiveAnOldEpoch(t *testing.T) {
	showBug(t, "PROM-7", "back at its old epoch|went back", func(s *shape) { calmRegions(3, 1)(s); s.witness = true }, func(r *run, east, _ *region) {
		cells, release := east.holdStill()
		defer release()
		r.awaitWitness()
		r.clients.closing = true
		r.crowd(east, cells[0], event.RideRequest)
		r.pass(time.Second)
		putBack := east.copyDisks()
		r.pass(15 * time.Second)
		last := east.awaitPrice(cells[0])
		defer cutRegions(east, 0)()
		for _, n := range east.nodes {
			n.Kill()
		}
		putBack()
		for range 1500 {
			r.pass(10 * ms)
			if got, given := east.priceNow(cells[0]); given && (got.Epoch < last.Epoch || got.Epoch == last.Epoch && got.Version < last.Version) {
				r.fail(fmt.Errorf("the east is back at its old epoch: (%#x, %d) after (%#x, %d)", got.Epoch, got.Version, last.Epoch, last.Version))
			}
		}
	})
}
