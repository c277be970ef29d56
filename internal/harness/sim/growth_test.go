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
	growTo     = flag.Int("grow-to", 16, "the nodes in each region at the end of TestADefaultClusterOutgrowsItsFounding")
	largeNodes = flag.Int("large", 48, "the nodes in each region of the larger cluster of TestNoKindOfMessageGrowsWithTheCluster")
)

// playAtScale runs a script on the real periods, with 200 small sends a second.
func playAtScale(t *testing.T, nodes int, cluster settings.Cluster, script func(*run)) {
	cryptotest.SetGlobalRandom(t, *first)
	result := play(*first, transcript(), func(s *shape) {
		*s = shape{cluster: cluster, tuning: shard.DefaultTuning(), nodes: nodes,
			checkpointEvery: timing.Checkpoint, replaceAfter: time.Minute, local: ms / 2, far: 40 * ms, disk: ms, skew: 20 * ms,
			sendEvery: 5 * ms, resend: 0.05, sources: 8 * cluster.Shards}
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

// busiestByKind lets one span pass, and returns its counts.
func (r *run) busiestByKind(span time.Duration) map[string]int {
	peaks := r.countByKind(span)
	r.pass(span)
	r.Network.Count = nil
	return peaks
}

// checkFlat compares the busiest nodes of two clusters, of which the second has at least four times the nodes.
// Pulls and reports are paced in steps, so a kind may double before its next step.
func checkFlat(t *testing.T, small, large map[string]int) {
	const negligible = 60 // a second; a one-core machine has room for about 1,000
	for _, kind := range slices.Sorted(maps.Keys(large)) {
		t.Logf("%-16s %5d %5d", kind, small[kind], large[kind])
		if large[kind] > max(2*small[kind], negligible) {
			t.Errorf("%s: the busiest node has %d messages a second, against %d in the small cluster", kind, large[kind], small[kind])
		}
	}
}

// The coordinator's messages are counted by its BenchmarkRegionOf500, and those of reads by TestScale.
//
//	go test ./internal/harness/sim -v -run NoKindOfMessage -large 500
func TestNoKindOfMessageGrowsWithTheCluster(t *testing.T) {
	measure := func(nodes int) (rates map[string]int) {
		playAtScale(t, nodes, advised(nodes), func(r *run) { rates = r.busiestByKind(timing.Checkpoint) })
		return rates
	}
	checkFlat(t, measure(12), measure(*largeNodes))
}

// go test ./internal/harness/sim -v -run Outgrows -grow-to 100
func TestADefaultClusterOutgrowsItsFounding(t *testing.T) {
	playAtScale(t, plan.Copies, settings.Default(), func(r *run) {
		founded := r.busiestByKind(5 * time.Second)
		var oldest event.Millis
		var busiest int
		var unpriced time.Duration
		r.watchScale(&oldest, &busiest)
		peaks := r.countByKind(2*time.Second)
		r.watchPublishers(&unpriced)
		began := r.Elapsed()
		for _, g := range r.regions {
			for len(g.nodes) < *growTo {
				g.addNode()
			}
		}
		r.pass(3 * time.Second)
		r.await(r.unhealthy)
		t.Logf("grown in %v: the oldest watermark was %d ms, a range went %v without a publisher, and a node had %d messages a second",
			r.Elapsed()-began, oldest, unpriced, busiest)
		if oldest >= timing.Partial || unpriced >= time.Second {
			t.Error("the growth made answers partial, or held them up for a second")
		}
		t.Log(peaks)
		for _, g := range r.regions {
			r.fail(g.crowdedLog())
		}
		checkFlat(t, founded, r.busiestByKind(5*time.Second))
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
