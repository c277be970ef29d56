package operator

import (
	"context"
	"fmt"
	"slices"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
)

// watchFor outlasts the interval at which nodes report their logs.
const watchFor = 2500 * time.Millisecond

// ConfirmStopped fails if log shards that status shows as waiting are running on
// other nodes. A node on an old disk may know only of nodes that are gone, and
// can't tell that from being the last. So the twin is asked whether it still hears
// those logs, and for the region's nodes; and any that status lacks are asked too.
// It reports whether the twin answered.
func (c Cluster) ConfirmStopped(ctx context.Context, region event.Region, status *apiv1.Status, shards []uint32) (twinAnswered bool, _ error) {
	twin := c[region.Twin()]
	routes, err := ask(ctx, twin, node.GetRoutes, &apiv1.GetRoutesRequest{})
	if twinAnswered = err == nil; twinAnswered {
		c.learn(routes)
	}
	own := c[region]
	unlisted := own.at(own.URLs...)
	unlisted.URLs = slices.DeleteFunc(slices.Clone(unlisted.URLs), func(url string) bool {
		return slices.ContainsFunc(status.Nodes, func(n *apiv1.NodeStatus) bool { return n.Url == url })
	})
	witness := twin.seesAdvance(ctx, shards, (*apiv1.ShardStatus).GetTwinClosedMs)
	if witness == "" {
		witness = unlisted.seesAdvance(ctx, shards, (*apiv1.ShardStatus).GetClosedMs)
	}
	if witness != "" {
		return twinAnswered, fmt.Errorf("%s says that the log is waiting, but %s sees it running, so nothing was done; "+
			"if %[1]s came back on an old disk, start it with --join naming a present node", status.Node, witness)
	}
	return twinAnswered, nil
}

// ConfirmSilent fails if one of the named nodes answers. Each is asked directly,
// as one that is busy may be missing from status.
func (r Region) ConfirmSilent(ctx context.Context, status *apiv1.Status, names []string) error {
	for _, n := range status.Nodes {
		if !slices.Contains(names, n.Name) {
			continue
		}
		if _, err := ask(ctx, r.at(n.Url), node.GetRoutes, &apiv1.GetRoutesRequest{}); n.Up || err == nil {
			return fmt.Errorf("%s is up, so nothing was done; wait for the election, or stop that node first if its disk is beyond use", n.Name)
		}
	}
	return nil
}

// seesAdvance returns a node of r by whose account the time of one of the shards moves on, or "".
func (r Region) seesAdvance(ctx context.Context, shards []uint32, timeOf func(*apiv1.ShardStatus) int64) string {
	before, err := r.Status(ctx)
	if err != nil {
		return ""
	}
	select {
	case <-time.After(watchFor):
	case <-ctx.Done():
	}
	after, _ := r.Status(ctx)
	for _, was := range before.Shards {
		advanced := func(is *apiv1.ShardStatus) bool {
			return is.Shard == was.Shard && is.Role == "leader" && timeOf(is) > timeOf(was)
		}
		if slices.Contains(shards, was.Shard) && slices.ContainsFunc(after.GetShards(), advanced) {
			return after.Node
		}
	}
	return ""
}
