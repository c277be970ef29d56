package sim

import (
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/harness/sim/world"
)

// A plan is only a wish, so no plan may cost more than time. These faults stand
// for whatever can happen to etcd.

func stopCoordinator(g *region, _ time.Duration) func() {
	g.outages++
	return func() { g.outages, g.seat = g.outages-1, nil }
}

func restoreOldPlan(g *region, _ time.Duration) func() {
	if g.plan == nil {
		return nil
	}
	old := world.Pick(g.run.World, g.plans...).Successor()
	old.Version = g.plan.Version + 1
	g.adopt(old)
	return done
}

// scramblePlan puts everything anywhere, and forgets where it was.
func scramblePlan(g *region, _ time.Duration) func() {
	if g.plan == nil {
		return nil
	}
	next := g.plan.Successor()
	anywhere := func() (names []string) {
		for _, i := range g.run.Rand.Perm(len(next.Members))[:plan.Copies] {
			names = append(names, next.Members[i].Name)
		}
		return names
	}
	for i := range next.Shards {
		next.Shards[i].Nodes, next.Shards[i].Leaving = anywhere(), nil
	}
	for i := range next.Ranges {
		names := anywhere()
		next.Ranges[i] = plan.Range{Replicas: slices.Clip(names[:2]), Keepers: names[2:]}
	}
	g.adopt(next)
	return done
}
