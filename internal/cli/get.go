package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/connector/mapping"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
)

func newGetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "get CELL...",
		Short: "Show a cell's windows, totals and multiplier",
		Long: `Shows the windows, totals and multiplier of each CELL: an H3 index in hex, or
LAT,LNG for the cell around that point. With --json each cell is
one line, as the API gives it, under "cell" and "multiplier".`,
		Example: `  twinsurge get 892a100d2c3ffff --dir /tmp/surge
  twinsurge get 40.7505,-73.9934 --ago 10m --region west --dir /tmp/surge
  twinsurge get --json --dir /tmp/surge -- -33.8568,151.2153`,
		Args: cobra.MinimumNArgs(1),
	}
	connection, asJSON := connectionFlags(cmd), jsonFlag(cmd)
	region := regionFlag(cmd, "region", "ask only this region")
	ago := cmd.Flags().Duration("ago", 0, "show the windows that ended this long ago")
	product := productFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		c, err := connection.dial(cmd.Context(), *region)
		if err != nil {
			return err
		}
		defer c.Close()
		cells := make([]client.Cell, len(args))
		for i, arg := range args {
			if cells[i], err = parseSubject(c, arg, *product); err != nil {
				return err
			}
		}
		var options client.ReadOptions
		if *ago != 0 {
			options.WindowEnd = client.Millis(time.Now().Add(-*ago).Unix() * 1000)
		}
		return get(cmd, c, cells, options, *asJSON)
	}
	return cmd
}

// parsePlace reads a cell in hex, or as LAT,LNG.
func parsePlace(s string, resolution int) (client.Cell, error) {
	if lat, lng, ok := strings.Cut(s, ","); ok {
		return mapping.CellAt(lat, lng, resolution)
	}
	return client.ParseCell(strings.TrimSpace(s))
}

func productFlag(cmd *cobra.Command) *string {
	return cmd.Flags().String("product", "", "one of the cluster's --products; left out, the default one")
}

// parseSubject returns the cell of a place, for the product of that name.
func parseSubject(c *client.Client, place, name string) (client.Cell, error) {
	cell, err := parsePlace(place, c.Resolution())
	product, unknown := c.Product(name)
	return cell.For(product), cmp.Or(err, unknown)
}

func describeCell(cell, product string) string { return cell + either(product == "", "", " "+product) }

func get(cmd *cobra.Command, c *client.Client, cells []client.Cell, options client.ReadOptions, asJSON bool) error {
	ctx, cancel := context.WithTimeout(cmd.Context(), dialTimeout)
	defer cancel()
	readings, err := c.Cells(ctx, cells, options)
	if err != nil {
		return err
	}
	prices, pricesErr := c.Multipliers(ctx, cells) // the windows are worth showing without them
	out := cmd.OutOrStdout()
	for i, cell := range readings {
		price := client.Price{Err: &client.Error{Reason: client.Unavailable, Message: fmt.Sprint(pricesErr)}}
		if pricesErr == nil {
			price = prices[i]
		}
		if asJSON {
			if err := printJSON(out, cellAsJSON(cell, price)); err != nil {
				return err
			}
			continue
		}
		fmt.Fprint(out, either(i > 0, "\n", ""))
		printCell(out, cell)
		printPrice(out, price)
	}
	return nil
}

func cellAsJSON(cell *apiv1.Cell, price client.Price) map[string]any {
	if price.Err != nil {
		return map[string]any{"cell": asInAPI{cell}, "multiplier": nil, "multiplier_refused": price.Err.Reason}
	}
	return map[string]any{"cell": asInAPI{cell}, "multiplier": asInAPI{price.Multiplier}}
}

func printCell(out io.Writer, cell *apiv1.Cell) {
	fmt.Fprintf(out, "%s: windows to %s, complete to %s%s\n\n", describeCell(cell.Cell, cell.Product), timeOfDay(cell.WindowEndMs), timeOfDay(cell.WatermarkMs),
		either(cell.Partial, " (PARTIAL: later events may be missing)", ""))
	t := newTable(out, "", "AVAILABLE", "BUSY", "REQUESTS", "TRIPS", "FARES", "DRIVERS", "RIDERS")
	row := func(name string, c *apiv1.Counts, drivers, riders any) {
		fares := fmt.Sprintf("%d.%02d", c.GetFareCents()/100, c.GetFareCents()%100)
		t.row(name, c.GetDriverAvailable(), c.GetDriverBusy(), c.GetRideRequest(), c.GetTripCompleted(), fares, drivers, riders)
	}
	for _, w := range cell.Windows {
		row(fmt.Sprintf("%d min", w.Seconds/60), w.Counts, w.Drivers, w.Riders)
	}
	row("all time", cell.Totals, "", "")
	row("  taken in east", cell.Shards.GetEast(), "", "")
	row("  taken in west", cell.Shards.GetWest(), "", "")
	row("  taken in both", cell.Shards.GetBoth(), "", "")
	if t.flush(); cell.FreeDrivers != nil {
		fmt.Fprintf(out, "\nfree drivers: %d\n", *cell.FreeDrivers)
	}
	if len(cell.SignalTotals) > 0 {
		fmt.Fprintln(out)
		printSignals(out, cell)
	}
}

// printSignals leaves out those that the cell has never seen.
func printSignals(out io.Writer, cell *apiv1.Cell) {
	t := newTable(out, "SIGNAL", "", "COUNT", "SUM", "DISTINCT", "LAST")
	for _, name := range slices.Sorted(maps.Keys(cell.SignalTotals)) {
		for _, w := range cell.Windows {
			s := w.Signals[name]
			t.row(name, fmt.Sprintf("%d min", w.Seconds/60), ifKept(s.Count), ifKept(s.Sum), ifKept(s.Distinct), ifKept(s.Last))
		}
		totals := cell.SignalTotals[name].GetTotals()
		t.row(name, "all time", totals.GetCount(), totals.GetSum(), "", "")
	}
	t.flush()
}

func ifKept[T any](value *T) any {
	if value == nil {
		return ""
	}
	return *value
}

func printPrice(out io.Writer, price client.Price) {
	if price.Err != nil {
		fmt.Fprintf(out, "\nno multiplier (%s): %s\n", price.Err.Reason, price.Err.Message)
		return
	}
	m := price.Multiplier
	fmt.Fprintf(out, "\nmultiplier now ×%s (demand %d, supply %d), from %s, epoch %d, version %d, as of %d%s\n",
		rule.Show(m.Multiplier), m.Demand, m.Supply, m.OwnerNode, m.Epoch, m.Version, m.AsOfMs, either(m.Label != "", ", labelled "+strconv.Quote(m.Label), "")+either(m.Partial, ", partial", ""))
}
