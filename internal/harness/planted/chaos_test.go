//go:build planted

package planted

import (
	"context"
	"flag"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"

	"github.com/twinsurge/twinsurge/internal/harness/chaos"
	"github.com/twinsurge/twinsurge/internal/harness/chaos/check"
)

var store = flag.Bool("store", false, "have TestChaosCatches shrink each run's record into testdata")

// A bug whose run was stored must still compile, or its record would outlive it.
func TestChaosBugsCompile(t *testing.T) {
	t.Parallel()
	for _, bug := range ChaosBugs {
		t.Run(bug.Name, func(t *testing.T) {
			t.Parallel()
			args := []string{"build", "-overlay", overlay(t, bug.edits()...)}
			for _, edit := range bug.edits() {
				args = append(args, "../../"+filepath.Dir(edit.File))
			}
			if out, err := exec.Command("go", args...).CombinedOutput(); err != nil {
				t.Fatalf("%v\n%s", err, out)
			}
		})
	}
}

// The bugs that no record can show are caught live, also in CI.
func TestTheHarnessCatches(t *testing.T) {
	for _, bug := range ChaosBugs {
		if !bug.showsInRecord() {
			t.Run(bug.Name, func(t *testing.T) { catchByChaos(t, bug) })
		}
	}
}

// scripts/search runs this. CI judges the stored records instead.
func TestChaosCatches(t *testing.T) {
	t.Parallel()
	clusters := make(chan struct{}, max(runtime.GOMAXPROCS(0)/2, 4)) // each is six processes under load
	var runs sync.WaitGroup                                          // not t.Parallel, with which those that wait would keep the simulator's from starting
	defer runs.Wait()
	for _, bug := range ChaosBugs {
		clusters <- struct{}{}
		runs.Go(func() {
			defer func() { <-clusters }()
			t.Run(bug.Name, func(t *testing.T) { catchByChaos(t, bug) })
		})
	}
}

func catchByChaos(t *testing.T, bug ChaosBug) {
	binary := filepath.Join(t.TempDir(), "twinsurge")
	if out, err := exec.Command("go", "build", "-ldflags=-w", "-overlay", overlay(t, bug.edits()...), "-o", binary, "../../../cmd/twinsurge").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	sign := strings.Replace(bug.Symptom, string(check.NotLinearizable), string(check.WentBack), 1) // Porcupine speaks only at the end
	ctx, enough := context.WithCancel(t.Context())
	defer enough()
	report, err := chaos.Run(ctx, chaos.Config{Duration: bug.Duration(), Seed: 1, EventsPerSecond: 1000,
		Faults: strings.Fields(bug.Faults), Calm: bug.Faults == "", Binary: binary, Dir: t.TempDir(), Progress: tripwire{"VIOLATION " + sign, enough}})
	if err != nil || report.ByRule[check.Rule(bug.Symptom)] == 0 {
		t.Fatalf("not caught: %v, %v", report.ByRule, err)
	}
	t.Log(report.ByRule)
	if *store && bug.showsInRecord() {
		if err := shrinkRecord(filepath.Join(report.Kept, "record.jsonl.zst"), bug.storedRecord(), check.Rule(bug.Symptom)); err != nil {
			t.Fatal(err)
		}
	}
}

// tripwire ends a run's faults once its progress has those words.
type tripwire struct {
	words string
	trip  func()
}

func (w tripwire) Write(line []byte) (int, error) {
	if strings.Contains(string(line), w.words) {
		w.trip()
	}
	return len(line), nil
}
