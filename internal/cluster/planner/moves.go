package planner

import (
	"fmt"
	"slices"
	"strings"

	"github.com/twinsurge/twinsurge/internal/cluster/plan"
)

// Moves describes the moves in progress.
func Moves(p *plan.Plan) []string {
	list := func(names []string) string { return strings.Join(names, ", ") }
	var moves []string
	for _, m := range p.Members {
		if m.Draining {
			moves = append(moves, fmt.Sprintf("%s is draining", m.Name))
		}
	}
	if p.Adding > 0 {
		moves = append(moves, fmt.Sprintf("adding log shards: %d of %d take events", p.OpenShards(), len(p.Shards)))
	}
	for i, s := range p.Shards {
		if len(s.Leaving) > 0 {
			moves = append(moves, fmt.Sprintf("shard %d: leaving %s, for %s", i, list(s.Leaving), list(s.Nodes)))
		}
	}
	for i, g := range p.Ranges {
		if g.Goal == nil {
			continue
		}
		move := fmt.Sprintf("range %d: to be served by %s and kept by %s", i, list(g.Goal[:replicas]), list(g.Goal[replicas:]))
		if outgoing := without(slices.Concat(g.Replicas, g.Keepers), g.Goal...); len(outgoing) > 0 {
			move += ", leaving " + list(outgoing)
		}
		moves = append(moves, move)
	}
	return moves
}
