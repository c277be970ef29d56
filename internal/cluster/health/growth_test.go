package health

import (
	"testing"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	pb "github.com/twinsurge/twinsurge/internal/cluster/clusterpb"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
)

// duringRebuild assesses a region whose first log is being refilled, beside an added one. Its range is served.
func duringRebuild(added *apiv1.ShardStatus) *apiv1.Status {
	nodes := []string{"a"}
	p := &plan.Plan{Members: []plan.Member{{Name: "a"}}, Shards: []plan.Shard{{Nodes: nodes}, {Nodes: nodes}}, Ranges: []plan.Range{{Replicas: nodes}}, Adding: 1}
	added.Shard, added.Role, added.Added = 1, "leader", true
	report := &pb.Report{Shards: []*apiv1.ShardStatus{{Role: "leader", Pairing: "rebuilding"}, added}, Ranges: []*apiv1.RangeCopy{{State: "serving"}}}
	return Assess(Facts{Plan: p, Reports: map[string]*pb.Report{"a": report}})
}

func TestAnAddedLogThatWasLeftOutOfARebuildStartsOverToo(t *testing.T) {
	for _, refilled := range []bool{false, true} {
		if got := duringRebuild(&apiv1.ShardStatus{Pairing: "paired", Refilled: refilled}); got.NeedsRebuild == refilled {
			t.Errorf("with refilled %v, the problems are %v", refilled, got.Problems)
		}
	}
}

func TestALogThatWaitsForItsTurnToPairIsLeftOut(t *testing.T) {
	if got := duringRebuild(&apiv1.ShardStatus{Pairing: "both_empty", Adding: true, LaterHistoryOn: []string{"a"}}); len(got.Shards) != 1 {
		t.Errorf("the logs are %v", got.Shards)
	}
}

func TestALogThatAwaitsItsFirstCommitTimeKeepsNoNodeFromBeingReady(t *testing.T) {
	follower := &apiv1.ShardStatus{Shard: 1, Role: "follower", Leader: "a", Pairing: "paired"}
	for adding := range 2 {
		p := &plan.Plan{Shards: make([]plan.Shard, 2), Adding: adding}
		if err := Unready(follower, p, 1_800_000_000_000); (err == nil) != (adding == 1) {
			t.Errorf("with %d logs being added: %v", adding, err)
		}
	}
}
