package test

import (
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
	for name, words := range map[string]string{"east-1": "takes no part", "east-2": "a stranger was refused"} {
		eventually(t, name+" names both clusters", func() error {
			var s struct{ Problems []struct{ What string } }
			if err := get(c.Node(name).URL+"/v1/status", &s); err != nil || len(s.Problems) == 0 {
				return unless(false, "no problem: %v", err)
			}
			what := s.Problems[0].What
			return unless(strings.Contains(what, words) && strings.Contains(what, ours) && strings.Contains(what, theirs), "%s", what)
		})
	}
	if get(c.Node("east-1").URL+"/v1/cells/"+cells[0], new(reading)) == nil {
		t.Fatal("it answers from the other cluster's data")
	}
	c.kill("east-2")
	c.start("east-2")
	c.waitForStatus(east, "the logs wait for east-1", func(s status) bool { return s.waitsFor("east-1") })
	c.kill("east-1")
	must(t, unless(maps.Equal(before, hashFiles(t, foreign)), "the other cluster's directory was changed"))

	restore()
	c.start("east-1")
	c.waitUntilHealthy()
	c.verify(l)
}
