package health

import (
	"fmt"
	"slices"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// A healthy region is one that can lose any node, so these checks go by each node's own
// word for what it holds. One that doesn't answer is left to checkNodes.

// checkReplicas doesn't trust the leader's list of voters, which names a replica's earlier life until the next one votes.
func (a *assessment) checkReplicas() {
	var idle []string
	var because string
	short, named := a.shardsWhere(func(s *apiv1.ShardStatus) bool {
		if !led(s) {
			return false
		}
		nodes := a.Plan.LogNodes(event.Shard(s.Shard))
		lacking := slices.DeleteFunc(slices.Clone(nodes), func(name string) bool { return a.Reports[name] == nil || a.votes(name, s) })
		if wanted := len(a.Plan.Shards[s.Shard].Nodes); len(s.Voters) >= wanted && len(nodes)-len(lacking) >= wanted {
			return false
		}
		for _, name := range lacking {
			if r := a.replicaOn(name, s.Shard); r.GetRole() == "joining" && r.Refusing != "" {
				because = fmt.Sprintf("; %s has stopped its own: %s", name, r.Refusing)
			}
		}
		idle = append(idle, lacking...)
		return true
	})
	if short == nil {
		return
	}
	what := named + ": not all the replicas vote"
	if idle != nil {
		what += fmt.Sprintf(" (%s)%s", list(slices.Compact(slices.Sorted(slices.Values(idle)))), because)
	}
	a.add(degraded, what, "a replica that has restarted votes again once it has caught up; if this lasts, look at its disk and its log")
}

func (a *assessment) replicaOn(node string, shard uint32) *apiv1.ShardStatus {
	for _, s := range a.Reports[node].GetShards() {
		if s.Shard == shard {
			return s
		}
	}
	return nil
}

// votes reports whether a node's replica is a voter that keeps up with its leader.
func (a *assessment) votes(node string, leader *apiv1.ShardStatus) bool {
	s := a.replicaOn(node, leader.Shard)
	return s != nil && s.Role != "joining" && leader.ClosedMs-s.ClosedMs <= int64(timing.Replaying)
}

// checkSaved counts checkpoints. A copy that is lost or damaged reports none.
func (a *assessment) checkSaved() {
	trimmed, _ := a.shardsWhere(func(s *apiv1.ShardStatus) bool { return s.TrimmedMs > 0 })
	if trimmed == nil && a.Now.Sub(a.Plan.Founded()).Abs() < timing.Restart {
		return // a new region is making its first, and its logs still hold everything
	}
	var short []uint32
	var lacking []string
	for _, r := range a.status.Ranges {
		var saved []string
		for _, c := range r.Copies {
			if c.CheckpointMs != 0 {
				saved = append(saved, c.Node)
			}
		}
		without := slices.DeleteFunc(a.Plan.Holders(event.Range(r.Range)), func(name string) bool { return a.Reports[name] == nil || slices.Contains(saved, name) })
		if len(saved) < plan.Copies && len(without) > 0 {
			short, lacking = append(short, r.Range), append(lacking, without...)
		}
	}
	if short != nil {
		a.add(degraded, fmt.Sprintf("%s: fewer than three disks have a checkpoint, as some are missing on %s", counted("range", short), list(slices.Compact(slices.Sorted(slices.Values(lacking))))),
			"a node that is new or has restarted soon has them; if this lasts, look at its disk and its log")
	}
}

// checkAilments finds the nodes that answer, and are of no use all the same.
func (a *assessment) checkAilments() {
	var hung, unheard []string
	for _, m := range a.Plan.Members {
		r := a.Reports[m.Name]
		if stall := time.Duration(r.GetNode().GetDiskStalledMs()) * time.Millisecond; stall > 0 {
			hung = append(hung, fmt.Sprintf("%s (%v)", m.Name, stall.Truncate(time.Second)))
		}
		if r != nil && m.Down {
			unheard = append(unheard, m.Name)
		}
	}
	if hung != nil {
		a.add(degraded, "a write to disk hangs on "+list(hung), "mend or replace that disk, and restart no other node meanwhile")
	}
	if unheard != nil && a.Planner != "" {
		a.add(degraded, "running, but down in the plan: "+list(unheard), "that passes once it has started or stopped; if it lasts, see whether it can reach the other nodes' --peer-listen")
	}
}
