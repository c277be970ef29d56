package cli

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinsurge/twinsurge/internal/harness/bench"
	"github.com/twinsurge/twinsurge/internal/harness/bench/traffic"
)

// benchFlags is a bench.Config, and the flags that need work before they fit it.
type benchFlags struct {
	bench.Config
	part    string
	startAt int64
	out     string
	caFile  string
	policy  string
}

func newBenchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "bench",
		Short: "Put a cluster under load, time it, and recount its answers",
		Long: `Put a cluster under load, time it, and recount its answers.

Without addresses it starts a cluster of its own, and causes the scenario's
faults. With addresses, you cause them. It exits non-zero on a wrong answer;
a missed target is only reported. docs/reference/bench.md says how each measure is taken.`,
		Example: `  twinsurge bench --scale 0.1
  twinsurge bench --scenario long-cut --cut 1m --json

  # On each of four machines, the even ones in the east; then anywhere:
  twinsurge bench --east $E --west $W --scale 1 --seed 7 --start-at $T --part $I/4 --out part$I.gz
  twinsurge bench merge part*.gz`,
		Args: cobra.NoArgs,
	}
	f, asJSON := new(benchFlags), jsonFlag(cmd)
	f.declareLoad(cmd)
	f.declarePlace(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := f.complete(cmd); err != nil {
			return err
		}
		record, err := bench.Run(cmd.Context(), f.Config)
		if err != nil {
			return err
		}
		if err := saveRecord(record, f.out); err != nil || f.Parts > 1 {
			return err
		}
		return reportBench(cmd, []*bench.Record{record}, *asJSON)
	}
	cmd.AddCommand(newBenchMergeCommand(), newBenchCityCommand(), newBenchNeighbourCommand())
	return cmd
}

func (f *benchFlags) declareLoad(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&f.Scenario, "scenario", bench.Steady, strings.Join(bench.Scenarios, ", "))
	flags.StringVar(&f.Shape, "shape", "standard", strings.Join(traffic.Shapes(), ", "))
	flags.StringVar(&f.Via, "via", bench.ViaGo, "the way in for the load: "+strings.Join(bench.Ways, ", "))
	flags.StringVar(&f.ReadVia, "read-via", "", "the way in for the load's reads (default: that of --via)")
	flags.BoolVar(&f.Unpinned, "unpinned-reads", false, "let the Go client take the load's reads to the other region, as an application's would")
	flags.BoolVar(&f.SendersPort, "senders-port", false, "send plain readers to the senders' port, even if the nodes have a read port")
	flags.Float64Var(&f.Scale, "scale", 0.1, "of the standard load: 2M events and 100k cell reads a second, over 3M cells; above 1 it adds cities")
	flags.DurationVar(&f.Duration, "duration", time.Minute, "how long to measure; a scenario that needs longer takes it")
	flags.Uint64Var(&f.Seed, "seed", 0, "decides every event (default: a fresh one)")
	flags.Float64Var(&f.Reads, "reads", 1, "a share of the scale's reads; 0 leaves only the probes")
	flags.IntVar(&f.Cells, "cells", 0, "the number of cells, and with it of people (default: by the scale)")
	flags.IntVar(&f.Sources, "sources", traffic.StandardSources, "the number of sources, over all machines")
	flags.IntVar(&f.Clients, "clients", 1, "the client instances that this machine's sources share, in each region")
	flags.DurationVar(&f.Fill, "fill", 15*time.Minute, "how far back to fill the windows first")
	flags.DurationVar(&f.Ramp, "ramp", 0, "after the fill, step the events and reads up from a tenth to the full load over this long")
	flags.DurationVar(&f.Settle, "settle", 15*time.Second, "how long the cluster must be level after the fill")
	flags.Float64SliceVar(&f.Steps, "steps", nil, "multiples of the rate to go through, such as 1,2,4, each for an equal share of the duration")
	flags.IntVar(&f.Streams, "streams", 0, "streams of one zone's multipliers to keep open, each for up to a minute at any node")
	flags.StringSliceVar(&f.Products, "products", nil, "the cluster's products, such as pool,xl: half of all people keep to one of them")
	flags.Float64Var(&f.Signals, "signals", 0, "declare four signals, for good, and turn this `share` of the events, from 0 to 1, into theirs")
	flags.DurationVar(&f.PingLife, "ping-life", 0, "the cluster's life of a ping, with which free drivers are recounted too")
	flags.StringVar(&f.policy, "policy", "", "a file with a policy to put first, in place of the cluster's")
	flags.BoolVar(&f.Crowd, "crowd", false, "add the concert's crowd to another scenario")
	flags.DurationVar(&f.FaultAt, "fault-at", 10*time.Second, "when the fault or the crowd comes, after the start")
	flags.DurationVar(&f.FaultFor, "fault-for", 30*time.Second, "how long a node or domain stays dead or frozen, or an overload or a flood lasts")
	flags.DurationVar(&f.StopEvery, "stop-every", 4*time.Minute, "stragglers: how often each node is stopped for 0.2 to 2 s, on average; 0 for never")
	flags.Duration("cut", 0, "how long the cut lasts (default: half of --duration if that is given, else 10m)")
	flags.DurationVar(&f.HealAt, "heal-at", 0, "when you will heal your cut, after the start (default: observe it)")
	flags.Float64Var(&f.Overload, "overload", 0, "paused-owner's events a second (default: 8 times the rate of the fill, to be 3 times the capacity)")
	flags.StringSliceVar(&f.Excess.Of, "excess-of", []string{bench.OfReads, bench.OfEvents}, "overload: what there is too much of, in turn")
	flags.Float64SliceVar(&f.Excess.Factors, "excess", []float64{3}, "overload: the multiples of the capacity to offer, each for --fault-for; flood: those of the run's own reads, by default 3,10")
	flags.Float64Var(&f.Excess.Reads, "read-capacity", 0, "overload: the reads a second that the cluster can serve (default: found by a ramp)")
	flags.Float64Var(&f.Excess.Events, "event-capacity", 0, "overload: the same for events")
}

func (f *benchFlags) declarePlace(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.IntVar(&f.Nodes, "nodes", 3, "own cluster: nodes in each region; 9 in kill-domain, and one for every two --node-cores in slow-hosts")
	flags.StringVar(&f.Dir, "dir", "", "own cluster: where to make its directory (default: the temporary one)")
	flags.BoolVar(&f.Keep, "keep", false, "own cluster: leave its data and logs")
	flags.StringArrayVar(&f.NodeFlags, "node-flag", nil, "own cluster: a flag for every node, such as --node-flag=--shards=8")
	flags.StringVar(&f.NodeCores, "node-cores", "", "own cluster: the cores that all nodes share, such as 0-3, or in slow-hosts divide; needs Linux's taskset")
	flags.IntVar(&f.Join, "join", 45, "own cluster: the nodes that growth adds to the east")
	flags.StringVar(&f.JoinCores, "join-cores", "", "own cluster: the cores that added nodes share (default: --node-cores)")
	flags.StringSliceVar(&f.URLs[0], "east", nil, "URLs of a few nodes in the east")
	flags.StringSliceVar(&f.URLs[1], "west", nil, "URLs of a few nodes in the west")
	flags.StringSliceVar(&f.ReadURLs[0], "east-reads", nil, "URLs of read ports in the east, for readers that don't use the Go client")
	flags.StringSliceVar(&f.ReadURLs[1], "west-reads", nil, "the same in the west")
	flags.StringVar(&f.caFile, "ca", "", "the certificate that signed the nodes' own (a token comes from $TWINSURGE_TOKEN)")
	flags.StringVar(&f.part, "part", "0/1", "this machine's number, from 0, and how many there are; even ones send to the east")
	flags.Int64Var(&f.startAt, "start-at", 0, "the Unix second at which to start measuring (default: once settled)")
	flags.StringVar(&f.out, "out", "", "a file for this machine's record, which 'bench merge' reads")
}

func (f *benchFlags) complete(cmd *cobra.Command) error {
	flags := cmd.Flags()
	if _, err := fmt.Sscanf(f.part, "%d/%d", &f.Part, &f.Parts); err != nil {
		return fmt.Errorf("--part %q is not like 0/4", f.part)
	}
	if f.Parts > 1 && (f.out == "" || !flags.Changed("seed")) {
		return errors.New("a run in parts needs --seed and --out")
	}
	if !flags.Changed("seed") {
		f.Seed = rand.Uint64N(1 << 48)
	}
	if f.startAt != 0 {
		f.StartAt = time.Unix(f.startAt, 0)
	}
	if f.Scenario == bench.KillDomain && !flags.Changed("nodes") {
		f.Nodes = bench.DomainNodes
	}
	if f.Scenario == bench.SlowHosts && !flags.Changed("nodes") {
		f.Nodes = 0 // by the number of cores
	}
	if f.Scenario == bench.LongCut && !flags.Changed("fault-for") {
		if f.FaultFor, _ = flags.GetDuration("cut"); f.FaultFor == 0 && flags.Changed("duration") {
			f.FaultFor = f.Duration / 2
		} else if f.FaultFor == 0 {
			f.FaultFor = 10 * time.Minute
		}
	}
	if f.Scenario != bench.Stragglers {
		f.StopEvery = 0
	}
	if f.Scenario != bench.Growth {
		f.Join = 0
	}
	switch {
	case f.Scenario == bench.Flood && flags.Changed("excess"):
		f.Excess = bench.Excess{Factors: f.Excess.Factors}
	case f.Scenario == bench.Flood:
		f.Excess = bench.Excess{Factors: []float64{3, 10}}
	case f.Scenario != bench.Overload:
		f.Excess = bench.Excess{}
	}
	if f.policy != "" {
		policy, _, err := readPolicy(cmd, f.policy)
		if err != nil {
			return err
		}
		f.Rules = policy.Rules
	}
	credentials, err := (&connection{addresses: []string{"any"}, caFile: f.caFile}).config()
	if err != nil {
		return err
	}
	web, err := httpClient(credentials)
	f.Token, f.TLS, f.HTTP, f.Progress = credentials.Token, credentials.TLS, web.Client, cmd.ErrOrStderr()
	return err
}

func saveRecord(record *bench.Record, path string) error {
	if path == "" {
		return nil
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(record.Write(file), file.Close())
}

func newBenchMergeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "merge FILE...",
		Short: "Join the records of a run in parts, and recount it; needs no cluster",
		Args:  cobra.MinimumNArgs(1),
	}
	asJSON := jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, paths []string) error {
		var records []*bench.Record
		for _, path := range paths {
			file, err := os.Open(path)
			if err != nil {
				return err
			}
			record, err := bench.ReadRecord(file)
			if file.Close(); err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
			records = append(records, record)
		}
		return reportBench(cmd, records, *asJSON)
	}
	return cmd
}

func newBenchNeighbourCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:    "neighbour",
		Short:  "Take a share of a core until standard input ends; the slow-hosts scenario runs this",
		Args:   cobra.NoArgs,
		Hidden: true,
	}
	var n bench.Neighbour
	cmd.Flags().IntVar(&n.Host, "host", 0, "this host's number, from 0")
	cmd.Flags().IntVar(&n.Hosts, "hosts", 1, "how many hosts there are")
	cmd.Flags().Uint64Var(&n.Seed, "seed", 0, "decides which hosts are the slowest at each time")
	cmd.Run = func(cmd *cobra.Command, _ []string) { n.Run(cmd.Context(), cmd.InOrStdin()) }
	return cmd
}

func reportBench(cmd *cobra.Command, records []*bench.Record, asJSON bool) error {
	fmt.Fprintln(cmd.ErrOrStderr(), "       recounting")
	report, err := bench.Merge(records)
	if err != nil {
		return err
	}
	if asJSON {
		return errors.Join(printJSON(cmd.OutOrStdout(), report), report.Err())
	}
	printBench(cmd.OutOrStdout(), report)
	return report.Err()
}

func printBench(out io.Writer, r *bench.Report) {
	fmt.Fprintf(out, "\n%.0f events/s for %.0f s on %.2f server cores: %.0f events per CPU-second (senders: %.2f cores, p99 %.0f ms late)\n",
		r.EventsPerS, r.Seconds, r.ServerCores, r.EventsPerCPUS, r.SenderCores, r.SenderLagP99)
	fmt.Fprintf(out, "%d MiB of memory, %d MiB of disk; for each event, %.1f bytes of state a copy and %.1f between regions\n",
		r.RSS>>20, r.Disk>>20, r.StateBytesPerEvent, r.WANBytesPerEvent)
	fmt.Fprintf(out, "%.0f cells read a second; of %d reads, %d failed and %d were partial (together %.3f%% in the worst 10 s)\n",
		r.CellsReadPerS, r.ReadsDue, r.ReadsFailed, r.ReadsPartial, 100*r.BadReadShare)
	fmt.Fprintf(out, "%d events recounted, %d cells checked in both regions, %d wrong\n", r.EventsChecked, r.CellsChecked, r.Wrong)
	for _, refusal := range r.Refusals {
		fmt.Fprintln(out, "refused:", refusal)
	}
	fmt.Fprintln(out)
	gates := newTable(out, "TARGET", "VALUE", "UNDER", "")
	for _, g := range r.Gates {
		gates.row(g.Name, g.Value, g.Limit, either(g.Pass, "pass", "MISSED"))
	}
	if gates.flush(); len(r.Trials) > 0 {
		fmt.Fprintln(out)
		trials := newTable(out, "EXCESS OF", "TIMES", "CAPACITY/S", "OFFERED/S", "SERVED/S", "GOODPUT SHARE", "ACK P99 MS", "WATERMARK MS", "SENDERS LATE MS")
		for _, t := range r.Trials {
			trials.row(t.Of, t.Factor, int(t.Capacity), int(t.Offered), int(t.Served), t.GoodputShare, t.AckP99, t.MaxWatermark, t.SenderLagP99)
		}
		trials.flush()
	}
	if len(r.Floods) > 0 {
		fmt.Fprintln(out)
		floods := newTable(out, "TIMES THE READS", "BUSY BEFORE", "OFFERED/S", "ANSWERED/S", "EVENTS ACKED IN 1 S", "WATERMARK MS", "SENDERS LATE MS")
		for _, f := range r.Floods {
			floods.row(f.Factor, f.BusyBefore, int(f.Offered), int(f.Answered), f.AckedShare, f.MaxWatermark, f.SenderLagP99)
		}
		floods.flush()
	}
	if len(r.ByStep) == 0 {
		return
	}
	fmt.Fprintln(out)
	steps := newTable(out, "OFFERED/S", "ACKED/S", "WATERMARK MS", "FRESH P99 MS", "ACK P99 MS", "READS PARTIAL OR FAILED", "BUSIEST CORES")
	for _, s := range r.ByStep {
		steps.row(int(s.OfferedPerS), int(s.EventsPerS), s.MaxWatermark, s.FreshP99, s.AckP99, fmt.Sprintf("%.3f%%", 100*s.BadReadShare), s.BusiestCores)
	}
	steps.flush()
	fmt.Fprintf(out, "\nThe highest load held was %.0f events/s.\n", r.HighestHeld)
}
