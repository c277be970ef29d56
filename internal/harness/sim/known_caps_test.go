//go:build !race

package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/sim/audit"
	"github.com/twinsurge/twinsurge/internal/timing"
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

// Its holder has just started, and so knows no rule but the one that waits. Streams were given the surge.
func TestACapBringsDownAPriceThatHasNoRuleToGoBy(t *testing.T) {
	showBug(t, "PRICE-17", "not the drop", calmRegions(7, 32), func(r *run, east, _ *region) {
		r.prices = audit.NewPrices(1000) // it would take a drop to a cap for a step that is too large
		cells, release := east.holdStill()
		defer release()
		cell, _, mend := east.withARangeDown(cells)
		defer mend()
		r.crowd(east, cell, event.RideRequest)
		r.pass(12 * time.Second)
		east.acknowledge(policyOrder(1, &apiv1.Rule{Smoothing: new(0.5)}))
		for _, name := range east.plan.Ranges[east.rangeOf(cell)].Replicas {
			east.find(name).Kill()
			east.find(name).start()
		}
		r.pass(10 * time.Second)
		began := r.Now()
		east.acknowledge(capOrder(1.5))
		r.pass(timing.Fresh)
		if made := east.published(cell, began); len(made) != 1 || made[0].Value != 15 || made[0].Cap != 0xff {
			r.fail(fmt.Errorf("streams got %+v, and not the drop to the cap", made))
		}
	})
}
