package test

import (
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"
)

func TestRescalingChangesNoResult(t *testing.T) {
	long(t)
	c, l := newCluster(t), new(ledger)
	h := c.startReaders()
	load := c.startLoad(l, everyday, east, west)
	load.flows()

	fails(t, "east-1", "cluster", "remove", "east-1", "--dir", c.dir) // it would leave too few replicas
	c.run("cluster", "add", "--region", east, "--count", "2")
	var s status
	must(t, get(c.any(east)+"/v1/status", &s))
	if s.serves("east-4") == 0 || s.serves("east-5") == 0 {
		t.Fatalf("add returned with %d and %d ranges on the new nodes", s.serves("east-4"), s.serves("east-5"))
	}
	c.run("cluster", "remove", "east-1")
	c.run("cluster", "add", "--region", west)

	// A node dies while it is being drained, and the other is drained by the command for any cluster.
	dying := time.AfterFunc(300*time.Millisecond, func() { c.Kill("east-2") })
	defer dying.Stop()
	c.run("cluster", "remove", "east-2")
	run(t, "node", "remove", "west-1", "--addr", c.Node("east-3").URL)
	eventually(t, "the drained node stops by itself", func() error { return unless(!c.Node("west-1").Running, "it runs") })
	if got := fmt.Sprint(c.names(east)); got != "[east-3 east-4 east-5]" {
		t.Fatalf("east has %s", got)
	}

	load.flows()
	load.stop()
	h.check()
	c.verify(l)

	// It resumes in its new shape, though the directory still lists the node that drained.
	c.Down()
	c.launch()
	c.verify(l)
	c.matchesUntouchedCluster(l)
}

// matchesUntouchedCluster gives a new cluster the same events, and requires the same answers.
func (c *cluster) matchesUntouchedCluster(l *ledger) {
	endMs := time.Now().Unix() * 1000
	ours := c.readAll(c.any(east), l.commit, endMs)
	c.Down()

	untouched, copied := startCluster(c.t), new(ledger)
	var batches []batch
	for id, e := range l.events {
		batches = append(batches, batch{id.source, id.seq, []event{e}})
	}
	for part := range slices.Chunk(batches, 2000) {
		untouched.send(copied, east, part...)
	}
	theirs := untouched.readAll(untouched.any(west), copied.commit, endMs)
	for i, cell := range cells {
		if ours[i].Windows != theirs[i].Windows || ours[i].Totals != theirs[i].Totals {
			c.t.Fatalf("cell %s:\nrescaled  %+v\nuntouched %+v", cell, ours[i], theirs[i])
		}
	}
}

func TestAMoveOutlivesItsTargetItsSourceAndThePlanner(t *testing.T) {
	long(t)
	c, l := newCluster(t), new(ledger)
	h := c.startReaders()
	load := c.startLoad(l, everyday, east, west)
	for round, victim := range []string{"target", "source", "planner"} {
		c.waitUntilHealthy()
		planner, target := c.awaitPlanner("east-1", "").withRole("planner")[0], fmt.Sprint("east-", 4+round)
		source := slices.DeleteFunc(c.names(east), func(name string) bool { return name == planner })[0]
		var adding sync.WaitGroup
		adding.Go(func() { c.Add(t.Context(), east, 1) }) // it gives up if the new node dies
		c.waitForStatus(east, target+" has a part of its share", func(s status) bool { return !s.Settled && s.serves(target) > 0 })

		name := map[string]string{"target": target, "source": source, "planner": planner}[victim]
		c.kill(name)
		load.flows()
		c.start(name)
		adding.Wait()
		c.waitForStatus(east, "the moves end", func(s status) bool { return s.Settled && s.serves(target) >= 20 })
	}
	c.waitUntilHealthy()
	load.stop()
	h.check()
	c.verify(l)
}

var growTo = flag.Int("grow-to", 8, "the nodes that a region is grown to; 100 take about 10 GiB")

func TestARegionGrowsWithoutARestart(t *testing.T) {
	long(t)
	c, l := newCluster(t), new(ledger)
	load := c.startLoad(l, everyday, east, west)
	load.flows()
	founders, began := c.Nodes(), time.Now()
	c.run("cluster", "add", "--region", east, "--count", fmt.Sprint(*growTo-3))
	t.Logf("grown to %d nodes in %v", *growTo, time.Since(began).Round(time.Second))

	// In a large region, those that hold a log or run etcd are given no ranges.
	c.waitForStatus(east, "every node has a share", func(s status) bool {
		serving, most := 0, 0
		for _, n := range s.Nodes {
			if len(n.Roles) == 0 {
				return false
			}
			serving, most = serving+min(s.serves(n.Name), 1), max(most, s.serves(n.Name))
		}
		t.Logf("%d nodes serve ranges, and none more than %d", serving, most)
		return s.Settled && len(s.Nodes) == *growTo && most <= 2*2*len(s.Ranges) / *growTo
	})
	load.flows()
	load.stop()
	c.verify(l)
	for _, n := range founders {
		if c.Node(n.Name).PID != n.PID {
			t.Errorf("%s was restarted", n.Name)
		}
	}
}

func TestNodeRemoveFailsForANodeOfTheOtherRegion(t *testing.T) {
	long(t)
	c := newCluster(t)
	o := execute("", "node", "remove", "west-2", "--region", east, "--dir", c.dir)
	c.waitForStatus(west, "west-2 still serves", func(s status) bool { return s.serves("west-2") > 0 })
	if o.err == nil {
		t.Errorf("west-2 is still a member, but the command gave\n%s", o)
	}
}
