package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/connector/export"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
)

// timeValue is a flag that is a time, or zero if it wasn't given.
type timeValue client.Millis

func timeFlag(cmd *cobra.Command, name, usage string) *client.Millis {
	t := new(client.Millis)
	cmd.Flags().Var((*timeValue)(t), name, usage)
	return t
}

func (t *timeValue) Type() string   { return "time" }
func (t *timeValue) String() string { return either(*t == 0, "", dateAndTime(int64(*t))) }

func (t *timeValue) Set(text string) error {
	if ms, err := strconv.ParseInt(text, 10, 64); err == nil {
		*t = timeValue(ms)
	} else if ago, err := time.ParseDuration(text); err == nil {
		*t = timeValue(time.Now().Add(-ago.Abs()).UnixMilli())
	} else if at, err := time.Parse(time.RFC3339, text); err == nil {
		*t = timeValue(at.UnixMilli())
	} else {
		return errors.New("give how long ago, such as 10m, a time such as 2027-01-02T15:04:05Z, or Unix milliseconds")
	}
	return nil
}

const timeHelp = "A time is how long ago (10m), in RFC 3339 (2027-01-02T15:04:05Z), or in Unix milliseconds."

func newHistoryCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "history CELL",
		Short: "Show what a cell's multiplier was, and why",
		Long: `Lists the publications of CELL, an H3 index or LAT,LNG, with the demand, supply and
other inputs that each was made from, its policy, and the cap that held it down.
` + timeHelp,
		Example: `  twinsurge history 40.7505,-73.9934 --from 10m --dir /tmp/surge
  twinsurge history 892a100d2c3ffff --at 2027-01-02T15:04:05Z --json --dir /tmp/surge`,
		Args: cobra.ExactArgs(1),
	}
	from, to := timeFlag(cmd, "from", "the start; left out, all that is kept"), timeFlag(cmd, "to", "the end; left out, now")
	at, asJSON := timeFlag(cmd, "at", "show only the publication that was in force then"), jsonFlag(cmd)
	product := productFlag(cmd)
	cmd.MarkFlagsMutuallyExclusive("at", "from")
	cmd.MarkFlagsMutuallyExclusive("at", "to")
	return withClient(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		cell, err := parseSubject(c, args[0], *product)
		if err != nil {
			return err
		}
		list := new(apiv1.ListMultipliersResponse)
		if *at == 0 {
			list, err = c.History(ctx, cell, *from, *to)
		} else {
			var m *apiv1.Multiplier
			m, err = c.MultiplierAt(ctx, cell, *at)
			list.Publications, list.Partial = []*apiv1.Multiplier{m}, m.GetPartial()
			if m.GetGap() != nil {
				list.Gaps = []*apiv1.Gap{m.Gap}
			}
		}
		if err != nil {
			return err
		} else if *asJSON {
			return printJSON(cmd.OutOrStdout(), asInAPI{list})
		}
		printHistory(cmd, list)
		return nil
	})
}

func printHistory(cmd *cobra.Command, list *apiv1.ListMultipliersResponse) {
	labelled := slices.ContainsFunc(list.Publications, func(m *apiv1.Multiplier) bool { return m.Label != "" })
	t := newTable(cmd.OutOrStdout(), "PUBLISHED", "MULTIPLIER", "DEMAND", "SUPPLY", either(labelled, "POLICY\tLABEL", "POLICY"), "CAP", "OWNER", "VERSION", "INPUTS")
	for _, m := range list.Publications {
		published := either(m.PublishedMs == 0, "never", time.UnixMilli(m.PublishedMs).Format("2006-01-02T15:04:05.000Z07:00"))
		if m.ReaffirmedMs != nil {
			published += ", in force after a takeover"
		}
		policy := fmt.Sprint(m.PolicyVersion) + either(labelled, "\t"+cmp.Or(m.Label, "-"), "")
		t.row(published, rule.Show(m.Previous)+" → "+rule.Show(m.Multiplier), m.Demand, m.Supply, policy, cmp.Or(m.Cap, "-"), cmp.Or(m.OwnerNode, "-"), m.Version,
			describeInputs(m.Inputs))
	}
	if t.flush(); list.Partial {
		fmt.Fprintln(cmd.OutOrStdout(), "PARTIAL: the regions are not level, or that time is not long past, so later publications may be missing")
	}
	for _, gap := range list.Gaps {
		fmt.Fprintf(cmd.OutOrStdout(), "GAP: publications of %s from %s to %s may have been lost\n", gap.Region, dateAndTime(gap.AfterMs), dateAndTime(gap.ThroughMs))
	}
}

func describeInputs(inputs map[string]float64) string {
	var words []string
	for _, name := range slices.Sorted(maps.Keys(inputs)) {
		words = append(words, name+"="+humanize.FtoaWithDigits(inputs[name], 3))
	}
	return cmp.Or(strings.Join(words, " "), "-")
}

func newExportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "export FILE",
		Short: "Write the history of prices, or every cell's windows, as Parquet",
		Long: `Writes the publications of every cell and product to FILE, one row each, with the API's names for columns.
` + timeHelp + `
It fails, though it leaves the file, if part of the span has expired or has yet to cross the link.
A declared gap in the span is named on stderr.
It refuses a span that has not ended.

With --windows it writes the windows of every cell that has an event in one, at each multiple of that interval in the span,
in the columns of 'backtest --windows'. Without --from it writes only the latest. Windows are kept for the cluster's --history.`,
		Example: `  twinsurge export prices.parquet --from 30m --dir /tmp/surge
  twinsurge export windows.parquet --windows 1m --from 10m --dir /tmp/surge
  duckdb -c "select cell, max(multiplier) from 'prices.parquet' group by cell"`,
		Args: cobra.ExactArgs(1),
	}
	connection, region := connectionFlags(cmd), regionFlag(cmd, "region", "ask only this region")
	from, to := timeFlag(cmd, "from", "the start; left out, all that is kept"), timeFlag(cmd, "to", "the end; left out, now")
	place := cmd.Flags().String("zone", "", "only the zone of this cell or LAT,LNG")
	every := cmd.Flags().Duration("windows", 0, "write the windows that end this far apart, such as 1m, in place of prices")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		now := client.Millis(time.Now().UnixMilli())
		if *to > now {
			return fmt.Errorf("the span has not ended: run this again after %s, or leave out --to", dateAndTime(int64(*to)))
		}
		e := &export.Export{From: *from, To: cmp.Or(*to, now), OnProgress: exportProgress(cmd)}
		if e.Cluster, err = connection.dial(cmd.Context(), *region); err != nil {
			return err
		}
		defer e.Cluster.Close()
		if e.Zone, err = parseZone(*place, e.Cluster.Resolution()); err != nil {
			return err
		}
		if cmd.Flags().Changed("windows") {
			return exportWindows(cmd, args[0], e, *every)
		}
		summary := outputBeside(cmd, args[0])
		var done export.Progress
		err = writeWhole(args[0], func(out io.Writer) (err error) {
			done, err = e.Write(cmd.Context(), out)
			return err
		})
		switch {
		case err != nil:
			return err
		case done.Expired != 0:
			err = fmt.Errorf("the file lacks publications from before %s, which have expired", dateAndTime(int64(done.Expired)))
		case done.Partial:
			err = errors.New("the regions are not level, so the file may lack the latest publications; see 'twinsurge status'")
		}
		for _, gap := range done.Gaps {
			fmt.Fprintf(cmd.ErrOrStderr(), "The file may lack publications of %s from %s to %s, which is a declared gap.\n", gap.Region, dateAndTime(gap.AfterMs), dateAndTime(gap.ThroughMs))
		}
		fmt.Fprintf(summary, "Wrote %s publications to %s.\n", humanize.Comma(done.Rows), args[0])
		return err
	}
	return cmd
}

// outputBeside returns standard output, or standard error if a path names standard output.
func outputBeside(cmd *cobra.Command, path string) io.Writer {
	if out, isFile := cmd.OutOrStdout().(*os.File); isFile {
		ours, ourErr := out.Stat()
		if named, err := os.Stat(path); ourErr == nil && err == nil && os.SameFile(ours, named) {
			return cmd.ErrOrStderr()
		}
	}
	return cmd.OutOrStdout()
}

func exportProgress(cmd *cobra.Command) func(export.Progress) {
	report, last := progressTo(cmd), time.Now()
	return func(p export.Progress) {
		if time.Since(last) >= time.Second {
			last = time.Now()
			report(fmt.Sprintf("%d of %d ranges, %s rows", p.RangesDone, p.Ranges, humanize.Comma(p.Rows)))
		}
	}
}
