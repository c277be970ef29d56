package sim

import (
	"slices"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/sim/world"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// lifeFaults end the life of a log, or come near to it.
var lifeFaults = []fault{
	{"crash of a region", crashRegion},
	{"long stop of a region", stopForLong},
	{"long freeze of a region", freezeForLong},
	{"restart of both regions", restartBoth},
	{"abandon a majority", abandonMajority},
	{"resume in a cut", resumeInCut},
	{"resume old disks in a cut", resumeOldDisks},
}

var (
	resumeOrder      = &shardpb.Order{What: &shardpb.Order_ResumePricing{ResumePricing: true}}
	latestDisksOrder = &shardpb.Order{What: resumeOrder.What, LatestDisks: true}
)

// crashRegion kills every process, which leaves their marks. Some return at once.
func crashRegion(g *region, d time.Duration) func() {
	for _, n := range g.present() {
		n.Kill()
		g.run.After(g.run.Between(0, world.Pick(g.run.World, time.Second, d)), n.hold())
	}
	return done
}

// aboutALapse falls on either side of the time for which a life outlasts its quorum.
func (r *run) aboutALapse() time.Duration { return r.Between(timing.Lapse*9/10, timing.Lapse*6/5) }

func stopForLong(g *region, _ time.Duration) func() {
	r, d := g.run, g.run.aboutALapse()
	for _, n := range g.present() {
		world.Pick(r.World, n.Kill, n.Kill, n.Reboot)()
		r.After(d+r.Between(0, time.Second), n.hold())
	}
	return r.outlast(d)
}

func freezeForLong(g *region, _ time.Duration) func() {
	d := g.run.aboutALapse()
	freezeRegion(g, d)
	return g.run.outlast(d)
}

// outlast keeps the run from settling before a fault that takes d has ended by itself.
func (r *run) outlast(d time.Duration) (end func()) {
	r.storm.unfinished++
	r.After(d, func() { r.storm.unfinished-- })
	return done
}

func restartBoth(g *region, d time.Duration) func() {
	g.run.After(g.run.Between(0, 2*d), losePowerEverywhere(g.twin(), 0))
	return losePowerEverywhere(g, 0)
}

// abandonMajority goes on from one replica of the first log. The others return on their marks, before or after those have lapsed.
func abandonMajority(g *region, d time.Duration) func() {
	r := g.run
	if !g.mayForfeit() || g.plan == nil {
		return nil
	}
	survivor := g.spoil()
	if survivor == nil || !slices.Contains(g.plan.Shards[0].Nodes, survivor.Name) {
		return nil
	}
	d += world.Pick(r.World, 0, timing.Lapse)
	r.After(d, survivor.goOnAlone())
	return r.outlast(d)
}

// resumeInCut restarts a region that can't reach its twin. The operator's word is true: nothing is taken over meanwhile.
func resumeInCut(g *region, d time.Duration) func() {
	if !g.mayResume() {
		return nil
	}
	heal := cutRegions(g, 0)
	losePowerEverywhere(g, 0)()
	return g.resumeUntil(heal, world.Pick(g.run.World, resumeOrder, latestDisksOrder), d)
}

// resumeOldDisks is resumeInCut on copies of the disks that are a few seconds old. All that they acknowledge is owed.
func resumeOldDisks(g *region, d time.Duration) func() {
	r := g.run
	if !g.mayResume() || g.bad != nil {
		return nil
	}
	copies, plan := g.copyEveryDisk(), g.plan
	goBack := g.noteCopy()
	if r.pass(r.Between(0, 3*time.Second)); !g.mayResume() || g.plan != plan {
		return nil
	}
	heal := cutRegions(g, 0)
	goBack()
	g.putBack = true
	g.forfeit()
	r.disorder() // the copies may lack a move of a zone
	r.prices.Abandon(r.Elapsed(), r.Elapsed()+abandonLasts)
	for _, n := range g.present() {
		n.restore(copies[n])
		n.Reboot()
		n.start()
	}
	return g.resumeUntil(heal, resumeOrder, d)
}

// noteCopy goes with a copy of every disk. It returns a function that tells the judge that the copies are put back.
// A log's loss needs a gap if its twin has merged an entry that is later than the copies.
func (g *region) noteCopy() (goBack func()) {
	r := g.run
	copied := max(g.closed(), r.Now()) + event.Millis(2*timing.Skew.Milliseconds()) // past any entry that was not yet applied
	return func() {
		merged := make([]event.Millis, len(g.plan.Shards))
		for _, s := range g.twin().shards() {
			if int(s.Shard) < len(merged) {
				merged[s.Shard] = max(merged[s.Shard], event.Millis(s.TwinClosedMs))
			}
		}
		r.ledger.PutBack(g.id, r.Elapsed(), func(log event.Shard) bool { return merged[log] > copied })
	}
}

// mayResume reports whether the twin is known to have taken nothing over, and no witness will let it.
func (g *region) mayResume() bool {
	r := g.run
	return !r.shape.witness && !r.shape.wildClocks && !g.twin().toldToTakeOver && g.mayForfeit() && r.unhealthy() == nil
}

// resumeUntil gives the order whenever status offers it, and heals the cut about d after the first could have been obeyed.
func (g *region) resumeUntil(heal func(), order *shardpb.Order, d time.Duration) (end func()) {
	r := g.run
	d += 5 * time.Second
	deadline := r.Elapsed() + d
	r.storm.takingOver = true
	r.when(func() bool {
		if slices.ContainsFunc(g.status().GetShards(), (*apiv1.ShardStatus).GetResumable) {
			g.order(order, func(err error) {
				if err == nil {
					r.Reached["region resumed"] = 1
				}
			})
		}
		return r.Elapsed() > deadline
	}, func() {
		heal()
		r.After(orderTimeout+r.shape.weather.StraggleFor, func() { r.storm.takingOver = false })
	})
	return r.outlast(d)
}
