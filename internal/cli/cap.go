package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
)

func newCapCommand() *cobra.Command {
	return withSubcommands(&cobra.Command{Use: "cap", Short: "Hold multipliers down at once, or turn surge off"},
		newCapSetCommand(), newCapListCommand(), newCapLiftCommand())
}

func newCapSetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "set MAX",
		Short: "Set a cap",
		Long: `Holds multipliers at MAX or below, at once and without steps. 1.0 turns surge off.
Where caps overlap, the lowest wins. In a cut a cap binds only the zones of the
region that took it, so set it in each with --region.`,
		Example: `  twinsurge cap set 1.0 --reason "attack downtown" --dir /tmp/surge
  twinsurge cap set 1.5 --area 40.75,-73.99,5km --for 6h --reason storm --dir /tmp/surge`,
		Args: cobra.ExactArgs(1),
	}
	areas, product, asJSON := areaFlag(cmd), coveredProductFlag(cmd), jsonFlag(cmd)
	lasts := cmd.Flags().Duration("for", 0, "end it after this long; left out, it holds until it is lifted")
	reason := reasonFlag(cmd)
	connection := connectionFlags(cmd)
	return connection.withClient(cmd, func(ctx context.Context, c *client.Client, args []string) (err error) {
		request := &apiv1.SetCapRequest{Reason: string(*reason), Product: *product}
		if request.Max, err = strconv.ParseFloat(args[0], 64); err != nil {
			return errors.New("MAX must be a multiplier, such as 1.5")
		}
		if request.Areas, err = parseAreas(*areas, c.Resolution()); err != nil {
			return err
		}
		if cmd.Flags().Changed("for") {
			request.UntilMs = time.Now().Add(*lasts).UnixMilli()
		}
		set, err := c.SetCap(ctx, request)
		if err != nil {
			return err
		}
		defer connection.warnUnlessCrossed(cmd, change{set.SetIn, func(ctx context.Context, there *client.Client) bool {
			caps, _ := there.CapsByID(ctx, set.Id)
			return len(caps) > 0
		}})
		if *asJSON {
			return printJSON(cmd.OutOrStdout(), asInAPI{set})
		}
		return confirmed(cmd, nil, "Cap %s holds multipliers to %s (%s) until %s.", set.Id, rule.Show(set.Max), describeScope(set.Areas, set.Product), describeEnd(set))
	})
}

func newCapListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the caps in force", Args: cobra.NoArgs,
		Example: "  twinsurge cap list --all --dir /tmp/surge"}
	all, asJSON := cmd.Flags().Bool("all", false, "also those that have ended, and who lifted them"), jsonFlag(cmd)
	return withClient(cmd, func(ctx context.Context, c *client.Client, _ []string) error {
		list := c.Caps
		if *all {
			list = c.AllCaps
		}
		caps, err := list(ctx)
		if err != nil {
			return err
		} else if *asJSON {
			return printJSON(cmd.OutOrStdout(), asInAPI{&apiv1.ListCapsResponse{Caps: caps}})
		}
		t := newTable(cmd.OutOrStdout(), "ID", "MAX", "WHERE", "SET", "UNTIL", "REASON")
		for _, k := range caps {
			t.row(k.Id, rule.Show(k.Max), either(k.GetAbridged(), "(left out)", describeScope(k.Areas, k.Product)),
				describeAct(k.CommitMs, k.SetBy, k.SetIn), describeEnd(k), strconv.Quote(k.Reason))
		}
		t.flush()
		return nil
	})
}

func newCapLiftCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "lift ID", Short: "End a cap, and let prices climb by steps", Args: cobra.ExactArgs(1),
		Example: "  twinsurge cap lift 5f0c1d7e9a3b2c41 --dir /tmp/surge"}
	connection, reason := connectionFlags(cmd), reasonFlag(cmd)
	return connection.withClient(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		if _, err := c.LiftCap(ctx, args[0], client.WithReason(string(*reason))); err != nil {
			return err
		}
		defer connection.warnUnlessCrossed(cmd, change{"", func(ctx context.Context, there *client.Client) bool {
			caps, _ := there.CapsByID(ctx, args[0])
			return slices.ContainsFunc(caps, func(c *apiv1.Cap) bool { return c.LiftedMs != 0 })
		}})
		return confirmed(cmd, nil, "Cap %s is lifted.", args[0])
	})
}

func describeEnd(c *apiv1.Cap) string {
	switch {
	case c.LiftedMs != 0:
		return describeAct(c.LiftedMs, c.LiftedBy, c.LiftedIn)
	case c.UntilMs != 0:
		return dateAndTime(c.UntilMs)
	}
	return "it is lifted"
}

func describeAct(ms int64, by, region string) string {
	return fmt.Sprintf("%s by %s in %s", dateAndTime(ms), by, region)
}

func dateAndTime(ms int64) string { return time.UnixMilli(ms).Format(time.RFC3339) }
