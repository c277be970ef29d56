package cli

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/operator"
)

const giveUpRisk = `This has %[1]s stop keeping its logs for %[2]s, which it has taken over, so that they don't fill its disks.
When %[2]s returns, it hands over the events that it had not passed on, and must then be rebuilt.
If %[2]s is only cut off and goes on taking events, some of those may also need 'twinsurge region take-back'.

Until then, whatever %[1]s has taken since is only in its own checkpoints.
Never give up both regions: neither could then get the other's events.
`

// checkDead fails if a region answers.
func checkDead(ctx context.Context, cluster operator.Cluster, dead event.Region) error {
	if status, err := cluster[dead].Status(ctx); err == nil {
		if slices.ContainsFunc(status.Shards, (*apiv1.ShardStatus).GetTwinGivenUp) {
			return fmt.Errorf("%s is running, and has given up %s; giving up both would lose events. Mend the link, and run 'twinsurge region rebuild %[2]s'", dead, dead.Twin())
		}
		return fmt.Errorf("%s is not dead: its node %s answered just now. Mend the link, or stop its nodes first", dead, status.Node)
	}
	return nil
}

func newGiveUpCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:       "give-up REGION",
		Short:     "Free the disk that the survivor keeps for a dead region",
		Long:      fmt.Sprintf(giveUpRisk, "the survivor", "its twin"),
		Example:   "  twinsurge region give-up west --addr https://east-1.example.com:7600",
		Args:      cobra.ExactArgs(1),
		ValidArgs: regionNames,
	}
	after := cmd.Flags().Uint32("after", 0, "the `term` that the last takeover printed; needed if the survivor has been down")
	witnessStopped := witnessStoppedFlag(cmd)
	consent := consentFlag(cmd)
	return operate(cmd, 5*time.Minute, func(ctx context.Context, cluster operator.Cluster, args []string) error {
		dead, err := event.ParseRegion(args[0])
		if err != nil {
			return err
		}
		survivor := dead.Twin()
		taker := cluster[survivor]
		seen, err := taker.Status(ctx)
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(seen.Shards, (*apiv1.ShardStatus).GetKeepsTwinZones) {
			return fmt.Errorf("%s has not been taken over; if it is dead, run 'twinsurge region takeover --by %s' first", dead, survivor)
		}
		if err := checkDead(ctx, cluster, dead); err != nil {
			return err
		}
		if err := consent(ctx, fmt.Sprintf(giveUpRisk, survivor, dead)); err != nil {
			return err
		}
		request := &apiv1.TakeOverRequest{GiveUp: true, WitnessStopped: *witnessStopped, Guard: seen.Guard}
		if cmd.Flags().Changed("after") {
			request.AfterTerm = after
		}
		term, err := taker.TakeOver(ctx, request, progressTo(cmd))
		return confirmed(cmd, err, "%s prices every zone under term %d, and keeps no log for %s. When that is back: twinsurge region rebuild %[3]s", survivor, term, dead)
	})
}
