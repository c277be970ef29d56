package coordinator

import (
	"strings"
	"testing"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
)

func TestNodesAreTakenForLostOnlyIfNobodyHearsTheirLogs(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, func(*Config) {})
	start(c.nodes()...)
	c.init()
	n, others := c.east.nodes[0], c.east.nodes[1:]
	names := []string{others[0].name, others[1].name}
	expect := func(want string) {
		t.Helper()
		if stopped, err := n.ConfirmLost(t.Context(), names); !stopped || (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Fatalf("got %t and %v, and not %q", stopped, err, want)
		}
	}
	if stopped, err := n.ConfirmLost(t.Context(), names); stopped || err != nil {
		t.Fatalf("every log has a leader: got %t and %v", stopped, err)
	}

	c.east.distort.Store(new(func(s *apiv1.ShardStatus) { s.Role = "follower" }))
	expect("is up")

	// The others run, and only the twin hears them.
	n.stop()
	for _, other := range others {
		c.east.sides.Store(other.addr, "theirs")
	}
	start(n)
	expect("sees it running")

	c.west.distort.Store(new(func(s *apiv1.ShardStatus) { s.TwinClosedMs = 1 }))
	expect("")
}

func TestANodeOnAnOldDiskAsksTheReplicasThatOnlyTheTwinKnowsOf(t *testing.T) {
	t.Parallel()
	// The two that move found a new etcd, which is whole only once the third has been given up.
	c := newTestCluster(t, func(cfg *Config) { cfg.ReplaceAfter = 10 * time.Second })
	start(c.nodes()...)
	c.init()
	c.west.distort.Store(new(func(s *apiv1.ShardStatus) { s.TwinClosedMs = 1 }))
	stale, first := c.east.nodes[0], c.east.nodes[1:3]
	stale.stop()
	for _, n := range first {
		n.stop()
		n.addr = freeAddr(t)
	}
	for _, n := range first {
		n.join = []string{first[0].addr, first[1].addr}
		start(n)
	}
	c.east.await("the twin to know the new addresses", func() bool {
		for _, n := range c.west.nodes {
			if twin := n.twin.latest(); len(twin.namesAt(first[0].addr)) == 0 || len(twin.namesAt(first[1].addr)) == 0 {
				return false
			}
		}
		return true
	})
	c.east.awaitWhole(first...)

	// It doesn't listen, so the planner can't tell it.
	config := stale.config()
	config.Report = func() (*apiv1.NodeStatus, []*apiv1.ShardStatus, []*apiv1.RangeCopy) { return nil, nil, nil }
	alone, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := alone.ConfirmLost(t.Context(), []string{first[0].name, first[1].name}); err == nil || !strings.Contains(err.Error(), "sees it running") {
		t.Fatalf("got %v", err)
	}
}
