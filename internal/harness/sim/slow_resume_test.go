//go:build !race

package sim

import (
	"cmp"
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
