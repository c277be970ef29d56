package sim

import (
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/sim/audit"
	"github.com/twinsurge/twinsurge/internal/harness/sim/world"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
)

// From FirstVariedSeed on, and likewise after FirstGrowingSeed and FirstPassiveSeed, the use varies too. Earlier seeds replay as they always have.
const FirstVariedSeed = 250_000_000

// From FirstExperimentSeed on, and likewise after those two, caps and policies have the fields that came with version 6 as well.
const FirstExperimentSeed = 375_000_000

// vary adds products, other resolutions, caps and policies, hung disks and thin links.
func (s *shape) vary(seed uint64) {
	s.varied, s.cluster.Products = true, event.Products{"pool", "xl"}
	s.experiments = seed%FirstGrowingSeed >= FirstExperimentSeed
	s.cluster.Resolution = [...]int{9, 5, 8, 12}[seed%19%4]
	s.cluster.RangeResolution = min(s.cluster.RangeResolution, s.cluster.Resolution-1)
	for range 1 + len(s.faults)/8 {
		s.faults = append(s.faults, fault{"hung disk", hangDisk}, fault{"thin link", thinLink})
	}
}

// varyUse moves the clients' cells to the cluster's resolution, gives some of them products, and has operators steer their prices.
func (r *run) varyUse() {
	cluster, cells := &r.shape.cluster, r.clients.cells
	for i, cell := range cells {
		cells[i] = cell.Parent(cluster.Resolution).WithDigit(cluster.Resolution, 2+i%2)
	}
	r.clients.cells = append(cells, cells[0].For(1), world.Pick(r.World, cells...).For(2))
	r.steering = &audit.Steering{Excuses: r.excuses,
		Default: audit.Rule{Max: cluster.Price.Max, Step: cluster.Price.Step, Tick: rule.Tenth, Cushion: uint32(cluster.Price.Cushion)}}
	r.prices.Steering = r.steering
	r.every(world.Pick(r.World, time.Second, 4*time.Second), r.steerSomething)
}

// hangDisk ends none of a node's disk work for a while. The node goes on answering.
func hangDisk(g *region, d time.Duration) func() {
	g.victim().Disk.Hang(world.Pick(g.run.World, d, 3*d))
	return done
}

// thinLink lets little through between the regions, or to and from one node.
func thinLink(g *region, _ time.Duration) func() {
	r, n := g.run, g.victim()
	atNode := func(from, to *world.Machine) bool { return (from == n.Machine) != (to == n.Machine) }
	return r.Network.Narrow(world.Pick(r.World, acrossLink, atNode), world.Pick(r.World, 2<<10, 16<<10))
}
