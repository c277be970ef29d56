package test

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	clusterid "github.com/twinsurge/twinsurge/internal/cluster/identity"
	"github.com/twinsurge/twinsurge/internal/harness/local"
	"github.com/twinsurge/twinsurge/internal/harness/seeded"
)

const east, west = "east", "west"

var regions = []string{east, west}

// Cells of New York, which the tests' clusters price in east.
const zone = "832a10fffffffff"

// The first eight are neighbours, and are those of the earlier releases' data. Each of the others has a parent
// of resolution 7 to itself, so that they lie in many ranges.
var cells = func() (cells []string) {
	const centre, digit6, digit7, digit8, digit9 = 0x892a100d203ffff, 27, 24, 21, 18 // the digits' places in an H3 index
	for i := range 49 {
		cell := centre | i/7<<digit8 | i%7<<digit9
		if i >= 8 {
			cell = centre&^(0o77<<digit7) | (2+i/7)%7<<digit6 | (2+i)%7<<digit7
		}
		cells = append(cells, fmt.Sprintf("%x", cell))
	}
	return cells
}()

type cluster struct {
	*local.Cluster
	t       *testing.T
	dir     string
	nodes   int    // in each region, if not the default
	binary  string // if not the one under test
	faults  bool   // the nodes obey fault files
	witness bool
	named   clusterid.Name // if not at random
}

// newCluster runs the test in parallel with others, on a cluster of its own.
func newCluster(t *testing.T) *cluster {
	t.Parallel()
	return startCluster(t)
}

func startCluster(t *testing.T, nodeFlags ...string) *cluster {
	c := &cluster{t: t, dir: clusterDir(t)}
	c.launch(append(nodeFlags, "--zone-home", zone+"=east")...)
	return c
}

// launch starts the cluster, or resumes it with the flags that it had.
func (c *cluster) launch(nodeFlags ...string) {
	c.begin(nodeFlags...)
	must(c.t, c.WaitReady(c.patiently()))
}

// begin is launch without the wait.
func (c *cluster) begin(nodeFlags ...string) {
	launched, err := local.Launch(local.Config{Name: c.named, Dir: c.dir, Binary: cmp.Or(c.binary, binary), Nodes: c.nodes, NodeFlags: nodeFlags, Faults: c.faults, Witness: c.witness})
	must(c.t, err)
	c.Cluster = launched
	c.t.Cleanup(func() {
		if c.t.Failed() {
			c.t.Logf("at the end:\n%s", execute("", "status", "--dir", c.dir).stdout)
		}
		launched.Down()
	})
}

var crash = regexp.MustCompile(`(?m)^(WARNING: DATA RACE|panic: |fatal error: )(.*\n){1,40}`)

// clusterDir returns a directory that is removed at the end, unless the test
// fails. It fails the test if a node's log shows a crash or a data race.
func clusterDir(t *testing.T) string {
	dir, err := os.MkdirTemp("", "twinsurge-test-")
	must(t, err)
	t.Cleanup(func() {
		logs, _ := filepath.Glob(filepath.Join(dir, "logs", "*"))
		for _, path := range logs {
			if log, _ := os.ReadFile(path); crash.Match(log) {
				t.Errorf("%s:\n%s", path, crash.Find(log))
			}
		}
		if t.Failed() {
			t.Logf("the logs are in %s", filepath.Join(dir, "logs"))
			os.RemoveAll(filepath.Join(dir, "data"))
		} else {
			os.RemoveAll(dir)
		}
	})
	return dir
}

func (c *cluster) patiently() context.Context {
	ctx, cancel := context.WithTimeout(c.t.Context(), patience)
	c.t.Cleanup(cancel)
	return ctx
}

// any returns the URL of one of a region's nodes, running or not.
func (c *cluster) any(region string) string {
	urls := c.URLs(region)
	return urls[seeded.Rand.IntN(len(urls))]
}

func (c *cluster) names(region string) (names []string) {
	for _, n := range c.Nodes() {
		if n.Region == region {
			names = append(names, n.Name)
		}
	}
	return names
}

// kill crashes nodes at one instant: none of them sees another die.
func (c *cluster) kill(names ...string) {
	c.t.Helper()
	c.each(c.Stop, names)
	c.each(c.Kill, names)
}

func (c *cluster) start(names ...string) {
	c.t.Helper()
	c.each(c.Start, names)
}

func (c *cluster) each(do func(name string) error, names []string) {
	c.t.Helper()
	for _, name := range names {
		must(c.t, do(name))
	}
}

// run runs a command against the cluster.
func (c *cluster) run(args ...string) string {
	c.t.Helper()
	return run(c.t, append(args, "--dir", c.dir)...)
}

func (c *cluster) waitUntilHealthy() {
	c.t.Helper()
	c.run("status", "--wait", "--timeout", patience.String())
}

// backUp copies a node's disk, and returns a function that puts the copy back.
func (c *cluster) backUp(name string) (restore func()) {
	c.t.Helper()
	data, backup := c.Node(name).DataDir, filepath.Join(c.t.TempDir(), "backup")
	must(c.t, c.Stop(name))
	eventually(c.t, "the disk holds still", func() error {
		os.RemoveAll(backup)
		return exec.Command("cp", "-a", data, backup).Run()
	})
	must(c.t, c.Continue(name))
	return func() {
		c.wipe(name)
		must(c.t, os.Rename(backup, data))
	}
}

func (c *cluster) wipe(names ...string) {
	c.t.Helper()
	c.each(func(name string) error { return os.RemoveAll(c.Node(name).DataDir) }, names)
}

// waitUntilCutShows returns once both regions say that they are partial.
func (c *cluster) waitUntilCutShows() {
	c.t.Helper()
	for _, region := range regions {
		eventually(c.t, region+" is partial", func() error {
			var got reading
			if err := get(c.any(region)+"/v1/cells/"+cells[0], &got); err != nil {
				return err
			}
			return unless(got.Partial, "it isn't")
		})
	}
}

// waitForStatus returns once a region's /v1/status is as wanted.
func (c *cluster) waitForStatus(region, what string, wanted func(status) bool) {
	c.t.Helper()
	eventually(c.t, what, func() error {
		var s status
		if err := get(c.any(region)+"/v1/status", &s); err != nil {
			return err
		}
		return unless(wanted(s), "the status is %.600s", fmt.Sprintf("%+v", s))
	})
}

type status struct {
	NeedsRebuild bool `json:"needs_rebuild"`

	Verdict         string
	Dormant         bool
	IdentityClashes uint64 `json:"identity_clashes,string"`
	Nodes           []nodeStatus
	PlanVersion     uint64 `json:"plan_version,string"`
	ClusterVersion  int    `json:"cluster_version"`
	Settled         bool
	Shards          []shardStatus
	Ranges          []rangeStatus
}

type nodeStatus struct {
	Name  string
	Roles []string
}

type shardStatus struct {
	WaitingFor  []string `json:"waiting_for"`
	Pairing     string
	Dormant     string
	Leader      string
	LostEntries bool `json:"lost_entries"`
}

func (s status) waitsFor(name string) bool {
	return slices.ContainsFunc(s.Shards, func(shard shardStatus) bool { return slices.Contains(shard.WaitingFor, name) })
}

func (s status) checkpointed() bool {
	return len(s.Ranges) > 0 && !slices.ContainsFunc(s.Ranges, func(r rangeStatus) bool {
		return !slices.ContainsFunc(r.Copies, func(c rangeCopy) bool { return c.CheckpointMs > 0 })
	})
}

type rangeStatus struct{ Copies []rangeCopy }

type rangeCopy struct {
	Node, State  string
	CheckpointMs int64 `json:"checkpoint_ms,string"`
}

func (s status) serves(name string) (ranges int) {
	for _, r := range s.Ranges {
		if slices.ContainsFunc(r.Copies, func(c rangeCopy) bool { return c.Node == name && c.State == "serving" }) {
			ranges++
		}
	}
	return ranges
}
