package coordinator

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/cluster/identity"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// tellName gives each node its cluster's name, from its next start.
func (c testCluster) tellName() identity.Name {
	name := c.awaitName()
	for _, n := range c.nodes() {
		n.meantFor = name
	}
	return name
}

// unmount gives the nodes empty directories, and returns a function that gives them their own back.
func unmount(nodes ...*testNode) (mount func()) {
	stop(nodes...)
	dirs, names := make([]string, len(nodes)), make([]uint64, len(nodes))
	for i, n := range nodes {
		dirs[i], names[i], n.dir = n.dir, n.stored.Swap(0), n.r.t.TempDir()
	}
	return func() {
		stop(nodes...)
		for i, n := range nodes {
			n.dir = dirs[i]
			n.stored.Store(names[i])
		}
	}
}

// expectApart gives the nodes time to go wrong.
func expectApart(t *testing.T, nodes []*testNode, words ...string) {
	t.Helper()
	time.Sleep(3 * timing.Silence)
	for _, n := range nodes {
		if n.view.Load() != nil {
			t.Fatalf("%s follows a plan", n.name)
		}
		n.awaitStatus(append(words, "takes no part")...)
	}
}

func TestNodesThatKnowTheirClusterFoundNoOther(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, func(*Config) {})
	start(c.nodes()...)
	name := c.tellName()
	unmount(c.west.nodes...)
	mount := unmount(c.east.nodes...)
	start(c.nodes()...)
	expectApart(t, c.nodes(), name.String(), "empty")

	// The west is founded again once there is a twin to refill it from.
	mount()
	start(c.east.nodes...)
	if got := c.awaitName(); got != name {
		t.Fatalf("%s became %s", name, got)
	}
}

func TestNodesThatKnowTheirClusterServeNoOtherWhileTheirSeedsAreSilent(t *testing.T) {
	t.Parallel()
	a, b, names := twoClusters(t, func(*Config) {})
	a.tellName()
	stop(a.west.nodes...)
	a.east.takeDirectoriesOf(b.east)
	start(a.east.nodes...)
	expectApart(t, a.east.nodes, names...)
}

func TestAnEmptyNodeThatKnowsItsClusterAnswersOnlyItsCall(t *testing.T) {
	t.Parallel()
	a, b, names := twoClusters(t, func(*Config) {})
	b.tellName()
	dead, n, own := a.east.nodes[2], b.east.nodes[2], b.east.nodes[2].addr
	stop(append(b.nodes(), dead)...)
	n.addr = dead.addr
	n.wipe()
	start(n)
	expectApart(t, []*testNode{n}, names[1])
	a.east.await("a call from the other cluster", func() bool { return len(n.guard.Strangers()) > 0 })

	// It needs no seed to be found by its own.
	n.stop()
	n.addr, n.join, b.east.tweak = own, []string{own}, func(cfg *Config) { cfg.Self.Reads = identity.Since }
	start(b.east.nodes...)
	b.east.awaitWhole(b.east.nodes...)
}

// A backup may be from before the cluster was named.
func TestDirectoriesFromBeforeTheNameAreOfTheirCluster(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, func(*Config) {})
	start(c.nodes()...)
	name := c.tellName()
	stop(c.nodes()...)
	for _, n := range c.nodes() {
		n.stored.Store(0)
	}
	start(c.nodes()...)
	if got := c.awaitName(); got != name {
		t.Fatalf("%s became %s", name, got)
	}
}

// To the seeds, and to the twin, that is a region that has lost every disk.
func TestSeedsThatAreWipedWhileTheOthersAreDownDisplaceNothing(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, func(*Config) {})
	seeds := slices.Clone(c.east.nodes)
	others := []*testNode{c.east.prepare(seeds[0].join...), c.east.prepare(seeds[0].join...), c.east.prepare(seeds[0].join...), c.east.prepare(seeds[0].join...)}
	start(c.nodes()...)
	name, lineage := c.tellName(), seeds[0].plan().Lineage
	stop(others...)
	unmount(seeds...)
	c.east.unpaired.Store(true)
	start(seeds...)
	c.east.awaitWhole(seeds...)
	c.east.await("a call for a rebuild", func() bool { return seeds[0].status().NeedsRebuild })
	start(others...)
	seeds[0].awaitStatus("its data is still on", others[0].name)
	if status := seeds[0].status(); status.NeedsRebuild || strings.Contains(status.String(), "region rebuild") {
		t.Fatalf("status asks for a rebuild: %v", status.Problems)
	}

	// As it says.
	unmount(seeds...)
	c.east.unpaired.Store(false)
	start(seeds...)
	if got := c.awaitName(); got != name || seeds[0].plan().Lineage != lineage {
		t.Fatal("the region doesn't follow the plan that it had")
	}
}

// The rest of the region has a planner by then, which calls on silent nodes only once a second.
func TestWipedSeedsRejoinARegionThatHasGoneOnWithoutThem(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, func(*Config) {})
	seeds := slices.Clone(c.east.nodes)
	others := []*testNode{c.east.prepare(seeds[0].join...), c.east.prepare(seeds[0].join...), c.east.prepare(seeds[0].join...), c.east.prepare(seeds[0].join...)}
	start(c.nodes()...)
	name, lineage := c.tellName(), seeds[0].plan().Lineage
	stop(others...)
	unmount(seeds...)
	start(others...)
	c.east.await("a planner", func() bool {
		return slices.ContainsFunc(others, func(n *testNode) bool { return n.term.Load() != nil })
	})
	start(seeds...)
	c.east.await("a plan at each seed", func() bool {
		return !slices.ContainsFunc(seeds, func(n *testNode) bool { return n.local.latest().plan == nil })
	})
	if slices.ContainsFunc(seeds, func(n *testNode) bool { return n.plan().Lineage != lineage }) || c.awaitName() != name {
		t.Fatal("the region doesn't follow the plan that it had")
	}
}
