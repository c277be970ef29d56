package planted

import (
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/twinsurge/twinsurge/internal/harness/chaos"
	"github.com/twinsurge/twinsurge/internal/harness/chaos/check"
)

// A live run needs some luck to reach a bug, so this test judges a stored part of a run that did.
// It shows that the judge still catches each bug. TestChaosCatches shows that the load and the
// faults still reach it.
func TestStoredRecordsShowTheChaosBugs(t *testing.T) {
	unused, _ := filepath.Glob("testdata/*.jsonl.zst")
	for _, bug := range ChaosBugs {
		if !bug.showsInRecord() {
			continue
		}
		unused = slices.DeleteFunc(unused, func(path string) bool { return path == bug.storedRecord() })
		t.Run(bug.Name, func(t *testing.T) {
			report, err := chaos.Recheck(bug.storedRecord())
			if err != nil {
				t.Fatalf("%v\nTo store a record: go test -tags planted ./internal/harness/planted -store -run \"ChaosCatches/%s\"", err, regexp.QuoteMeta(bug.Name))
			}
			if report.ByRule[check.Rule(bug.Symptom)] == 0 {
				t.Fatalf("%s is not among the broken rules: %v", bug.Symptom, report.ByRule)
			}
		})
	}
	if len(unused) > 0 {
		t.Errorf("these records belong to no planted bug: %v", unused)
	}
}

// showsInRecord is false for the rules that the harness enforces itself, during the run.
func (b ChaosBug) showsInRecord() bool {
	return !slices.Contains([]check.Rule{chaos.Crashed, chaos.Stuck, chaos.Unnoticed, chaos.SlowTakeover, chaos.FaultMissed}, check.Rule(b.Symptom))
}

func (b ChaosBug) storedRecord() string {
	return filepath.Join("testdata", regexp.MustCompile(`\W+`).ReplaceAllString(b.Name, "-")+".jsonl.zst")
}
