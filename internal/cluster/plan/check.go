package plan

import (
	"errors"
	"fmt"
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
)

// Check reports whether a plan from a disk or a peer is one that can be
// followed: of the right size, with enough distinct members in every list. It may have more shards than the founding.
func (p *Plan) Check(shards, ranges int) error {
	if p.Adding < 0 || p.OpenShards() < shards || len(p.Shards) > event.MaxShards || len(p.Ranges) != ranges {
		return fmt.Errorf("plan has %d shards and %d ranges, not %d and %d", len(p.Shards), len(p.Ranges), shards, ranges)
	}
	members := make(map[string]bool, len(p.Members))
	for i, m := range p.Members {
		if m.Name == "" || i > 0 && p.Members[i-1].Name >= m.Name {
			return errors.New("plan's members are not in order of name")
		}
		members[m.Name] = true
	}
	distinctMembers := func(names []string) bool {
		for i, name := range names {
			if !members[name] || slices.Contains(names[:i], name) {
				return false
			}
		}
		return true
	}
	for i, s := range p.Shards {
		if len(s.Nodes) < Copies || len(s.Nodes) > MaxLogReplicas || !distinctMembers(slices.Concat(s.Nodes, s.Leaving)) {
			return fmt.Errorf("plan misplaces shard %d: %+v", i, s)
		}
	}
	for i, r := range p.Ranges {
		holders := slices.Concat(r.Replicas, r.Keepers)
		atRest := r.Goal == nil && len(holders) == Copies
		moving := len(r.Goal) == Copies && len(holders) >= Copies && distinctMembers(r.Goal)
		if len(r.Replicas) == 0 || !distinctMembers(holders) || !atRest && !moving {
			return fmt.Errorf("plan misplaces range %d: %+v", i, r)
		}
	}
	return nil
}
