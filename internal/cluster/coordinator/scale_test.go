package coordinator

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
)

// BenchmarkRegionOf500 counts the calls that the control plane makes while 500
// nodes start at once, at rest, and while it replaces its planner and its etcd.
// Run it with -benchtime 1x -v.
func BenchmarkRegionOf500(b *testing.B) {
	r := newTestRegion(b, event.East, 500)
	r.cluster.Shards, r.cluster.Ranges = 32, 1024
	r.tweak = func(cfg *Config) {
		cfg.Expect, cfg.FS, cfg.Logger = len(r.nodes), vfs.NewMem(), slog.New(slog.DiscardHandler)
	}
	r.countCalls("founding", func() { r.found(r.nodes...) })
	r.countCalls("at rest", func() { time.Sleep(10 * time.Second) })

	planner, alive := split(r.nodes)
	r.countCalls("the planner stops", func() {
		planner.stop()
		r.awaitWhole(alive...)
	})
	r.countCalls("all of etcd stops", func() {
		coordinates := func(n *testNode) bool { return n.etcdRole.Load().taken() }
		members := slices.DeleteFunc(slices.Clone(alive), func(n *testNode) bool { return !coordinates(n) })
		alive = slices.DeleteFunc(alive, coordinates)
		stop(members...)
		r.await("another planner", func() bool {
			p, inTouch := alive[400].knownPlanner()
			return inTouch && slices.ContainsFunc(alive, func(n *testNode) bool { return n.name == p.Name })
		})
		r.await("the dead to be marked down", func() bool {
			return countMembers(alive[400].plan(), func(m plan.Member) bool { return m.Down }) == len(r.nodes)-len(alive)
		})
	})
}

func (r *testRegion) countCalls(phase string, during func()) {
	for _, n := range r.nodes {
		n.calls.Store(0)
	}
	began := time.Now()
	during()
	var total, most int64
	for _, n := range r.nodes {
		total, most = total+n.calls.Load(), max(most, n.calls.Load())
	}
	seconds := time.Since(began).Seconds()
	r.t.Logf("%s: %.1f s; %.0f calls/s in all, and %.0f at the busiest node", phase, seconds, float64(total)/seconds, float64(most)/seconds)
}
