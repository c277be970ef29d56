package coordinator

import (
	"slices"
	"testing"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
)

func TestEveryNodeKnowsWhileALogIsDormant(t *testing.T) {
	r := runningRegion(t, 4)
	knows := func(n *testNode) bool { return n.Dormant() != nil }
	r.distort.Store(new(func(s *apiv1.ShardStatus) {
		if s.Shard == 0 && s.Role == "leader" {
			s.Dormant = apiv1.DormantRefused
		}
	}))
	r.await("every node to know", func() bool { return !slices.ContainsFunc(r.nodes, func(n *testNode) bool { return !knows(n) }) })
	r.distort.Store(nil)
	r.await("every node to forget", func() bool { return !slices.ContainsFunc(r.nodes, knows) })
}
