package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinsurge/twinsurge/internal/operator"
)

func newCompareCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "compare",
		Short: "Check that the regions agree on every cell, without stopping traffic",
		Long: `Compares the totals by origin of every cell, and the past windows of up to 1,000,
and fails, naming the cells, if the regions differ.

It reads east, then west once west has caught up with that read, then east again.
Counters only grow, so each of west's must lie between east's two. A cell that
took no event in those few seconds is compared exactly. In one that did, an error
smaller than those events can hide: the past windows narrow that down, and with
traffic stopped nothing is left open.

It reads one replica of each range in each region. It can't find an error that
both regions made, and it can't run during a cut.`,
		Example: `  twinsurge compare --addr https://east-1.example.com:7600
  twinsurge compare --dir /tmp/surge --json | jq -r '.differences[].cell'`,
		Args: cobra.NoArgs,
	}
	asJSON := jsonFlag(cmd)
	return operate(cmd, time.Hour, func(ctx context.Context, cluster operator.Cluster, _ []string) error {
		result, err := cluster.Compare(ctx, progressTo(cmd))
		if err != nil {
			return err
		}
		if *asJSON {
			err = printJSON(cmd.OutOrStdout(), result)
		} else {
			printComparison(cmd.OutOrStdout(), result)
		}
		if !result.Agree {
			return errors.New("the regions differ")
		}
		return err
	})
}

func printComparison(out io.Writer, c *operator.Comparison) {
	t := newTable(out, "", "EQUAL", "BUSY, WITHIN BOUNDS", "DIFFERENT")
	t.row("totals, every cell", c.Totals.Equal, c.Totals.Bounded, c.Totals.Differ)
	t.row("past windows, a sample", c.Windows.Equal, c.Windows.Bounded, c.Windows.Differ)
	t.flush()
	fmt.Fprintln(out)
	if c.HistoryTooShort {
		fmt.Fprintln(out, "No windows were compared: that takes a history of 5s or more.")
	}
	if c.Agree {
		busy := c.Totals.Bounded+c.Windows.Bounded > 0
		fmt.Fprintln(out, "The regions agree"+either(busy, ": exactly on idle cells, and on busy ones to within the events that came meanwhile.", "."))
		return
	}
	t = newTable(out, "CELL", "COUNTER", "EAST BEFORE", "WEST", "EAST AFTER")
	for _, d := range c.Differences {
		t.row(describeCell(d.Cell, d.Product), d.Counter, d.EastBefore, d.West, d.EastAfter)
	}
	t.flush()
	if more := c.Totals.Differ + c.Windows.Differ - len(c.Differences); more > 0 {
		fmt.Fprintf(out, "and %d more\n", more)
	}
}
