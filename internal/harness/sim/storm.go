package sim

import (
	"sync"
	"time"

	"github.com/twinsurge/twinsurge/internal/harness/sim/world"
)

// A fault strikes one region for about d, and returns what ends it. It returns
// nil if it can't strike now without breaking an assumption of docs/guarantees.md.
type fault struct {
	name   string
	strike func(g *region, d time.Duration) (end func())
}

var faults = []fault{
	{"kill", kill},
	{"kill a leader", killLeader},
	{"power loss", losePower},
	{"death inside disk work", dieInDiskWork},
	{"power loss in a region", losePowerEverywhere},
	{"freeze", freeze},
	{"starved actor", starve},
	{"clock jump", jumpClock},

	{"coordinator outage", stopCoordinator},
	{"old plan", restoreOldPlan},
	{"scrambled plan", scramblePlan},

	{"cut", cutRegions},
	{"one-way cut", cutOneWay},
	{"flapping cut", flap},
	{"partition", partition},
	{"broken links", breakLinks},

	{"slow disk", slowDisk},
	{"full disk", fillDisk},
	{"failed sync", failSync},
	{"old disk", restoreOldDisk},
	{"old disk behind a dead majority", hardCase},
	{"empty disk", wipeDisk},
	{"flipped bit", flipBit},
	{"boot without volumes", bootWithoutVolumes},

	{"add a node", addNode},
	{"remove a node", removeNode},
	{"destroy a node", destroyNode},
	{"a node that was gone returns", raiseZombie},
	{"abandon a node", abandonNode},
	{"move a zone", moveZone},
	{"takeover", takeOver},
	{"mistaken takeover", takeOverByMistake},
	{"lose a region", loseRegion},
	{"needless rebuild", rebuildNeedlessly},
}

// storm is the faults in force.
type storm struct {
	ends       []func()
	unfinished int  // operators' commands
	takingOver bool // and keeping the other region down meanwhile
}

func done() {}

// rage lets the shape's faults strike at random.
func (r *run) rage() {
	if r.shape.warm {
		r.await(r.unhealthy)
	}
	r.every(2*time.Second, r.copyDisk)
	if r.shape.longCut > 0 {
		r.strike(fault{"cut of " + r.shape.longCut.String(), cutRegions}, r.regions[0], r.shape.longCut+r.shape.stormFor/2)
		r.pass(r.shape.longCut)
	}
	r.blow(r.shape.stormFor)
	if r.shape.again {
		r.mend()
		r.settle()
		r.blow(r.shape.stormFor / 2)
	}
}

func (r *run) blow(length time.Duration) {
	r.Network.Weather = r.shape.weather
	r.growAbout(length)
	for end := r.Elapsed() + length; r.err == nil && r.Elapsed() < end; {
		d := r.Between(50*ms, world.Pick(r.World, 500*ms, 3*time.Second, 12*time.Second))
		r.strike(world.Pick(r.World, r.shape.faults...), world.Pick(r.World, r.regions[:]...), d)
		r.pass(r.Between(0, 2*r.shape.faultEvery))
	}
}

func (r *run) strike(f fault, g *region, d time.Duration) {
	r.Note("FAULT %s, in the %v, for %v", f.name, g.id, d)
	end := f.strike(g, d)
	if end == nil {
		r.Note("(not now)")
		return
	}
	r.Reached["fault: "+f.name]++
	once := sync.OnceFunc(func() {
		r.Note("END of %s", f.name)
		end()
	})
	r.storm.ends = append(r.storm.ends, once)
	r.After(d, once)
}

// mend ends every fault.
func (r *run) mend() {
	r.Note("MEND")
	r.Network.Weather = world.Weather{}
	for _, end := range r.storm.ends {
		end()
	}
}

func (g *region) anyNode() *server { return world.Pick(g.run.World, g.present()...) }

// victim is anyNode, named in the transcript.
func (g *region) victim() *server {
	n := g.anyNode()
	g.run.Note("the victim is %s", n.Name)
	return n
}
