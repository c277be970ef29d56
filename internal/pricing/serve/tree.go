package serve

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/policy/register"
)

// fanIn is how many relays ask one hub, or the caps' log itself.
const fanIn = 4

// RelaysOf returns the nodes that read the caps for a node, the nearest first. It is empty if the node reads their log itself.
//
// A log's first follower reads for the holders of that log's leases, who probe it anyway. Those followers are the leaves
// of a heap, whose inner nodes, the hubs, are the logs' second followers. So no node has both jobs while there are nodes enough.
//
// Only the founding logs keep leases, so those added since have no part in the tree.
func RelaysOf(whole *plan.Plan, founding int, node string) (upstream []string) {
	p := new(*whole)
	p.Shards = p.Shards[:founding]
	heap := relayHeap(p)
	at := slices.Index(heap, node)
	if at < 0 {
		home, far := homeLog(p, node)
		followers := fitVoters(p, home)
		if !far || len(followers) == 0 || followers[0] == node {
			return nil
		}
		upstream = append(upstream, followers[0])
		at = slices.Index(heap, followers[0])
	}
	for at >= fanIn {
		at = at/fanIn - 1
		upstream = append(upstream, heap[at])
	}
	return upstream
}

// relayHeap lists the hubs and then the leaves. The first fanIn read the caps' log, whose own voters are left out.
func relayHeap(p *plan.Plan) []string {
	taken := map[string]bool{}
	for _, node := range p.Shards[register.Shard].Nodes {
		taken[node] = true
	}
	column := func(i int) (nodes []string) {
		for s := range event.Shard(len(p.Shards)) {
			if voters := fitVoters(p, s); i < len(voters) && !taken[voters[i]] {
				taken[voters[i]] = true
				nodes = append(nodes, voters[i])
			}
		}
		return nodes
	}
	leaves := column(0)
	hubs := column(1)
	needed := max(len(leaves)-2, 0) / (fanIn - 1) // each hub takes one place and makes fanIn
	return slices.Concat(hubs[:min(needed, len(hubs))], leaves)
}

// fitVoters returns those of a log that are neither down nor slow, with the preferred leader last.
func fitVoters(p *plan.Plan, s event.Shard) []string {
	nodes := p.Shards[s].Nodes
	leader := min(len(nodes), 1)
	return slices.DeleteFunc(slices.Concat(nodes[leader:], nodes[:leader]), func(node string) bool {
		m, _ := p.Member(node)
		return m.Down || m.Slow != ""
	})
}

// homeLog returns the log in which a node is to hold the most leases, or else to stand by for the most.
// A large region's nodes without ranges are spread over the logs.
// far is false if the node deals with the caps' log anyway.
func homeLog(p *plan.Plan, node string) (home event.Shard, far bool) {
	weights := make([]int, len(p.Shards))
	for id, r := range p.Ranges {
		switch s := event.Range(id).LeaseShard(len(p.Shards)); slices.Index(r.Replicas, node) {
		case -1:
		case 0:
			weights[s] += len(p.Ranges) + 1
		default:
			weights[s]++
		}
	}
	home = event.Shard(slices.Index(weights, slices.Max(weights)))
	if weights[home] == 0 && len(p.Members) >= plan.RolesApartFrom {
		home = event.Shard(xxhash.Sum64String(node) % uint64(len(weights)))
	}
	near := home == register.Shard || weights[register.Shard] > len(p.Ranges) || slices.Contains(p.Shards[register.Shard].Nodes, node)
	return home, !near
}
