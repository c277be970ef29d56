// Package chaos runs real nodes under load and random faults, records what the
// clients sent and got, and checks that record against docs/guarantees.md.
//
// It is written from the promises, and knows the nodes only by their public API.
// Package load makes the traffic, record keeps it, check judges it, and this
// package breaks things meanwhile.
package chaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/twinsurge/twinsurge/internal/harness/chaos/check"
	"github.com/twinsurge/twinsurge/internal/harness/chaos/load"
	"github.com/twinsurge/twinsurge/internal/harness/chaos/record"
	"github.com/twinsurge/twinsurge/internal/harness/local"
)

// Rules that the harness enforces itself, since no client would see them broken.
const (
	Crashed      check.Rule = "crashed"
	Stuck        check.Rule = "stuck"
	Unnoticed    check.Rule = "unnoticed"
	SlowTakeover check.Rule = "slow_takeover"
	FaultMissed  check.Rule = "fault_missed"
)

const (
	// patience is how long the cluster gets to recover once its faults are over.
	patience = 90 * time.Second
	// The promises assume clocks within 250 ms. On one machine they are the same.
	remoteClockSlack = 250 * time.Millisecond
	localClockSlack  = 5 * time.Millisecond
	defaultMaxAge    = time.Hour
	shortPingLife    = 10 * time.Second
	shortMaxAge      = 40 * time.Second
)

// Config describes a run.
type Config struct {
	Duration        time.Duration
	Seed            uint64
	EventsPerSecond int
	// MaxAge is the cluster's age limit. If zero, a cluster of the run's own gets
	// one that a cut can outlast, provided that the run has time for such a cut, or names it.
	MaxAge time.Duration
	// Faults names the kinds to draw from; all of Kinds if empty.
	Faults []string
	// Calm has it cause none, so that every answer is held to the tightest bounds.
	Calm bool
	// Witness gives the cluster one, and adds the faults that need it. Naming one of those does too.
	Witness bool
	Passive bool // standbys are, however few the events
	// DefaultRanges keeps neighbours in one range. The run's six patches of cells then lie in about a dozen ranges, and not in all.
	DefaultRanges bool
	// Dir takes the cluster, its logs and the record, and is kept. If it is empty,
	// a temporary directory does, and is kept only if the run fails.
	Dir    string
	Binary string
	// Edges sends a share of all calls through an edge in each region.
	Edges bool
	// Remote holds each region's URLs. If given, the run causes no faults.
	Remote   [2][]string
	Progress io.Writer
}

// A Report is the outcome of a run.
type Report struct {
	Seed   uint64         `json:"seed"`
	Faults map[string]int `json:"faults"`
	check.Verdict
	// UnsyncedBytesLost is what power losses took.
	UnsyncedBytesLost int64 `json:"unsynced_bytes_lost"`
	// LongestTakeoverMS is the longest from the silencing of a region until its twin priced every cell.
	LongestTakeoverMS int64 `json:"longest_takeover_ms,omitempty"`
	// LongestStallMS is the longest that this machine took over a sleep and an fsync.
	// It excuses nothing, but it tells a slow cluster from a starved one.
	LongestStallMS int64 `json:"longest_machine_stall_ms"`
	// Kept is the directory with the logs and the record, if it was kept.
	Kept string `json:"kept,omitempty"`
}

type run struct {
	Config
	recorder *record.Recorder
	load     *load.Load
	report   Report
	products bool
	pingLife time.Duration
	// clusterName is empty if the cluster is not the run's own.
	clusterName string
	// broken are the violations that the harness found itself.
	broken []check.Violation
}

// Run returns an error only if it could not do the run. Broken promises are in
// the report. When ctx ends, it causes no more faults and finishes the checks.
func Run(ctx context.Context, config Config) (Report, error) {
	r := &run{Config: config, report: Report{Seed: config.Seed, Faults: map[string]int{}}}
	for _, name := range r.Faults {
		if !slices.Contains(Kinds(), name) {
			return r.report, fmt.Errorf("no fault is called %q; there are %v", name, Kinds())
		}
		r.Witness = r.Witness || kinds[name].witness
	}
	err := r.makeDir()
	if err == nil {
		err = r.recordAndCheck(ctx)
	}
	if config.Dir == "" && err == nil && r.report.Violations == 0 {
		return r.report, os.RemoveAll(r.Dir)
	}
	r.report.Kept = r.Dir
	return r.report, err
}

func (r *run) makeDir() (err error) {
	if r.Dir == "" {
		r.Dir, err = os.MkdirTemp("", fmt.Sprintf("twinsurge-chaos-%d-", r.Seed))
		return err
	}
	return os.MkdirAll(r.Dir, 0o755)
}

func (r *run) recordAndCheck(ctx context.Context) error {
	file, err := record.Create(filepath.Join(r.Dir, "record.jsonl.zst"))
	if err != nil {
		return err
	}
	checker := check.New(r.announce)
	r.recorder = record.NewRecorder(func(entry record.Entry) {
		file.Add(entry)
		checker.Add(entry)
	})
	if len(r.Remote[0])+len(r.Remote[1]) > 0 {
		err = r.observe(ctx)
	} else {
		err = r.attack(ctx)
	}
	r.recorder.Close()
	if err == nil {
		r.report.Verdict = checker.Finish()
		for _, violation := range r.broken {
			r.report.Add(violation)
		}
	}
	return errors.Join(err, file.Close())
}

// attack runs the load against a cluster of its own, and breaks that.
func (r *run) attack(ctx context.Context) error {
	if r.MaxAge == 0 {
		r.MaxAge = defaultMaxAge
		if r.Duration >= 4*shortMaxAge || slices.Contains(r.Faults, "long_cut") {
			r.MaxAge = shortMaxAge
		}
	}
	flags := []string{"--max-age", r.MaxAge.String()}
	if !r.DefaultRanges {
		flags = append(flags, "--range-resolution", "9")
	}
	if r.Seed%2 == 1 { // the other half of all runs keep to the default
		r.products, r.pingLife = true, shortPingLife
		flags = append(flags, "--products", strings.Join(record.Products, ","), "--ping-life", r.pingLife.String())
	}
	if r.usesNames() {
		flags = append(flags, "--advertise", "localhost")
	}
	if r.Passive {
		flags = append(flags, "--passive-standby-from", "0")
		if r.Seed/2%2 == 1 { // so small a standby would otherwise always be cold
			flags = append(flags, "--cold-standby-load", "0")
		}
	}
	starting, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	dir := filepath.Join(r.Dir, "cluster")
	cluster, err := local.Up(starting, local.Config{
		Dir: dir, Binary: r.Binary, Faults: true, Domains: failureDomains, Witness: r.Witness,
		NodeFlags: flags,
	})
	if err != nil {
		return err
	}
	defer cluster.Down()
	defer r.watchMachine()()
	n := newNemesis(r, cluster)
	r.clusterName = local.Remote(dir).Name()
	var edges []load.Node
	if r.Edges {
		serving, stop := context.WithCancel(context.WithoutCancel(ctx))
		defer stop()
		if edges, err = r.startEdges(serving, cluster); err != nil {
			return err
		}
	}
	r.prepare(localClockSlack, func() []load.Node { return append(n.targets(), edges...) })
	defer n.watchAlarms()()
	r.underLoad(ctx, n.rounds)
	n.awaitComparison()
	return nil
}

func (r *run) prepare(clockSlack time.Duration, nodes func() []load.Node) {
	r.recorder.Add(record.Entry{Setup: &record.Setup{Seed: r.Seed, MaxAge: r.MaxAge, PingLife: r.pingLife, ClockSlack: clockSlack}})
	r.load = load.New(load.Config{Seed: r.Seed, EventsPerSecond: r.EventsPerSecond, MaxAge: r.MaxAge, Nodes: nodes, Recorder: r.recorder,
		Cluster: r.clusterName, Steer: len(r.Remote[0]) == 0, Products: r.products, FreeDrivers: r.pingLife > 0})
}

// underLoad runs meanwhile beside the load, settles every send and takes the
// final reads. The context that meanwhile gets ends when its time is up.
func (r *run) underLoad(ctx context.Context, meanwhile func(context.Context)) {
	sending, giveUp := context.WithCancel(context.WithoutCancel(ctx))
	defer giveUp()
	stop, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		r.load.Run(sending, stop)
	}()
	timed, cancel := context.WithTimeout(ctx, r.Duration)
	defer cancel()
	meanwhile(timed)

	r.say("settling the last sends")
	close(stop)
	defer time.AfterFunc(patience, giveUp).Stop()
	<-stopped
	if err := r.load.ReadFinal(sending); err != nil {
		r.fail(Stuck, "at the end: %v", err)
	}
}

// Recheck judges a record that an earlier run kept.
func Recheck(path string) (Report, error) {
	report := Report{Faults: map[string]int{}}
	checker := check.New(func(check.Violation) {})
	err := record.Replay(path, func(entry record.Entry) {
		if entry.Setup != nil {
			report.Seed = entry.Setup.Seed
		}
		checker.Add(entry)
	})
	report.Verdict = checker.Finish()
	return report, err
}

// Kinds lists the kinds of fault.
func Kinds() []string { return slices.Sorted(maps.Keys(kinds)) }

func (r *run) say(format string, args ...any) {
	if r.Progress != nil {
		fmt.Fprintf(r.Progress, "%v %s\n", record.Now(), fmt.Sprintf(format, args...))
	}
}

func (r *run) announce(v check.Violation) { r.say("VIOLATION %s: %s", v.Rule, v.Detail) }

func (r *run) fail(rule check.Rule, format string, args ...any) {
	violation := check.Violation{Rule: rule, Detail: record.Now().String() + ": " + fmt.Sprintf(format, args...)}
	r.broken = append(r.broken, violation)
	r.announce(violation)
}

// eventually tries until it works, and otherwise returns the last real error.
func eventually(within time.Duration, try func(context.Context) error) error {
	for deadline := time.Now().Add(within); ; time.Sleep(200 * time.Millisecond) {
		if err := try(context.Background()); err == nil || time.Now().After(deadline) {
			return err
		}
	}
}
