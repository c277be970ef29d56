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

// races are the bugs that show only in some runs. BenchmarkRaces runs their scripts.
var races = []string{"ORD-1953", "REC-33"}

func TestOpenBugs(t *testing.T) {
	for id, script := range scripts(t) {
		if slices.Contains(races, id) {
			continue
		}
		t.Run(id, func(t *testing.T) {
			t.Parallel()
			bug := known.Bug(t, id)
			if shows, out := runScript(t, script); shows {
				bug.Errorf("%s", out)
			}
		})
	}
}

// BenchmarkRaces runs each script as often as -benchtime says, and fails if its bug shows in any run.
func BenchmarkRaces(b *testing.B) {
	for id, script := range scripts(b) {
		if !slices.Contains(races, id) {
			continue
		}
		b.Run(id, func(b *testing.B) {
			shown := 0.0
			for b.Loop() {
				if shows, out := runScript(b, script); shows {
					shown++
					b.Logf("%s", out)
				}
			}
			known.Measure(b, id).AtMost("share of runs with the bug", shown/float64(b.N), 0)
		})
	}
}

// scripts returns the scripts by their bugs' IDs. It skips the test unless they were asked for.
func scripts(t testing.TB) map[string]string {
	if os.Getenv("TWINSURGE_OPEN_BUGS") == "" {
		t.Skip("see README.md")
	}
	paths, _ := filepath.Glob("*/[A-Z]*-[0-9]*")
	byID := map[string]string{}
	for _, path := range paths {
		byID[regexp.MustCompile(`[A-Z]+-\d+b?`).FindString(path)] = path
	}
	return byID
}

// runScript reports whether the script's bug showed. It ends the test if the script's set-up failed.
func runScript(t testing.TB, script string) (shows bool, out []byte) {
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Minute)
	defer cancel()
	cmd := exec.CommandContext(ctx, filepath.Join("test/openbugs", script), os.Getenv("TWINSURGE_OPEN_BUGS"))
	cmd.Dir = "../.."
	cmd.Env = append(os.Environ(), "PYTHONDONTWRITEBYTECODE=1")
	cmd.Cancel = func() error { return cmd.Process.Signal(os.Interrupt) } // so that it stops its nodes
	cmd.WaitDelay = time.Minute
	out, err := cmd.CombinedOutput()
	crashed := bytes.Contains(out, []byte("Traceback (most recent call last)")) // Python then exits with 1 too
	code := cmd.ProcessState.ExitCode()
	if shows = code == bugShows && !crashed; !shows && code != promiseHolds {
		t.Fatalf("%v\n%s", err, out)
	}
	return shows, out
}
