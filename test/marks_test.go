package test

import (
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/platform/faults"
)

// Only A and B have the last events, and both are killed as they write.
func TestARegionGoesOnWhenTwoNodesCrashAndOneReturns(t *testing.T) {
	c, l := newCluster(t), new(ledger)
	c.waitUntilHealthy()
	c.Cut()
	load := c.startLoad(l, everyday, east)
	load.flows()
	c.kill(nodeC)
	load.flows()
	c.kill(nodeA, nodeB)
	c.start(nodeB, nodeC)
	load.flows()
	load.stop()
	c.Heal()
	c.verify(l)
}

func TestANodeThatHasRebootedDoesNotProveItsDisk(t *testing.T) {
	long(t)
	c, l := newFaultyCluster(t), new(ledger)
	c.waitUntilHealthy()
	c.send(l, east, everyday())
	c.verify(l)
	c.kill(nodeA, nodeB)
	must(t, faults.Control(c.Node(nodeB).FaultsFile).Reboot())
	c.start(nodeB)
	c.waitForStatus(east, "it waits for A", func(s status) bool { return s.waitsFor(nodeA) })
	time.Sleep(3 * time.Second)
	if got, err := postEvents(c.any(east), everyday()); err == nil {
		t.Fatalf("east went on without %s, and answered %+v", nodeA, got)
	}
	c.start(nodeA)
	c.send(l, east, everyday())
	c.verify(l)
}
