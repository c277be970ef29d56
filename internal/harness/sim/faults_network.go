package sim

import (
	"time"

	"github.com/twinsurge/twinsurge/internal/harness/sim/world"
)

func cutRegions(g *region, _ time.Duration) func() {
	return g.run.Network.Sever(acrossLink)
}

func cutOneWay(g *region, _ time.Duration) func() {
	return g.run.Network.Sever(func(from, to *world.Machine) bool { return from.Region == g.id && acrossLink(from, to) })
}

func flap(g *region, _ time.Duration) func() {
	r, period := g.run, g.run.Between(50*ms, time.Second)
	return r.Network.Sever(func(from, to *world.Machine) bool { return acrossLink(from, to) && r.Elapsed()/period%2 == 0 })
}

// partition parts one or two nodes, often a leader, from the rest of their
// region. They may still reach the other region, or be cut off one way only.
func partition(g *region, _ time.Duration) func() {
	r, first := g.run, g.leader()
	if first == nil || r.Chance(0.5) {
		first = g.anyNode()
	}
	second := world.Pick(r.World, first, first, g.anyNode())
	mute, deaf, abroad := r.Chance(0.8), r.Chance(0.8), r.Chance(0.5)
	r.Note("%s and %s: mute %t, deaf %t, also abroad %t", first.Name, second.Name, mute, deaf, abroad)
	inside := func(m *world.Machine) bool { return m == first.Machine || m == second.Machine }
	return r.Network.Sever(func(from, to *world.Machine) bool {
		return inside(from) != inside(to) && (abroad || from.Region == to.Region) && (mute && inside(from) || deaf && inside(to))
	})
}

// breakLinks cuts a third of the links into and out of a region's nodes, each way on its own.
func breakLinks(g *region, _ time.Duration) func() {
	r, broken := g.run, map[[2]*world.Machine]bool{}
	for _, from := range r.nodes() {
		for _, to := range r.nodes() {
			broken[[2]*world.Machine{from.Machine, to.Machine}] = (from.region == g || to.region == g) && r.Chance(1.0/3)
		}
	}
	return r.Network.Sever(func(from, to *world.Machine) bool { return broken[[2]*world.Machine{from, to}] })
}
