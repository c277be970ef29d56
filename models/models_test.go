//go:build spin

// Package models checks the Promela models in this folder with Spin.
package models

import (
	"flag"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var deep = flag.Bool("deep", false, "also search the larger bounds, which takes minutes and several GiB")

// A check is one exhaustive search of a model, under the macros that it lists.
type check struct{ model, macros string }

var sound = []check{
	{"restart", "ENTRIES=2 RESTARTS=2 BALLOTS=1"},
	{"restart", "ENTRIES=3 RESTARTS=1 BALLOTS=1"},
	{"restart", "HARD_CASE"},
	{"restart", "C_REMOVED ENTRIES=3 RESTARTS=1 BALLOTS=2"},
	{"restart", "ONE_DISK RESTARTS=1 BALLOTS=2"},
	{"restart", "C_TWICE ENTRIES=3 RESTARTS=2 BALLOTS=1"},
	{"restart", "C_TWICE ONE_DISK ENTRIES=3 RESTARTS=1 BALLOTS=3"},
	{"restart", "D_PROPOSED ENTRIES=2 RESTARTS=1 BALLOTS=1"},
	{"restart", "D_ADDED ENTRIES=4 RESTARTS=0 BALLOTS=2"},
	{"restart", "D_ADDED ENTRIES=3 RESTARTS=2 BALLOTS=1"},
	{"restart", "FIVE HARD_CASE ENTRIES=3 RESTARTS=1 BALLOTS=1"},
	{"restart", "FIVE C_TWICE ENTRIES=2 RESTARTS=1 BALLOTS=1"},
	{"restart", "MARKS ENTRIES=2 RESTARTS=2 BALLOTS=1"},
	{"restart", "MARKS C_TWICE ENTRIES=2 RESTARTS=3 BALLOTS=1"},
	{"restart", "MARKS MOVES ONE_DISK ENTRIES=1 RESTARTS=2 BALLOTS=3"},
	{"lineage", "LINEAGES=2 ENTRIES=1 SWAPS=6"},
	{"lineage", "LINEAGES=3 ENTRIES=1 SWAPS=2"},
	{"lineage", "DROPPED LINEAGES=2 ENTRIES=2 SWAPS=1"},
	{"resume", "N=3"},
	{"resume", "N=4"},
	{"ownership", "NODES=3 GRANTS=3 MOVES=0 OUTAGES=1"},
	{"ownership", "GRANTS=1 MOVES=2 OUTAGES=2"},
	{"ownership", "GRANTS=2 MOVES=2 OUTAGES=1"},
	{"ownership", "FALSE_DEATH MOVES=2 OUTAGES=0"},
	{"prices", "NODES=3 STEPS=3 CHANGES=2 MOVES=0"},
	{"prices", "STEPS=3 CHANGES=0 MOVES=2"},
	{"reads", "WITNESS"},
	{"reads", "MOVE ENTRIES=3 ELECTIONS=0 RESTARTS=0"},
	{"relay", "ROUNDS=2"},
	{"handover", "FILES=2"},
	{"growth", "TIMES=3"},
	{"witness", "MOVES=3 STANCES=0 LEADERS=0 RESTARTS=0"},
	{"witness", "MOVES=1 STANCES=0 LEADERS=1 RESTARTS=1 SPARE=1"},
	{"witness", "MOVES=1 STANCES=2 LEADERS=0 RESTARTS=1"},
	{"witness", "MOVES=1 STANCES=1 LEADERS=0 RESTARTS=0 DEATHS=1"},
	{"witness", "MOVES=1 STANCES=0 LEADERS=0 RESTARTS=0 DEATHS=1 ORDERS=1"},
	{"witness", "MOVES=2 STANCES=0 LEADERS=0 RESTARTS=0 DEATHS=1 ORDERS=2"},
}

var soundAtDepth = []check{
	{"restart", "ENTRIES=3 RESTARTS=2 BALLOTS=1"},
	{"restart", "ENTRIES=3 RESTARTS=1 BALLOTS=2"},
	{"restart", "ENTRIES=2 RESTARTS=2 BALLOTS=2"},
	{"restart", "ENTRIES=2 RESTARTS=3 BALLOTS=1"},
	{"restart", "D_PROPOSED ENTRIES=2 RESTARTS=1 BALLOTS=2"},
	{"restart", "D_PROPOSED ONE_DISK ENTRIES=2 RESTARTS=2 BALLOTS=1"},
	{"restart", "D_ADDED ENTRIES=3 RESTARTS=1 BALLOTS=2"},
	{"restart", "D_ADDED ENTRIES=4 RESTARTS=1 BALLOTS=1"},
	{"restart", "FIVE HARD_CASE ENTRIES=2 RESTARTS=2 BALLOTS=2"},
	{"restart", "FIVE C_TWICE ENTRIES=3 RESTARTS=0 BALLOTS=1"},
	{"restart", "MARKS MOVES ONE_DISK ENTRIES=2 RESTARTS=2 BALLOTS=2"},
	{"lineage", "LINEAGES=2 ENTRIES=2 SWAPS=6"},
	{"lineage", "LINEAGES=3 ENTRIES=1 SWAPS=4"},
	{"ownership", "GRANTS=2 MOVES=3 OUTAGES=2"},
	{"prices", "NODES=3 STEPS=2 CHANGES=1 MOVES=2"},
	{"prices", "STEPS=2 CHANGES=0 MOVES=3"},
	{"reads", "ENTRIES=3 ELECTIONS=2"},
	{"growth", "TIMES=4"},
	{"witness", "MOVES=2 STANCES=0 LEADERS=1 RESTARTS=1"},
	{"witness", "MOVES=1 STANCES=1 LEADERS=1 RESTARTS=1"},
	{"witness", "MOVES=1 STANCES=3 LEADERS=0 RESTARTS=1"},
}

// Each of these takes one safeguard out: the first macro.
var broken = []check{
	{"restart", "OLD_ID HARD_CASE"},
	{"restart", "MAJORITY HARD_CASE"},
	{"restart", "MAJORITY FIVE HARD_CASE ENTRIES=2 RESTARTS=0"},
	{"restart", "NO_ERA ENTRIES=3 RESTARTS=2 BALLOTS=1"},
	{"restart", "ANY_BALLOT ENTRIES=2 RESTARTS=2 BALLOTS=2"},
	{"restart", "STALE_POLL C_REMOVED ENTRIES=3 RESTARTS=1 BALLOTS=2"},
	{"restart", "KEEP_VOTING ENTRIES=3 RESTARTS=1 BALLOTS=1"},
	{"restart", "NO_TOMBSTONE ENTRIES=3 RESTARTS=1 BALLOTS=1"},
	{"restart", "SHRINK ONE_DISK RESTARTS=1 BALLOTS=2"},
	{"restart", "ANY_HALF D_ADDED ENTRIES=4 RESTARTS=0 BALLOTS=2"},
	{"restart", "NO_PRIOR D_PROPOSED ENTRIES=2 RESTARTS=1 BALLOTS=1"},
	{"restart", "NO_SEAT C_TWICE ONE_DISK ENTRIES=3 RESTARTS=1 BALLOTS=3"},
	{"restart", "BLIND_MARK MARKS ENTRIES=2 RESTARTS=2 BALLOTS=1"},
	{"restart", "NAMELESS_MARK MARKS ENTRIES=2 RESTARTS=2 BALLOTS=1"},
	{"restart", "PLEDGED_MARK MARKS MOVES ONE_DISK ENTRIES=2 RESTARTS=2 BALLOTS=2"},
	{"restart", "ANY_OATH MARKS MOVES ONE_DISK ENTRIES=1 RESTARTS=2 BALLOTS=3"},
	{"lineage", "ONE_PEER LINEAGES=2"},
	{"lineage", "ANY_LATER LINEAGES=2"},
	{"lineage", "ANY_PAIRED LINEAGES=2"},
	{"lineage", "REFOUNDED"},
	{"lineage", "UNCROSSED DROPPED LINEAGES=2 ENTRIES=2 SWAPS=0"},
	{"lineage", "RUNNING_ONLY DROPPED LINEAGES=2 ENTRIES=2 SWAPS=0"},
	{"lineage", "ANY_EARLIER LINEAGES=2"},
	{"lineage", "OUTLIVED LINEAGES=2"},
	{"lineage", "ANY_FORK LINEAGES=2"},
	{"resume", "MOST_VOTERS N=3"},
	{"resume", "ONE_PHASE N=3"},
	{"resume", "ONLY_APPLIED N=3"},
	{"ownership", "NO_FENCE NODES=3 GRANTS=3 MOVES=0 OUTAGES=1"},
	{"ownership", "FROM_GRANT NODES=3 GRANTS=3 MOVES=0 OUTAGES=1"},
	{"ownership", "BLIND_EXPIRY NODES=3 GRANTS=3 MOVES=0 OUTAGES=1"},
	{"ownership", "NO_DRAIN GRANTS=2 MOVES=2 OUTAGES=1"},
	{"ownership", "NO_MUTE GRANTS=2 MOVES=2 OUTAGES=1"},
	{"ownership", "STALE_TABLE GRANTS=2 MOVES=2 OUTAGES=1"},
	{"ownership", "NO_AFTER GRANTS=1 MOVES=2 OUTAGES=2"},
	{"ownership", "NO_PARITY FALSE_DEATH MOVES=2 OUTAGES=0"},
	{"prices", "ANY_TERM NODES=3 STEPS=3 CHANGES=2 MOVES=0"},
	{"prices", "ANY_SEQ NODES=3 STEPS=3 CHANGES=2 MOVES=0"},
	{"prices", "UNCOMMITTED NODES=3 STEPS=3 CHANGES=2 MOVES=0"},
	{"prices", "EARLY_SERVE NODES=3 STEPS=3 CHANGES=2 MOVES=0"},
	{"prices", "REPLAY NODES=3 STEPS=3 CHANGES=2 MOVES=0"},
	{"prices", "OWN_FLOOR NODES=3 STEPS=3 CHANGES=2 MOVES=0"},
	{"prices", "ANY_TABLE STEPS=3 CHANGES=0 MOVES=2"},
	{"prices", "EARLY_CLAIM STEPS=3 CHANGES=0 MOVES=2"},
	{"prices", "EARLY_ZONE STEPS=3 CHANGES=0 MOVES=2"},
	{"prices", "BARE_CLAIM STEPS=3 CHANGES=0 MOVES=2"},
	{"prices", "UNCLAIMED STEPS=3 CHANGES=0 MOVES=2"},
	{"prices", "LATE_QUOTES STEPS=3 CHANGES=0 MOVES=2"},
	{"reads", "MINORITY"},
	{"reads", "OLD_ROUND"},
	{"reads", "ONLY_COMMITTED"},
	{"reads", "ACK_FIRST"},
	{"reads", "ANY_ID"},
	{"reads", "ROUTINE_ROSTER MOVE ENTRIES=3 ELECTIONS=0 RESTARTS=0"},
	{"reads", "TIP_INDEX"},
	{"reads", "NO_LAPSE"},
	{"reads", "OWN_WORD WITNESS"},
	{"reads", "ROUTINE_STANCE WITNESS"},
	{"relay", "FROM_MEMORY"},
	{"relay", "JOINS_ROUND"},
	{"relay", "LATEST_SEQ"},
	{"relay", "ANY_SESSION"},
	{"handover", "EARLY_RECEIPT"},
	{"handover", "ANY_RECEIPT"},
	{"handover", "ANY_AGE"},
	{"handover", "ANY_TIME"},
	{"handover", "NO_SEED"},
	{"handover", "BEHIND_TWIN"},
	{"handover", "EARLY_FORGET"},
	{"handover", "UNASKED"},
	{"handover", "FEEDS_AGAIN"},
	{"growth", "UNCOUNTED"},
	{"growth", "OWN_COUNT"},
	{"growth", "ANY_TIME"},
	{"growth", "UNRECORDED"},
	{"growth", "NO_HANDBACK"},
	{"witness", "RESUME_EXEMPTS MOVES=1 STANCES=0 LEADERS=0 RESTARTS=0 DEATHS=1 ORDERS=1"},
	{"witness", "TAKES_ANY MOVES=1 STANCES=0 LEADERS=0 RESTARTS=0 DEATHS=1 ORDERS=1"},
	{"witness", "LATE_COPY MOVES=2 STANCES=0 LEADERS=0 RESTARTS=0 DEATHS=1 ORDERS=2"},
	{"witness", "NO_MARGIN MOVES=1 STANCES=0 LEADERS=0 RESTARTS=0"},
	{"witness", "FROM_ANSWER MOVES=1 STANCES=0 LEADERS=0 RESTARTS=0"},
	{"witness", "LONG_LEASE MOVES=1 STANCES=0 LEADERS=0 RESTARTS=0"},
	{"witness", "NO_TABLE MOVES=1 STANCES=0 LEADERS=0 RESTARTS=0"},
	{"witness", "OWN_SUPPORT MOVES=1 STANCES=0 LEADERS=0 RESTARTS=0"},
	{"witness", "EARLY_FENCE MOVES=1 STANCES=0 LEADERS=0 RESTARTS=0"},
	{"witness", "NO_WITHHOLD MOVES=1 STANCES=0 LEADERS=0 RESTARTS=0"},
	{"witness", "ANY_ANSWER MOVES=1 STANCES=0 LEADERS=0 RESTARTS=0 SPARE=1"},
	{"witness", "DEPOSED MOVES=1 STANCES=0 LEADERS=1 RESTARTS=0"},
	{"witness", "NO_WAIT MOVES=1 STANCES=0 LEADERS=1 RESTARTS=0"},
	{"witness", "BLIND_SUPPORT MOVES=1 STANCES=0 LEADERS=0 RESTARTS=1"},
	{"witness", "BLIND_FENCE MOVES=1 STANCES=1 LEADERS=0 RESTARTS=1"},
	{"witness", "UNCONFIRMED MOVES=1 STANCES=1 LEADERS=0 RESTARTS=1"},
	{"witness", "OLD_STANCE MOVES=1 STANCES=1 LEADERS=0 RESTARTS=1"},
	{"witness", "OLD_NEWS MOVES=1 STANCES=1 LEADERS=0 RESTARTS=0 DEATHS=1"},
	{"witness", "SEEMS_DEAD MOVES=1 STANCES=1 LEADERS=0 RESTARTS=0 DEATHS=1"},
}

func TestDesignsHold(t *testing.T) {
	checks := sound
	if *deep {
		checks = append(checks, soundAtDepth...)
	}
	for _, c := range checks {
		t.Run(c.model+"/"+c.macros, func(t *testing.T) {
			t.Parallel()
			report := c.search(t, "-O1")
			if !strings.Contains(report, "errors: 0") || cutShort.MatchString(report) {
				t.Fatal(report)
			}
			t.Log(states.FindString(report))
		})
	}
}

func TestEachSafeguardIsNeeded(t *testing.T) {
	for _, c := range broken {
		t.Run(c.model+"/"+c.macros, func(t *testing.T) {
			t.Parallel()
			if report := c.search(t, "-O0"); !strings.Contains(report, "pan:1: assertion violated") {
				t.Fatalf("the model holds without it:\n%s", report)
			}
		})
	}
}

var (
	cutShort = regexp.MustCompile(`Search not completed|depth too small|out of memory`)
	states   = regexp.MustCompile(`\S+ states, stored`)
)

// search builds and runs Spin's verifier. A run that stops for good is no
// error (-E): the models are about safety, and every budget runs out.
func (c check) search(t *testing.T, optimize string) string {
	model, err := filepath.Abs(c.model + ".pml")
	if err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	run := func(command string, args ...string) string {
		cmd := exec.CommandContext(t.Context(), command, args...)
		cmd.Dir = dir
		out, err := cmd.CombinedOutput()
		if err != nil {
			t.Fatalf("%s: %v\n%s", cmd, err, out)
		}
		return string(out)
	}
	var args []string
	for macro := range strings.FieldsSeq(c.macros) {
		args = append(args, "-D"+macro)
	}
	run("spin", append(args, "-a", model)...)
	run("cc", optimize, "-w", "-DSAFETY", "-DNOREDUCE", "-DMEMLIM=12000", "-o", "pan", "pan.c")
	return run("./pan", "-E", "-n", "-m100000", "-w24")
}
