package test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinsurge/twinsurge/internal/harness/bench"
	"github.com/twinsurge/twinsurge/internal/harness/known"
)

// The benchmarks in this file measure open bugs that take real processes under a load. They take minutes,
// so they run only when asked for: see journal/bugs/README.md. Each prints its figures beside their
// limits, and fails on a miss or on a wrong answer.

// partialMs is the age of a watermark that breaks promise 4.
const partialMs = 2000

func need(b *testing.B, err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

// splitCPUs returns two lists for taskset. It skips the benchmark unless loads were asked for, and there are so many CPUs.
func splitCPUs(b *testing.B, forNodes, forClients int) (nodes, clients string) {
	if os.Getenv("TWINSURGE_LOADS") == "" {
		b.Skip("an open bug that takes a load: set TWINSURGE_LOADS")
	}
	var own unix.CPUSet
	need(b, unix.SchedGetaffinity(0, &own))
	if own.Count() < forNodes+forClients {
		b.Skipf("this needs %d CPUs", forNodes+forClients)
	}
	var cpus []string
	for cpu := 0; len(cpus) < own.Count(); cpu++ {
		if own.IsSet(cpu) {
			cpus = append(cpus, strconv.Itoa(cpu))
		}
	}
	return strings.Join(cpus[:forNodes], ","), strings.Join(cpus[forNodes:], ",")
}

// runOn runs a program on some CPUs, and logs what it prints.
func runOn(b *testing.B, cpus string, command ...string) outcome {
	var stdout, stderr strings.Builder
	cmd := exec.Command("taskset", append([]string{"-c", cpus}, command...)...)
	cmd.Stdout = &stdout
	cmd.Stderr = &stderr
	err := cmd.Run()
	if _, ran := errors.AsType[*exec.ExitError](err); !ran {
		need(b, err)
	}
	o := outcome{stdout.String(), stderr.String(), err}
	if json.Valid([]byte(o.stdout)) {
		b.Log(o.stderr)
	} else {
		b.Log(o)
	}
	return o
}

// benchOn runs twinsurge bench, which must end with a right recount.
func benchOn(b *testing.B, cpus, flags string, args ...any) (report bench.Report) {
	o := runOn(b, cpus, append([]string{binary, "bench", "--json"}, strings.Fields(fmt.Sprintf(flags, args...))...)...)
	need(b, o.err)
	need(b, json.Unmarshal([]byte(o.stdout), &report))
	return report
}

// benchElsewhere runs twinsurge bench against a cluster on separate machines, such as scripts/fleet starts.
func benchElsewhere(b *testing.B, flags string) bench.Report {
	_, cpus := splitCPUs(b, 0, 4)
	east, west := os.Getenv("TWINSURGE_LOADS_EAST"), os.Getenv("TWINSURGE_LOADS_WEST")
	if east == "" || west == "" {
		b.Skip("this needs a new cluster on separate machines: put its URLs in TWINSURGE_LOADS_EAST and TWINSURGE_LOADS_WEST")
	}
	return benchOn(b, cpus, "--east %s --west %s %s", east, west, flags)
}

// judged allows no line of a judge's output that matches broken. It counts those that match symptom against the bug.
func judged(b *testing.B, limits known.Limits, o outcome, broken, symptom string) {
	lines := regexp.MustCompile(`(?m)^(`+broken+`).*`).FindAllString(o.stdout, -1)
	if len(lines) == 0 {
		need(b, o.err)
	}
	symptoms := 0.0
	for _, line := range lines {
		if regexp.MustCompile(symptom).MatchString(line) {
			symptoms++
		} else {
			b.Errorf("of another cause: %s", line)
		}
	}
	limits.AtMost("broken promises", symptoms, 0)
}

func BenchmarkUnderLoadACrashInAFloodCostsAtMostFiveSeconds(b *testing.B) {
	nodes, clients := splitCPUs(b, 2, 4)
	b.Setenv("NODE_CPUS", nodes)
	for _, excess := range []string{"reads", "events"} {
		b.Run(excess, func(b *testing.B) {
			o := runOn(b, clients, "promises/check.py", binary, "restart_under_overload:"+excess)
			judged(b, known.Measure(b, "FLOOD-8"), o, "BROKEN", "^BROKEN P74 (paused|goodput):")
		})
	}
}

// The capacity is that of two hyperthreads of a virtual EPYC.
func BenchmarkUnderLoadAFloodOfHTTPReadsCostsOnlyTheExcess(b *testing.B) {
	nodes, clients := splitCPUs(b, 2, 4)
	limits := known.Measure(b, "FLOOD-9")
	report := benchOn(b, clients, "--scenario overload --excess-of reads --via http --excess 3,5 --read-capacity 6000 --fault-for 15s --node-cores %s --scale 0.05 --cells 50000 --sources 60 --fill 3s --settle 3s", nodes)
	for _, trial := range report.Trials {
		times := fmt.Sprintf("at %v times: ", trial.Factor)
		limits.AtLeast(times+"share of events in time", trial.GoodputShare, 0.85)
		limits.AtLeast(times+"reads answered per s", trial.Served, 0.7*trial.Capacity)
		limits.Below(times+"ack p99 ms", trial.AckP99, 1000)
	}
}

// The nodes share their CPUs with both clients.
func BenchmarkUnderLoadOnlyAGreedyClientIsRefused(b *testing.B) {
	cpus, _ := splitCPUs(b, 2, 0)
	o := runOn(b, cpus, "outside/drive.py", b.TempDir(), "--bin", binary, "--passive", "--faults", "greedy")
	judged(b, known.Measure(b, "FLOOD-10"), o, "WRONG|LATE|STUCK", "^(WRONG fair:|LATE)")
}

func BenchmarkUnderLoadAFloodOfGoReadsLeavesABusyCPUItsIntake(b *testing.B) {
	nodes, clients := splitCPUs(b, 1, 4)
	limits := known.Measure(b, "FLOOD-11")
	report := benchOn(b, clients, "--scenario overload --excess-of reads --excess 5 --read-capacity 8000 --fault-for 15s --node-cores %s --scale 0.3 --reads 0.1 --cells 100000 --sources 60 --fill 3s --settle 3s", nodes)
	limits.AtLeast("share of events in time", report.Trials[0].GoodputShare, 0.85)
	limits.Below("oldest watermark ms", report.Trials[0].MaxWatermark, partialMs)
}

func BenchmarkUnderLoadAFloodOfEventsLeavesOthersAcksOnTime(b *testing.B) {
	nodes, clients := splitCPUs(b, 2, 4)
	limits := known.Measure(b, "FLOOD-5")
	o := runOn(b, clients, "go", "run", "../scripts/flood", "-binary", binary, "-cores", nodes, "-both", "-rate", "15e6", "-duration", "20s")
	during := regexp.MustCompile(`during: .* ack (\S+), by the Go client .*, (\d+) of \d+ partial.*`).FindStringSubmatch(o.stdout)
	if during == nil {
		b.Fatal("the flood didn't end")
	}
	ack, err := time.ParseDuration(during[1])
	need(b, err)
	partial, err := strconv.ParseFloat(during[2], 64)
	need(b, err)
	limits.Below("ack p99 ms", 1000*ack.Seconds(), 100)
	limits.AtMost("partial reads", partial, 0)
	need(b, o.err)
}

func BenchmarkUnderLoadARestartedRegionIsSoonWhole(b *testing.B) {
	const killAt, deadFor, allowed = 3, 12, 15 // seconds
	nodes, clients := splitCPUs(b, 2, 3)
	limits := known.Measure(b, "STATE-47")
	report := benchOn(b, clients, "--scenario kill-region --fault-at %ds --fault-for %ds --duration 70s --node-cores %s --scale 0.3 --fill 20s --settle 3s", killAt, deadFor, nodes)
	var watermarks []float64
	for _, span := range report.Series {
		if span.FromS-killAt-deadFor >= allowed {
			watermarks = append(watermarks, span.MaxWatermark)
		}
	}
	limits.Below("oldest watermark ms", slices.Max(watermarks), partialMs)
}

// It was seen on 24 one-core machines.
func BenchmarkUnderLoadASuddenFullLoadIsTakenAtOnceAndADoubleOneCostsOnlyTheExcess(b *testing.B) {
	report := benchElsewhere(b, "--scale 1 --steps 1,2 --cells 300000 --fill 2s --settle 0s --duration 80s")
	limits := known.Measure(b, "FLOOD-13")
	full, double := report.ByStep[0], report.ByStep[1]
	limits.Below("ack p99 ms", full.AckP99, 1000)
	limits.Below("oldest watermark ms", full.MaxWatermark, partialMs)
	limits.AtLeast("events per s at the double load", double.EventsPerS, full.EventsPerS)
}

// It was seen as regions of three one-core machines grew to 100. Run `scripts/fleet grow` on each machine once the load has run for a minute.
func BenchmarkUnderLoadDozensOfNewNodesPauseNothingForFiveSeconds(b *testing.B) {
	report := benchElsewhere(b, "--scale 0.1 --fill 2s --settle 3s --duration 4m")
	if before, after := report.Series[0].Nodes, report.Series[len(report.Series)-1].Nodes; after < before+24 {
		b.Fatalf("the cluster only went from %d nodes to %d", before, after)
	}
	limits := known.Measure(b, "STATE-48")
	limits.AtMost("longest pause ms", report.MaxPause, 5000)
	limits.AtMost("ack p99 ms", report.AckP99, 5000)
}

// The acks were seen on 20 machines and on one, and the multipliers on 360.
func BenchmarkUnderLoadACalmClusterNeverStalls(b *testing.B) {
	report := benchElsewhere(b, "--scale 1 --duration 30m")
	stalls := known.Measure(b, "ROW-27")
	stalls.Below("ack p99 ms", report.AckP99, 1000)
	stalls.Below("longest pause ms", report.MaxPause, partialMs)
	known.Measure(b, "PRICE-36").Below("oldest multiplier ms", report.MaxPriceAge, partialMs)
}

func BenchmarkUnderLoadTheBenchmarkFillsFromOneSource(b *testing.B) {
	const timedOut = 124
	nodes, clients := splitCPUs(b, 2, 2)
	o := runOn(b, clients, "timeout", "--signal", "INT", "75", binary, "bench", "--shape", "one-source", "--scale", "0.25", "--reads", "0",
		"--node-cores", nodes, "--fill", "10s", "--settle", "1s", "--duration", "3s")
	if exit, failed := errors.AsType[*exec.ExitError](o.err); failed && exit.ExitCode() == timedOut {
		b.Fatalf("a run of 14 s had not ended after 75")
	}
	need(b, o.err)
}
