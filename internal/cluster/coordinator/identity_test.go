package coordinator

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/cluster/identity"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// testCluster is two regions of three nodes, which are named alike in every cluster.
type testCluster struct {
	east, west *testRegion
}

func newTestCluster(t *testing.T, tweak func(*Config)) testCluster {
	c := testCluster{newTestRegion(t, event.East, 3), newTestRegion(t, event.West, 3)}
	name := identity.NewName()
	for own, twin := range map[*testRegion]*testRegion{c.east: c.west, c.west: c.east} {
		seeds := twin.nodes[0].join
		own.name = name
		own.hasTwin = true
		own.tweak = func(cfg *Config) {
			cfg.Twin = seeds
			tweak(cfg)
		}
	}
	return c
}

func (c testCluster) nodes() []*testNode { return slices.Concat(c.east.nodes, c.west.nodes) }

// init founds a cluster whose nodes are running.
func (c testCluster) init() {
	t := c.east.t
	t.Helper()
	c.east.await("init", func() bool {
		err := c.east.nodes[1].Init(t.Context(), c.east.name.String())
		return err == nil || refusal.ReasonOf(err) == refusal.Conflict // an answer may have come too late
	})
	c.east.await("the logs to pair", func() bool {
		return !slices.ContainsFunc(c.nodes(), func(n *testNode) bool { return n.plan().Version == 0 || n.plan().Founding })
	})
	c.east.awaitWhole(c.east.nodes...)
	c.west.awaitWhole(c.west.nodes...)
}

func runningCluster(t *testing.T, tweak func(*Config)) testCluster {
	c := newTestCluster(t, tweak)
	start(c.nodes()...)
	c.init()
	return c
}

func twoClusters(t *testing.T, tweak func(*Config)) (a, b testCluster, names []string) {
	a, b = newTestCluster(t, tweak), newTestCluster(t, tweak)
	start(slices.Concat(a.nodes(), b.nodes())...)
	a.init()
	b.init()
	return a, b, []string{a.east.name.String(), b.east.name.String()}
}

func (n *testNode) awaitStatus(words ...string) {
	n.r.t.Helper()
	n.r.await(n.name+" to say "+strings.Join(words, ", "), func() bool {
		status := n.status().String()
		return !slices.ContainsFunc(words, func(w string) bool { return !strings.Contains(status, w) })
	})
}

func TestClustersThatTouchStayApart(t *testing.T) {
	t.Parallel()
	a, b, names := twoClusters(t, func(*Config) {})
	ours, theirs := a.east.nodes[0].plan().Lineage, b.east.nodes[0].plan().Lineage
	dead, moved := a.east.nodes[2], b.east.nodes[2]
	for _, onEmptyDisk := range []bool{false, true} {
		stop(dead, moved)
		if moved.addr = dead.addr; onEmptyDisk {
			moved.wipe()
		}
		start(moved)
		moved.awaitStatus("a stranger was refused", names[0], names[1])
		a.east.awaitWhole(a.east.nodes[:2]...)
		b.east.awaitWhole(b.east.nodes...)
		if a.east.nodes[0].plan().Lineage != ours || moved.plan().Lineage != theirs {
			t.Fatal("one region took the other's plan")
		}
	}

	// The twin dies, and another cluster's comes up at one of its addresses.
	twin := a.west.nodes[0].plan().Lineage
	stop(a.west.nodes...)
	stop(b.west.nodes[0])
	b.west.nodes[0].addr = a.west.nodes[0].addr
	start(b.west.nodes[0])
	b.west.awaitWhole(b.west.nodes...)
	b.west.nodes[0].awaitStatus("a stranger was refused", names[0], names[1])
	if a.east.nodes[0].view.Load().Twin.Lineage != twin {
		t.Fatal("the east took another cluster's west for its twin")
	}
}

func TestARegionMayMoveToNewAddresses(t *testing.T) {
	t.Parallel()
	c := runningCluster(t, func(*Config) {})
	stop(c.east.nodes...)
	seeds := []string{freeAddr(t), freeAddr(t), freeAddr(t)}
	for i, n := range c.east.nodes {
		n.addr, n.join = seeds[i], seeds
	}
	start(c.east.nodes...)
	c.east.awaitWhole(c.east.nodes...)
}

func TestAnEmptyNodeIsNotTakenForAnotherClustersDeadOne(t *testing.T) {
	t.Parallel()
	a, b, names := twoClusters(t, func(*Config) {})
	dead, n := a.east.nodes[2], b.east.nodes[2]
	stop(append(b.nodes(), dead)...)
	own := n.addr
	n.addr = dead.addr
	n.wipe()
	start(n)
	a.east.await("a call from the other cluster", func() bool { return len(n.guard.Strangers()) > 0 || n.view.Load() != nil })
	time.Sleep(3 * timing.Silence) // in which it might follow that call
	if n.view.Load() != nil {
		t.Fatalf("%s has joined the other cluster", n.name)
	}
	n.awaitStatus("a stranger was refused", names[0], names[1])

	// It needs no seed to be found by its own.
	n.stop()
	n.addr = own
	n.join = []string{own}
	b.east.tweak = func(*Config) {}
	start(b.east.nodes...)
	b.east.awaitWhole(b.east.nodes...)
}

func TestClustersShareTheUsersEtcd(t *testing.T) {
	t.Parallel()
	endpoint := freeAddr(t)
	startEtcd(t, endpoint)
	twoClusters(t, func(cfg *Config) { cfg.EtcdListen, cfg.EtcdEndpoints = "", []string{endpoint} })
}
