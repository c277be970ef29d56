package operator

import (
	"context"
	"slices"

	"connectrpc.com/connect"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// Init orders the founding of the named cluster, as soon as both regions answer. The region may be either.
func (r Region) Init(ctx context.Context, cluster string, progress Progress) error {
	return Poll(ctx, progress, func() (string, error) {
		_, err := ask(ctx, r, initSoon, &apiv1.InitClusterRequest{Cluster: cluster})
		if Passing(err) {
			return err.Error(), nil
		}
		return "", err
	})
}

// initSoon makes one try, which expires by that node's own clock. A late copy could find the nodes on empty directories again.
func initSoon(n node, ctx context.Context, r *connect.Request[apiv1.InitClusterRequest]) (*connect.Response[apiv1.InitClusterResponse], error) {
	status, err := n.GetStatus(ctx, connect.NewRequest(&apiv1.GetStatusRequest{}))
	if err != nil {
		return nil, err
	}
	request := &apiv1.InitClusterRequest{Cluster: r.Msg.Cluster}
	if status.Header().Get(apiv1.ClusterHeader) != "" { // or else the node has yet to be upgraded
		request.ExpiresMs = status.Msg.NowMs + timing.TryLasts(ctx).Milliseconds()
	}
	return n.InitCluster(ctx, connect.NewRequest(request))
}

// AlreadyFounded reports whether Init was refused because a node has data.
func AlreadyFounded(err error) bool { return connect.CodeOf(err) == connect.CodeAborted }

// AwaitPaired returns once the region's logs have paired with the twin's, and the region serves.
func (r Region) AwaitPaired(ctx context.Context, progress Progress) error {
	return Poll(ctx, progress, func() (string, error) {
		status, err := r.Status(ctx)
		switch {
		case err != nil:
			return setback(err)
		case len(status.Shards) == 0 || slices.ContainsFunc(status.Shards, func(s *apiv1.ShardStatus) bool { return s.Pairing != "paired" }):
			return "the logs of the two regions are pairing", nil
		case status.Verdict == Unavailable:
			return "the ranges are starting", nil
		}
		return "", nil
	})
}
