package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/backtest"
	"github.com/twinsurge/twinsurge/internal/connector/trace"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/policy/register"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/settings"
)

const defaultPolicy = "default"

// backtestCommand is the flags of one.
type backtestCommand struct {
	*cobra.Command
	cluster                          settings.Cluster
	files                            backtest.Files
	policies                         []string
	out, windows, chart, deadLetters string
	windowsEvery, warmUp             time.Duration
}

func newBacktestCommand() *cobra.Command {
	b := &backtestCommand{cluster: settings.Default(), Command: &cobra.Command{
		Use:   "backtest FILE...",
		Short: "Work out the prices that policies would have made of past events",
		Long: `Runs the events in some files through the nodes' own windows and pricing, by the events' times and with no cluster.
It writes every publication of each policy to --out, and ends with a comparison and a chart.
The files are Parquet, or what 'twinsurge send' reads. They may be in any order, and larger than memory:
sorting takes up to about 20 bytes an event in $TMPDIR. Give the settings in which your cluster differs from the default.
See docs/guides/backtest.md.`,
		Example: `  twinsurge backtest friday/*.parquet --mapping rides.yaml --policy default --policy mine.json --out prices.parquet`,
		Args:    cobra.MinimumNArgs(1),
	}}
	flags, asJSON := b.Flags(), jsonFlag(b.Command)
	mappingPath := fileFormFlags(b.Command, &b.files.Mapping)
	flags.StringArrayVar(&b.policies, "policy", []string{defaultPolicy}, "a policy's `file`, or default for the one with no rules; repeat for more")
	flags.StringVar(&b.out, "out", "", "the Parquet `file` for the prices")
	flags.StringVar(&b.chart, "chart", "", "the SVG `file` for the chart (default: --out, ending in .svg)")
	flags.StringVar(&b.windows, "windows", "", "a Parquet `file` for every cell's windows")
	flags.DurationVar(&b.windowsEvery, "windows-every", time.Minute, "how far apart the ends of --windows are, in whole seconds")
	flags.DurationVar(&b.warmUp, "warm-up", 0, "leave so much of the start out of the comparison; the windows take 15m to fill")
	flags.StringVar(&b.deadLetters, "dead-letters", "", "append the records that make no event to this `file` (default: stop at the first)")
	flags.Func("signal", "a signal that the cluster has declared, as `NAME=KEEP` such as eta=count,sum; repeat for more", b.addSignal)
	for _, name := range []string{"resolution", "products", "ping-life", "price-weights", "price-cushion", "price-max", "price-step"} {
		flags.AddGoFlag(b.cluster.Flags().Lookup(name))
	}
	b.MarkFlagRequired("out")
	b.RunE = func(cmd *cobra.Command, names []string) error {
		b.files.Names = names
		b.chart = cmp.Or(b.chart, strings.TrimSuffix(b.out, filepath.Ext(b.out))+".svg")
		policyFiles := slices.DeleteFunc(slices.Clone(b.policies), func(p string) bool { return p == defaultPolicy })
		if err := checkNoInput(cmd, slices.Concat(names, policyFiles, []string{*mappingPath}), b.out, b.windows, b.chart, b.deadLetters); err != nil {
			return err
		}
		result, err := b.run(cmd.Context())
		if err != nil {
			return err
		} else if *asJSON {
			return printJSON(cmd.OutOrStdout(), result)
		}
		b.compare(result)
		return nil
	}
	return b.Command
}

func (b *backtestCommand) addSignal(text string) error {
	name, kept, _ := strings.Cut(text, "=")
	keep, err := event.ParseKeep(strings.Split(kept, ","))
	if _, unknown := b.cluster.Signals.Find(name); unknown == nil || len(b.cluster.Signals) == event.MaxSignals {
		return fmt.Errorf("give up to %d signals, each once", event.MaxSignals)
	}
	b.cluster.Signals = append(b.cluster.Signals, event.SignalSpec{Name: name, Keep: keep})
	return cmp.Or(settings.CheckSignalName(name), err)
}

func (b *backtestCommand) run(ctx context.Context) (result *backtest.Result, err error) {
	if b.windowsEvery < time.Second || b.windowsEvery%time.Second != 0 || b.warmUp < 0 {
		return nil, errors.New("--windows-every must be whole seconds, and --warm-up may not be negative")
	}
	if err := cmp.Or(b.cluster.Validate(), checkDistinct(append([]string{b.out, b.windows, b.chart, b.deadLetters}, b.files.Names...))); err != nil {
		return nil, err
	}
	test := &backtest.Backtest{Cluster: &b.cluster, WarmUp: event.Millis(b.warmUp.Milliseconds()), WindowsEvery: event.Second(b.windowsEvery / time.Second)}
	if test.Policies, err = b.readPolicies(); err != nil {
		return nil, err
	}
	// The outputs are opened first, so that a wrong path costs no time.
	work := func(chart io.Writer) (err error) {
		if result, err = b.play(ctx, test); err == nil {
			_, err = chart.Write(result.Chart())
		}
		return err
	}
	err = writeWhole(b.out, func(out io.Writer) error {
		prices := test.WritePrices(out)
		if b.windows == "" {
			return cmp.Or(writeWhole(b.chart, work), prices.Close())
		}
		return cmp.Or(writeWhole(b.windows, func(out io.Writer) error {
			windows := test.WriteWindows(out)
			return cmp.Or(writeWhole(b.chart, work), windows.Close())
		}), prices.Close())
	})
	return result, err
}

// checkDistinct refuses an input that would count twice, or be written over.
func checkDistinct(paths []string) error {
	seen := map[string]bool{}
	for _, path := range paths {
		real, _ := filepath.EvalSymlinks(path)
		real, _ = filepath.Abs(cmp.Or(real, path))
		if seen[real] && path != "" {
			return fmt.Errorf("%s is named twice among the inputs and the outputs", path)
		}
		seen[real] = true
	}
	return nil
}

// readPolicies names each for its file, or for its path if two files have one name.
func (b *backtestCommand) readPolicies() (policies []backtest.Policy, err error) {
	for i, path := range b.policies {
		policy, name := new(apiv1.Policy), policyName(path)
		if slices.Contains(b.policies[:i], path) {
			return nil, fmt.Errorf("--policy %s is given twice", path)
		} else if slices.ContainsFunc(b.policies, func(other string) bool { return other != path && policyName(other) == name }) {
			name = path
		}
		if path != defaultPolicy {
			if policy, _, err = readPolicy(b.Command, path); err != nil {
				return nil, err
			}
		}
		book, err := register.Book(policy, nil, b.cluster.ForPolicy())
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, withFlagsHint(err))
		}
		policies = append(policies, backtest.Policy{Name: name, Book: book})
	}
	return policies, nil
}

func policyName(path string) string { return strings.TrimSuffix(filepath.Base(path), ".json") }

func withFlagsHint(err error) error {
	if strings.Contains(err.Error(), "declared") {
		return fmt.Errorf("%w\nA backtest has no cluster: give it --products and --signal", err)
	}
	return err
}

func (b *backtestCommand) play(ctx context.Context, test *backtest.Backtest) (*backtest.Result, error) {
	events := backtest.NewEvents(runtime.GOMAXPROCS(0), b.files.Mapping.Identity != nil)
	defer events.Close()
	report := progressTo(b.Command)
	if err := b.readFiles(ctx, events, report); err != nil {
		return nil, withFlagsHint(err)
	}
	count, first, last := events.Span()
	if count > 0 {
		report(fmt.Sprintf("read %s events, from %s to %s", humanize.Comma(count), inUTC(first), inUTC(last)))
	}
	defer everySecond(func() {
		reached := min(max(test.Reached(), first), last)
		report(fmt.Sprintf("priced up to %s (%d%%)", inUTC(reached), 100*(reached-first)/max(last-first, 1)))
	})()
	return test.Run(ctx, events)
}

func (b *backtestCommand) readFiles(ctx context.Context, events *backtest.Events, report func(string)) error {
	b.files.Grid = b.cluster.Grid()
	b.files.Open = func(name string) (*io.SectionReader, io.Closer, error) { return openSeekable(name, b.InOrStdin()) }
	if b.deadLetters != "" {
		letters, err := os.OpenFile(b.deadLetters, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
		if err != nil {
			return err
		}
		defer letters.Close()
		b.files.DeadLetters = letters
	}
	stop := everySecond(func() {
		count, _, _ := events.Span()
		report(fmt.Sprintf("read %d of %d files, %s events", b.files.Done.Load(), len(b.files.Names), humanize.Comma(count)))
	})
	err := b.files.ReadInto(ctx, events)
	stop()
	if _, misfit := errors.AsType[*trace.Misfit](err); misfit {
		return fmt.Errorf("%w; with --dead-letters FILE the records that fit would count", err)
	} else if misfits := b.files.Misfits.Load(); misfits > 0 {
		fmt.Fprintf(b.ErrOrStderr(), "%s records made no event, and are in %s\n", humanize.Comma(misfits), b.deadLetters)
	}
	return err
}

// everySecond calls do on another goroutine until stop is called, which waits for it.
func everySecond(do func()) (stop func()) {
	stopped := make(chan struct{})
	var running sync.WaitGroup
	running.Go(func() {
		for ticks := time.Tick(time.Second); ; do() {
			select {
			case <-ticks:
			case <-stopped:
				return
			}
		}
	})
	return func() {
		close(stopped)
		running.Wait()
	}
}

func inUTC(t event.Millis) string { return time.UnixMilli(int64(t)).UTC().Format(time.RFC3339) }

func (b *backtestCommand) compare(r *backtest.Result) {
	out := b.OutOrStdout()
	fmt.Fprintf(out, "%s events. From %s to %s there were %s ride requests.\n\n", humanize.Comma(r.Events), inUTC(r.From), inUTC(r.To), humanize.Comma(r.Requests))
	t := newTable(out, "POLICY", "MEAN PRICE", "REQUESTS SURGED", "99% PAID UP TO", "HIGHEST", "CHANGES", "REVERSED IN 60 S")
	for _, s := range r.Policies {
		met := func(format string, value any) string {
			return either(r.Requests == 0, "-", fmt.Sprintf(format, value))
		}
		t.row(s.Policy, met("×%.3f", s.Mean), met("%.1f%%", 100*s.SurgedShare), met("×%s", rule.Show(s.Percentile99)),
			"×"+rule.Show(s.Highest), humanize.Comma(s.Changes), fmt.Sprintf("%.0f%%", 100*s.ReversedShare))
	}
	t.flush()
	fmt.Fprintln(out)
	if slices.ContainsFunc(r.Policies, func(s backtest.Summary) bool { return s.Labels != nil }) {
		t := newTable(out, "POLICY", "LABEL", "REQUESTS", "MEAN PRICE", "REQUESTS SURGED")
		for _, s := range r.Policies {
			for _, l := range s.Labels {
				t.row(s.Policy, cmp.Or(l.Label, "-"), humanize.Comma(l.Requests), fmt.Sprintf("×%.3f", l.Mean), fmt.Sprintf("%.1f%%", 100*l.SurgedShare))
			}
		}
		t.flush()
		fmt.Fprintln(out)
	}
	for _, s := range r.Policies {
		if s.FailedCells > 0 {
			fmt.Fprintf(out, "The target of %s gave no number in %d cells, whose prices then stood still.\n", s.Policy, s.FailedCells)
		}
	}
	fmt.Fprintf(out, "The prices are in %s, %sand the chart in %s.\n", b.out, either(b.windows == "", "", "the windows in "+b.windows+", "), b.chart)
}
