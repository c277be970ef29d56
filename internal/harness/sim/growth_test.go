//go:build !race

package sim

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/sim/world"
	"github.com/twinsurge/twinsurge/internal/log/shard"
	"github.com/twinsurge/twinsurge/internal/settings"
	"github.com/twinsurge/twinsurge/internal/timing"
)

var (
	growTo        = flag.Int("grow-to", 16, "the nodes in each region at the end of TestAClusterOutgrowsItsFounding")
	foundedShards = flag.Int("founded-shards", settings.Default().Shards, "for TestAClusterOutgrowsItsFounding")
	countedNodes  = flag.Int("counted", 24, "the nodes in each region of TestNoKindOfMessageGrowsWithTheCluster")
)

// playAtScale runs a script on the real periods, with 200 small sends a second.
func playAtScale(t *testing.T, nodes int, cluster settings.Cluster, growth int, script func(*run)) {
	cryptotest.SetGlobalRandom(t, *first)
	result := play(*first, transcript(), func(s *shape) {
		*s = shape{cluster: cluster, tuning: shard.DefaultTuning(), nodes: nodes,
			checkpointEvery: timing.Checkpoint, replaceAfter: time.Minute, local: ms / 2, far: 40 * ms, disk: ms, skew: 20 * ms,
			sendEvery: 5 * ms, resend: 0.05, sources: 8 * cluster.Shards, growth: growth}
	}, func(r *run) {
		r.await(r.unhealthy)
		script(r)
	})
	if result.Err != nil {
		t.Fatalf("%.2000v", result.Err)
	}
}

// advised returns the settings that the sizing guide gives for founding a cluster of so many one-core nodes a region.
func advised(nodes int) settings.Cluster {
	c := settings.Default()
	c.Shards = max(c.Shards, min((nodes-5)/3, max(nodes/5, 20), 64))
	for c.Ranges < nodes {
		c.Ranges *= 2
	}
	return c
}

const allKinds = "all"

// countByKind returns the most messages a second, in and out, that any node has had in any one span: of each kind, and of allKinds.
// The map is kept up to date until the next call.
func (r *run) countByKind(span time.Duration) (peaks map[string]int) {
	type counter struct {
		machine *world.Machine
		kind    string
		span    time.Duration
	}
	peaks = map[string]int{}
	counts, began := map[counter]int{}, r.Elapsed()
	r.Network.Count = func(from, to *world.Machine, kind string) {
		nth := (r.Elapsed() - began) / span
		for _, c := range []counter{{from, kind, nth}, {to, kind, nth}, {from, allKinds, nth}, {to, allKinds, nth}} {
			counts[c]++
			peaks[c.kind] = max(peaks[c.kind], int(float64(counts[c])/span.Seconds()))
		}
	}
	return peaks
}

// messageBudget returns the most messages of a kind that a node may have in a second, in a cluster of any size.
func messageBudget(kind string) int {
	switch kind {
	case allKinds:
		return 1500
	case "Pull", "PullResponse", "Probe", "Positions": // these rise with the nodes until their pace is slowed
		return 450
	}
	return 200
}

// checkBudgets lets enough time pass for every range to be saved and copied.
func (r *run) checkBudgets(t *testing.T) {
	rates := r.countByKind(timing.Checkpoint)
	r.pass(timing.Checkpoint)
	r.Network.Count = nil
	t.Logf("messages a second at the busiest node: %v", rates)
	if rates["Pull"] == 0 {
		t.Error("no pull was counted")
	}
	for _, kind := range slices.Sorted(maps.Keys(rates)) {
		if rates[kind] > messageBudget(kind) {
			t.Errorf("%s: a node has %d messages a second, and may have %d", kind, rates[kind], messageBudget(kind))
		}
	}
}

// The coordinator's messages are counted by its BenchmarkRegionOf500, and those of reads by TestScale.
//
//	go test ./internal/harness/sim -v -run NoKindOfMessage -counted 500
func TestNoKindOfMessageGrowsWithTheCluster(t *testing.T) {
	playAtScale(t, *countedNodes, advised(*countedNodes), 0, func(r *run) { r.checkBudgets(t) })
}

// Three nodes a region are joined by all the others at once, and then given more logs, while senders and readers go on.
//
//	go test ./internal/harness/sim -v -run OutgrowsItsFounding -grow-to 100
func TestAClusterOutgrowsItsFounding(t *testing.T) {
	cluster := settings.Default()
	cluster.Shards = *foundedShards
	shards := max(cluster.Shards+1, advised(*growTo).Shards)
	playAtScale(t, plan.Copies, cluster, shards-cluster.Shards, func(r *run) {
		r.pass(5 * time.Second)
		var oldest event.Millis
		var unpriced time.Duration
		r.watchScale(&oldest, new(int))
		r.watchPublishers(&unpriced)
		began, peaks := r.Elapsed(), r.countByKind(2*time.Second)
		for _, g := range r.regions {
			for len(g.nodes) < *growTo {
				g.addNode()
			}
		}
		r.pass(3 * time.Second)
		r.await(r.unhealthy)
		t.Logf("the nodes had their shares in %v", r.Elapsed()-began)
		r.growTo(shards)
		r.useAddedLogs()
		t.Logf("grown in %v: the oldest watermark was %d ms, a range went %v without a publisher, and for 2 s a node had these messages a second: %v",
			r.Elapsed()-began, oldest, unpriced.Round(ms), peaks)
		if oldest >= timing.Partial || unpriced >= time.Second {
			t.Error("the growth made answers partial, or held them up for a second")
		}
		for _, g := range r.regions {
			r.fail(g.crowdedLog())
		}
		r.checkBudgets(t)
	})
}

// crowdedLog names a node with two log replicas. A grown region has a node for each.
func (g *region) crowdedLog() error {
	taken := map[string]bool{}
	for _, s := range g.plan.Shards {
		for _, name := range s.Nodes {
			if taken[name] {
				return fmt.Errorf("%s has two logs: %v", name, g.plan.Shards)
			}
			taken[name] = true
		}
	}
	return nil
}

// watchPublishers keeps raising longest to the time that any range has gone without a publisher.
func (r *run) watchPublishers(longest *time.Duration) {
	for _, g := range r.regions {
		heldAt := slices.Repeat([]time.Duration{r.Elapsed()}, r.shape.cluster.Ranges)
		r.every(100*ms, func() {
			for id := range event.Range(len(heldAt)) {
				if slices.ContainsFunc(g.nodes, func(n *server) bool { return n.Running() && n.Prices.Term(id) != 0 }) {
					heldAt[id] = r.Elapsed()
				}
			}
			*longest = max(*longest, r.Elapsed()-slices.Min(heldAt))
		})
	}
}
