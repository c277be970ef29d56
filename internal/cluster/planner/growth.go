package planner

import (
	"slices"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
)

// addShards places the logs that the region should have and its plan lacks, and notes which of them
// have come to take events. The logs see to the rest: see log/recovery/growth.go.
func (r *round) addShards() {
	p := r.next
	leaders := r.leaders()
	counted := int(leaders[0].GetCountedShards())
	for ; p.Adding > 0; p.Adding-- {
		if next := leaders[p.OpenShards()]; next.GetAdding() || next == nil && (p.OpenShards() >= counted || r.mayStillBeAdding(p.OpenShards())) {
			break
		}
	}
	if last := leaders[p.OpenShards()-1]; last.GetAdding() && last.GetPairing() == "paired" { // it was taken to be open while it had no leader
		p.Adding++
	}
	if counted != 0 { // a restore takes back the logs that were added after its backup
		p.Adding = max(p.Adding, len(p.Shards)-counted)
	}
	enough := len(r.open) >= r.logReplicas()
	// The rebuild of a twin that has more logs waits for these, so two nodes found them and keep a seat for a third.
	awaited := leaders[0].GetPairing() == "twin_lost" && 2*len(r.open) > plan.Copies && len(r.nodes) >= plan.Copies
	if !r.wouldFindAnyLog() || !enough && !awaited {
		return
	}
	for i := p.OpenShards(); i < len(p.Shards); i++ {
		if leaders[i] == nil && enough {
			r.replaceFounders(i)
		}
	}
	for wanted := r.wantedShards(); len(p.Shards) < wanted; p.Adding++ {
		begun, empty := r.holders(len(p.Shards))
		nodes := slices.Concat(begun, empty)
		if !enough {
			nodes = union(nodes, []string{r.open[0].Name})
		}
		p.Shards = append(p.Shards, r.placeOn(nodes))
		r.window.ordered = true
	}
}

// mayStillBeAdding reports whether a counted log that has no leader is about to have one that may take no events yet.
// A log that has lost its majority is taken to be open, so that status and operators' orders don't pass over it.
func (r *round) mayStillBeAdding(shard int) bool {
	electing := 0
	r.eachReplica(func(i int, s *apiv1.ShardStatus) {
		if i == shard && s.GetAdding() && s.GetRole() != joining && len(s.GetWaitingFor()) == 0 && !s.GetLostEntries() {
			electing++
		}
	})
	return r.listening() || 2*electing > len(r.next.Shards[shard].Nodes)
}

// wouldFindAnyLog reports whether some replica of every log has reported. The plan may be an
// old one, and a log that it lacks must not be founded a second time beside the first.
func (r *round) wouldFindAnyLog() bool {
	silent := 0
	for _, n := range r.nodes {
		if n.report == nil || n.report.Version == 0 { // a node looks for its logs once it has a plan
			silent++
		}
	}
	return !r.listening() && silent < plan.Copies
}

func (r *round) wantedShards() (wanted int) {
	for _, n := range r.nodes {
		if n.report == nil {
			continue
		}
		for _, s := range n.report.Shards {
			wanted = max(wanted, int(s.GetWantedShards()))
		}
	}
	return min(wanted, event.MaxShards)
}

// holders returns the members that are known to vote in a log, and those that only have a replica which has yet to begin.
func (r *round) holders(shard int) (begun, empty []string) {
	for _, n := range r.nodes {
		if n.report == nil {
			continue
		}
		i := slices.IndexFunc(n.report.Shards, func(s *apiv1.ShardStatus) bool { return int(s.GetShard()) == shard })
		if i >= 0 {
			begun = union(begun, n.report.Shards[i].GetVoters())
			empty = append(empty, n.Name)
		}
	}
	begun = slices.DeleteFunc(begun, func(name string) bool { return r.byName[name] == nil })
	return begun, without(empty, begun...)
}

// placeOn returns a placement on the first of those nodes, and on others if they are too few. Given none, it leaves the choice to place.
func (r *round) placeOn(nodes []string) plan.Shard {
	if len(nodes) == 0 {
		return plan.Shard{}
	}
	for others := slices.Concat(r.open, r.nodes); len(nodes) < plan.Copies; others = others[1:] {
		nodes = union(nodes, []string{others[0].Name})
	}
	chosen := slices.Clip(nodes[:plan.Copies])
	return plan.Shard{Nodes: chosen, Founders: chosen, Leaving: without(nodes, chosen...)}
}

// replaceFounders is for a log that can't begin, since that takes all its founders and one is lost.
func (r *round) replaceFounders(shard int) {
	founders := r.next.Shards[shard].Founders
	kept := slices.DeleteFunc(slices.Clone(founders), func(name string) bool { return r.byName[name] == nil || r.byName[name].lost() })
	if begun, _ := r.holders(shard); len(begun) == 0 && len(kept) < len(founders) {
		r.next.Shards[shard] = r.placeOn(kept)
	}
}
