package feed

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
)

const (
	// messagesPerBeat is the most that pulls and their answers may cost one node.
	messagesPerBeat = 70
	// From this many nodes a leader's ranges read from a follower. It would
	// otherwise unpack its whole log for the sake of a small share.
	sparedLeaderFrom = 8
)

// paceOf returns the beats from one round of pulls to the next. Every node with
// ranges pulls from every shard, so a large region pays for its size in
// freshness, and no node in messages (journal/fan-out.md).
//
// In a round a log's follower answers half of the readers that have no replica of
// their own, and a reader asks every shard. One node may read, and follow several logs.
func paceOf(p *plan.Plan) int {
	readers := make(map[string]bool, len(p.Members))
	for _, r := range p.Ranges {
		for _, node := range r.Replicas {
			readers[node] = true
		}
	}
	logsPerNode := 1 + (plan.Copies*len(p.Shards)-1)/max(len(p.Members), 1)
	messages := logsPerNode*max(len(readers)-plan.Copies, 0) + 2*min(len(p.Shards), len(readers))
	return 1 + messages/messagesPerBeat
}

// rankReplicas returns the order in which a node asks a shard's replicas: its
// own, which costs no network, then the followers, spread evenly, then the
// leader, which has other work. Where pulls are paced, one follower has no room
// for all the readers of the other, so half of them ask the leader second.
func rankReplicas(p *plan.Plan, s event.Shard, self string, pace int) []string {
	wanted := p.Shards[s].Nodes
	if len(wanted) == 0 {
		return p.LogNodes(s)
	}
	draw := func(node string) uint64 { return xxhash.Sum64String(self+node) >> 32 }
	nodes := slices.SortedStableFunc(slices.Values(wanted[1:]), func(a, b string) int { return cmp.Compare(draw(a), draw(b)) })
	leaderAt := len(nodes)
	if pace > 1 && draw(wanted[0])%2 == 0 {
		leaderAt = min(leaderAt, 1)
	}
	nodes = slices.Insert(nodes, leaderAt, wanted[0])
	distance := func(node string) int {
		switch member, _ := p.Member(node); {
		case node == self && (self != wanted[0] || len(p.Members) < sparedLeaderFrom):
			return 0
		case member.Down:
			return 2
		}
		return 1
	}
	slices.SortStableFunc(nodes, func(a, b string) int { return distance(a) - distance(b) })
	return append(nodes, p.Shards[s].Leaving...) // one that is leaving won't hear when its log stops growing
}
