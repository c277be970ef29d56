//go:build !race

package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
)

// Two of log shard 0's three nodes are slow. The cell's holder and the log that keeps its lease are right.
func TestSlowClocksAtOneLogCostASurgeOnlyItsFreshness(t *testing.T) {
	showBug(t, "PRICE-16", "was refused", func(s *shape) { calmRegions(6, 12)(s); s.cluster.Shards, s.wildClocks = 2, true }, func(r *run, east, _ *region) {
		cells, release := east.holdStill()
		defer release()
		slow := slices.DeleteFunc(slices.Clone(east.plan.LogNodes(0)), func(name string) bool { return slices.Contains(east.plan.LogNodes(1), name) })[:2]
		cell := cells[slices.IndexFunc(cells, func(c event.Cell) bool {
			return east.rangeOf(c).LeaseShard(2) == 1 && !slices.Contains(slow, east.holderOf(c).Name)
		})]
		r.crowd(east, cell, event.RideRequest)
		r.pass(15 * time.Second)
		for _, name := range slow {
			east.find(name).ClockError -= 2 * time.Second
			defer func() { east.find(name).ClockError += 2 * time.Second }()
		}
		r.pass(10 * time.Second)
		if _, given := east.priceNow(cell); !given {
			r.fail(errors.New("the surge was refused"))
		}
	})
}
