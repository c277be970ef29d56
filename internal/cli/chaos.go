package cli

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinsurge/twinsurge/internal/harness/chaos"
	"github.com/twinsurge/twinsurge/internal/harness/chaos/record"
)

func newChaosCommand() *cobra.Command {
	var config chaos.Config
	var recheck string
	cmd := &cobra.Command{
		Use:   "chaos",
		Short: "Break a cluster under load, and check every answer",
		Long: `Starts a cluster, and causes random faults while clients send and read. Every answer is
checked against what was sent and acknowledged. A failing run keeps its logs and its record.

With --east and --west it causes no faults, and checks a cluster that you break yourself.

The kinds of fault: ` + strings.Join(chaos.Kinds(), ", ") + ".",
		Example: `  twinsurge chaos --duration 1h
  twinsurge chaos --seed 7 --faults freeze,cut
  twinsurge chaos --east http://e1:7600,http://e2:7600 --west http://w1:7600 --dir run1
  twinsurge chaos --recheck run1/record.jsonl.zst`,
		Args: cobra.NoArgs,
	}
	flags := cmd.Flags()
	flags.DurationVar(&config.Duration, "duration", time.Minute, "how long to go on starting faults")
	flags.Uint64Var(&config.Seed, "seed", 0, "picks the traffic and the faults (default: a fresh one)")
	flags.IntVar(&config.EventsPerSecond, "rate", 1000, "events a second")
	flags.StringSliceVar(&config.Faults, "faults", nil, "the kinds of fault to cause (default: all)")
	flags.BoolVar(&config.Witness, "witness", false, "give the cluster a witness, and add the faults that need one")
	flags.BoolVar(&config.Passive, "passive", false, "make standbys passive, as they are under a heavy load")
	flags.BoolVar(&config.Edges, "edges", false, "send a share of all calls through a 'twinsurge edge' in each region")
	flags.BoolVar(&config.DefaultRanges, "default-ranges", false, "keep neighbouring cells in one range, as a cluster does by default")
	flags.DurationVar(&config.MaxAge, "max-age", 0, "the cluster's age limit (default: 1h; 40s in a run that names long_cut, or has time for it)")
	flags.StringVar(&config.Dir, "dir", "", "keep the cluster, its logs and the record here, even if the run passes")
	flags.StringSliceVar(&config.Remote[0], "east", nil, "URLs of nodes in the east of a running cluster")
	flags.StringSliceVar(&config.Remote[1], "west", nil, "URLs of nodes in its west")
	flags.StringVar(&recheck, "recheck", "", "run nothing, and check this record again")
	asJSON := jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if !flags.Changed("seed") {
			config.Seed = uint64(rand.Uint32())
		}
		report, err := runChaos(cmd, config, recheck)
		if err == nil && *asJSON {
			err = printJSON(cmd.OutOrStdout(), report)
		} else if err == nil {
			printChaosReport(cmd.OutOrStdout(), report)
		}
		if err == nil && report.Violations > 0 {
			err = fmt.Errorf("%d violations with seed %d", report.Violations, report.Seed)
		}
		if err != nil && report.Kept != "" {
			err = errors.Join(err, fmt.Errorf("the logs and the record are in %s", report.Kept))
		}
		return err
	}
	return cmd
}

func runChaos(cmd *cobra.Command, config chaos.Config, recheck string) (chaos.Report, error) {
	if recheck != "" {
		return chaos.Recheck(recheck)
	}
	if config.EventsPerSecond < 1 {
		return chaos.Report{}, errors.New("--rate must be at least 1")
	}
	config.Progress = cmd.ErrOrStderr()
	fmt.Fprintln(config.Progress, "seed", config.Seed)
	return chaos.Run(cmd.Context(), config)
}

func printChaosReport(out io.Writer, report chaos.Report) {
	t := newTable(out, "seed", report.Seed)
	for _, kind := range slices.Sorted(maps.Keys(report.Faults)) {
		t.row("fault "+kind, report.Faults[kind])
	}
	t.row("events acknowledged", report.EventsAcked)
	t.row("reads checked", report.ReadsChecked)
	t.row("prices of areas and mirrors checked", report.HeldChecked)
	t.row("publications seen", report.Publications)
	t.row("changes of epoch", report.EpochChanges)
	t.row("oldest multiplier in calm", time.Duration(report.OldestPriceMS[record.Calm])*time.Millisecond)
	t.row("changes of caps and policy", report.Steers)
	t.row("multipliers under a cap", report.CappedReads)
	t.row("smoothed by a recounted surge", report.SmoothedChecked)
	if report.LongestTakeoverMS > 0 {
		t.row("longest takeover", time.Duration(report.LongestTakeoverMS)*time.Millisecond)
	}
	t.row("publications in the histories", report.HistoryChecked)
	t.row("past multipliers", report.PastChecked)
	t.row("excuses", report.Excuses)
	t.row("violations", report.Violations)
	t.flush()
	for _, v := range report.Examples {
		fmt.Fprintf(out, "%s (of %d): %s\n", v.Rule, report.ByRule[v.Rule], v.Detail)
	}
}
