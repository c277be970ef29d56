package test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinsurge/twinsurge/internal/harness/bench"
	"github.com/twinsurge/twinsurge/internal/harness/known"
)

// The tests in this file show open bugs that take real processes under a load. They go by the clock, and take
// minutes, so they run only when asked for: see journal/bugs/README.md. Each fails on a wrong answer.

// partialMs is the age of a watermark that breaks promise 4.
const partialMs = 2000

// splitCPUs returns two lists for taskset. It skips the test unless loads were asked for, and there are so many CPUs.
func splitCPUs(t *testing.T, forNodes, forClients int) (nodes, clients string) {
	if os.Getenv("TWINSURGE_LOADS") == "" {
		t.Skip("an open bug that takes a load: set TWINSURGE_LOADS")
	}
	var own unix.CPUSet
	must(t, unix.SchedGetaffinity(0, &own))
	if own.Count() < forNodes+forClients {
		t.Skipf("this needs %d CPUs", forNodes+forClients)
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
func runOn(t *testing.T, cpus string, command ...string) outcome {
	var stdout, stderr strings.Builder
	cmd := exec.Command("taskset", append([]string{"-c", cpus}, command...)...)
	cmd.Stdout = &stdout
	cmd.Stderr = &stderr
	err := cmd.Run()
	if _, ran := errors.AsType[*exec.ExitError](err); !ran {
		must(t, err)
	}
	o := outcome{stdout.String(), stderr.String(), err}
	if json.Valid([]byte(o.stdout)) {
		t.Log(o.stderr)
	} else {
		t.Log(o)
	}
	return o
}

// benchOn runs the benchmark, which must end with a right recount.
func benchOn(t *testing.T, cpus, flags string, args ...any) (report bench.Report) {
	o := runOn(t, cpus, append([]string{binary, "bench", "--json"}, strings.Fields(fmt.Sprintf(flags, args...))...)...)
	must(t, o.err)
	must(t, json.Unmarshal([]byte(o.stdout), &report))
	return report
}

// benchElsewhere runs the benchmark against a cluster on separate machines, such as scripts/fleet starts.
func benchElsewhere(t *testing.T, flags string) bench.Report {
	_, cpus := splitCPUs(t, 0, 4)
	east, west := os.Getenv("TWINSURGE_LOADS_EAST"), os.Getenv("TWINSURGE_LOADS_WEST")
	if east == "" || west == "" {
		t.Skip("this needs a new cluster on separate machines: put its URLs in TWINSURGE_LOADS_EAST and TWINSURGE_LOADS_WEST")
	}
	return benchOn(t, cpus, "--east %s --west %s %s", east, west, flags)
}

// judged gives the bug the lines of a judge's output that match symptom. Any other line that matches broken fails the test, as does a failure with no such line.
func judged(t *testing.T, bug *known.Mark, o outcome, broken, symptom string) {
	lines := regexp.MustCompile(`(?m)^(`+broken+`).*`).FindAllString(o.stdout, -1)
	if len(lines) == 0 {
		must(t, o.err)
	}
	for _, line := range lines {
		if regexp.MustCompile(symptom).MatchString(line) {
			bug.Errorf("%s", line)
		} else {
			t.Error(line)
		}
	}
}

func TestUnderLoadACrashInAFloodCostsAtMostFiveSeconds(t *testing.T) {
	nodes, clients := splitCPUs(t, 2, 4)
	t.Setenv("NODE_CPUS", nodes)
	for _, excess := range []string{"reads", "events"} {
		t.Run(excess, func(t *testing.T) {
			o := runOn(t, clients, "promises/check.py", binary, "restart_under_overload:"+excess)
			judged(t, known.ByChance(t, "FLOOD-8"), o, "BROKEN", "^BROKEN P74 (paused|goodput):")
		})
	}
}

// The capacity is that of two hyperthreads of a virtual EPYC.
func TestUnderLoadAFloodOfHTTPReadsCostsOnlyTheExcess(t *testing.T) {
	nodes, clients := splitCPUs(t, 2, 4)
	bug := known.ByChance(t, "FLOOD-9")
	report := benchOn(t, clients, "--scenario overload --excess-of reads --via http --excess 3,5 --read-capacity 6000 --fault-for 15s --node-cores %s --scale 0.05 --cells 50000 --sources 60 --fill 3s --settle 3s", nodes)
	for _, trial := range report.Trials {
		if trial.GoodputShare < 0.85 || trial.Served < 0.7*trial.Capacity || trial.AckP99 >= 1000 {
			bug.Errorf("times %v: %.0f%% of the events were in time, with an ack p99 of %.0f ms, and %.0f reads a second were answered, against %.0f before",
				trial.Factor, 100*trial.GoodputShare, trial.AckP99, trial.Served, trial.Capacity)
		}
	}
}

// The nodes share their CPUs with both clients.
func TestUnderLoadOnlyAGreedyClientIsRefused(t *testing.T) {
	cpus, _ := splitCPUs(t, 2, 0)
	o := runOn(t, cpus, "outside/drive.py", t.TempDir(), "--bin", binary, "--passive", "--faults", "greedy")
	judged(t, known.ByChance(t, "FLOOD-10"), o, "WRONG|LATE|STUCK", "^(WRONG fair:|LATE)")
}

func TestUnderLoadAFloodOfGoReadsLeavesABusyCPUItsIntake(t *testing.T) {
	nodes, clients := splitCPUs(t, 1, 4)
	bug := known.ByChance(t, "FLOOD-11")
	report := benchOn(t, clients, "--scenario overload --excess-of reads --excess 5 --read-capacity 8000 --fault-for 15s --node-cores %s --scale 0.3 --reads 0.1 --cells 100000 --sources 60 --fill 3s --settle 3s", nodes)
	if trial := report.Trials[0]; trial.GoodputShare < 0.85 || trial.MaxWatermark >= partialMs {
		bug.Errorf("%.0f%% of the events were in time, and a watermark was %.0f ms old", 100*trial.GoodputShare, trial.MaxWatermark)
	}
}

func TestUnderLoadAFloodOfEventsLeavesOthersAcksOnTime(t *testing.T) {
	nodes, clients := splitCPUs(t, 2, 4)
	bug := known.ByChance(t, "FLOOD-5")
	o := runOn(t, clients, "go", "run", "../scripts/flood", "-binary", binary, "-cores", nodes, "-both", "-rate", "15e6", "-duration", "20s")
	during := regexp.MustCompile(`during: .* ack (\S+), by the Go client .*, (\d+) of \d+ partial.*`).FindStringSubmatch(o.stdout)
	if during == nil {
		t.Fatal("the flood didn't end")
	}
	ack, err := time.ParseDuration(during[1])
	must(t, err)
	if ack >= 100*time.Millisecond || during[2] != "0" || o.err != nil {
		bug.Errorf("%s", during[0])
	}
}

func TestUnderLoadARestartedRegionIsSoonWhole(t *testing.T) {
	const killAt, deadFor, allowed = 3, 12, 15 // seconds
	nodes, clients := splitCPUs(t, 2, 3)
	bug := known.ByChance(t, "STATE-47")
	report := benchOn(t, clients, "--scenario kill-region --fault-at %ds --fault-for %ds --duration 70s --node-cores %s --scale 0.3 --fill 20s --settle 3s", killAt, deadFor, nodes)
	for _, span := range report.Series {
		if after := span.FromS - killAt - deadFor; after >= allowed && span.MaxWatermark >= partialMs {
			bug.Errorf("%.0f s after the restart, a watermark was %.0f ms old", after, span.MaxWatermark)
		}
	}
}

// It was seen on 24 one-core machines.
func TestUnderLoadASuddenFullLoadIsTakenAtOnceAndADoubleOneCostsOnlyTheExcess(t *testing.T) {
	report := benchElsewhere(t, "--scale 1 --steps 1,2 --cells 300000 --fill 2s --settle 0s --duration 80s")
	bug := known.ByChance(t, "FLOOD-13")
	full, double := report.ByStep[0], report.ByStep[1]
	if full.AckP99 >= 1000 || full.MaxWatermark >= partialMs {
		bug.Errorf("the ack p99 was %.0f ms, and a watermark was %.0f ms old", full.AckP99, full.MaxWatermark)
	}
	if double.EventsPerS < full.EventsPerS {
		bug.Errorf("offered twice as much, it took %.0f events a second, against %.0f", double.EventsPerS, full.EventsPerS)
	}
}

// It was seen as regions of three one-core machines grew to 100. Run `scripts/fleet grow` on each machine once the load has run for a minute.
func TestUnderLoadDozensOfNewNodesPauseNothingForFiveSeconds(t *testing.T) {
	report := benchElsewhere(t, "--scale 0.1 --fill 2s --settle 3s --duration 4m")
	if before, after := report.Series[0].Nodes, report.Series[len(report.Series)-1].Nodes; after < before+24 {
		t.Fatalf("the cluster only went from %d nodes to %d", before, after)
	}
	if report.MaxPause > 5000 || report.AckP99 > 5000 {
		known.ByChance(t, "STATE-48").Errorf("a cell paused for %.0f ms, and the ack p99 was %.0f", report.MaxPause, report.AckP99)
	}
}

// The acks were seen on 20 machines and on one, and the multipliers on 360.
func TestUnderLoadACalmClusterNeverStalls(t *testing.T) {
	report := benchElsewhere(t, "--scale 1 --duration 30m")
	if report.AckP99 >= 1000 || report.MaxPause >= partialMs {
		known.ByChance(t, "ROW-27").Errorf("the ack p99 was %.0f ms, and a cell paused for %.0f", report.AckP99, report.MaxPause)
	}
	if report.MaxPriceAge >= partialMs {
		known.ByChance(t, "PRICE-36").Errorf("a multiplier was %.0f ms old", report.MaxPriceAge)
	}
}

func TestUnderLoadTheBenchmarkFillsFromOneSource(t *testing.T) {
	const timedOut = 124
	nodes, clients := splitCPUs(t, 2, 2)
	o := runOn(t, clients, "timeout", "--signal", "INT", "75", binary, "bench", "--shape", "one-source", "--scale", "0.25", "--reads", "0",
		"--node-cores", nodes, "--fill", "10s", "--settle", "1s", "--duration", "3s")
	if exit, failed := errors.AsType[*exec.ExitError](o.err); failed && exit.ExitCode() == timedOut {
		t.Fatalf("a run of 14 s had not ended after 75")
	}
	must(t, o.err)
}
