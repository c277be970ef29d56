//go:build !race

package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// A cell's windows are made from every log.
func TestZonesGoHomeOnlyWhenEveryLogHasCaughtUp(t *testing.T) {
	scenario(t, 3, func(s *shape) { calmRegions(6, 2)(s); withWitness(s); s.cluster.Shards = 2 }, func(r *run, east, west *region) {
		cells, release := east.holdStill()
		defer release()
		cell := cells[slices.IndexFunc(cells, func(c event.Cell) bool { return r.shape.cluster.RangeOf(c).LeaseShard(2) == 0 })]
		r.awaitWitness()
		heal := isolate(east, 0)
		west.expectTakeover()
		r.pass(10 * time.Second)
		mend := east.stopLog(1)
		heal()
		for end := r.Elapsed() + 20*time.Second; r.Elapsed() < end; r.pass(stride) {
			for _, n := range east.nodes {
				if _, err := n.Prices.Multiplier(cell); err != nil {
					continue
				}
				if read, ok := r.readCell(n, cell, r.Now().Second()); ok && r.Now()-read.Watermarks[event.West] >= timing.Partial {
					r.fail(fmt.Errorf("the cell went home to %s, which lacks the last %d ms of the west's events", n.Name, r.Now()-read.Watermarks[event.West]))
				}
			}
		}
		mend()
		east.awaitPrice(cell)
	})
}

func TestNothingElseKeepsAZoneAway(t *testing.T) {
	for name, test := range map[string]struct {
		bend    func(*shape)
		logDown bool
	}{
		"a long lease":           {bend: func(s *shape) { s.cluster.Lease = 20 * time.Second }},
		"a slow link":            {bend: func(s *shape) { s.far = 900 * ms }},
		"a log down where it is": {bend: func(*shape) {}, logDown: true},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 1, func(s *shape) { calmRegions(6, 12)(s); s.cluster.Shards = 2; test.bend(s) }, func(r *run, east, west *region) {
				cells, release := east.holdStill()
				defer release()
				cell := cells[slices.IndexFunc(cells, func(c event.Cell) bool {
					return east.rangeOf(c).LeaseShard(2) == 0 && slices.Contains(east.plan.LogNodes(0), east.replicasOf(c)[0])
				})]
				if test.logDown {
					defer east.stopLog(1)()
					r.pass(10 * time.Second)
				}
				for range 10 {
					east.order(&shardpb.Order{What: &shardpb.Order_HandOver{HandOver: uint64(cell.Zone())}}, func(error) {})
					r.pass(2 * time.Second)
				}
				if _, given := west.priceNow(cell); !given {
					r.fail(errors.New("the zone has not moved"))
				}
			})
		})
	}
}

// stopLog kills a log's nodes, and keeps them down until mend.
func (g *region) stopLog(s event.Shard) (mend func()) {
	var holds []func()
	for _, name := range g.plan.LogNodes(s) {
		holds = append(holds, g.find(name).hold())
		g.find(name).Kill()
	}
	return func() {
		for _, release := range holds {
			release()
		}
	}
}
