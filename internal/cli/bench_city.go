package cli

import (
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinsurge/twinsurge/internal/harness/city"
)

func newBenchCityCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "city POLICY...",
		Short: "Compare the prices that policies make of a simulated night",
		Long: `Simulates a city in which drivers drive and take trips, with a concert near the end.
It backtests the default price and each policy file on those events, and measures their prices;
docs/guides/city.md says how. For events of your own, see 'twinsurge backtest'.`,
		Example: `  twinsurge bench city deploy/policies/city.json mine.json --maps maps.svg`,
		Args:    cobra.RangeArgs(1, 6),
	}
	trial, asJSON := new(city.Trial), jsonFlag(cmd)
	cmd.Flags().Uint64Var(&trial.Seed, "seed", 0, "decides the city and its night (default: a fresh one)")
	cmd.Flags().DurationVar(&trial.Duration, "duration", 5*time.Minute, "how much of the night to measure")
	maps := cmd.Flags().String("maps", "", "an SVG file for maps of the prices")
	cmd.RunE = func(cmd *cobra.Command, files []string) error {
		for _, file := range files {
			policy, _, err := readPolicy(cmd, file)
			if err != nil {
				return err
			}
			trial.Policies = append(trial.Policies, city.Policy{Name: policyName(file), Rules: policy.Rules})
		}
		if trial.Progress = cmd.ErrOrStderr(); !cmd.Flags().Changed("seed") {
			trial.Seed = rand.Uint64N(1 << 32)
		}
		outcome, err := trial.Run(cmd.Context())
		if err == nil && *maps != "" {
			err = os.WriteFile(*maps, outcome.Maps(), 0o666)
		}
		if err != nil {
			return err
		} else if *asJSON {
			return printJSON(cmd.OutOrStdout(), outcome)
		}
		t := newTable(cmd.OutOrStdout(), "POLICY", "LARGEST GAP", "BEFORE THE CONCERT", "CHANGES", "REVERSED", "CONCERT AT 3.0", "SURGING", "HIGHEST BEFORE")
		for _, q := range outcome.Qualities {
			t.row(q.Policy, fmt.Sprintf("%.1f", q.LargestGap), fmt.Sprintf("%.1f", q.LargestUsualGap), q.Changes, fmt.Sprintf("%.0f%%", 100*q.Reversed),
				either(q.ConcertS < 0, "never", fmt.Sprintf("%.1f s", q.ConcertS)), fmt.Sprintf("%.0f%%", 100*q.Surging), fmt.Sprintf("%.1f", q.Highest))
		}
		t.flush()
		return nil
	}
	return cmd
}
