package planner

import (
	"slices"

	"github.com/twinsurge/twinsurge/internal/cluster/plan"
)

// What a node's duties cost, as fitted on one-core machines (journal/placement.md).
// Where that is wrong for a machine, its rating makes up for it.
const (
	// At this many members, a coordinator has twice a node's share of the ranges to do.
	fullTimeCoordinator = 160
	// The planner's node has this many times as much.
	plannerCost = 3

	// A log's replicas, against a follower that feeds half of the ranges.
	leaderCost, feedingAllCost, feedingNoneCost = 1.1, 1.25, 0.6
	// A leader is left this much more room, since nobody can stand in for it when it is short.
	leaderSlack = 0.25
	// A replica of a log costs about this many times what leading it adds.
	leadsPerReplica = 4

	// A node with no duties still has this share of the mean node's work.
	idleWork = 0.25
	// No range is bulky that has less than this many times the mean weight.
	bulkyWeight = 3
)

// logShare is what a region's logs cost, against all its range replicas: half as much
// among a few nodes, and far more among many, where every event is packed again and sent on.
func logShare(nodes int) float64 { return min(max(float64(nodes-6)/4, 0.5), 2.5) }

// duties returns, by node, what its logs and its coordinating cost, against all range replicas.
// A log's leader counts for slack more than it costs. So does a follower on a slow machine, whose rating
// is rough: it would else be handed ranges until it was nearly as busy as before it was relieved.
func (r *round) duties(shards []*group, slack float64) []float64 {
	duties := make([]float64, len(r.nodes))
	for _, g := range shards {
		for slot, cost := range r.replicaCosts(g, leaderCost+slack) {
			if slot > 0 && g.slots[slot].Speed() < 1 {
				cost += slack
			}
			duties[g.slots[slot].index] += cost * logShare(len(r.nodes)) / float64(len(shards)*len(g.slots))
		}
	}
	coordinating := 2 / float64(max(len(r.nodes), fullTimeCoordinator))
	for _, n := range r.nodes {
		if n.Name == r.cfg.Self {
			duties[n.index] += plannerCost * coordinating
		} else if n.Coordinator {
			duties[n.index] += coordinating
		}
	}
	return duties
}

func (r *round) replicaCosts(shard *group, leader float64) []float64 {
	switch a, b := shard.slots[1].Member, shard.slots[2].Member; {
	case len(r.nodes) < plan.RolesApartFrom:
		return slices.Repeat([]float64{1}, len(shard.slots))
	case len(shard.slots) > plan.Copies: // no follower is ever left with all the ranges
		return append([]float64{leader}, slices.Repeat([]float64{1}, len(shard.slots)-1)...)
	case a.Outpaces(b):
		return []float64{leader, feedingAllCost, feedingNoneCost}
	case b.Outpaces(a):
		return []float64{leader, feedingNoneCost, feedingAllCost}
	}
	return []float64{leader, 1, 1}
}

// work returns what each node has to do, against all range replicas.
func (r *round) work() []float64 {
	ranges := r.rangeGroups()
	work, all := r.duties(r.shardGroups(), 0), eventWeight(ranges)
	for _, g := range ranges {
		for _, n := range g.slots[:replicas] {
			work[n.index] += (g.weight - g.reads) / all
		}
		work[g.slots[0].index] += g.reads / all
	}
	for i, n := range r.nodes {
		work[i] += n.streamWeight()/all + idleWork*(1+logShare(len(r.nodes)))/float64(len(r.nodes))
	}
	return work
}

// bulky returns the ranges that are much of a node's share by themselves.
func (r *round) bulky(ranges []*group) []*group {
	all := totalWeight(ranges)
	least := max(all/float64(2*len(r.nodes)), bulkyWeight*all/float64(replicas*len(ranges)))
	return slices.DeleteFunc(slices.Clone(ranges), func(g *group) bool { return g.weight < least })
}

// eventWeight is totalWeight without the reads, which add nothing to what logs cost.
func eventWeight(ranges []*group) (all float64) {
	for _, g := range ranges {
		all += replicas * (g.weight - g.reads)
	}
	return all
}

// totalWeight is that of all the ranges' replicas.
func totalWeight(ranges []*group) (all float64) {
	for _, g := range ranges {
		all += replicas * g.weight
	}
	return all
}
