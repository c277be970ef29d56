package cli

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/settings"
)

func newSignalCommand() *cobra.Command {
	return withSubcommands(&cobra.Command{Use: "signal", Short: "Declare your own measures, for windows and prices"}, newSignalAddCommand(), newSignalListCommand())
}

func newSignalAddCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add NAME --keep WHAT",
		Short: "Declare a signal",
		Long: `Declares a signal, for good. It needs both regions, and is safe to repeat. Once it
has returned, every node takes events with that signal and a value, and a rule's
target may read NAME_count_N, NAME_sum_N, NAME_mean_N, NAME_distinct_N and
NAME_last_N, as far as they are kept. A mean needs count and sum.`,
		Example: `  twinsurge signal add eta --keep count,sum --dir /tmp/surge
  twinsurge signal add forecast --keep last --dir /tmp/surge`,
		Args: cobra.ExactArgs(1),
	}
	keep, asJSON := cmd.Flags().StringSlice("keep", nil, "any of count, sum, distinct (actors) and last (value)"), jsonFlag(cmd)
	cmd.MarkFlagRequired("keep")
	return withClient(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		signal, err := c.DeclareSignal(ctx, args[0], *keep...)
		if err == nil && *asJSON {
			return printJSON(cmd.OutOrStdout(), asInAPI{signal})
		}
		return confirmed(cmd, err, "Signal %s keeps %s.", args[0], strings.Join(signal.GetKeep(), ", "))
	})
}

func newSignalListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the signals", Args: cobra.NoArgs, Example: "  twinsurge signal list --dir /tmp/surge"}
	asJSON := jsonFlag(cmd)
	return withClient(cmd, func(ctx context.Context, c *client.Client, _ []string) error {
		signals, err := c.Signals(ctx)
		if err != nil {
			return err
		} else if *asJSON {
			return printJSON(cmd.OutOrStdout(), asInAPI{&apiv1.ListSignalsResponse{Signals: signals}})
		}
		t := newTable(cmd.OutOrStdout(), "NAME", "KEEPS", "DECLARED")
		for _, s := range signals {
			t.row(s.Name, strings.Join(s.Keep, ","), describeAct(s.CommitMs, s.SetBy, s.SetIn))
		}
		t.flush()
		return nil
	})
}

func newProductCommand() *cobra.Command {
	return withSubcommands(&cobra.Command{Use: "product", Short: "Launch a product on a running cluster"}, newProductAddCommand(), newProductListCommand())
}

func newProductAddCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add NAME",
		Short: "Add a product",
		Long: `Adds a product, for good, with its own windows and multiplier in every cell. It needs
both regions, and is safe to repeat. Once it has returned, every node takes its events.`,
		Example: "  twinsurge product add moto --dir /tmp/surge",
		Args:    cobra.ExactArgs(1),
	}
	asJSON := jsonFlag(cmd)
	return withClient(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		product, err := c.AddProduct(ctx, args[0])
		if err == nil && *asJSON {
			return printJSON(cmd.OutOrStdout(), asInAPI{product})
		}
		return confirmed(cmd, err, "The cluster has the product %s.", args[0])
	})
}

func newProductListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the products, besides the default one", Args: cobra.NoArgs, Example: "  twinsurge product list --dir /tmp/surge"}
	asJSON := jsonFlag(cmd)
	return withClient(cmd, func(ctx context.Context, c *client.Client, _ []string) error {
		products, err := c.Products(ctx)
		if err != nil {
			return err
		} else if *asJSON {
			return printJSON(cmd.OutOrStdout(), asInAPI{&apiv1.ListProductsResponse{Products: products}})
		}
		t := newTable(cmd.OutOrStdout(), "NAME", "ADDED")
		for _, p := range products {
			t.row(p.Name, either(p.CommitMs == 0, "with the cluster", describeAct(p.CommitMs, p.SetBy, p.SetIn)))
		}
		t.flush()
		return nil
	})
}

func newSettingsCommand() *cobra.Command {
	return withSubcommands(&cobra.Command{Use: "settings", Short: "Show a running cluster's settings, or change some"}, newSettingsGetCommand(), newSettingsSetCommand())
}

func newSettingsGetCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "get", Aliases: []string{"list"}, Short: "Show the settings in force", Args: cobra.NoArgs, Example: "  twinsurge settings get --dir /tmp/surge"}
	asJSON := jsonFlag(cmd)
	return withClient(cmd, func(ctx context.Context, c *client.Client, _ []string) error {
		current, err := c.Settings(ctx)
		if err != nil {
			return err
		} else if *asJSON {
			return printJSON(cmd.OutOrStdout(), asInAPI{current})
		}
		t := newTable(cmd.OutOrStdout(), "SETTING", "VALUE", "CHANGED BY")
		for _, name := range slices.Sorted(maps.Keys(current.Settings)) {
			t.row(name, current.Settings[name], either(slices.Contains(settings.Changeable, name), "settings set", either(name == "products", "product add", "")))
		}
		t.flush()
		return nil
	})
}

func newSettingsSetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "set",
		Short: "Change settings, with no restart",
		Long: `Changes the settings that flags name, and leaves the rest. It needs both regions, and
is safe to repeat. A longer history fills from now on, and a shorter one drops
the rest for good. A zone is handed to its new home within seconds.`,
		Example: `  twinsurge settings set --price-history 72h --history 1h --dir /tmp/surge
  twinsurge settings set --zone-home 832a10fffffffff=west --dir /tmp/surge`,
		Args: cobra.NoArgs,
	}
	wanted, asJSON := new(settings.Cluster), jsonFlag(cmd)
	for _, name := range settings.Changeable {
		cmd.Flags().AddGoFlag(wanted.Flags().Lookup(name))
		cmd.Flags().Lookup(name).DefValue = ""
	}
	return withClient(cmd, func(ctx context.Context, c *client.Client, _ []string) error {
		values := wanted.Values()
		maps.DeleteFunc(values, func(name, _ string) bool {
			return !slices.Contains(settings.Changeable, name) || !cmd.Flags().Changed(name)
		})
		if len(values) == 0 {
			return errors.New("give one or more of --" + strings.Join(settings.Changeable, ", --"))
		}
		current, err := c.UpdateSettings(ctx, values)
		if err == nil && *asJSON {
			return printJSON(cmd.OutOrStdout(), asInAPI{current})
		}
		var now []string
		for _, name := range slices.Sorted(maps.Keys(values)) {
			now = append(now, "--"+name+" "+current.GetSettings()[name])
		}
		return confirmed(cmd, err, "The cluster goes by %s.", strings.Join(now, " "))
	})
}
