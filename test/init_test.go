package test

import (
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/harness/local"
)

// unfounded starts the nodes of a new cluster as an operator would by hand, and returns its name.
func unfounded(t *testing.T) (*cluster, string) {
	t.Parallel()
	printed := run(t, "init", "--new-name")
	must(t, unless(regexp.MustCompile(`^[0-9a-f]{16}\n$`).MatchString(printed), "--new-name printed %q", printed))
	c, name := &cluster{t: t, dir: clusterDir(t)}, strings.TrimSpace(printed)
	var err error
	c.Cluster, err = local.Launch(local.Config{Dir: c.dir, Binary: binary, NoInit: true, NodeFlags: []string{"--cluster", name}})
	must(t, err)
	t.Cleanup(c.Down)
	return c, name
}

// waitsForInit requires every node to say what it waits for, and to refuse events for longer than a founding takes.
func (c *cluster) waitsForInit(name string) {
	c.t.Helper()
	command := "twinsurge init --cluster " + name
	for _, n := range c.Nodes() {
		eventually(c.t, n.Name+" lacks nothing but init", func() error {
			var s struct{ Problems []map[string]string }
			err := get(n.URL+"/v1/status", &s)
			return unless(len(s.Problems) == 1 && strings.Contains(s.Problems[0]["next_step"], command), "%v %v", s, err)
		})
		log, err := os.ReadFile(n.Log)
		must(c.t, err)
		contains(c.t, string(log), command)
	}
	for end := time.Now().Add(5 * time.Second); time.Now().Before(end); time.Sleep(200 * time.Millisecond) {
		for _, n := range c.Nodes() {
			_, err := postEvents(n.URL, randomBatch(1, cells...))
			must(c.t, unless(err != nil, "%s acknowledged an event", n.Name))
			contains(c.t, err.Error(), "503", "twinsurge init")
		}
	}
}

func TestOnlyInitFoundsACluster(t *testing.T) {
	c, name := unfounded(t)
	l, all := new(ledger), slices.Concat(c.names(east), c.names(west))
	c.waitsForInit(name)
	fails(t, name, "init", "--cluster", "0123456789abcdef", "--addr", c.any(east))
	c.Cut()
	fails(t, "west is not ready", "init", "--cluster", name, "--addr", c.any(east), "--timeout", "6s")
	c.Heal()
	run(t, "init", "--cluster", name, "--addr", c.any(west), "--timeout", patience.String())
	c.send(l, east, randomBatch(2000, cells...))
	fails(t, "already founded", "init", "--cluster", name, "--addr", c.any(east))

	// Both regions boot without their volumes.
	c.kill(all...)
	volumes := filepath.Join(t.TempDir(), "data")
	must(t, os.Rename(filepath.Join(c.dir, "data"), volumes))
	c.start(all...)
	c.waitsForInit(name)
	config, err := os.UserConfigDir()
	must(t, err)
	operatorsNote := filepath.Join(config, "twinsurge", "founded."+name)
	fails(t, operatorsNote, "init", "--cluster", name, "--addr", c.any(east))
	must(t, os.Remove(operatorsNote))
	fails(t, "mount the volumes", "init", "--cluster", name, "--addr", c.any(east))
	for _, region := range regions {
		c.kill(c.names(region)...)
		for _, n := range c.names(region) {
			must(t, os.RemoveAll(c.Node(n).DataDir))
			must(t, os.Rename(filepath.Join(volumes, n), c.Node(n).DataDir))
		}
		c.start(c.names(region)...)
		fails(t, "has data", "init", "--cluster", name, "--addr", c.any(west))
	}
	c.waitUntilHealthy()
	c.verify(l)
}

func TestStatusWaitsForNodesToStartAndToBeFounded(t *testing.T) {
	c, name := unfounded(t)
	asked := c.Node("east-1")
	c.kill(asked.Name)
	waited := make(chan outcome, 1)
	go func() { waited <- execute("", "status", "--wait", "--timeout", patience.String(), "--addr", asked.URL) }()
	time.Sleep(time.Second)
	c.start(asked.Name)
	eventually(t, "status says what to do", func() error {
		o := execute("", "status", "--addr", asked.URL)
		return unless(strings.Contains(o.stdout, "twinsurge init --cluster "+name), "%v", o)
	})
	if len(waited) > 0 {
		t.Fatalf("status didn't wait: %v", <-waited)
	}
	run(t, "init", "--cluster", name, "--addr", asked.URL, "--timeout", patience.String())
	contains(t, (<-waited).stdout, "east is healthy", "west is healthy")
}

func TestANodeWithoutItsClustersNameSaysWhichFlagToAdd(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	node := []string{"node", "--name", "a", "--region", east, "--data-dir", dir, "--join", "127.0.0.1:1"}
	fails(t, "add --cluster NAME", node...)
	fails(t, "16 hex digits", append(node, "--cluster", "production")...)
	must(t, os.WriteFile(filepath.Join(dir, "cluster.34f6844def43c44f"), nil, 0o644))
	before := hashFiles(t, dir)
	fails(t, "add --cluster 34f6844def43c44f", node...)
	must(t, unless(maps.Equal(before, hashFiles(t, dir)), "the node changed its directory"))
}

func TestAClusterThatHasLostEveryCachedPlanNeedsNoInit(t *testing.T) {
	c, l := newCluster(t), new(ledger)
	c.send(l, east, randomBatch(2000, cells...))
	c.crashAll()
	c.edit("coordinator/view", func(data []byte) { clear(data) })
	c.launch()
	c.verify(l)
}

// An empty region has no plan, so neither region's routes can lead a command to the other.
func TestARegionOnNewMachinesIsRebuiltThroughEitherRegion(t *testing.T) {
	for _, through := range regions {
		t.Run(through, func(t *testing.T) {
			c, l := newCluster(t), new(ledger)
			c.send(l, east, randomBatch(2000, cells...))
			name := c.name()
			c.kill(c.names(west)...)
			machines := &cluster{t: t, dir: clusterDir(t)}
			var err error
			machines.Cluster, err = local.Launch(local.Config{Dir: machines.dir, Binary: binary, NoInit: true})
			must(t, err)
			t.Cleanup(machines.Down)
			machines.kill(slices.Concat(machines.names(east), machines.names(west))...)
			for _, n := range machines.names(west) {
				must(t, machines.StartWith(n, "--cluster", name, "--twin", c.Node("east-1").Peer))
			}
			addr := map[string]string{east: c.any(east), west: machines.any(west)}[through]
			eventually(t, "status finds both regions", func() error {
				o := execute("", "status", "--addr", addr)
				return unless(strings.Contains(o.stdout, "region rebuild west") && strings.Contains(o.stdout, "EAST, as"), "%v", o)
			})
			run(t, "region", "rebuild", west, "--addr", addr, "--timeout", patience.String())
			contains(t, run(t, "compare", "--addr", addr), "The regions agree")
		})
	}
}
