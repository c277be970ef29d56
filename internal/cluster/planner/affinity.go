package planner

import (
	"slices"

	"github.com/twinsurge/twinsurge/internal/cluster/plan"
)

// affinityFrom is the size of region from which two logs' voters and a third node can all differ.
const affinityFrom = 2*plan.Copies + 1

// affinity keeps a node's ranges in few lease logs, and in its own if it is a voter. Every round of a node's
// price reads probes each such log, and every tick renews a lease there. It only chooses among the nodes that
// have room for a range, and causes no move. The zero value relates nothing.
type affinity struct {
	logs  int
	slots int   // of a range, that count
	ties  []int // by node and log: its votes and its ranges
}

func (r *round) newAffinity(t tier) affinity {
	if len(t.logs) < 2 || len(r.nodes) < affinityFrom {
		return affinity{}
	}
	a := affinity{logs: len(t.logs), slots: t.to, ties: make([]int, len(r.nodes)*len(t.logs))}
	for log, voters := range t.logs {
		for _, n := range voters.slots {
			a.ties[n.index*a.logs+log]++
		}
	}
	for _, g := range t.groups {
		a.count(g, 1)
	}
	return a
}

// count adds a range to its nodes' ties, or with -1 takes it away.
func (a affinity) count(g *group, by int) {
	for _, n := range g.between(0, a.slots) {
		if n != nil {
			a.ties[n.index*a.logs+g.leaseLog] += by
		}
	}
}

// relatedTaker is taker among the nodes that deal with a range's lease log already, and have room for the range.
func (b *balancer) relatedTaker(g *group, slot, risk int, fit func(*node) bool) *node {
	a := b.affinity
	if a.ties == nil {
		return nil
	}
	return b.taker(g, slot, risk, func(n *node) bool {
		return a.ties[n.index*a.logs+g.leaseLog] > 0 && b.load[n.index]+g.weight/b.cores(n)/2 <= b.mean && fit(n)
	})
}

// levelWithinLog makes one move from the heaviest node that deals with a range's lease log to a related taker, and reports whether
// there was one. So a node that has taken one range of a log is filled from that log, before the next donor can offer another's.
func (b *balancer) levelWithinLog(moved *group) bool {
	a := b.affinity
	if a.ties == nil {
		return false
	}
	for _, donor := range slices.Backward(b.lightest) {
		if a.ties[donor.index*a.logs+moved.leaseLog] == 0 || b.load[donor.index] <= b.mean {
			continue
		}
		if g, n := b.bestMoveTo(donor, b.relatedTaker); g != nil {
			return b.move(g, g.slotOf(donor), n)
		}
	}
	return false
}
