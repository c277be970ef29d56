package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/client"
)

func newSurgesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "surges [AREA...]",
		Short: "List the cells of an area that are above 1.0",
		Long: `Lists the surging cells, the highest first. AREA is an H3 cell of any resolution
up to the cluster's, or a circle as LAT,LNG,RADIUS in m or km; left out, it is
everywhere. It fails, after listing the rest, if a zone is missing.`,
		Example: `  twinsurge surges 40.7505,-73.9934,5km --dir /tmp/surge
  twinsurge surges --top 20 --json --dir /tmp/surge
  twinsurge surges --above 2 --dir /tmp/surge -- -33.8568,151.2153,800m`,
	}
	connection, asJSON := connectionFlags(cmd), jsonFlag(cmd)
	region := regionFlag(cmd, "region", "ask only this region")
	name := productFlag(cmd)
	var options client.AreaOptions
	cmd.Flags().Float64Var(&options.Above, "above", 1, "only the cells above this multiplier")
	cmd.Flags().IntVar(&options.Top, "top", 0, "only so many of the highest")
	cmd.RunE = func(cmd *cobra.Command, areas []string) error {
		c, err := connection.dial(cmd.Context(), *region)
		if err != nil {
			return err
		}
		defer c.Close()
		if options.Product, err = c.Product(*name); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(cmd.Context(), 4*dialTimeout) // the world may take a hundred pages
		defer cancel()
		res, err := c.ReadArea(ctx, areas, options)
		switch {
		case err != nil:
			return err
		case *asJSON:
			err = printJSON(cmd.OutOrStdout(), asInAPI{res})
		default:
			err = printSurges(cmd.OutOrStdout(), res)
		}
		if err == nil && len(res.Refused) > 0 {
			first := res.Refused[0]
			err = fmt.Errorf("cells may be missing from %s, which %s prices (%s), and from %d other zones", first.Cell, first.OwnerRegion, first.Reason, len(res.Refused)-1)
		}
		return err
	}
	return cmd
}

func printSurges(out io.Writer, res *apiv1.ReadAreaResponse) error {
	printPublicationHeading(out)
	for _, m := range res.Multipliers {
		if err := printPublication(out, m); err != nil {
			return err
		}
	}
	if res.WatermarkMs != 0 {
		fmt.Fprintf(out, "\n%d cells, complete to %s%s\n", len(res.Multipliers), timeOfDay(res.WatermarkMs), either(res.Partial, " (PARTIAL: later events may be missing)", ""))
	}
	return nil
}
