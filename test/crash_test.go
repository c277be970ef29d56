package test

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func TestKillingAWholeRegionLosesNothing(t *testing.T) {
	c, l := newCluster(t), new(ledger)
	load := c.startLoad(l, everyday, east)
	elsewhere := c.startLoad(l, everyday, west)

	load.flows()
	c.kill(c.names(east)...)
	elsewhere.flows()
	c.start(c.names(east)...)
	load.flows()

	// Again behind a cut, so that east's disks hold the only copy, and late
	// enough that it must come back from checkpoints and the log after them.
	c.Cut()
	c.waitForStatus(east, "every range has a checkpoint", status.checkpointed)
	load.flows()
	c.kill(c.names(east)...)
	c.start(c.names(east)...)
	load.flows()
	c.Heal()

	load.stop()
	elsewhere.stop()
	c.verify(l)
}

func TestNodesReturnWithOldAndEmptyDisks(t *testing.T) {
	c, l := newCluster(t), new(ledger)
	load := c.startLoad(l, everyday, east, west)
	load.flows()
	rollBack := c.backUp("east-1")
	load.flows()

	c.kill("east-1", "west-2")
	load.flows()
	rollBack()
	c.wipe("west-2")
	c.start("east-1", "west-2")
	c.waitUntilHealthy()

	// Now the regions depend on the two.
	c.kill("east-3", "west-1")
	load.stop()
	c.send(l, east, everyday())
	c.send(l, west, everyday())
	c.verify(l)
}

const nodeA, nodeB, nodeC = "east-1", "east-2", "east-3"

// strand brings about the hard case: C is down, A and B acknowledge, both die,
// and B comes back on an old disk, with C. Those two are a majority, and know
// nothing of the last events, which it returns.
func (c *cluster) strand(l *ledger, onceAcknowledged func()) batch {
	c.send(l, east, randomBatch(500, cells...))
	rollBack := c.backUp(nodeB)
	c.kill(nodeC)
	last := randomBatch(500, cells[0])
	a := c.send(l, east, last)
	onceAcknowledged()
	c.kill(nodeA, nodeB)
	rollBack()
	c.start(nodeB, nodeC)

	c.waitForStatus(east, "it waits for A", func(s status) bool { return s.waitsFor(nodeA) && s.Verdict == "unavailable" })
	contains(c.t, c.run("status", "--region", east), "waiting for "+nodeA)
	events, _ := l.byCell()
	for end := time.Now().Add(10 * time.Second); time.Now().Before(end); time.Sleep(200 * time.Millisecond) {
		if got, err := postEvents(c.any(east), last); err == nil {
			c.t.Fatalf("east went on without %s, and answered %+v", nodeA, got)
		}
		var got reading
		if get(c.any(east)+"/v1/cells/"+cells[0], &got) == nil && got.Watermarks.East >= a.CommitMs {
			must(c.t, got.check(events[cells[0]]))
		}
	}
	c.awaitDrasticAdvice("region abandon "+nodeA, "--region", east)
	return last
}

// awaitDrasticAdvice waits until status names a step that may lose data. It holds such advice
// back until 10 s after a node's start or stop, since the trouble may pass.
func (c *cluster) awaitDrasticAdvice(words string, statusFlags ...string) {
	c.t.Helper()
	within(c.t, 20*time.Second, "status advises "+words, func() error {
		text := c.run(append([]string{"status"}, statusFlags...)...)
		return unless(strings.Contains(text, words), "it says:\n%s", text)
	})
}

func TestLogWaitsForTheReplicaThatMayBeAhead(t *testing.T) {
	c, l := newCluster(t), new(ledger)
	c.Cut() // so that west has no copy either
	last := c.strand(l, func() {})
	c.start(nodeA)
	c.run("region", "resume", east, "--yes") // it is dormant if the wait has outlasted the marks
	c.resend(east, last)
	c.Heal()
	c.verify(l)
}

func TestOperatorCanAbandonThatReplica(t *testing.T) {
	long(t)
	c, l := newCluster(t), new(ledger)
	fails(t, "no log of east is waiting", "region", "abandon", nodeA, "--yes", "--dir", c.dir)
	last := c.strand(l, func() { c.verify(l) })

	fails(t, "MAY BE LOST", "region", "abandon", nodeA, "--dir", c.dir)
	c.waitForStatus(east, "it still waits for A", func(s status) bool { return s.waitsFor(nodeA) })
	c.run("region", "abandon", nodeA, "--yes")

	// The log that lost the last events is refused, since west has them. It would otherwise count a resend again.
	c.waitForStatus(east, "a log is refused", func(s status) bool {
		return slices.ContainsFunc(s.Shards, func(shard shardStatus) bool { return shard.Dormant == "refused" })
	})
	if a, err := postEvents(c.Node(nodeB).URL, last); refusalIn(err).Reason != "unavailable" {
		t.Fatalf("the log that lost them answered %+v, %v", a, err)
	}
	eventually(t, "a repeated call succeeds", func() error {
		return post(c.Node(nodeB).URL+"/v1/region:abandon", map[string]any{"nodes": []string{nodeA}, "guard": guardAt(c.Node(nodeB).URL)}, new(any))
	})
	fails(t, "rebuild this region", "region", "resume", east, "--yes", "--dir", c.dir)
	c.wipe(nodeA)
	c.start(nodeA)
	c.run("region", "rebuild", east, "--timeout", patience.String())
	c.resend(east, last)
	c.send(l, east, everyday())
	c.verify(l)
}

func TestLostRegionIsRebuiltFromItsTwin(t *testing.T) {
	long(t)
	c, l := newCluster(t), new(ledger)
	fromEast, fromWest, fromBoth := randomBatch(2000, cells...), randomBatch(2000, cells...), randomBatch(2000, cells...)
	c.send(l, east, fromEast)
	c.send(l, west, fromWest)
	c.race(l, fromBoth)
	c.verify(l)
	c.waitForStatus(east, "every range has a checkpoint", status.checkpointed)
	history := c.startReaders()
	load := c.startLoad(l, everyday, east)

	c.kill(c.names(west)...)
	c.wipe(c.names(west)...)
	load.flows()
	c.start(c.names(west)...)
	c.waitForStatus(west, "it knows that it needs a rebuild", func(s status) bool { return s.NeedsRebuild })
	contains(t, c.run("status"), "rebuild")
	if a, err := postEvents(c.any(west), fromWest); err == nil {
		t.Fatalf("the empty region took events: %+v", a)
	}

	c.run("region", "rebuild", west, "--timeout", patience.String())
	contains(t, c.run("compare"), "The regions agree")
	for _, b := range []batch{fromEast, fromWest, fromBoth} {
		c.resend(west, b)
	}
	load.stop()
	c.send(l, west, everyday())
	c.verify(l)
	history.check()
}

func TestFiveReplicasOutliveTwoDeaths(t *testing.T) {
	long(t)
	t.Parallel()
	c, l := &cluster{t: t, dir: clusterDir(t), nodes: 5}, new(ledger)
	c.launch("--log-replicas", "5")
	load := c.startLoad(l, everyday, east)
	load.flows()
	c.waitUntilHealthy()
	c.kill("east-1", "east-2")
	load.flows()

	// A third that can't prove its disk leaves no majority, and then the log needs all five, whatever their disks hold.
	c.kill("east-3")
	c.wipe("east-3")
	c.start("east-3")
	c.waitForStatus(east, "it waits", func(s status) bool { return s.waitsFor("east-1") && s.waitsFor("east-2") })
	c.wipe("east-2")
	c.start("east-1", "east-2")
	load.flows()
	load.stop()
	c.waitUntilHealthy()
	c.verify(l)
}
