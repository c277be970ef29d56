package test

import (
	"fmt"
	"slices"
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
