package coordinator

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinsurge/twinsurge/internal/event"
)

// BenchmarkRegionOf500 counts the calls that the control plane makes while 497
// nodes join at once, at rest, and while it replaces its planner and its etcd.
// Run it with -benchtime 1x -v; it takes a few minutes.
func BenchmarkRegionOf500(b *testing.B) {
	r := newTestRegion(b, event.East, 500)
	r.cluster.Shards, r.cluster.Ranges, r.patience = 32, 1024, 10*time.Minute
	r.tweak = func(cfg *Config) { cfg.FS, cfg.Logger = vfs.NewMem(), slog.New(slog.DiscardHandler) }
	start(r.nodes[:3]...)
	r.awaitWhole(r.nodes[:3]...)

	r.countCalls("joining", func() {
		start(r.nodes[3:]...)
		r.await("all to be members", func() bool { return len(r.nodes[499].plan().Members) == 500 })
		r.awaitWhole(r.nodes...)
	})
	r.countCalls("at rest", func() { time.Sleep(10 * time.Second) })

	planner, alive := split(r.nodes)
	r.countCalls("the planner stops", func() {
		planner.stop()
		r.awaitWhole(alive...)
	})
	r.countCalls("all of etcd stops", func() {
		coordinates := func(n *testNode) bool { return n.seat.Load().taken() }
		members := slices.DeleteFunc(slices.Clone(alive), func(n *testNode) bool { return !coordinates(n) })
		alive = slices.DeleteFunc(alive, coordinates)
		stop(members...)
		r.await("another planner", func() bool { return alive[400].status().Settled })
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
