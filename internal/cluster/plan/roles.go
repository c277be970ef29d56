package plan

import (
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
)

// Which of a log's replicas leads and which feed the ranges follows from the planner's order and its
// marks on the members. The planner counts its costs by the same rules, and nodes have none of their own.

// From RolesApartFrom members, a log's leader feeds no ranges, and nor does a follower
// that the other outpaces. Either would have to unpack the whole log, even for its own node's.
const RolesApartFrom = 8

// Outpaces reports whether m is so much faster than a log's other follower that it
// should feed all the ranges. The other then only votes, and nobody waits for it.
func (m *Member) Outpaces(other *Member) bool { return other.Speed() < 0.7*m.Speed() }

// Outpaced reports whether another follower of a log outpaces that node.
func (p *Plan) Outpaced(s event.Shard, node string) bool {
	m, _ := p.Member(node)
	return slices.ContainsFunc(p.Shards[s].Nodes[1:], func(name string) bool {
		other, _ := p.Member(name)
		return other.Outpaces(&m)
	})
}

func (p *Plan) slow(node string) bool {
	m, _ := p.Member(node)
	return m.Slow != ""
}

// Relieved reports whether a node is on probation, and another of its group that is less slow can take its place.
// One that is about to stop is down in the plan, and hands its duties even to a slow node.
func (p *Plan) Relieved(node string, group []string) bool {
	self, _ := p.Member(node)
	return self.Slow != "" && slices.ContainsFunc(group, func(name string) bool {
		m, _ := p.Member(name)
		return !m.Down && (m.Slow == "" || self.Ailing() && !m.Ailing())
	})
}

// YieldsLease is Relieved for a range's lease. Only the publisher and the standby
// count, since a move can't end while the replica that it is to drop holds the lease.
func (p *Plan) YieldsLease(node string, r event.Range) bool {
	replicas := p.Ranges[r].Replicas
	return p.Relieved(node, replicas[:min(len(replicas), 2)])
}

// GivesUpLease reports whether a node is down, as one is that is about to stop, and the range's preferred publisher is not.
func (p *Plan) GivesUpLease(node string, r event.Range) bool {
	replicas := p.Ranges[r].Replicas
	return p.down(node) && len(replicas) > 0 && !p.down(replicas[0])
}

func (p *Plan) down(node string) bool {
	m, _ := p.Member(node)
	return m.Down
}

// Succession returns a log's placement with its Nodes in the order in which they should lead, which puts last
// those that are warming or on probation. It also names those that are down or on probation, which should not lead at all.
func (p *Plan) Succession(s event.Shard) (wish Shard, unfit []string) {
	var ready, later, last []string
	for _, node := range p.Shards[s].Nodes {
		m, _ := p.Member(node)
		relieved := p.Relieved(node, p.Shards[s].Nodes)
		switch {
		case relieved && m.Ailing(), m.Down && slices.ContainsFunc(p.Shards[s].Nodes, p.slow):
			last = append(last, node)
		case relieved, m.Warming:
			later = append(later, node)
		default:
			ready = append(ready, node)
		}
		if m.Down || relieved {
			unfit = append(unfit, node)
		}
	}
	wish = p.Shards[s]
	wish.Nodes = slices.Concat(ready, later, last)
	return wish, unfit
}
