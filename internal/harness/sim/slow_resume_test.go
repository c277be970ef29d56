//go:build !race

package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/pricing/history"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// resumeSlowly is overrideSlowly with a second survivor on an old disk, so that an operator can resume the log.
// It returns the twin's position, which is some seconds ahead of that log.
func (w *historyWatch) resumeSlowly() (position event.Millis, end func()) {
	const slowBy = timing.Lapse + 18*time.Second
	g := w.home
	w.clients.closing = true // the judge excuses no event behind a watermark
	others := slices.DeleteFunc(g.present(), func(n *server) bool { return n == w.survivor })
	w.survivor.Kill()
	old := others[0].copyDisk()
	w.pass(slowBy)
	w.crowd(g, w.cell, event.RideRequest)
	w.pass(3 * time.Second)
	heal := cutRegions(g, 0)
	others[0].restore(old)
	others[1].Kill()
	g.moveClocks(-slowBy)
	g.goOnFrom(g.nodes, w.survivor, others[0])
	startEmpty(others[1:])
	g.expectDormant(apiv1.DormantSettling)
	w.await(func() error {
		if s := g.status().Shards[0]; s.Dormant != apiv1.DormantTwin {
			return fmt.Errorf("the log says %v", s)
		}
		return nil
	})
	g.expectDormant(apiv1.DormantTwin)
	w.prices.Abandon(w.Elapsed(), w.Elapsed()+2*time.Minute) // the price can't but jump
	g.insist(resumeOrder, func() {})
	w.pass(time.Second)
	return event.Millis(g.twin().status().Shards[0].TwinClosedMs), func() {
		g.moveClocks(slowBy)
		heal()
	}
}

// JUDGE-2. The twin's scan is past the survivors' first prices, by those of the lost entries.
func TestPricesResumedAfterAnOverrideWithASlowClockStayInTheHistory(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		scenario(t, 1, slowClimbsUnwitnessed, func(r *run, _, _ *region) {
			w := r.watchTwinsHistory()
			if restarts { // the prices of an earlier cut must not come twice
				heal := cutRegions(w.home, 0)
				for range 8 {
					w.restartAndPrice(4)
				}
				heal()
				r.await(r.unhealthy)
				r.pass(time.Second)
			}
			earlier := len(w.given)
			position, end := w.resumeSlowly()
			if w.surge(20); len(w.given) == earlier || w.given[earlier].Published > position-3000 || w.given[len(w.given)-1].Published < position {
				r.fail(fmt.Errorf("the survivors did not price on both sides of %d: %+v", position, w.given))
			}
			if restarts {
				w.home.reboot()
				r.pass(4 * time.Second)
			}
			end()
			w.rescanGaps()
			w.wantEachOnce()
		})
	}
}

// PRICE-41. One replica of a range is far past the survivors' time as they drop a price to a cap. No event and no step is lost.
func TestAReplicaThatIsPastThePricesOfASlowResumeSaysSo(t *testing.T) {
	scenario(t, 1, func(s *shape) {
		calmRegions(7, 1)(s)
		s.witness = false
		s.passive = false
		s.cluster.PriceHistory = time.Hour
		s.checkpointEvery = time.Second
	}, func(r *run, _, _ *region) {
		const quiet = event.Cell(0x892a100d2c3ffff + 3<<18)
		const slowBy = timing.Lapse + 40*time.Second
		g := r.regions[r.shape.cluster.Home(quiet.Zone())]
		_, release := g.holdStill()
		cell, holders, log := g.apartFromTheLog([]event.Cell{quiet})
		g.spared = true
		r.clients.closing = true
		r.crowd(g, cell, event.RideRequest)
		r.pass(110 * time.Second) // until the price rests
		heal := cutRegions(g, 0)
		old := g.copyEveryDisk()
		r.pass(slowBy)
		for _, n := range []*server{log[0], log[1], holders[0], holders[2]} {
			n.restore(old[n])
		}
		log[2].Kill()
		g.moveClocks(-slowBy)
		holders[0].start()
		holders[2].start()
		g.goOnFrom(log, log[0], log[1])
		startEmpty(log[2:])
		r.pass(timing.Lapse + 5*time.Second)
		r.prices.Abandon(r.Elapsed(), r.Elapsed()+4*time.Minute)
		g.insist(resumeOrder, func() {})
		r.pass(time.Second)
		g.acknowledge(capOrder(1.1))
		r.pass(15 * time.Second)
		g.moveClocks(slowBy)
		heal()
		g.awaitVerdict(done)
		if r.pass(20 * time.Second); g.status().Shards[0].LackingPrices == nil {
			r.fail(errors.New("status says nothing of the drop that one replica never read"))
		}
		g.spared = false
		release()
		r.await(r.unhealthy)
		r.pass(10 * time.Second)
		all, _, err := r.recall(cell)
		r.fail(err)
		dropped := slices.DeleteFunc(all, func(h recollection) bool { return h.listed[len(h.listed)-1].Value != 110 })
		if len(dropped) != 4 {
			r.fail(fmt.Errorf("after the rebuild, %d of 4 replicas have the drop", len(dropped)))
		}
	})
}

// rescanGaps does what a sink must: once the cluster is whole, it scans again the commit times that were declared as gaps.
func (w *historyWatch) rescanGaps() {
	w.pass(20 * time.Second)
	w.await(w.unhealthy)
	w.pass(20 * time.Second)
	view, _ := w.read()
	all, _ := w.home.twin().scanFrom(history.Cursor{}, w.cell)
	for _, record := range all {
		declared := slices.ContainsFunc(view.Scope.Gaps, func(g *apiv1.Gap) bool {
			return g.Region == w.home.id.String() && g.AfterMs < int64(record.Commit) && int64(record.Commit) <= g.ThroughMs
		})
		if declared && !record.Restated && !slices.Contains(w.scanned, record) {
			i, _ := slices.BinarySearchFunc(w.scanned, record, byEpochAndVersion)
			w.scanned = slices.Insert(w.scanned, i, record)
		}
	}
}

func byEpochAndVersion(a, b history.Record) int {
	return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Version, b.Version))
}

// JUDGE-14. A leader starts from its own clock, and takes the other voters' for a leap at first.
func TestOldDisksAreNotResumedByOneSlowClock(t *testing.T) {
	for slow := range 3 {
		scenario(t, 2, slowClimbsUnwitnessed, func(r *run, east, west *region) {
			cells, release := east.holdStill()
			defer release()
			putBack := east.snapshotInASurge(cells[0])
			r.pass(15 * time.Second)
			defer cutRegions(east, 0)()
			given := west.status().Shards[0].TwinClosedMs
			east.nodes[slow].ClockError -= 15 * time.Second // so to that node the disks are not old
			putBack()
			r.disorder()                                           // the west runs on
			r.prices.Abandon(r.Elapsed(), r.Elapsed()+time.Minute) // the price can't but jump
			r.pass(300 * ms)
			east.insist(resumeOrder, func() {})
			open := false
			for range 1500 {
				r.pass(10 * ms)
				for _, s := range east.status().Shards {
					if open = s.Role == "leader" && s.Refusing == "" && s.Dormant == ""; open && s.ClosedMs < given {
						r.fail(fmt.Errorf("the log takes events %d ms behind a watermark that was given out", given-s.ClosedMs))
					}
				}
			}
			if !open {
				r.fail(errors.New("the east doesn't resume"))
			}
			east.nodes[slow].ClockError += 15 * time.Second
		})
	}
}
