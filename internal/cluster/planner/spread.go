package planner

import (
	"cmp"
	"slices"

	"github.com/twinsurge/twinsurge/internal/cluster/plan"
)

// One log without a majority holds back every watermark, and a range without a replica
// has no prices. So a group's nodes should not fail together. Those of one failure domain
// do, and so may neighbours by name, which were often racked or started together.

const (
	// From neighboursFrom members, one in runShare of them in a row are neighbours, and at least two.
	neighboursFrom, runShare = 12, 50

	// With three replicas, a random 2% of the nodes holds a majority of a given log once in
	// 900 draws, so a region may have only this many logs if that is to be once in 100.
	maxThreefoldLogs = 9
	// From this many members there is a node for each of five replicas of the most logs that a
	// region can have. It goes back to three at fewer, so that one node more or less moves nothing.
	fivefoldFrom, fivefoldDownTo = 400, 350
)

// logReplicas returns how many each log should have.
func (r *round) logReplicas() int {
	staying := len(slices.DeleteFunc(slices.Clone(r.nodes), func(n *node) bool { return n.evicted }))
	from := fivefoldFrom
	switch {
	case r.cfg.LogReplicas != 0:
		from = r.cfg.LogReplicas
	case len(r.next.Shards) <= maxThreefoldLogs:
		return plan.Copies
	case slices.ContainsFunc(r.current.Shards, func(s plan.Shard) bool { return len(s.Nodes) == plan.MaxLogReplicas }):
		from = fivefoldDownTo
	}
	if staying < from {
		return plan.Copies
	}
	return cmp.Or(r.cfg.LogReplicas, plan.MaxLogReplicas)
}

// rankByNumber gives each node its place in the order in which n9 comes before n10.
func (r *round) rankByNumber() {
	byLength := func(a, b *node) int { return cmp.Compare(len(a.Name), len(b.Name)) }
	for i, n := range slices.SortedStableFunc(slices.Values(r.nodes), byLength) {
		n.numbered = i
	}
}

// distance is how far apart two nodes are in name order, whether or not digits are read as numbers.
func distance(a, b *node) int {
	return min(max(a.index-b.index, b.index-a.index), max(a.numbered-b.numbered, b.numbered-a.numbered))
}

// run returns how many nodes in a row are neighbours.
func (r *round) run() int {
	if len(r.nodes) < neighboursFrom {
		return 1
	}
	return max(2, (len(r.nodes)+runShare-1)/runShare)
}

// risk scores a group by its pairs of nodes that may fail together; the lower the better.
// Pairs in one domain weigh most, then those of them that both hold this tier's duty, and
// then the same two counts of neighbours. A node that names no domain is one by itself.
func (b *balancer) risk(slots []*node) (risk int) {
	const pairs = plan.MaxLogReplicas*(plan.MaxLogReplicas-1)/2 + 1 // more than a group has
	for i, n := range slots {
		for j, m := range slots[:i] {
			if n == nil || m == nil {
				continue
			}
			weight := pairs
			if b.from <= j && i < b.to {
				weight++
			}
			if n.Domain != "" && n.Domain == m.Domain {
				risk += weight * pairs * pairs
			}
			if distance(n, m) < b.run {
				risk += weight
			}
		}
	}
	return risk
}

// riskWith is the risk that a group would have with n in a slot.
func (b *balancer) riskWith(g *group, slot int, n *node) int {
	var room [plan.MaxLogReplicas]*node
	slots := append(room[:0], g.slots...)
	put(slots, slot, n)
	return b.risk(slots)
}

// apart returns how far n is from the nearest of a group's other nodes, up to an even spacing
// over the region. Preferring the very farthest would leave only neighbours for the last groups.
func (b *balancer) apart(g *group, slot int, n *node) int {
	least := b.spacing(g)
	for i, m := range g.slots {
		if m != nil && i != slot {
			least = min(least, distance(n, m))
		}
	}
	return least
}

func (b *balancer) spacing(g *group) int {
	if !b.farApart || b.run == 1 {
		return 0
	}
	return len(b.load) / len(g.slots)
}
