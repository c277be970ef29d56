package cli

import (
	"context"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinsurge/twinsurge/internal/operator"
)

func newZoneCommand() *cobra.Command {
	return withSubcommands(&cobra.Command{Use: "zone", Short: "Choose which region prices an area"}, newZoneFindCommand(), newZoneMoveCommand())
}

func newZoneMoveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "move ZONE --to REGION",
		Short: "Hand a zone to the other region, live",
		Long: `Hands a zone (an H3 cell of resolution 3) to the other region. The old owner
durably stops pricing it before the new one starts, at a higher epoch and from
the same price. So it begins only once the new owner has caught up with the old
one's log. A crash or a cut then holds the handover up but doesn't undo it: the
zone may have no multiplier until the regions are in touch again.

ZONE is the zone, any cell or LAT,LNG in it, or a region's name for all the zones
that are at home there.`,
		Example: `  twinsurge zone move 832a10fffffffff --to west --dir /tmp/surge
  twinsurge zone move west --to west --dir /tmp/surge    # give back what a takeover took`,
		Args: cobra.ExactArgs(1),
	}
	to := regionFlag(cmd, "to", "the region that is to price it")
	cmd.MarkFlagRequired("to")
	return operate(cmd, 5*time.Minute, func(ctx context.Context, cluster operator.Cluster, args []string) error {
		zone, what := args[0], "every zone at home in "+args[0]
		if !slices.Contains(regionNames, zone) {
			resolution, err := cluster.Resolution(ctx)
			if err != nil {
				return err
			}
			cell, err := zoneOf(zone, resolution)
			if err != nil {
				return err
			}
			zone, what = cell.String(), "zone "+cell.String()
		}
		return confirmed(cmd, cluster.MoveZone(ctx, zone, to.region(), progressTo(cmd)), "%s prices %s.", to, what)
	})
}
