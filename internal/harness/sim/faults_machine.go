package sim

import (
	"slices"
	"sync"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/sim/world"
	"github.com/twinsurge/twinsurge/internal/timing"
)

func kill(g *region, _ time.Duration) func() {
	n := g.victim()
	n.Kill()
	return n.hold()
}

// stayDown keeps a node down until the logs have stopped waiting for its checkpoints, and for d more.
func stayDown(g *region, _ time.Duration) func() {
	release := kill(g, 0)
	return func() { g.endOutageLate(release) }
}

func (g *region) endOutageLate(release func()) {
	r := g.run
	d := r.shape.replaceAfter + 3*r.shape.checkpointEvery + r.shape.tuning.TrimSlack
	g.outageUntil = r.Elapsed() + d
	r.After(d, release)
}

// stoppedByOutage reports whether a log has no leader while stayDown is still in force, and no majority of some log's voters runs.
func (g *region) stoppedByOutage() bool {
	if g.run.Elapsed() >= g.outageUntil || g.plan == nil || g.led() {
		return false
	}
	lacksMajority := func(names []string) bool {
		down := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return g.find(name).Running() })
		return len(down) > 0 && 2*len(down) >= len(names)
	}
	return slices.ContainsFunc(g.plan.Shards, func(s plan.Shard) bool { return lacksMajority(s.Nodes) }) ||
		slices.ContainsFunc(g.shards(), func(s *apiv1.ShardStatus) bool { return lacksMajority(s.Voters) })
}

// noteLeftBehind counts the nodes that a log is trimmed past while they are down and not replaced, and their returns.
func (g *region) noteLeftBehind() {
	for _, n := range g.present() {
		trimmed := func(s *apiv1.ShardStatus) bool { return event.Millis(s.TrimmedMs) > n.upAt }
		switch {
		case n.Running():
			if n.leftBehind {
				g.run.Reached["a node returns that a log was trimmed past"]++
			}
			n.upAt, n.leftBehind = g.run.Now(), false
		case !n.leftBehind && g.plan != nil && slices.Contains(g.plan.Holders(0), n.Name) && slices.ContainsFunc(g.shards(), trimmed):
			g.run.Reached["log trimmed past a node that is down"]++
			n.leftBehind = true
		}
	}
}

// shrinkDisk leaves a node only a little room, which its own data then fills.
func shrinkDisk(g *region, _ time.Duration) func() {
	disk := g.victim().Disk
	disk.Capacity = disk.Used("") + 1 + g.run.Rand.Int64N(16<<10)
	return func() { disk.Capacity = 0 }
}

func killLeader(g *region, _ time.Duration) func() {
	n := g.leader()
	if n == nil {
		return nil
	}
	g.run.Note("the victim is %s", n.Name)
	return n.losePowerSoon()
}

// losePowerSoon waits a moment for a write to interrupt, since that is when it hurts.
func (n *server) losePowerSoon() (end func()) {
	r, release := n.region.run, n.hold()
	cut := sync.OnceFunc(n.LosePower)
	n.Disk.DieAfter(1+r.Rand.IntN(4), cut)
	r.After(40*ms, func() {
		n.Disk.DieAfter(0, nil)
		cut()
	})
	return func() { r.After(40*ms, release) }
}

func (g *region) leader() *server {
	for _, s := range g.shards() {
		if s.Role == "leader" {
			return g.find(s.Node)
		}
	}
	return nil
}

func losePower(g *region, _ time.Duration) func() {
	return g.victim().losePowerSoon()
}

// dieInDiskWork often restarts the node first, so as to die during its recovery.
func dieInDiskWork(g *region, _ time.Duration) func() {
	n, r := g.victim(), g.run
	if r.Chance(0.3) {
		n.Kill()
		r.After(0, n.start)
	}
	n.Disk.DieAfter(1+r.Rand.IntN(world.Pick(r.World, 10, 100)), func() {
		r.Note("%s dies inside disk work", n.Name)
		world.Pick(r.World, n.Kill, n.LosePower)()
		r.After(r.Between(0, time.Second), n.start)
	})
	return func() { n.Disk.DieAfter(0, nil) }
}

func losePowerEverywhere(g *region, _ time.Duration) func() {
	var releases []func()
	for _, n := range g.present() {
		releases = append(releases, n.losePowerSoon())
	}
	return func() {
		for _, release := range releases {
			g.run.After(g.run.Between(0, time.Second), release)
		}
	}
}

func freeze(g *region, d time.Duration) func() {
	g.victim().Freeze(d)
	return done
}

// pauseWithClocks is what a hypervisor may do: neither of the machine's clocks moves meanwhile.
func (n *server) pauseWithClocks(d time.Duration) {
	n.region.run.paused = true
	n.Suspend(d)
	n.region.run.After(d, func() {
		n.ClockError -= d
		n.region.noteClocks()
	})
	n.region.run.After(d+5*time.Second, func() { n.ClockError += d })
}

func pauseMachine(g *region, d time.Duration) func() {
	g.victim().pauseWithClocks(d)
	return done
}

func starve(g *region, d time.Duration) func() {
	g.victim().Starve(d)
	return done
}

// jumpClock reaches the protocol code unfiltered, as a clock that is wrong when
// a node starts does. One clock of a region is wrong at a time.
func jumpClock(g *region, _ time.Duration) func() {
	for _, n := range g.nodes {
		if n.ClockError.Abs() > g.run.shape.skew {
			return nil
		}
	}
	n := g.victim()
	by := world.Pick(g.run.World, -time.Hour, -3*time.Second, 3*time.Second, time.Hour)
	n.ClockError += by
	g.run.Note("its clock is off by %v", n.ClockError)
	g.noteClocks()
	return func() {
		g.noteClocks()
		n.ClockError -= by
	}
}

// jumpManyClocks may carry commit time an hour ahead, if the twin isn't there to contradict it. See attendClocks.
func jumpManyClocks(g *region, _ time.Duration) func() {
	r, nodes := g.run, g.present()
	by := world.Pick(r.World, -time.Hour, -90*time.Second, 90*time.Second, time.Hour)
	nodes = nodes[r.Rand.IntN(2):]
	for _, n := range nodes {
		n.ClockError += by
	}
	r.Note("%d clocks move by %v", len(nodes), by)
	g.noteClocks()
	return func() {
		for _, n := range nodes {
			n.ClockError -= by
		}
	}
}

func slowDisk(g *region, _ time.Duration) func() {
	disk := g.victim().Disk
	disk.Latency = world.Pick(g.run.World, 200*ms, 2*time.Second)
	return func() { disk.Latency = g.run.shape.disk }
}

func fillDisk(g *region, _ time.Duration) func() {
	disk := g.victim().Disk
	disk.Full = true
	return func() { disk.Full = false }
}

func failSync(g *region, _ time.Duration) func() {
	disk := g.victim().Disk
	disk.FailSyncs = 1 + g.run.Rand.IntN(3)
	return func() { disk.FailSyncs = 0 }
}

func (r *run) copyDisk() {
	for _, n := range r.nodes() {
		if len(n.copies) == 0 || r.Chance(0.3) {
			n.copies = append(n.copies, n.copyDisk())
		}
	}
}

func (n *server) restore(c diskCopy) {
	n.region.run.Note("%s gets another disk", n.Name)
	n.Disk.Restore(c.image)
	n.view = c.view
	n.laterDisk = n.region.backedUpAt < c.at && c.at <= n.region.restoredAt
}

func restoreOldDisk(g *region, _ time.Duration) func() {
	n := g.spoil()
	if n == nil || len(n.copies) == 0 {
		return nil
	}
	if g.established && len(n.former) > 0 && !g.run.shape.wildClocks && g.run.Chance(0.5) {
		g.run.Reached["disk from a lost region"]++
		n.restore(diskCopy{image: world.Pick(g.run.World, n.former...).image})
	} else {
		n.restore(world.Pick(g.run.World, n.copies...))
	}
	return n.hold()
}

func wipeDisk(g *region, _ time.Duration) func() {
	n := g.spoil()
	if n == nil {
		return nil
	}
	n.restore(diskCopy{})
	return n.hold()
}

// bootWithoutVolumes starts a whole region on empty disks, where it founds new logs, and then gives the nodes their own back.
// Copies of the wrong ones may turn up later, as any old disk may. Its twin must have data, or the two would be a new cluster.
func bootWithoutVolumes(g *region, d time.Duration) func() {
	r, nodes := g.run, g.present()
	if !g.established || !g.twin().established || g.twin().forfeited || g.forfeited || g.bad != nil || r.storm.takingOver {
		return nil
	}
	r.storm.takingOver, g.unattended = true, true
	g.outages++
	var own []diskCopy
	for _, n := range nodes {
		n.Kill()
		own = append(own, n.copyDisk())
		n.restore(diskCopy{view: n.view})
		n.start()
	}
	r.pass(d)
	for _, i := range r.Rand.Perm(len(nodes)) {
		nodes[i].restore(own[i])
		nodes[i].start()
		r.pass(r.Between(0, 2*time.Second))
	}
	r.pass(timing.Failover) // for status to forget them
	r.storm.takingOver, g.unattended = false, false
	g.outages--
	return done
}

// hardCase takes C down while A and B go on. Then those die, and only C and an
// old copy of B start. A returns once they have had time to elect a leader.
func hardCase(g *region, _ time.Duration) func() {
	a := g.strandOneDisk()
	if a == nil {
		return nil
	}
	startA := a.hold()
	return func() { g.run.After(2*time.Second, startA) }
}

// strandOneDisk sets the hard case up, and returns A.
func (g *region) strandOneDisk() *server {
	r, b := g.run, g.spoil()
	if b == nil || g.plan == nil {
		return nil
	}
	others := slices.DeleteFunc(slices.Clone(world.Pick(r.World, g.plan.Shards...).Nodes), func(name string) bool { return name == b.Name })
	i := r.Rand.IntN(2)
	a, c := g.find(others[i]), g.find(others[1-i])
	r.Note("A is %s, B is %s, C is %s", a.Name, b.Name, c.Name)
	c.Kill()
	startC, old := c.hold(), b.copyDisk()
	r.pass(r.Between(200*ms, 2*time.Second))
	a.Kill()
	if g.bad == b && g.spoil() != nil {
		b.restore(old)
	}
	b.start()
	startC()
	return a
}

func flipBit(g *region, _ time.Duration) func() {
	n := g.spoil()
	if n == nil {
		return nil
	}
	g.hidden = true
	for range world.Pick(g.run.World, 1, 1, 5) {
		if g.run.Chance(0.3) {
			g.run.Note("%s has a bad sector in %q", n.Name, n.Disk.SpoilSector())
		} else {
			g.run.Note("%s has a flipped bit in %q", n.Name, n.Disk.FlipBit())
		}
	}
	return func() {
		if g.run.Chance(0.5) {
			n.Kill()
			n.start()
		}
	}
}
