package local

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/twinsurge/twinsurge/internal/node"
)

// TestMain lets this binary stand in for a node that is ready at once.
func TestMain(m *testing.M) {
	if i := slices.Index(os.Args, "--listen"); i < 0 {
		m.Run()
	} else if slices.Contains(os.Args, "--no-such-flag") {
		fmt.Println("unknown flag")
		os.Exit(1)
	} else {
		os.Mkdir(os.Args[slices.Index(os.Args, "--data-dir")+1]+"/cluster."+os.Getenv(node.ClusterVariable), 0o700)
		http.ListenAndServe(os.Args[i+1], http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func up(t *testing.T, config Config) *Cluster {
	t.Helper()
	c, err := Up(t.Context(), config)
	check(t, err)
	t.Cleanup(c.Down)
	return c
}

func TestClusterResumesAsItWasLeft(t *testing.T) {
	dir := t.TempDir()
	c := up(t, Config{Dir: dir, Nodes: 2, NodeFlags: []string{"--shards", "8"}})
	if _, err := Launch(Config{Dir: dir}); err == nil {
		t.Fatal("a second supervisor took the directory")
	}
	check(t, Remote(dir).drop("east-2"))
	names, err := Remote(dir).grow("east", 1)
	if err != nil || !slices.Equal(names, []string{"east-3"}) {
		t.Fatalf("added %v, %v; want a name that was never used", names, err)
	}
	before := c.Nodes()
	check(t, c.Stop("west-1")) // a frozen node must go too
	check(t, Remote(dir).Down(t.Context()))
	for _, n := range before {
		if syscall.Kill(n.PID, 0) != syscall.ESRCH {
			t.Fatalf("%s outlived Down", n.Name)
		}
	}

	c = up(t, Config{Dir: dir, Nodes: 5})
	if after := c.Nodes(); !slices.EqualFunc(before, after, func(a, b Node) bool { return a.Name == b.Name && a.URL == b.URL }) {
		t.Fatalf("had %v, and came back with %v", before, after)
	}
	if args := c.layout.arguments(c.layout.Members[0]); !slices.Contains(args, "--shards") {
		t.Fatalf("the nodes' flags were forgotten: %v", args)
	}
}

func TestNodeKilledFromOutsideCanBeStartedAtOnce(t *testing.T) {
	c := up(t, Config{Dir: t.TempDir(), Nodes: 1})
	for range 5 {
		old := c.Node("east-1")
		check(t, syscall.Kill(old.PID, syscall.SIGKILL))
		check(t, c.Start(old.Name))
		check(t, c.WaitReady(t.Context()))
		if now := c.Node(old.Name); now.PID == old.PID || !now.Running {
			t.Fatalf("was %+v, and is %+v", old, now)
		}
	}
}

func TestKilledNodesLeaveNoMarksBehind(t *testing.T) {
	dir := t.TempDir()
	c := up(t, Config{Dir: dir, Nodes: 2})
	for _, step := range []struct {
		what, node string
		do         func() error
	}{
		{"its removal", "east-2", func() error { return c.drop("east-2") }},
		{"the supervisor's end", "east-1", func() error { c.Down(); return nil }},
		{"'cluster down' with no supervisor", "west-1", func() error { return Remote(dir).Down(t.Context()) }},
	} {
		marks := node.MarksPath(node.DefaultRunDir, c.layout.Cluster, step.node)
		if err := os.WriteFile(marks, nil, 0o600); err != nil {
			t.Skip("this system keeps no marks:", err)
		}
		if check(t, step.do()); os.Remove(marks) == nil {
			t.Errorf("a node's marks outlasted %s", step.what)
		}
	}
}

func TestFailedStartQuotesTheLogAndFreesTheDirectory(t *testing.T) {
	dir := t.TempDir()
	if _, err := Up(t.Context(), Config{Dir: dir, Nodes: 1, NodeFlags: []string{"--no-such-flag"}}); err == nil || !strings.Contains(err.Error(), "unknown flag") {
		t.Fatalf("got %v; want the node's last words", err)
	}
	up(t, Config{Dir: dir, NodeFlags: []string{"--shards", "8"}})
}

func TestFlagsThatTheNodesRefuseAreNotKept(t *testing.T) {
	dir := t.TempDir()
	up(t, Config{Dir: dir, Nodes: 1, NodeFlags: []string{"--shards", "8"}}).Down()
	if _, err := Up(t.Context(), Config{Dir: dir, NodeFlags: []string{"--no-such-flag"}}); err == nil {
		t.Fatal("the nodes took the flag")
	}
	c := up(t, Config{Dir: dir})
	if args := c.layout.arguments(c.layout.Members[0]); !slices.Contains(args, "--shards") {
		t.Fatalf("the earlier flags were forgotten: %v", args)
	}
}

func TestANamedClusterWithNoDataIsRefusedAtOnce(t *testing.T) {
	l := &layout{dir: t.TempDir(), Cluster: "34f6844def43c44f", Members: []*member{{Name: "east-1"}}}
	check(t, l.save())
	if _, err := (Config{Dir: l.dir}).layout(); err == nil || !strings.Contains(err.Error(), "remove "+l.dir) {
		t.Errorf("its nodes would be started, to wait for ever: %v", err)
	}
	check(t, os.MkdirAll(l.describe(l.Members[0]).DataDir+"/cluster."+l.Cluster, 0o700))
	_, err := Config{Dir: l.dir}.layout()
	check(t, err)
}

func TestANewClusterLeavesThePortsOfOneThatIsDown(t *testing.T) {
	given := map[portBlock]bool{}
	down := t.TempDir()
	check(t, os.Mkdir(filepath.Join(down, "data"), 0o700))
	for range 200 { // which at random would repeat a block all but once in 200,000 runs
		b, wan, err := claimFreeBlock(down)
		check(t, err)
		if wan.Close(); given[b] {
			t.Fatalf("port %d was given twice", b)
		}
		given[b] = true
	}
}
