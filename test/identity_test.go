package test

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// name waits until every node's directory has one and the same, and returns it.
func (c *cluster) name() (name string) {
	c.t.Helper()
	eventually(c.t, "every directory has the cluster's name", func() error {
		marks, _ := filepath.Glob(filepath.Join(c.dir, "data", "*", "cluster.*"))
		names := map[string]bool{}
		for _, mark := range marks {
			name = strings.TrimPrefix(filepath.Ext(mark), ".")
			names[name] = true
		}
		return unless(len(marks) == len(c.Nodes()) && len(names) == 1, "the marks are %v", marks)
	})
	return name
}

// exitsSaying requires a node to fail with those words, without ever answering.
func (c *cluster) exitsSaying(name string, words ...string) {
	c.t.Helper()
	eventually(c.t, name+" exits", func() error {
		must(c.t, unless(get(c.Node(name).URL+"/v1/cells/"+cells[0], new(reading)) != nil, "%s answers", name))
		return unless(!c.Node(name).Running, "it runs")
	})
	log, err := os.ReadFile(c.Node(name).Log)
	must(c.t, errors.Join(err, unless(!c.Node(name).Retired, "%s exited with success", name)))
	contains(c.t, string(log), words...)
}

// The other cluster is the younger, so its logs would outrank these at the next election.
func TestAnotherClustersDirectoryIsRefusedAndNothingChanges(t *testing.T) {
	c, l := newCluster(t), new(ledger)
	c.send(l, east, randomBatch(2000, cells...))
	trial := startCluster(t)
	trial.send(new(ledger), east, randomBatch(100, cells...))
	ours, theirs := c.name(), trial.name()
	trial.crashAll()

	restore, foreign := c.backUp("east-1"), c.Node("east-1").DataDir
	c.kill("east-1")
	c.wipe("east-1")
	must(t, os.Rename(filepath.Join(trial.dir, "data", "east-1"), foreign))
	before := hashFiles(t, foreign)
	c.start("east-1")
	c.exitsSaying("east-1", ours, theirs)
	c.kill("east-2")
	c.start("east-2")
	c.waitForStatus(east, "the logs wait for east-1", func(s status) bool { return s.waitsFor("east-1") })
	must(t, unless(maps.Equal(before, hashFiles(t, foreign)), "the other cluster's directory was changed"))

	restore()
	c.start("east-1")
	c.waitUntilHealthy()
	c.verify(l)
}

func TestARegionOnAnotherClustersDirectoriesServesNothingThoughItsTwinIsSilent(t *testing.T) {
	c := newCluster(t)
	trial := startCluster(t)
	ours, theirs := c.name(), trial.name()
	trial.crashAll()
	c.kill(append(c.names(east), c.names(west)...)...)
	c.wipe(c.names(east)...)
	for _, name := range c.names(east) {
		must(t, os.Rename(filepath.Join(trial.dir, "data", name), c.Node(name).DataDir))
	}
	before := c.disks()
	c.start(c.names(east)...)
	for _, name := range c.names(east) {
		c.exitsSaying(name, ours, theirs)
	}
	must(t, unless(maps.Equal(before, c.disks()), "a directory was changed"))
}

func TestDirectoriesFromBeforeClustersHadNamesAllImplyOne(t *testing.T) {
	t.Parallel()
	u := unpack(t, "2-cut")
	c, l := u.cluster, &u.sent
	older := filepath.Join(t.TempDir(), "west-3")
	must(t, os.CopyFS(older, os.DirFS(c.Node("west-3").DataDir)))

	var errs []string
	for _, n := range c.Nodes() {
		errs = append(errs, execute("", "node", "--name", n.Name, "--region", n.Region, "--data-dir", n.DataDir, "--join", n.Peer).stderr)
	}
	u.startAll()
	name := c.name()
	for _, said := range errs {
		contains(t, said, "add --cluster "+name)
	}

	// A disk from before the upgrade turns up later.
	c.waitUntilHealthy()
	c.kill("west-3")
	c.wipe("west-3")
	must(t, os.Rename(older, c.Node("west-3").DataDir))
	c.start("west-3")
	must(t, unless(c.name() == name, "the name has changed"))
	c.waitUntilHealthy()
	contains(t, c.run("status"), "in cluster "+name)
	c.verify(l)
}
