package planner

import (
	"slices"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
)

// The roles in a ShardStatus that the planner acts on.
const (
	leader  = "leader"
	joining = "joining"
	retired = "retired"
)

// stopped reports whether a replica has failed, and has not been able to open its log since.
func stopped(s *apiv1.ShardStatus) bool { return s.GetRole() == joining && s.GetRefusing() != "" }

// The log moves its own replicas: the plan names the nodes wanted, and lists
// the others as leaving until the log's leader says that it has dropped them.
func (r *round) advanceShards() {
	leaders := r.leaders()
	for i := range r.next.Shards {
		s, l := &r.next.Shards[i], leaders[i]
		if l == nil {
			continue
		}
		inUse := slices.Concat(l.GetVoters(), l.GetLearners())
		if allVote(*s, l) {
			s.Leaving = without(s.Leaving, without(s.Leaving, inUse...)...)
		}
		r.listStrays(s, inUse)
		r.relieveLeader(s, l)
	}
	r.eachReplica(func(i int, status *apiv1.ShardStatus) {
		if leaders[i] == nil {
			r.listStrays(&r.next.Shards[i], union(status.GetWaitingFor(), status.GetVoters()))
		}
	})
}

// listStrays lists replicas that the log needs and the plan has forgotten, as
// after a return to an old plan.
func (r *round) listStrays(s *plan.Shard, needed []string) {
	for _, name := range without(needed, s.Nodes...) {
		if r.byName[name] != nil {
			s.Leaving = union(s.Leaving, []string{name})
		}
	}
}

// relieveLeader takes the lead from a node that is about to stop.
func (r *round) relieveLeader(s *plan.Shard, l *apiv1.ShardStatus) {
	if !r.stopping(s.Nodes[0]) {
		return
	}
	for _, n := range r.resolve(s.Nodes) {
		if n.open && slices.Contains(l.GetVoters(), n.Name) {
			s.Nodes = union([]string{n.Name}, s.Nodes)
			return
		}
	}
}

func (r *round) assignShard(i int, nodes []string) {
	s := &r.next.Shards[i]
	if s.Nodes == nil {
		s.Founders = nodes
	}
	s.Nodes, s.Leaving = nodes, without(union(s.Leaving, s.Nodes), nodes...)
}

// shardGroups describes the shards to the balancer. A shard changes one replica
// at a time, and none while it has no leader.
func (r *round) shardGroups() []*group {
	groups := make([]*group, len(r.next.Shards))
	for i, l := range r.leaders() {
		s := r.next.Shards[i]
		g := r.newGroup(s.Nodes, nil)
		g.weight = 1
		g.cost = logsCost / float64(min(len(groups), len(r.nodes)))
		atRest := len(s.Leaving) == 0 && allVote(s, l)
		g.idle = atRest && g.allOpen()
		lost := slices.ContainsFunc(g.sources, (*node).lost)
		if l != nil && (atRest || lost) {
			g.repairs = 1
		}
		g.underWay = l != nil && !allVote(s, l) && g.allHeard()
		g.keepSuccessor()
		groups[i] = g
	}
	return groups
}

// keepSuccessor puts first the replica that took over from a dead leader which is about to be replaced.
// The replacement would otherwise inherit the lead, at the cost of a second handover, and while it is still full of ranges.
func (g *group) keepSuccessor() {
	if g.unborn() || !g.slots[0].evicted || !g.slots[0].Down {
		return
	}
	if successor := slices.IndexFunc(g.slots, func(n *node) bool { return n.open && trusted(n) }); successor > 0 {
		put(g.slots, 0, g.slots[successor])
	}
}

// leaders returns each shard as its leader sees it, or nil. Of two that claim
// to lead, the one that has closed the later time is the newer.
func (r *round) leaders() []*apiv1.ShardStatus {
	leaders := make([]*apiv1.ShardStatus, len(r.next.Shards))
	r.eachReplica(func(i int, s *apiv1.ShardStatus) {
		if s.GetRole() == leader && (leaders[i] == nil || s.GetClosedMs() > leaders[i].GetClosedMs()) {
			leaders[i] = s
		}
	})
	return leaders
}

func (r *round) eachReplica(visit func(shard int, status *apiv1.ShardStatus)) {
	for _, n := range r.nodes {
		if n.report == nil {
			continue
		}
		for _, s := range n.report.Shards {
			if i := int(s.GetShard()); i < len(r.next.Shards) {
				visit(i, s)
			}
		}
	}
}

func allVote(s plan.Shard, l *apiv1.ShardStatus) bool {
	return len(without(s.Nodes, l.GetVoters()...)) == 0
}
