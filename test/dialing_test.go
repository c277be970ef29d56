package test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/platform/faults"
)

func TestARegionRestartsWhileItsNameServersAreDown(t *testing.T) {
	t.Parallel()
	c, l := &cluster{t: t, dir: clusterDir(t), faults: true}, new(ledger)
	c.launch("--zone-home", zone+"=east", "--advertise", "localhost")
	for _, name := range c.names(east) {
		eventually(t, name+" has saved its peers' addresses", func() error {
			_, err := os.Stat(filepath.Join(c.Node(name).DataDir, "addresses.json"))
			return err
		})
		c.afflict(name, faults.Faults{Resolver: faults.Silent})
	}
	c.kill(c.names(east)...)
	c.start(c.names(east)...)
	c.send(l, east, everyday())
	c.verify(l)
	c.waitForStatusToSay(nodeA, "DNS lookups fail on", "lookup localhost")
}

func TestALeaderThatTakesNoNewConnectionsGivesWay(t *testing.T) {
	c, l := newFaultyCluster(t), new(ledger)
	var bad string
	c.waitForStatus(east, "log 0 has a leader", func(s status) bool {
		bad = s.Shards[0].Leader
		return bad != ""
	})
	other := c.names(east)[(slices.Index(c.names(east), bad)+1)%3]
	c.afflict(bad, faults.Faults{NewConnections: faults.Refuses})
	afflicted := time.Now()
	// A new cluster spreads its leaders, so a node can lead no log for a moment before the fault is found.
	c.waitForStatusToSay(other, "running, but unreachable: "+bad, "the last error from")
	c.waitForStatus(east, bad+" leads no log", func(s status) bool {
		return !slices.ContainsFunc(s.Shards, func(shard shardStatus) bool { return shard.Leader == bad || shard.Leader == "" })
	})
	must(t, unless(time.Since(afflicted) < patience, "it took %v to give way", time.Since(afflicted)))
	if err := get(c.Node(bad).URL+"/readyz", new(any)); err == nil || !strings.Contains(err.Error(), "can't connect to "+bad) {
		t.Errorf("its /readyz gives %v", err)
	}
	eventually(t, "a peer has logged its dial's error", func() error {
		log, _ := os.ReadFile(c.Node(other).Log)
		return unless(strings.Contains(string(log), "cannot connect to a peer"), "its log is:\n%s", log)
	})
	c.send(l, east, everyday())

	c.afflict(bad, faults.Faults{})
	c.waitUntilHealthy()
	c.verify(l)
}

func (c *cluster) waitForStatusToSay(node string, phrases ...string) {
	c.t.Helper()
	eventually(c.t, "status says "+phrases[0], func() error {
		said := execute("", "status", "--addr", c.Node(node).URL).stdout
		return unless(!slices.ContainsFunc(phrases, func(phrase string) bool { return !strings.Contains(said, phrase) }), "%s", said)
	})
}
