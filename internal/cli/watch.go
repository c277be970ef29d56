package cli

import (
	"errors"
	"fmt"
	"io"
	"iter"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
)

func newWatchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "watch [ZONE]",
		Short: "Print multipliers as they are published",
		Long: `Prints multipliers as they change, until Ctrl-C. ZONE is an H3 cell of
resolution 3, or any cell or LAT,LNG in one; left out, it is every zone.
With --area it prints only those of some cells or circles.`,
		Example: `  twinsurge watch 40.7505,-73.9934 --dir /tmp/surge
  twinsurge watch --area 40.7505,-73.9934,5km --dir /tmp/surge
  twinsurge watch --json --dir /tmp/surge | jq 'select(.multiplier >= 3)'`,
		Args: cobra.MaximumNArgs(1),
	}
	connection, asJSON := connectionFlags(cmd), jsonFlag(cmd)
	region := regionFlag(cmd, "region", "ask only this region")
	name, areas := productFlag(cmd), areaFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if len(args) > 0 && len(*areas) > 0 {
			return errors.New("give either a ZONE or --area, not both")
		}
		c, err := connection.dial(cmd.Context(), *region)
		if err != nil {
			return err
		}
		defer c.Close()
		zone, err := parseZone(strings.Join(args, ""), c.Resolution())
		if err != nil {
			return err
		}
		product, err := c.Product(*name)
		if err != nil {
			return err
		}
		if len(*areas) > 0 {
			return watch(cmd, c.WatchArea(cmd.Context(), *areas, product), *asJSON)
		}
		return watch(cmd, c.WatchProduct(cmd.Context(), zone, product), *asJSON)
	}
	return cmd
}

const publicationColumns = "%-10v%-18v%-14v%-9v%-9v%-12v%v\n"

func watch(cmd *cobra.Command, publications iter.Seq2[*apiv1.Multiplier, error], asJSON bool) error {
	out := cmd.OutOrStdout()
	if !asJSON {
		printPublicationHeading(out)
	}
	for m, err := range publications {
		switch {
		case cmd.Context().Err() != nil:
			return nil
		case err == nil && asJSON:
			err = printJSON(out, asInAPI{m})
		case err == nil:
			err = printPublication(out, m)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func printPublicationHeading(out io.Writer) {
	fmt.Fprintf(out, publicationColumns, "TIME", "CELL", "MULTIPLIER", "DEMAND", "SUPPLY", "OWNER", "EPOCH/VERSION")
}

func printPublication(out io.Writer, m *apiv1.Multiplier) error {
	_, err := fmt.Fprintf(out, publicationColumns, timeOfDay(m.PublishedMs), m.Cell, rule.Show(m.Previous)+" → "+rule.Show(m.Multiplier),
		m.Demand, m.Supply, m.OwnerNode, fmt.Sprintf("%d/%d%s", m.Epoch, m.Version, either(m.Label != "", "  "+strconv.Quote(m.Label), "")+either(m.Partial, "  partial", "")))
	return err
}
