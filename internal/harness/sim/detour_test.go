//go:build !race

package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/harness/sim/world"
	"github.com/twinsurge/twinsurge/internal/timing"
)

func TestOneBrokenPathDoesNotCutTheRegionsOff(t *testing.T) {
	type machine = *world.Machine
	breaks := map[string]func(a, b, from, to machine, crosses bool) bool{
		"between the leaders": func(a, b, from, to machine, _ bool) bool { return from == a && to == b || from == b && to == a },
		"one way":             func(a, b, from, to machine, _ bool) bool { return from == a && to == b },
		"from one leader":     func(a, _, from, _ machine, crosses bool) bool { return crosses && from == a },
		"at both leaders": func(a, b, from, to machine, crosses bool) bool {
			return crosses && (from == a || from == b || to == a || to == b)
		},
	}
	busy := func(s *shape) { calmRegions(3, 1)(s); s.sendEvery = 200 * ms }
	for name, broken := range breaks {
		t.Run(name, func(t *testing.T) {
			scenario(t, 3, busy, func(r *run, east, west *region) {
				r.pass(15 * time.Second)
				a, b := east.leader().Machine, west.leader().Machine
				inEast := func(m machine) bool {
					return slices.ContainsFunc(east.nodes, func(n *server) bool { return n.Machine == m })
				}
				mend := r.Network.Sever(func(from, to machine) bool { return broken(a, b, from, to, inEast(from) != inEast(to)) })
				for end := r.Elapsed() + 12*time.Second; r.Elapsed() < end; r.pass(100 * ms) {
					for _, n := range r.nodes() {
						if read, ok := r.readCell(n, r.clients.cells[0], r.Now().Second()+1); ok && r.Now()-read.Watermarks.Least() >= timing.Partial {
							r.fail(fmt.Errorf("at %s the watermark is %d ms old", n.Name, r.Now()-read.Watermarks.Least()))
						}
					}
				}
				detours := func(s *apiv1.ShardStatus) bool { return s.DetourTo != "" }
				if !slices.ContainsFunc(east.shards(), detours) {
					r.fail(fmt.Errorf("status names no broken path: %v", east.shards()))
				}
				mend()
				if r.pass(2 * timing.Housekeeping); slices.ContainsFunc(slices.Concat(east.shards(), west.shards()), detours) {
					r.fail(fmt.Errorf("the detour outlasts the break"))
				}
			})
		})
	}
}

func TestPricesAreConfirmedRoundABrokenPathAsTheWitnessDies(t *testing.T) {
	scenario(t, 1, calmWithPauses(true), func(r *run, east, west *region) {
		cells, release := east.holdStill()
		defer release()
		r.awaitWitness()
		a, b := east.leader().Machine, west.leader().Machine
		defer r.Network.Sever(func(from, to *world.Machine) bool { return from == a && to == b || from == b && to == a })()
		r.pass(5 * time.Second)
		r.awaitWitness()
		defer killWitness(east, 0)()
		east.expectConfirmed(cells[0], 4*time.Second, 150*ms)
	})
}

// Of the nine paths only one works, between two followers. The west's way to the east's first leader also leads to its second.
func TestADetourIsFoundAnewAfterAChangeOfLeader(t *testing.T) {
	scenario(t, 2, calmRegions(3, 1), func(r *run, east, west *region) {
		r.pass(15 * time.Second)
		follower := func(g *region) *world.Machine {
			return g.nodes[slices.IndexFunc(g.nodes, func(n *server) bool { return n != g.leader() })].Machine
		}
		a, b, first := follower(east), follower(west), east.leader()
		defer r.Network.Sever(func(from, to *world.Machine) bool {
			return from.Region != to.Region && !(from == a && to == b || from == b && to == a)
		})()
		r.pass(3 * time.Second)
		first.Kill()
		defer first.start()
		r.pass(6 * time.Second)
		for _, n := range west.nodes {
			if read, ok := r.readCell(n, r.clients.cells[0], r.Now().Second()+1); ok && r.Now()-read.Watermarks.Least() >= timing.Partial {
				r.fail(fmt.Errorf("at %s the watermark is %d ms old", n.Name, r.Now()-read.Watermarks.Least()))
			}
		}
	})
}
