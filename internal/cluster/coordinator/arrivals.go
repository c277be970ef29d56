package coordinator

import (
	"context"
	"slices"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	pb "github.com/twinsurge/twinsurge/internal/cluster/clusterpb"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// leadersArrivals asks the logs' leaders for their counts of events, in a region too large to ask every node.
// The counts are too bulky to go with every report to the planner.
func (c *Coordinator) leadersArrivals(ctx context.Context, members []plan.Member, reports map[string]*pb.Report) []*pb.Arrivals {
	leaders := slices.DeleteFunc(slices.Clone(members), func(m plan.Member) bool {
		return !slices.ContainsFunc(reports[m.Name].GetShards(), func(s *apiv1.ShardStatus) bool { return s.Role == "leader" })
	})
	return slices.Concat(gather(ctx, leaders, func(ctx context.Context, m plan.Member) []*pb.Arrivals {
		reply, _ := call(ctx, timing.Silence, c.node(m.Name, m.PeerAddr).Inspect, &pb.InspectRequest{From: c.self})
		return reply.GetArrivals()
	}, nil)...)
}
