package test

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/platform/faults"
	"github.com/twinsurge/twinsurge/internal/settings"
)

// newFaultyCluster is newCluster with nodes that can be afflicted.
func newFaultyCluster(t *testing.T) *cluster {
	t.Parallel()
	c := &cluster{t: t, dir: clusterDir(t), faults: true}
	c.launch("--zone-home", zone+"=east")
	return c
}

func (c *cluster) afflict(name string, with faults.Faults) {
	c.t.Helper()
	must(c.t, faults.Control(c.Node(name).FaultsFile).Apply(c.patiently(), func(f *faults.Faults) { *f = with }))
}

// As when the machines have been paused. Alone, a region would ignore it for ten minutes.
func TestAStepOfEveryClockIsFollowed(t *testing.T) {
	long(t)
	const step = 28 * time.Second
	c, l := newFaultyCluster(t), new(ledger)
	c.run("cluster", "add", "--region", east, "--count", "3") // some of which never hear from west
	c.send(l, east, everyday())
	for _, n := range c.Nodes() {
		c.afflict(n.Name, faults.Faults{ClockOffset: step})
	}
	began := time.Now()
	for _, n := range c.Nodes() {
		eventually(t, n.Name+" tells the new time", func() error {
			var got reading
			then := time.Now().Add(step - 2*time.Second).UnixMilli()
			if err := get(n.URL+"/v1/cells/"+cells[0], &got); err != nil {
				return err
			}
			return unless(min(got.WindowEndMs, got.Watermarks.East, got.Watermarks.West) > then && !got.Partial, "it answers %+v", got)
		})
	}
	t.Logf("followed after %v", time.Since(began).Round(100*time.Millisecond))
	c.send(l, west, everyday())
	c.verify(l)
}

// B and C delete their logs on hearing that A went on without them, and then A's disk goes back.
func TestOperatorCanGiveUpEntriesThatNoDiskHolds(t *testing.T) {
	long(t)
	c, l := newFaultyCluster(t), new(ledger)
	fails(t, "no log of east is waiting", "region", "abandon", "--lost-entries", "--region", east, "--yes", "--dir", c.dir)
	first := everyday()
	c.send(l, east, first)
	rollBack := c.backUp(nodeA)
	for _, names := range [][]string{{nodeA}, {nodeB, nodeC}} {
		time.Sleep(2 * time.Second) // an idle log grows too
		c.kill(names...)
	}
	c.start(nodeA)
	eventually(t, "A goes on alone", func() error { return execute("", "region", "abandon", nodeB, nodeC, "--yes", "--dir", c.dir).err })
	c.wantDormant(east, "voters", "refused")
	c.afflict(nodeA, faults.Faults{SyncDelay: time.Minute}) // so that it admits neither
	c.start(nodeB, nodeC)
	for _, name := range []string{nodeB, nodeC} { // a replica that A hasn't told keeps its entries
		eventually(t, name+" has given up every log", func() error {
			log, _ := os.ReadFile(c.Node(name).Log)
			gone := strings.Count(string(log), "the log went on without this replica")
			return unless(gone >= settings.Default().Shards, "it has given up %d", gone)
		})
	}
	c.kill(nodeA)
	must(t, faults.Control(c.Node(nodeA).FaultsFile).Update(func(f *faults.Faults) { f.SyncDelay = 0 }))
	rollBack()
	c.start(nodeA)

	eventually(t, "status says what to do", func() error {
		o := execute("", "status", "--region", east, "--dir", c.dir)
		return unless(strings.Contains(o.stdout, "--lost-entries"), "it says %s", o.stdout)
	})
	c.run("region", "abandon", "--lost-entries", "--region", east, "--yes")

	// A's old disk lacks the prices that the first events moved, if there were any, and those logs are refused.
	c.waitForStatus(east, "every log is admitted or refused", func(s status) bool {
		return len(s.Shards) > 0 && !slices.ContainsFunc(s.Shards, func(shard shardStatus) bool {
			return shard.Leader == "" || shard.Dormant != "" && shard.Dormant != "refused"
		})
	})
	if said := c.run("status"); strings.Contains(said, "has lost entries") {
		t.Errorf("east has lost events, which a rebuild would hide:\n%s", said)
	}
	c.run("region", "rebuild", east, "--timeout", patience.String())
	c.resend(east, first)
	c.send(l, east, everyday())
	c.waitUntilHealthy()
	c.verify(l)
}

func TestAFullDiskRefusesEventsOnlyIfMostAre(t *testing.T) {
	c, l := newFaultyCluster(t), new(ledger)
	c.send(l, east, everyday())
	// sendAround sends to every node of east, and enough to meet every log.
	sendAround := func(check func(batch, error)) {
		var longest time.Duration
		for _, url := range slices.Repeat(c.URLs(east), 10) {
			b, began := everyday(), time.Now()
			_, err := postEvents(url, b)
			longest = max(longest, time.Since(began))
			check(b, err)
		}
		t.Logf("the longest took %v", longest.Round(time.Millisecond))
	}
	c.afflict(nodeA, faults.Faults{DiskFull: true})
	sendAround(func(b batch, err error) {
		if refusalIn(err).Reason == "disk_full" {
			t.Errorf("with one disk full: %v", err)
		}
		c.send(l, east, b)
	})

	c.afflict(nodeB, faults.Faults{DiskFull: true})
	c.afflict(nodeC, faults.Faults{DiskFull: true})
	var refused []batch
	sendAround(func(b batch, err error) {
		if r := refusalIn(err); r.Status != http.StatusTooManyRequests || r.Reason != "disk_full" {
			t.Errorf("with all disks full: %v", err)
		}
		refused = append(refused, b)
	})

	for _, name := range c.names(east) {
		c.afflict(name, faults.Faults{})
	}
	c.send(l, east, refused...)
	c.verify(l)
}

// The runbook takes "healthy" as leave to restart another node, which would leave the logs without a majority.
func TestARegionIsNotHealthyWhileANodesFsyncHangs(t *testing.T) {
	long(t)
	c := newFaultyCluster(t)
	c.waitUntilHealthy()
	c.afflict("east-2", faults.Faults{SyncDelay: 2 * time.Minute})
	defer c.kill("east-2") // it could not stop in good order
	c.send(new(ledger), east, everyday())
	time.Sleep(15 * time.Second)
	for end := time.Now().Add(30 * time.Second); time.Now().Before(end); time.Sleep(time.Second) {
		var s status
		if get(c.Node("east-1").URL+"/v1/status", &s) == nil && s.Verdict == "healthy" {
			t.Fatal("east-2 has stored nothing for 15 s, and its region is healthy")
		}
	}
	contains(t, fmt.Sprint(get(c.Node("east-2").URL+"/readyz", new(any))), "a write to the disk has hung")
}

// It still hears its leaders, so nothing but the age of its logs shows it. A planner still hears
// the other nodes' reports too, and so marks itself as slow.
func TestANodeThatCannotCallOutIsNotReady(t *testing.T) {
	long(t)
	t.Parallel()
	for name, plans := range map[string]bool{"the planner": true, "another node": false} {
		t.Run(name, func(t *testing.T) {
			c := newFaultyCluster(t)
			c.waitUntilHealthy()
			var mute string
			c.waitForStatus(east, "there is a planner", func(s status) bool {
				for _, n := range s.Nodes {
					if slices.Contains(n.Roles, "planner") == plans {
						mute = n.Name
					}
				}
				return mute != ""
			})
			var peers []string
			for _, n := range c.Nodes() {
				if n.Name != mute {
					peers = append(peers, n.Peer, n.WAN)
				}
			}
			c.afflict(mute, faults.Faults{DropTo: peers})
			time.Sleep(20 * time.Second)
			for range 10 {
				time.Sleep(500 * time.Millisecond)
				if err := get(c.Node(mute).URL+"/readyz", new(any)); !strings.Contains(fmt.Sprint(err), "log shard") {
					t.Fatalf("%s has reached no other node for 20 s, and its /readyz names no log shard: %v", mute, err)
				}
			}
			c.afflict(mute, faults.Faults{})
			c.waitUntilHealthy()
		})
	}
}
