package sim

import (
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/sim/world"
)

// historyFaults bring a log face to face with another history. They excuse only what the
// operator's word gives up as it is given: all that is acknowledged afterwards is owed.
var historyFaults = []fault{
	{"disk from before an override", returnAfter(abandonData)},
	{"disk from before a rebuild", returnAfter(rebuildEitherWay)},
	{"disk from before a restore", restoreBackup},
	{"override in a cut with a slow clock", overrideInCut},
}

// returnAfter copies the region's disks before a fault, and gives one back once the region has got over that.
func returnAfter(strike func(*region, time.Duration) func()) func(*region, time.Duration) func() {
	return func(g *region, d time.Duration) func() {
		before := g.copyEveryDisk()
		end := strike(g, d)
		if end != nil {
			g.returnOneOf(before, d)
		}
		return end
	}
}

func rebuildEitherWay(g *region, d time.Duration) func() {
	return world.Pick(g.run.World, loseRegion, rebuildNeedlessly)(g, d)
}

// restoreBackup follows the guide, with a backup of g that is d old: its twin starts empty.
// Later one node of g gets the disk that it had until then.
func restoreBackup(g *region, d time.Duration) func() {
	if !g.mayForfeit() || g.forfeited || g.bad != nil || g.run.shape.wildClocks {
		return nil
	}
	later := g.restoreAfter(d)
	if later == nil {
		return nil
	}
	g.returnOneOf(later, g.run.Between(0, 10*time.Second))
	return done
}

// restoreAfter takes a backup, and restores it after d. It returns the disks that it replaced, or nil if it could not.
func (g *region) restoreAfter(d time.Duration) map[*server]diskCopy {
	r := g.run
	backup, plans, nodes, forget := g.copyEveryDisk(), g.plans, g.present(), r.ledger.BackUp(g.id)
	crossed := [2]event.Millis{r.ledger.Crossed(event.East), r.ledger.Crossed(event.West)}
	if r.pass(d); !g.mayForfeit() || g.forfeited || !slices.Equal(nodes, g.present()) {
		return nil
	}
	later := g.copyEveryDisk()
	g.twin().wipe()
	forget(r.Elapsed())
	r.prices = r.prices.Restored()
	g.plan, g.plans, g.seat = plans[len(plans)-1], slices.Clip(plans), nil
	r.clients.spreadTakenBack = r.clients.spreadTakenBack || len(g.plan.Shards) < r.clients.spread
	g.incarnation, g.restored, g.copied = g.incarnation+1, true, 0
	for _, either := range r.regions {
		either.noteLoss(crossed[either.id])
	}
	g.backedUpAt, g.restoredAt = backup[nodes[0]].at, r.Elapsed()
	for _, n := range nodes {
		n.restore(backup[n])
	}
	for s := range r.shape.cluster.Shards {
		g.stepsThrough[s] = r.Now() + event.Millis(r.shape.skew/ms) // those before are the later disk's alone
	}
	down := time.Second + r.shape.weather.StraggleFor // no message outlasts a restore
	for _, n := range r.nodes() {
		r.After(down, n.hold())
	}
	return later
}

func (g *region) copyEveryDisk() map[*server]diskCopy {
	copies := map[*server]diskCopy{}
	for _, n := range g.present() {
		copies[n] = n.copyDisk()
	}
	return copies
}

// returnOneOf waits for d, and then until the logs run, and starts the node with the bad disk on its copy.
func (g *region) returnOneOf(copies map[*server]diskCopy, d time.Duration) {
	r, due := g.run, g.run.Elapsed()+d
	r.storm.unfinished++
	r.when(func() bool { return r.Elapsed() > due && g.established && g.led() }, func() {
		r.storm.unfinished--
		if n := g.spoil(); n != nil && !r.shape.wildClocks {
			r.Reached["a disk of another history returns"]++
			n.restore(diskCopy{image: copies[n].image})
			n.start()
		}
	})
}

// overrideInCut goes on from a replica that is behind the twin, and whose clock is too.
func overrideInCut(g *region, _ time.Duration) func() {
	r := g.run
	if !g.mayForfeit() || r.shape.wildClocks || slices.ContainsFunc(g.nodes, (*server).clockIsWrong) {
		return nil
	}
	survivor := g.spoil()
	if survivor == nil {
		return nil
	}
	survivor.Kill()
	release, missed := survivor.hold(), r.Between(500*ms, 4*time.Second)
	if r.pass(missed); !g.mayForfeit() || g.plan == nil || !slices.Contains(g.plan.Shards[0].Nodes, survivor.Name) {
		return release
	}
	end := survivor.goOnInCut(missed + world.Pick(r.World, time.Second, 3*time.Second, time.Hour))
	release()
	r.pass(4 * time.Second) // for the override
	return end
}

// goOnInCut cuts the link, sets the node's clock back, and has the operator give up the other replicas of the first log.
func (n *server) goOnInCut(slowBy time.Duration) (end func()) {
	heal, startOthers := cutRegions(n.region, 0), n.goOnAlone()
	n.ClockError -= slowBy
	return func() {
		n.ClockError += slowBy
		heal()
		startOthers()
	}
}

// goOnAlone kills the other replicas of the first log, and has the operator give them up.
func (n *server) goOnAlone() (startOthers func()) {
	g := n.region
	g.wentOnAlone = true
	g.forfeit()
	var ends []func()
	for _, name := range g.plan.Shards[0].Nodes {
		if other := g.find(name); other != n {
			other.Kill()
			other.givenUp = true
			ends = append(ends, func() { other.givenUp = false }, other.hold())
		}
	}
	return func() {
		for _, end := range ends {
			end()
		}
	}
}

// mayForfeit reports whether the region may give data up: its twin is whole, to refill it from.
func (g *region) mayForfeit() bool {
	return g.established && g.twin().established && !g.twin().forfeited && !g.run.storm.takingOver
}
