package cli

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinsurge/twinsurge/internal/operator"
)

const takeBackRisk = `This sends the events in the nodes' files log/*/*.astray to the running logs, also those that are
older than --max-age, or from before a rebuild or a restore. The logs drop those that they have
counted, so the command can be repeated. An event stays in its file if they can't tell.

Totals and past windows will rise, and events that a restore has taken out will count again.
The prices and caps in those files are not taken, and events that a log had trimmed are not in them.
`

func newTakeBackCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "take-back NODE...",
		Short:   "Count the events in logs that nodes have set aside",
		Long:    takeBackRisk,
		Example: "  twinsurge region take-back west-1 west-2 --addr https://west-1.example.com:7600",
		Args:    cobra.MinimumNArgs(1),
	}
	in := regionFlag(cmd, "region", "the nodes' region, if their names don't settle it")
	consent := consentFlag(cmd)
	return operate(cmd, time.Hour, func(ctx context.Context, cluster operator.Cluster, nodes []string) error {
		var keepers []operator.Keeper
		for _, name := range nodes {
			region, err := in.orRegionOf(ctx, cluster, name)
			if err != nil {
				return err
			}
			keepers = append(keepers, operator.Keeper{Region: cluster[region], Name: name})
		}
		if err := consent(ctx, takeBackRisk); err != nil {
			return err
		}
		keeping, err := operator.TakeBack(ctx, keepers, progressTo(cmd))
		if err != nil {
			return err
		}
		if keeping != nil {
			return fmt.Errorf("the logs have taken what they can, but files on %s are damaged, or have events that might count twice; 'twinsurge status' names them",
				strings.Join(keeping, ", "))
		}
		return confirmed(cmd, nil, "The logs have every event in the files that are set aside on %s.\n"+
			"Those lack what their log had trimmed, so after a restore, have senders resend what they sent since the backup.", strings.Join(nodes, ", "))
	})
}
