package test

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
)

// withRole returns the nodes that have a role, such as "planner".
func (s status) withRole(role string) (names []string) {
	for _, n := range s.Nodes {
		if slices.Contains(n.Roles, role) {
			names = append(names, n.Name)
		}
	}
	return names
}

// awaitPlanner asks one node of east until it has a planner other than the given one.
func (c *cluster) awaitPlanner(ask, other string) (s status) {
	c.t.Helper()
	eventually(c.t, "east has a planner", func() error {
		s = status{}
		if err := get(c.Node(ask).URL+"/v1/status", &s); err != nil {
			return err
		}
		planners := s.withRole("planner")
		return unless(len(planners) == 1 && planners[0] != other, "its planners are %v", planners)
	})
	return s
}

func TestThePlannerCanBeLostInEveryWay(t *testing.T) {
	long(t)
	c, l := newCluster(t), new(ledger)
	h := c.startReaders()
	load := c.startLoad(l, everyday, east, west)
	restore := map[string]func(){}
	for _, name := range c.names(east) {
		restore[name] = c.backUp(name)
	}
	for _, fault := range []struct {
		name     string
		do, undo func(string) error
	}{
		{"killed", c.Kill, c.Start},
		{"frozen", c.Stop, c.Continue},
		{"stopped", c.Terminate, c.Start},
		{"wiped", c.Kill, func(name string) error { c.wipe(name); return c.Start(name) }},
		{"rolled back", c.Kill, func(name string) error { restore[name](); return c.Start(name) }},
	} {
		c.waitUntilHealthy()
		before := c.awaitPlanner("east-1", "")
		planner := before.withRole("planner")[0]
		witness := slices.DeleteFunc(c.names(east), func(name string) bool { return name == planner })[0]
		began := time.Now()
		must(t, fault.do(planner))
		after := c.awaitPlanner(witness, planner)
		t.Logf("%s: another planner after %v", fault.name, time.Since(began).Round(10*time.Millisecond))
		if after.PlanVersion < before.PlanVersion {
			t.Fatalf("plan %d became %d", before.PlanVersion, after.PlanVersion)
		}
		load.flows()
		must(t, fault.undo(planner))
	}
	c.waitUntilHealthy()
	load.stop()
	h.check()
	c.verify(l)
}

func TestADamagedEtcdDatabaseEndsNoNode(t *testing.T) {
	c, l := newCluster(t), new(ledger)
	load := c.startLoad(l, everyday, east)
	planner := c.awaitPlanner("east-1", "").withRole("planner")[0]
	other := slices.DeleteFunc(c.names(east), func(name string) bool { return name == planner })[0]
	database := filepath.Join(c.Node(planner).DataDir, "coordinator/etcd/member/snap/db")
	damaged, err := os.Open(database) // so that no later one gets its inode
	must(t, err)
	defer damaged.Close()
	before, err := damaged.Stat()
	must(t, err)
	must(t, os.Truncate(database, 0))
	c.kill(other) // which gives etcd something to write
	c.start(other)

	eventually(t, "the node runs another member", func() error {
		must(t, unless(c.Node(planner).Running, "%s has ended", planner))
		now, err := os.Stat(database)
		return unless(err == nil && !os.SameFile(before, now), "it has the same database, or none")
	})
	c.waitUntilHealthy()
	load.stop()
	c.verify(l)
}

func TestAllOfEtcdIsLostDuringAMove(t *testing.T) {
	long(t)
	c, l := newCluster(t), new(ledger)
	load := c.startLoad(l, everyday, east, west)
	c.run("cluster", "add", "--region", east, "--count", "2")
	must(t, post(c.any(east)+"/v1/nodes/east-5:remove", struct{}{}, &struct{}{}))
	var before status
	eventually(t, "east-4 knows of the removal", func() error {
		before = c.awaitPlanner("east-4", "")
		return unless(!before.Settled, "nothing is moving")
	})

	members := before.withRole("coordinator")
	c.kill(members...)
	for _, name := range members {
		must(t, os.RemoveAll(filepath.Join(c.Node(name).DataDir, "coordinator")))
	}
	began := time.Now()
	c.start(members...)
	if after := c.awaitPlanner("east-1", ""); after.PlanVersion != 0 && after.PlanVersion < before.PlanVersion {
		t.Fatalf("plan %d became %d", before.PlanVersion, after.PlanVersion)
	}
	t.Logf("another planner after %v", time.Since(began).Round(10*time.Millisecond))
	c.run("cluster", "remove", "east-5")
	c.waitUntilHealthy()
	load.stop()
	c.verify(l)
}

func TestADeadNodeIsReplaced(t *testing.T) {
	long(t)
	t.Parallel()
	c, l := startCluster(t, "--replace-after", "10s"), new(ledger)
	load := c.startLoad(l, everyday, east, west)
	c.run("cluster", "add", "--region", east)
	c.kill("east-1")
	began := time.Now()
	c.waitForStatus(east, "east-1 has no duties", func(s status) bool {
		return s.Settled && len(s.Nodes) == 4 && len(s.Nodes[0].Roles) == 0
	})
	t.Logf("replaced after %v", time.Since(began).Round(10*time.Millisecond))

	// So the region can now lose another, disk and all.
	c.kill("east-2")
	c.wipe("east-2")
	load.flows()
	c.start("east-1", "east-2")
	c.waitForStatus(east, "east-1 has a share again", func(s status) bool { return s.Settled && s.serves("east-1") > 0 })
	c.waitUntilHealthy()
	load.stop()
	c.verify(l)
}

func TestARollingRestartHandsEverythingOver(t *testing.T) {
	long(t)
	c, l := newCluster(t), new(ledger)
	h := c.startReaders()
	load := c.startLoad(l, tides, east, west)
	for _, name := range c.names(east) {
		load.flows()
		began := time.Now()
		must(t, c.Terminate(name))
		t.Logf("%s stopped in %v", name, time.Since(began).Round(10*time.Millisecond))
		log, err := os.ReadFile(c.Node(name).Log)
		must(t, err)
		if strings.Contains(string(log), "without having handed over") {
			t.Errorf("%s still led something when it stopped", name)
		}
		if !c.Node(name).Retired {
			t.Errorf("%s didn't exit with 0, so a supervisor would call it failed", name)
		}
		began = time.Now()
		c.start(name)
		must(t, c.WaitReady(c.patiently()))
		if ready := time.Now(); ready.Sub(began) < 30*time.Second { // after which a node is ready without etcd
			if voter := c.becameVoterAt(name, len(log)); voter.After(ready) {
				t.Errorf("%s was ready %v before it had its vote in etcd (OP-2552)", name, voter.Sub(ready))
			}
		}
	}
	load.stop()
	h.check()
	c.verify(l)
}

// becameVoterAt returns when a node got its vote in etcd, by what it has logged since an offset.
func (c *cluster) becameVoterAt(name string, offset int) (at time.Time) {
	eventually(c.t, name+" votes in etcd", func() error {
		log, err := os.ReadFile(c.Node(name).Log)
		must(c.t, err)
		line := regexp.MustCompile(`time=(\S+) .*became a voter in etcd`).FindSubmatch(log[offset:])
		if line == nil {
			return errors.New("its log doesn't say so")
		}
		return at.UnmarshalText(line[1])
	})
	return at
}
