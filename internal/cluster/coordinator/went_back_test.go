package coordinator

import (
	"slices"
	"testing"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

// replaceAndGoBack replaces a founder, and then starts the founders on their disks from before.
func (r *testRegion) replaceAndGoBack(beforeStopping func()) (founders []*testNode) {
	founders = slices.Clone(r.nodes)
	var rollBacks []func()
	for _, n := range founders {
		rollBacks = append(rollBacks, n.snapshot())
	}
	newcomer := r.prepare(founders[0].addr)
	start(newcomer)
	r.awaitWhole(r.nodes...)
	if err := newcomer.Remove(r.t.Context(), &apiv1.RemoveNodeRequest{Name: founders[2].name}); err != nil {
		r.t.Fatal(err)
	}
	r.awaitWhole(founders[0], founders[1], newcomer)
	beforeStopping()
	stop(r.nodes...)
	for _, rollBack := range rollBacks {
		rollBack()
	}
	start(founders...)
	return founders
}

// OP-101.
func TestTheUsersOwnEtcdBringsNoPlanFromAfterABackup(t *testing.T) {
	t.Parallel()
	r, endpoint := newTestRegion(t, event.East, 3), freeAddr(t)
	r.tweak = func(cfg *Config) { cfg.EtcdListen, cfg.EtcdEndpoints = "", []string{endpoint} }
	startEtcd(t, endpoint)
	r.found(r.nodes...)
	nodes := r.replaceAndGoBack(func() {})
	for range 2 { // nor does the next planner find it
		r.await("a planner", func() bool {
			return slices.ContainsFunc(nodes, func(n *testNode) bool { return n.term.Load() != nil })
		})
		planner, others := split(nodes)
		if removed := planner.local.latest().plan.Removed; len(removed) > 0 {
			t.Fatalf("the restored region has removed %v", removed)
		}
		r.awaitWhole(nodes...)
		planner.stop()
		nodes = others
	}
}

// OP-102.
func TestTheTwinFollowsAPlanThatWentBack(t *testing.T) {
	t.Parallel()
	east, west := newTestRegion(t, event.East, 3), newTestRegion(t, event.West, 3)
	east.hasTwin = true
	seed := east.nodes[0]
	west.tweak = func(cfg *Config) { cfg.Twin = []string{seed.addr} }
	start(slices.Concat(east.nodes, west.nodes)...)
	east.await("init", func() bool {
		return refusal.ReasonOf(seed.Init(t.Context(), east.name.String())) != refusal.Unavailable
	})
	east.awaitWhole(east.nodes...)
	awaitWest := func() {
		east.await("west to have east's plan", func() bool {
			return !slices.ContainsFunc(west.nodes, func(n *testNode) bool { return !sameStamp(n.twin.latest().stamp, seed.local.latest().stamp) })
		})
	}
	east.awaitWhole(east.replaceAndGoBack(awaitWest)...)
	awaitWest()
}
