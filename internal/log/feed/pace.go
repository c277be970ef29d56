package feed

import (
	"cmp"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const (
	// messagesPerBeat is the most that pulls and their answers may cost one node.
	messagesPerBeat = 70
	// In a region under load they may cost only loadedPerBeat, as far as that keeps the pace within loadedPace.
	loadedPerBeat, loadedPace = 20, 4
	// From this many members the same holds however idle they are, as pulls are then much of what the region costs.
	alwaysLoadedFrom = 100
)

// hedgeAfter returns how long a lane's pull goes unanswered before it also goes to the next replica.
// A replay waits the longest from the start. Each of its pulls sifts seconds of the log, and when a domain is lost all
// the survivors replay at once. Their answers are then slow for want of CPU, and a hedge would double the work.
func (f *Follower) hedgeAfter(laneIndex, tries int) time.Duration {
	const mostSteps = 4
	step := 250 * time.Millisecond
	if f.plan.UnderLoad {
		step = 400 * time.Millisecond
	}
	if laneIndex == 1 {
		return mostSteps * step
	}
	return time.Duration(min(tries, mostSteps)) * step
}

// OrdinaryLag returns how much lag is no sign of an overload. In a large region some replica is always slow for
// a moment, and its readers need a round to notice and one to ask another (journal/runs/scaling.md).
func OrdinaryLag(p *plan.Plan) event.Millis {
	if len(p.Members) < alwaysLoadedFrom {
		return 0
	}
	return detour(loadedPace)
}

func detour(pace int) event.Millis {
	return event.Millis(2 * time.Duration(pace-1) * timing.Poll / time.Millisecond)
}

// StragglerLag is OrdinaryLag for Lag.Worst. Of a dozen machines one is always saving a checkpoint or kept waiting
// by its host. In a region so small that one node's lag is Lag.Broad, that lag is the first sign of an overload.
func StragglerLag(p *plan.Plan) event.Millis {
	if len(p.Members) <= broadPart {
		return 0
	}
	return max(detour(min(paceOf(p), loadedPace)), OrdinaryLag(p), timing.Lagging)
}

// Round returns the time from one round of a node's pulls to the next.
func Round(p *plan.Plan) time.Duration { return time.Duration(paceOf(p)) * timing.Poll }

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
	logsPerNode := max(1+(plan.Copies*len(p.Shards)-1)/max(len(p.Members), 1), mostLeaving(p))
	messages := logsPerNode*max(len(readers)-plan.Copies, 0) + 2*min(len(p.Shards), len(readers))
	pace := 1 + messages/messagesPerBeat
	if p.UnderLoad || len(p.Members) >= alwaysLoadedFrom {
		return max(pace, min(1+messages/loadedPerBeat, loadedPace))
	}
	return pace
}

// mostLeaving returns the most logs that one node has yet to hand over. While a
// small region grows large, its few founders feed all the new readers.
func mostLeaving(p *plan.Plan) (most int) {
	logs := map[string]int{}
	for _, s := range p.Shards {
		for _, node := range s.Leaving {
			logs[node]++
			most = max(most, logs[node])
		}
	}
	return most
}

// rankReplicas returns the order in which a node asks a shard's replicas: its
// own, which costs no network, then the followers, spread evenly unless one is
// much the faster, then the leader, which has other work.
func rankReplicas(p *plan.Plan, s event.Shard, self string, pace int) []string {
	wanted := p.Shards[s].Nodes
	if len(wanted) == 0 {
		return p.LogNodes(s)
	}
	leader, followers := wanted[0], wanted[1:]
	crowded := 2*len(p.Members) > pace*messagesPerBeat
	// spared replicas should feed nobody, not even their own node.
	spared := func(node string) bool {
		return len(p.Members) >= plan.RolesApartFrom && (node == leader || !crowded && p.Outpaced(s, node))
	}
	const own, usual, lastResort, slow, down = 0, 1, 2, 3, 4
	rank := func(node string) int {
		switch member, _ := p.Member(node); {
		case node == self && !spared(node):
			return own
		case node != self && member.Down:
			return down
		case node != self && member.Slow != "":
			return slow
		case !crowded && spared(node):
			return lastResort
		}
		return usual
	}
	nodes := spread(self, leader, followers, crowded)
	slices.SortStableFunc(nodes, func(a, b string) int { return rank(a) - rank(b) })
	return append(nodes, p.Shards[s].Leaving...) // one that is leaving won't hear when its log stops growing
}

// spread puts the followers in an order that is the reader's own, and then the leader. In a
// crowded region one follower has no room for all the readers, so half of them ask the leader second.
func spread(reader, leader string, followers []string, crowded bool) []string {
	draw := func(node string) uint64 { return xxhash.Sum64String(reader+node) >> 32 }
	nodes := slices.SortedStableFunc(slices.Values(followers), func(a, b string) int { return cmp.Compare(draw(a), draw(b)) })
	if crowded && draw(leader)%2 == 0 {
		return slices.Insert(nodes, min(len(nodes), 1), leader)
	}
	return append(nodes, leader)
}
