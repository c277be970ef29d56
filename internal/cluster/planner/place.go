package planner

import (
	"slices"

	"github.com/twinsurge/twinsurge/internal/cluster/plan"
)

// place starts the moves that are due, one kind of duty after another, with
// those that the later ones depend on first.
//
// No rule gives nodes roles. A log replica or a coordinator counts as load on
// its node. Among three nodes that is a fraction of each one's share, so logs
// and ranges sit together; among hundreds it is more than a share, and those
// nodes get no ranges.
func (r *round) place() {
	shards, ranges := r.shardGroups(), r.rangeGroups()
	r.openWindow(slices.Concat(shards, ranges))
	size := r.logReplicas()
	for _, g := range shards {
		g.resize(size)
	}
	r.balance(tier{groups: shards, copies: true, to: plan.MaxLogReplicas, swapTo: plan.MaxLogReplicas, spareFirst: true, farApart: true,
		overhead: func(n *node, _ float64) float64 {
			if n.Coordinator && len(r.nodes) >= LargeRegion {
				return 1
			}
			return 0
		}})
	for _, g := range shards {
		g.slots = slices.DeleteFunc(g.slots, func(n *node) bool { return n == nil }) // no node could take a new replica yet
	}

	// Logs' leaders wait for other moves, since a node that is taking in copies leads
	// slowly. But one that has just been found slow gives up the lead at once.
	leaders := tier{groups: shards, to: 1, swapTo: plan.MaxLogReplicas,
		overhead: func(n *node, _ float64) float64 { return leadsPerReplica * (1 - n.Speed()) }}
	if r.current.Version == 0 || r.rerated {
		r.balance(leaders)
	}
	r.placeRanges(ranges, shards, r.duties(shards, leaderSlack))
	if !r.current.Moving() && !anyChanged(shards) && !anyChanged(ranges) {
		r.balance(leaders)
	}

	eachChanged(shards, r.assignShard)
	eachChanged(ranges, r.aim)
}

// placeRanges shares out the ranges among nodes that have other duties. The bulky
// go first, as if there were no others, which then make room.
func (r *round) placeRanges(ranges, logs []*group, duties []float64) {
	bulky, events := r.bulky(ranges), eventWeight(ranges)
	others := func(n *node, _ float64) float64 { return duties[n.index]*events + n.streamWeight() }
	r.balance(tier{groups: bulky, copies: true, to: replicas, swapTo: plan.Copies, overhead: others})
	r.balance(tier{groups: ranges, logs: logs, fixed: bulky, copies: true, to: replicas, swapTo: plan.Copies, overhead: others})
	r.balance(tier{groups: ranges, logs: logs, copies: true, from: replicas, to: plan.Copies, swapTo: plan.Copies, light: true,
		overhead: func(n *node, total float64) float64 { return duties[n.index] * total }})
	if r.current.Version == 0 && len(r.nodes) == plan.Copies { // where a takeover is largest
		alternatePublishers(ranges)
	}
	r.balance(tier{groups: ranges, logs: logs, to: 1, swapTo: replicas, light: true})
}

// alternatePublishers has two nodes that share many ranges each publish half of them. Otherwise all of a node's standbys
// are on one other node, which alone would replay the log for the passive ones, and then count twice as much as before.
func alternatePublishers(ranges []*group) {
	const few = 4
	published := map[[replicas]*node]int{}
	for _, g := range ranges {
		if published[[replicas]*node(g.slots)]-published[[...]*node{g.slots[1], g.slots[0]}] >= few {
			put(g.slots, 0, g.slots[1])
		}
		published[[replicas]*node(g.slots)]++
	}
}

func anyChanged(groups []*group) bool {
	return slices.ContainsFunc(groups, func(g *group) bool { return g.changed })
}

func eachChanged(groups []*group, assign func(i int, names []string)) {
	for i, g := range groups {
		if g.changed {
			names := make([]string, len(g.slots))
			for slot, n := range g.slots {
				names[slot] = n.Name
			}
			assign(i, names)
		}
	}
}

// A group is the places of one shard or range.
type group struct {
	slots      []*node // as they will be once its move, if any, is done
	sources    []*node // the nodes that may have its data; none in a first plan
	leaseLog   int     // of a range
	weight     float64
	reads      float64 // the part of weight that is reads
	cost       float64 // the share of the window that moving it takes
	underWay   bool    // it is being copied. A move that waits for a silent node isn't, and so blocks no other
	repairs    int     // evicted nodes that may still be replaced in this round
	idle       bool    // healthy and at rest, so it may be moved merely for balance
	endangered bool    // its data is on one running node alone, and would stay so
	changed    bool
}

func (r *round) newGroup(listed, goal []string) *group {
	g := &group{sources: r.resolve(listed)}
	if goal == nil {
		goal = listed
	}
	if g.slots = r.resolve(goal); g.unborn() {
		g.slots = make([]*node, plan.Copies)
		return g
	}
	running := 0
	for _, n := range g.slots {
		if !n.Down {
			running++
		}
	}
	g.endangered = running < 2
	return g
}

// resize takes a log one replica closer to that many, if it can spare the effort. A new slot is empty.
func (g *group) resize(size int) {
	switch {
	case g.unborn():
		g.slots = make([]*node, size)
	case len(g.slots) < size && g.idle:
		g.slots, g.idle = append(g.slots, nil), false
	case len(g.slots) > size && g.repairs > 0:
		drop := slices.IndexFunc(g.slots, func(n *node) bool { return n.evicted || n.Down })
		if drop < 0 {
			drop = len(g.slots) - 1
		}
		g.slots, g.changed, g.idle, g.repairs = slices.Delete(g.slots, drop, drop+1), true, false, 0
	}
}

// between returns the slots from one up to another, as far as the group has them.
func (g *group) between(from, to int) []*node {
	return g.slots[min(from, len(g.slots)):min(to, len(g.slots))]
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

func (g *group) slotOf(n *node) int { return slices.Index(g.slots, n) }

func (g *group) allOpen() bool {
	return !slices.ContainsFunc(g.slots, func(n *node) bool { return n == nil || !n.open })
}

func (g *group) allHeard() bool {
	return !slices.ContainsFunc(g.slots, func(n *node) bool { return n == nil || n.report == nil })
}

// put gives n a slot. If n is in another already, the two trade places.
func put(slots []*node, slot int, n *node) {
	if other := slices.Index(slots, n); other >= 0 {
		slots[other] = slots[slot]
	}
	slots[slot] = n
}
