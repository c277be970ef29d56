//go:build !race

package sim

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/pricing/history"
)

// The reader pauses until the wrong time has come. Sooner, the gateway would refuse its cursor as one from the future.
func TestACursorFromAWrongTimePassesOverNothing(t *testing.T) {
	if err := playScenario(t, 0, withWildClocks, readAcrossARebuild(2*time.Minute, history.ErrAstray)); err != nil {
		t.Error(err)
	}
}

// The reader has had prices that never crossed.
func TestACursorOfTheRightTimeOutlastsARebuild(t *testing.T) {
	if err := playScenario(t, 0, withWildClocks, readAcrossARebuild(0, nil)); err != nil {
		t.Error(err)
	}
}

func readAcrossARebuild(ahead time.Duration, want error) func(r *run, g, _ *region) {
	return func(r *run, g, _ *region) {
		cells, release := g.holdStill()
		release()
		heal := cutRegions(g, 0)
		g.restartWithClocksMoved(ahead)
		r.pass(10 * time.Second)
		g.insist(&shardpb.Order{What: &shardpb.Order_ResumePricing{ResumePricing: true}}, func() {})
		for range 5 {
			r.crowdOf(100, g, cells[0], event.RideRequest, g.closed())
			r.pass(time.Second)
		}
		var paused, fresh rangeReader
		r.fail(paused.readOn(g, cells[0]))
		g.loseWithClocksMoved(-ahead, heal)
		r.await(r.unhealthy)
		r.crowd(g, cells[0], event.RideRequest)
		r.pass(max(time.Duration(paused.page.Next[g.id]-r.Now())*ms, 5*time.Second))
		r.fail(fresh.readOn(g, cells[0]))
		termless := rangeReader{history.Page{Next: paused.page.Next}, slices.Clone(paused.records)}
		for _, paused := range []rangeReader{paused, termless} {
			err := paused.readOn(g, cells[0])
			missed := slices.DeleteFunc(slices.Clone(fresh.records), func(a history.Record) bool {
				return slices.ContainsFunc(paused.records, func(b history.Record) bool { return a.Cell == b.Cell && sameRecord(a, b) })
			})
			if !errors.Is(err, want) || err == nil && len(missed) > 0 {
				r.fail(fmt.Errorf("the cursor passed over %d records, with the error %v", len(missed), err))
			}
		}
	}
}

// rangeReader follows the history of a cell's range.
type rangeReader struct {
	page    history.Page
	records []history.Record
}

func (s *rangeReader) readOn(g *region, cell event.Cell) error {
	v, _, err := g.holderOf(cell).Prices.PriceHistory(g.rangeOf(cell))
	for more := true; more && err == nil; more = s.page.More {
		s.page, err = v.Next(history.Query{After: s.page.Next, Trail: s.page.Trail, To: math.MaxInt64, Limit: 100})
		s.records = append(s.records, s.page.Records...)
	}
	return err
}
