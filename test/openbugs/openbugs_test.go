// Package openbugs marks the scripts that show open bugs on real processes. See README.md.
package openbugs

import (
	"bytes"
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/harness/known"
)

// A script's exit codes. Any other is a failed set-up.
const promiseHolds, bugShows = 0, 1

// races are the bugs that show only in some runs.
var races = []string{"ORD-1953", "PRICE-101", "REC-33"}

func TestOpenBugs(t *testing.T) {
	binary := os.Getenv("TWINSURGE_OPEN_BUGS")
	if binary == "" {
		t.Skip("run 'make test-open-bugs'")
	}
	scripts, _ := filepath.Glob("*/[A-Z]*-[0-9]*")
	for _, script := range scripts {
		id := regexp.MustCompile(`[A-Z]+-\d+b?`).FindString(script)
		t.Run(id, func(t *testing.T) {
			t.Parallel()
			mark := known.Bug
			if slices.Contains(races, id) {
				mark = known.ByChance
			}
			bug := mark(t, id)
			ctx, cancel := context.WithTimeout(t.Context(), 15*time.Minute)
			defer cancel()
			cmd := exec.CommandContext(ctx, filepath.Join("test/openbugs", script), binary)
			cmd.Dir = "../.."
			cmd.Env = append(os.Environ(), "PYTHONDONTWRITEBYTECODE=1")
			cmd.Cancel = func() error { return cmd.Process.Signal(os.Interrupt) } // so that it stops its nodes
			cmd.WaitDelay = time.Minute
			out, err := cmd.CombinedOutput()
			crashed := bytes.Contains(out, []byte("Traceback (most recent call last)")) // Python then exits with 1 too
			switch code := cmd.ProcessState.ExitCode(); {
			case code == bugShows && !crashed:
				bug.Errorf("%s", out)
			case code != promiseHolds:
				t.Errorf("%v\n%s", err, out)
			}
		})
	}
}
