package coordinator

import (
	"slices"
	"testing"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	pb "github.com/twinsurge/twinsurge/internal/cluster/clusterpb"
	"github.com/twinsurge/twinsurge/internal/timing"
)

func TestEveryNodeKnowsWhileALogIsDormant(t *testing.T) {
	r := runningRegion(t, 4)
	knows := func(n *testNode) bool { return n.Dormant() != nil }
	r.await("the first word", func() bool { return !slices.ContainsFunc(r.nodes, knows) })
	r.distort.Store(new(func(s *apiv1.ShardStatus) {
		if s.Shard == 0 && s.Role == "leader" {
			s.Dormant = apiv1.DormantRefused
		}
	}))
	r.await("every node to know", func() bool { return !slices.ContainsFunc(r.nodes, func(n *testNode) bool { return !knows(n) }) })
	r.distort.Store(nil)
	r.await("every node to forget", func() bool { return !slices.ContainsFunc(r.nodes, knows) })
}

func TestANodeThatHasJustStartedWaitsAWhileForThePlannersWord(t *testing.T) {
	c := &Coordinator{started: time.Now()}
	if c.Dormant() == nil {
		t.Error("it is ready before any word")
	}
	if c.started = c.started.Add(-timing.Gone); c.Dormant() != nil {
		t.Error("it needs a planner to be ready")
	}
}

func TestALogWithoutALeaderIsNotTakenForAwake(t *testing.T) {
	current := runningRegion(t, 3).nodes[0].local.latest().plan
	var s census
	hear := func(role, dormant string) *string {
		report := &pb.Report{}
		for shard := range uint32(current.OpenShards()) {
			report.Shards = append(report.Shards, &apiv1.ShardStatus{Shard: shard, Role: role, Dormant: dormant})
		}
		s.entries = map[string]censusEntry{"a": {SyncRequest: &pb.SyncRequest{Report: report}}}
		s.noteDormancy(current)
		return s.whyDormant()
	}
	if hear("follower", "") != nil {
		t.Error("a planner that has heard no leader gives its word")
	}
	if hear("leader", apiv1.DormantRefused); *hear("follower", "") == "" {
		t.Error("an election ended the dormancy")
	}
	if why := *hear("leader", ""); why != "" {
		t.Error(why)
	}
}
