package cli

import (
	"context"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinsurge/twinsurge/internal/operator"
)

func newNodeRemoveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "remove NODE",
		Short: "Drain a node of a running cluster, and wait until nothing depends on it",
		Long: `Moves a node's ranges, log replicas and etcd membership to the others, copying
first and switching after. The node may be dead already. A removal that would
leave too few replicas is refused.

To add a node, start it with --join and the address of any node of its region.`,
		Example: "  twinsurge node remove east-4 --addr https://east-1.example.com:7600",
		Args:    cobra.ExactArgs(1),
	}
	in := regionFlag(cmd, "region", "the node's region, if its name doesn't settle it")
	return operate(cmd, time.Hour, func(ctx context.Context, cluster operator.Cluster, args []string) error {
		region, err := in.orRegionOf(ctx, cluster, args[0])
		if err != nil {
			return err
		}
		nodes, fate := cluster[region], "and its data can then be deleted"
		status, _ := nodes.Status(ctx)
		if files := operator.SetAsideOn(status, args[0]); files != nil {
			fate = "but keep " + strings.Join(files, " and ") + ", which may have the only copy of some events"
		}
		return confirmed(cmd, nodes.RemoveNode(ctx, args[0], progressTo(cmd)), "%s is drained. Its process exits by itself, %s.", args[0], fate)
	})
}
