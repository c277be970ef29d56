package coordinator

import (
	"slices"
	"strings"
	"testing"
	"time"

	pb "github.com/twinsurge/twinsurge/internal/cluster/clusterpb"
	"github.com/twinsurge/twinsurge/internal/cluster/identity"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// unmount stops the nodes and gives them empty directories. It returns a function that stops them and gives them their own back.
func unmount(nodes ...*testNode) (mount func()) {
	stop(nodes...)
	dirs := make([]string, len(nodes))
	for i, n := range nodes {
		dirs[i] = n.dir
		n.dir = n.r.t.TempDir()
	}
	return func() {
		stop(nodes...)
		for i, n := range nodes {
			n.dir = dirs[i]
		}
	}
}

// expectNoPlan waits until the nodes lack nothing but an order, and then gives them time to go wrong.
func expectNoPlan(t *testing.T, nodes ...*testNode) {
	t.Helper()
	for _, n := range nodes {
		n.r.await(n.name+" to be ready for an order", func() bool { return n.order(pb.Order_ORDER_NONE).NotReady == "" })
	}
	time.Sleep(timing.Failover + timing.Silence)
	for _, n := range nodes {
		if n.local.latest().plan != nil {
			t.Fatalf("%s has a plan", n.name)
		}
	}
}

// awaitRefusal repeats Init, which must never succeed, until it is refused in those words.
func (n *testNode) awaitRefusal(name identity.Name, reason refusal.Reason, words string) {
	n.r.t.Helper()
	n.r.await("a refusal that says "+words, func() bool {
		err := n.Init(n.r.t.Context(), name.String())
		if err == nil {
			n.r.t.Fatalf("%s has founded the cluster", n.name)
		}
		return refusal.ReasonOf(err) == reason && strings.Contains(err.Error(), words)
	})
}

func TestInitWaitsForBothRegionsAndFoundsOnce(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, func(*Config) {})
	n, name := c.east.nodes[1], c.east.name
	start(c.east.nodes...)
	expectNoPlan(t, c.east.nodes...)
	n.awaitRefusal(name, refusal.Unavailable, "west is not ready: no node of it answers")
	start(c.west.nodes[:2]...)
	n.awaitRefusal(name, refusal.Unavailable, "have not: "+c.west.nodes[2].addr)
	start(c.west.nodes[2])
	n.awaitRefusal(identity.NewName(), refusal.Invalid, name.String())
	expectNoPlan(t, c.nodes()...)
	n.awaitStatus("twinsurge init --cluster " + name.String())

	c.init()
	if c.east.nodes[0].plan().Founding || c.west.nodes[0].plan().Founding {
		t.Fatal("logs that start empty would pair again")
	}
	n.awaitRefusal(name, refusal.Conflict, "already founded")
}

func TestAnInterruptedInitIsCompletedByTheNext(t *testing.T) {
	for _, at := range []string{"founded", "empty"} {
		t.Run("at the "+at+" region", func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, func(*Config) {})
			founded, empty := c.east, c.west
			if at == "empty" {
				founded, empty = empty, founded
			}
			founded.found(founded.nodes...)
			stop(founded.nodes...)
			start(c.nodes()...)
			empty.nodes[0].awaitStatus("has founded only the other region")
			if empty.nodes[0].status().NeedsRebuild {
				t.Fatal("status asks for a rebuild from a region without data")
			}
			c.init()
		})
	}
}

func TestNodesThatAllStartEmptyFoundNothing(t *testing.T) {
	t.Parallel()
	c := runningCluster(t, func(*Config) {})
	lineage := c.east.nodes[0].plan().Lineage
	unmount(c.west.nodes...)
	mount := unmount(c.east.nodes...)
	start(c.nodes()...)
	expectNoPlan(t, c.nodes()...)
	c.east.nodes[0].PrepareRefill(t.Context()) // there is nothing to refill it from

	mount()
	start(c.east.nodes...)
	c.east.awaitWhole(c.east.nodes...)
	for _, n := range c.nodes() {
		n.awaitRefusal(c.east.name, refusal.Conflict, "has data")
	}
	expectNoPlan(t, c.west.nodes...)

	west := c.west.nodes[2]
	west.awaitStatus("twinsurge region rebuild west", "needs_rebuild")
	c.west.await("the west's plan", func() bool {
		c.east.nodes[1].PrepareRefill(t.Context())
		return west.plan().Version > 0
	})
	if west.plan().Founding || c.east.nodes[0].plan().Lineage != lineage {
		t.Fatal("the cluster was founded again")
	}
}

func TestInitChangesNothingBesideOneNodeWithData(t *testing.T) {
	t.Parallel()
	c := runningCluster(t, func(*Config) {})
	last := c.west.nodes[2]
	unmount(slices.Concat(c.east.nodes, c.west.nodes[:2])...)
	start(c.east.nodes...)
	c.east.nodes[0].awaitRefusal(c.east.name, refusal.Conflict, last.name)
	expectNoPlan(t, c.east.nodes...)
}

func TestNodesThatHaveLostOnlyTheirCachedPlansNeedNoOrder(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, func(cfg *Config) { cfg.HasData = cfg.Self.Name == "east-3" })
	start(c.nodes()...)
	c.east.awaitWhole(c.east.nodes...)
	if c.east.nodes[0].plan().Founding {
		t.Fatal("its logs could found a cluster")
	}
	c.west.nodes[0].awaitRefusal(c.east.name, refusal.Conflict, "has data")
}

// largeEast returns a running cluster whose east has four more nodes than its seeds.
func largeEast(t *testing.T) (c testCluster, seeds, others []*testNode) {
	t.Parallel()
	c = newTestCluster(t, func(*Config) {})
	for range 4 {
		c.east.prepare(c.east.nodes[0].join...)
	}
	start(c.nodes()...)
	c.init()
	c.west.await("the west to know every node", func() bool {
		return !slices.ContainsFunc(c.west.nodes, func(n *testNode) bool { return len(n.twin.latest().members()) < len(c.east.nodes) })
	})
	return c, c.east.nodes[:3], c.east.nodes[3:]
}

// To the seeds, that is a region that may have lost every disk.
func TestSeedsThatAreWipedWhileTheOthersAreDownDisplaceNothing(t *testing.T) {
	c, seeds, others := largeEast(t)
	lineage := seeds[0].plan().Lineage
	stop(others...)
	unmount(seeds...)
	start(seeds...)
	seeds[0].awaitStatus("this region also had east-4, east-5, east-6, east-7")
	expectNoPlan(t, seeds...)
	start(others...)
	c.east.awaitWhole(c.east.nodes...)
	if seeds[0].plan().Lineage != lineage {
		t.Fatal("the region doesn't follow the plan that it had")
	}
	if status := seeds[0].status(); status.NeedsRebuild || strings.Contains(status.String(), "region rebuild") {
		t.Fatalf("status asks for a rebuild: %v", status.Problems)
	}
}

// The rest of the region has a planner by then, whose call may take any time to reach the seeds.
func TestWipedSeedsRejoinARegionThatHasGoneOnWithoutThem(t *testing.T) {
	c, seeds, others := largeEast(t)
	lineage := seeds[0].plan().Lineage
	stop(others...)
	unmount(seeds...)
	for _, n := range others {
		c.east.sides.Store(n.addr, "slow")
	}
	start(others...)
	c.east.await("a planner", func() bool {
		return slices.ContainsFunc(others, func(n *testNode) bool { return n.term.Load() != nil })
	})
	start(seeds...)
	expectNoPlan(t, seeds...)
	c.east.sides.Clear()
	c.west.nodes[0].PrepareRefill(t.Context()) // not even an order displaces nodes that answer
	c.east.await("a plan at each seed", func() bool {
		return !slices.ContainsFunc(seeds, func(n *testNode) bool { return n.view.Load() == nil })
	})
	if slices.ContainsFunc(seeds, func(n *testNode) bool { return n.plan().Lineage != lineage }) {
		t.Fatal("the region doesn't follow the plan that it had")
	}
	c.east.awaitWhole(c.east.nodes...)
}

func TestOneNodesNoteOfAFoundingStopsInit(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, func(cfg *Config) {
		if cfg.Self.Name == "west-3" {
			cfg.FoundingNote = "a file on west-3"
		}
	})
	all := c.nodes()
	start(all...)
	c.east.nodes[0].awaitRefusal(c.east.name, refusal.Conflict, "a file on west-3")
	expectNoPlan(t, all...)
}
