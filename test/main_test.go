// Package test checks docs/guarantees.md from outside, on real processes. Most tests
// speak plain HTTP and JSON and run the commands, so they share no code with what they
// check, apart from the harness that starts the nodes. Others use the client libraries.
//
// A failed test leaves its cluster's logs behind, and says where.
package test

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"
)

// patience bounds every wait. Nothing here is a test of speed.
const patience = 3 * time.Minute

var binary string

func TestMain(m *testing.M) {
	// Each test is a whole cluster, which takes about half a core, and nearly two under the race detector.
	cores := runtime.GOMAXPROCS(0)
	clusters := min(max(cores, 2), 12)
	if racing() {
		clusters = max(cores*2/5, 1)
	}
	flag.Set("test.parallel", fmt.Sprint(clusters))
	flag.Parse()
	// The Makefile builds the binary once, for all the processes of scripts/test-apart.
	if binary = os.Getenv("TWINSURGE_TEST_BINARY"); binary == "" {
		dir, err := os.MkdirTemp("", "twinsurge-binary-")
		if err != nil {
			panic(err)
		}
		defer os.RemoveAll(dir)
		binary = filepath.Join(dir, "twinsurge")
		if out, err := exec.Command("go", "build", fmt.Sprint("-race=", racing()), "-o", binary, "../cmd/twinsurge").CombinedOutput(); err != nil {
			panic(fmt.Sprintf("building the binary: %v\n%s", err, out))
		}
	}
	m.Run()
}

// long leaves a test to `make test-all` and `make race`, so that `make test`
// ends within minutes on two cores.
func long(t *testing.T) {
	if testing.Short() {
		t.Skip("long; run `make test-all`")
	}
}

func racing() bool {
	info, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// eventually repeats check until it passes. Use it for what takes time, never
// for what must be right whenever it is asked.
func eventually(t *testing.T, what string, check func() error) {
	t.Helper()
	within(t, patience, what, check)
}

// within is eventually for what is promised by a certain time.
func within(t *testing.T, limit time.Duration, what string, check func() error) {
	t.Helper()
	deadline := time.Now().Add(limit)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			t.Fatalf("waited %s until %s: %v", limit, what, err)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

// unless returns an error if the condition is false.
func unless(condition bool, format string, args ...any) error {
	if condition {
		return nil
	}
	return fmt.Errorf(format, args...)
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// outcome is how a command ended.
type outcome struct {
	stdout, stderr string
	err            error
}

func (o outcome) String() string {
	return fmt.Sprintf("exit: %v\nstdout:\n%s\nstderr:\n%s", o.err, o.stdout, o.stderr)
}

func execute(stdin string, args ...string) outcome {
	ctx, cancel := context.WithTimeout(context.Background(), 2*patience)
	defer cancel()
	var stdout, stderr bytes.Buffer
	cmd := exec.CommandContext(ctx, binary, args...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = strings.NewReader(stdin), &stdout, &stderr
	err := cmd.Run()
	return outcome{stdout.String(), stderr.String(), err}
}

// run runs a command that must succeed, and returns its output.
func run(t *testing.T, args ...string) string {
	t.Helper()
	o := execute("", args...)
	if o.err != nil {
		t.Fatalf("twinsurge %s\n%s", strings.Join(args, " "), o)
	}
	return o.stdout
}

// fails runs a command that must fail, and say those words.
func fails(t *testing.T, words string, args ...string) {
	t.Helper()
	if o := execute("", args...); o.err == nil || !strings.Contains(o.stdout+o.stderr, words) {
		t.Fatalf("twinsurge %s: want a failure that says %q\n%s", strings.Join(args, " "), words, o)
	}
}

func contains(t *testing.T, text string, wants ...string) {
	t.Helper()
	for _, want := range wants {
		if !strings.Contains(text, want) {
			t.Fatalf("%q is missing from:\n%s", want, text)
		}
	}
}

// tool returns the path of a program that is not ours, or skips the test.
func tool(t *testing.T, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil {
		lacking(t, name)
	}
	return path
}

// lacking skips a test for want of something, except under .ci/run, which has installed everything.
func lacking(t *testing.T, what string) {
	t.Helper()
	if os.Getenv("TWINSURGE_TEST_SKIP_NOTHING") != "" {
		t.Fatalf("%s is missing, though .ci/run should have installed it", what)
	}
	t.Skipf("this needs %s; .ci/run installs it", what)
}

// daemon runs a program until the test ends, and shows the end of its output if the test fails.
func daemon(t *testing.T, program string, args ...string) *exec.Cmd {
	t.Helper()
	var output bytes.Buffer
	cmd := exec.Command(program, args...)
	cmd.Stdout, cmd.Stderr = &output, &output
	must(t, cmd.Start())
	t.Cleanup(func() {
		cmd.Process.Kill()
		cmd.Wait()
		if text := output.Bytes(); t.Failed() || crash.Match(text) {
			t.Errorf("%s:\n%s\n%s", cmd, crash.Find(text), text[max(0, len(text)-2000):])
		}
	})
	return cmd
}
