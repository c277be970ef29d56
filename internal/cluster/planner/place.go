package planner

import (
	"slices"

	"github.com/twinsurge/twinsurge/internal/cluster/plan"
)

const (
	// At this many members, coordinating is a node's whole share of the work.
	fullTimeCoordinator = 80
	// A source can feed this many times the copies that a target can take in.
	sourceFanOut = 4
)

// logShare is what a region's logs cost, against all its range replicas: half as
// much among a few nodes, and as much among many, where nearly every event is
// packed again and sent on.
func logShare(nodes int) float64 { return min(max(float64(nodes)/16, 0.5), 1) }

// place starts the moves that are due, one kind of duty after another, with
// those that the later ones depend on first.
//
// No rule gives nodes roles. A log replica or a coordinator counts as load on
// its node. Among three nodes that is a fraction of each one's share, so logs
// and ranges sit together; among hundreds it is more than a share, and those
// nodes get no ranges.
func (r *round) place() {
	coordinating := func(n *node, total float64) float64 {
		if !n.Coordinator {
			return 0
		}
		return 2 * total / float64(max(len(r.nodes), fullTimeCoordinator))
	}
	logBudget := make(budget, len(r.nodes))
	shards := r.shardGroups(logBudget)
	r.balance(tier{groups: shards, budget: logBudget, to: plan.Copies, swapTo: plan.Copies, spareFirst: true,
		overhead: func(n *node, _ float64) float64 {
			if n.Coordinator && len(r.nodes) >= largeRegion {
				return 1
			}
			return 0
		}})

	logs := make([]float64, len(r.nodes))
	for _, g := range shards {
		for _, n := range g.slots {
			logs[n.index] += logShare(len(r.nodes)) / float64(len(shards)*plan.Copies)
		}
	}
	duties := func(n *node, total float64) float64 { return logs[n.index]*total + coordinating(n, total) }
	rangeBudget := make(budget, len(r.nodes))
	ranges := r.rangeGroups(rangeBudget)
	r.balance(tier{groups: ranges, budget: rangeBudget, to: replicas, swapTo: plan.Copies, overhead: duties})
	r.balance(tier{groups: ranges, budget: rangeBudget, from: replicas, to: plan.Copies, swapTo: plan.Copies, overhead: duties})
	r.balance(tier{groups: ranges, to: 1, swapTo: replicas})
	// Logs' leaders come last, and wait for the rest: a node that is taking in copies leads slowly.
	if r.current.Version == 0 || !moving(r.current) && !anyChanged(shards) && !anyChanged(ranges) {
		r.balance(tier{groups: shards, to: 1, swapTo: plan.Copies})
	}

	eachChanged(shards, r.assignShard)
	eachChanged(ranges, r.aim)
}

func anyChanged(groups []*group) bool {
	return slices.ContainsFunc(groups, func(g *group) bool { return g.changed })
}

func eachChanged(groups []*group, assign func(i int, names []string)) {
	for i, g := range groups {
		if g.changed {
			assign(i, []string{g.slots[0].Name, g.slots[1].Name, g.slots[2].Name})
		}
	}
}

// A group is the three places of one shard or range.
type group struct {
	slots   [plan.Copies]*node // as they will be once its move, if any, is done
	sources []*node            // the nodes that may have its data; none in a first plan
	weight  float64
	cost    float64 // the share of a node's budget that copying it takes
	repairs int     // evicted nodes that may still be replaced in this round
	idle    bool    // healthy and at rest, so it may be moved merely for balance
	changed bool
}

func (r *round) newGroup(listed, goal []string) *group {
	g := &group{sources: r.resolve(listed)}
	if goal == nil {
		goal = listed
	}
	for slot := range min(len(goal), plan.Copies) {
		g.slots[slot] = r.byName[goal[slot]]
	}
	return g
}

func (r *round) resolve(names []string) []*node {
	nodes := make([]*node, len(names))
	for i, name := range names {
		nodes[i] = r.byName[name]
	}
	return nodes
}

// unborn reports whether the group has no data yet, so that placing it is free.
func (g *group) unborn() bool { return len(g.sources) == 0 }

func (g *group) slotOf(n *node) int { return slices.Index(g.slots[:], n) }

func (g *group) allOpen() bool {
	return !slices.ContainsFunc(g.slots[:], func(n *node) bool { return n == nil || !n.open })
}

func (g *group) allHeard() bool {
	return !slices.ContainsFunc(g.slots[:], func(n *node) bool { return n == nil || n.report == nil })
}

// with returns the slots as they would be with n in one of them. If n is in
// another already, the two trade places.
func (g *group) with(slot int, n *node) [plan.Copies]*node {
	slots := g.slots
	if other := g.slotOf(n); other >= 0 {
		slots[other] = slots[slot]
	}
	slots[slot] = n
	return slots
}

// A budget is the share of each node's capacity for copying that is in use, by
// index. A move that waits for a silent node uses none, and so blocks no other.
type budget []float64

func (b budget) charge(g *group, targets ...*node) {
	if g.unborn() {
		return
	}
	for _, n := range targets {
		b[n.index] += g.cost
	}
	for _, n := range g.sources {
		b[n.index] += g.cost / sourceFanOut
	}
}

func (b budget) allows(nodes ...*node) bool {
	return !slices.ContainsFunc(nodes, func(n *node) bool { return b[n.index] >= 1 })
}
