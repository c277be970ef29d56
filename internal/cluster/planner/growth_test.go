package planner

import (
	"testing"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
)

// Log 0 has counted log 1, whose replicas say that it takes no events yet. Clients are given the tag of the open logs.
func TestAHalfAddedLogIsOpenOnlyWhileItLacksAMajority(t *testing.T) {
	w := newRegion(t, 3, 1, 4)
	w.run(10 * time.Second)
	p := w.plan.Successor()
	p.Shards = append(p.Shards, p.Shards[0])
	p.Adding = 1
	for _, step := range []struct {
		roles []string
		open  int
	}{
		{[]string{leader, "follower", "follower"}, 1},
		{[]string{joining, "follower", "follower"}, 1},
		{[]string{joining, joining, "follower"}, 2},
		{[]string{"follower", "follower", leader}, 1},
	} {
		for i, role := range step.roles {
			report := w.report(w.machines[name(i+1)])
			for _, first := range report.Shards {
				first.CountedShards = 2
			}
			report.Shards = append(report.Shards, &apiv1.ShardStatus{Shard: 1, Role: role, Voters: p.Shards[1].Nodes, Pairing: "paired", Adding: true})
			w.planner.Observe(report, w.now)
		}
		if p, _ = w.planner.Next(p, w.now); p.OpenShards() != step.open {
			t.Errorf("with the roles %q, %d logs are open", step.roles, p.OpenShards())
		}
	}
}
