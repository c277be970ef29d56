package coordinator

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/cluster/identity"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/known"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// testCluster is two regions of three nodes, which are named alike in every cluster.
type testCluster struct {
	east, west *testRegion
}

func newTestCluster(t *testing.T, tweak func(*Config)) testCluster {
	c := testCluster{newTestRegion(t, event.East, 3), newTestRegion(t, event.West, 3)}
	for own, twin := range map[*testRegion]*testRegion{c.east: c.west, c.west: c.east} {
		seeds := twin.nodes[0].join
		own.tweak = func(cfg *Config) {
			cfg.Twin, cfg.Self.Reads = seeds, identity.Since
			tweak(cfg)
		}
	}
	return c
}

func (c testCluster) nodes() []*testNode { return slices.Concat(c.east.nodes, c.west.nodes) }

// awaitName waits until every node has stored one name.
func (c testCluster) awaitName() identity.Name {
	c.east.t.Helper()
	first := c.east.nodes[0]
	c.east.await("a name", func() bool {
		return first.stored.Load() != 0 && !slices.ContainsFunc(c.nodes(), func(n *testNode) bool { return n.stored.Load() != first.stored.Load() })
	})
	c.east.awaitWhole(c.east.nodes...)
	c.west.awaitWhole(c.west.nodes...)
	return identity.Name(first.stored.Load())
}

func twoClusters(t *testing.T, tweak func(*Config)) (a, b testCluster, names []string) {
	a, b = newTestCluster(t, tweak), newTestCluster(t, tweak)
	start(slices.Concat(a.nodes(), b.nodes())...)
	names = []string{a.awaitName().String(), b.awaitName().String()}
	if names[0] == names[1] {
		t.Fatalf("both are called %s", names[0])
	}
	return a, b, names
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

func TestANodeOnAnotherClustersDirectoryTakesNoPart(t *testing.T) {
	t.Parallel()
	a, b, names := twoClusters(t, func(*Config) {})
	n, namesake := a.east.nodes[0], b.east.nodes[0]
	stop(n, namesake)
	own, name := n.dir, n.stored.Swap(namesake.stored.Load())
	n.dir = namesake.dir
	start(n)
	n.awaitStatus("takes no part", names[0], names[1])
	a.east.nodes[1].awaitStatus("a stranger was refused", names[0], names[1])
	a.east.awaitWhole(a.east.nodes[1:]...)
	b.east.awaitWhole(b.east.nodes[1:]...)
	if n.view.Load() != nil {
		t.Fatal("it follows a plan")
	}

	n.stop()
	n.dir = own
	n.stored.Store(name)
	start(n)
	a.east.awaitWhole(a.east.nodes...)
}

// takeDirectoriesOf stops both regions, and gives each node of r that of its namesake.
func (r *testRegion) takeDirectoriesOf(other *testRegion) {
	stop(slices.Concat(r.nodes, other.nodes)...)
	for i, n := range r.nodes {
		n.dir = other.nodes[i].dir
		n.stored.Store(other.nodes[i].stored.Load())
	}
}

func TestARegionOnAnotherClustersDirectoriesTakesNoPartWhileItsTwinRuns(t *testing.T) {
	t.Parallel()
	a, b, names := twoClusters(t, func(*Config) {})
	a.east.takeDirectoriesOf(b.east)
	start(a.east.nodes...)
	time.Sleep(2 * timing.Silence) // in which they might outvote it

	// That doesn't keep a node of the twin from starting.
	a.west.nodes[0].stop()
	start(a.west.nodes[0])
	a.west.awaitWhole(a.west.nodes...)
	for _, n := range a.east.nodes {
		if n.view.Load() != nil {
			t.Fatalf("%s follows the other cluster's plan", n.name)
		}
		n.awaitStatus("takes no part", names[0], names[1])
	}
}

func TestARegionMayMoveToNewAddresses(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, func(*Config) {})
	start(c.nodes()...)
	c.awaitName()
	stop(c.east.nodes...)
	seeds := []string{freeAddr(t), freeAddr(t), freeAddr(t)}
	for i, n := range c.east.nodes {
		n.addr, n.join = seeds[i], seeds
	}
	start(c.east.nodes...)
	c.east.awaitWhole(c.east.nodes...)
}

func TestARegionOnAnotherClustersDirectoriesStopsWhenItsTwinReturns(t *testing.T) {
	bug := known.Bug(t, "STATE-3")
	t.Parallel()
	a, b, _ := twoClusters(t, func(*Config) {})
	stop(a.west.nodes...)
	a.east.takeDirectoriesOf(b.east)
	start(a.east.nodes...)
	a.east.awaitWhole(a.east.nodes...)
	start(a.west.nodes...)
	n := a.east.nodes[0]
	if n.awaitStatus("a stranger was refused"); n.Apart() == "" {
		bug.Errorf("%s goes on with the other cluster's data", n.name)
	}
}

func TestAnEmptyNodeIsNotTakenForAnotherClustersDeadOne(t *testing.T) {
	bug := known.Bug(t, "STATE-2")
	t.Parallel()
	a, b, names := twoClusters(t, func(*Config) {})
	dead, n := a.east.nodes[2], b.east.nodes[2]
	stop(append(b.nodes(), dead)...)
	n.addr = dead.addr
	n.wipe()
	start(n)
	a.east.await("a call from the other cluster", func() bool { return n.stored.Load() != 0 || n.Apart() != "" })
	if identity.Name(n.stored.Load()).String() == names[0] {
		bug.Errorf("%s has joined the other cluster", n.name)
	}
}

func TestARegionFoundedAgainIsOfTheClusterOnlyOnceItIsRefilled(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, func(*Config) {})
	start(c.nodes()...)
	name, lineage := c.awaitName(), c.east.nodes[0].plan().Lineage

	// It boots without its volumes, which are then put back one by one.
	stop(c.east.nodes...)
	c.east.unpaired.Store(true)
	var volumes []string
	for _, n := range c.east.nodes {
		volumes, n.dir = append(volumes, n.dir), t.TempDir()
		n.wipe()
	}
	start(c.east.nodes...)
	c.east.awaitWhole(c.east.nodes...)
	for i, n := range c.east.nodes {
		if n.stop(); n.stored.Swap(uint64(name)) != 0 {
			t.Fatalf("%s took the name, and has none of the data", n.name)
		}
		n.dir = volumes[i]
		if start(n); i == 0 {
			n.awaitStatus("founded apart", name.String())
		}
	}
	if c.east.awaitWhole(c.east.nodes...); c.east.nodes[0].plan().Lineage != lineage {
		t.Fatal("the region follows the plan of the empty directories")
	}

	// They are lost after all, and it is refilled.
	stop(c.east.nodes...)
	for _, n := range c.east.nodes {
		n.wipe()
	}
	c.east.unpaired.Store(false)
	start(c.east.nodes...)
	if got := c.awaitName(); got != name {
		t.Fatalf("%s became %s", name, got)
	}
}

func TestClustersShareTheUsersEtcd(t *testing.T) {
	t.Parallel()
	endpoint := freeAddr(t)
	startEtcd(t, endpoint)
	twoClusters(t, func(cfg *Config) { cfg.EtcdListen, cfg.EtcdEndpoints = "", []string{endpoint} })
}

func TestSeedsOutvoteADirectory(t *testing.T) {
	ours := identity.Badge{Node: "e", Cluster: 1, Lineage: 10}
	twin := identity.Badge{Node: "w", Region: event.West, Cluster: 1, Lineage: 11}
	other := identity.Badge{Node: "x", Cluster: 2, Lineage: 20}
	otherTwin := identity.Badge{Node: "y", Region: event.West, Cluster: 2, Lineage: 21}
	unnamed, blank := identity.Badge{Node: "u", Lineage: 30}, identity.Badge{Node: "b"}
	for name, c := range map[string]struct {
		own   identity.Badge
		seeds []identity.Badge
		waits bool
	}{
		"nobody answers":                   {ours, nil, false},
		"a seed's address is used again":   {ours, []identity.Badge{other}, false},
		"the twin is on the wrong disks":   {ours, []identity.Badge{ours, ours, otherTwin, otherTwin, otherTwin}, false},
		"two nodes are on the wrong disks": {other, []identity.Badge{other, ours, twin, twin, twin}, true},
		"the first real disk is back":      {ours, []identity.Badge{unnamed, unnamed}, true},
		"the second is back":               {ours, []identity.Badge{ours, unnamed}, false},
		"a newcomer has one odd seed":      {blank, []identity.Badge{other, ours, twin}, false},
		"a newcomer's seeds are split":     {blank, []identity.Badge{other, ours}, true},
		"a new region has one wrong disk":  {blank, []identity.Badge{blank, other, twin, twin}, true},
		"a new region":                     {blank, []identity.Badge{blank, blank, twin}, false},
	} {
		if v := (vote{own: c.own, seeds: c.seeds}); (v.objection() != "") != c.waits {
			t.Errorf("%s: %q", name, v.objection())
		}
	}
}
