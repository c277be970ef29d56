package planner

import (
	"slices"
	"testing"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
)

func TestAMoveKeepsTheLastReplicaThatHasReadLostEntries(t *testing.T) {
	for _, c := range []struct {
		strayed map[string]int64
		log     *apiv1.ShardStatus
		kept    bool
	}{
		{nil, &apiv1.ShardStatus{Role: leader}, false},
		{map[string]int64{"d": 5}, &apiv1.ShardStatus{Role: leader}, true},
		{map[string]int64{"b": 5, "d": 5}, &apiv1.ShardStatus{Role: leader}, true},
		{nil, &apiv1.ShardStatus{Role: leader, Dormant: apiv1.DormantSettling}, true},
		{nil, &apiv1.ShardStatus{Role: leader, LackingPrices: []string{"east"}}, true},
		{nil, &apiv1.ShardStatus{Role: leader, Forgetful: []string{"east"}}, true},
		{nil, &apiv1.ShardStatus{Role: leader, Forgetful: []string{"west"}, LackingPrices: []string{"west"}}, false},
	} {
		pl := New(Config{Shards: 1, Ranges: 1}, 0)
		for _, name := range []string{"a", "b", "c", "d"} {
			held := &apiv1.RangeCopy{State: serving, CheckpointMs: 1, StrayedMs: c.strayed[name]}
			pl.Observe(Report{Member: plan.Member{Name: name}, Version: 1, Cores: 2, Shards: []*apiv1.ShardStatus{c.log}, Ranges: []*apiv1.RangeCopy{held}}, 0)
		}
		p, _ := pl.Next(nil, 0)
		p.Ranges[0] = plan.Range{Replicas: []string{"a", "b", "d"}, Keepers: []string{"c"}, Goal: []string{"a", "b", "c"}}
		r := pl.newRound(p, 0)
		r.finishMove(0)
		if got := r.next.Ranges[0].Replicas; slices.Contains(got, "d") != c.kept {
			t.Errorf("with %v strayed, the replicas are %v", c.strayed, got)
		}
	}
}

func TestAMoveThatWaitsForItsLogLetsARemovedDeadNodeGo(t *testing.T) {
	goal := []string{"a", "b", "c"}
	for _, moving := range []plan.Range{
		{Replicas: []string{"a", "b", "d", "dead"}, Keepers: []string{"c"}, Goal: goal},
		{Replicas: []string{"a", "b", "d"}, Keepers: []string{"dead", "c"}, Goal: goal},
	} {
		pl := New(Config{Shards: 1, Ranges: 1}, 0)
		for _, name := range []string{"a", "b", "c", "d"} {
			pl.Observe(Report{Member: plan.Member{Name: name}, Version: 1, Cores: 2, Ranges: []*apiv1.RangeCopy{{State: serving, CheckpointMs: 1}},
				Shards: []*apiv1.ShardStatus{{Role: leader, Dormant: apiv1.DormantTwin}}}, 0)
		}
		p, _ := pl.Next(nil, 0)
		p.Members = append(p.Members, plan.Member{Name: "dead", Down: true, Draining: true})
		p.Ranges[0] = moving
		r := pl.newRound(p, 0)
		r.finishMove(0)
		if got := r.next.Ranges[0]; !slices.Equal(slices.Concat(got.Replicas, got.Keepers), []string{"a", "b", "d", "c"}) {
			t.Errorf("%v became %v", moving, got)
		}
	}
}
