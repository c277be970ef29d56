package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/cluster/clusterpb"
	"github.com/twinsurge/twinsurge/internal/cluster/health"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/operator"
	"github.com/twinsurge/twinsurge/internal/state/replica"
	"github.com/twinsurge/twinsurge/internal/timing"
)

var (
	drainOrder       = &shardpb.Order{What: &shardpb.Order_Drain{Drain: true}}
	startOverOrder   = &shardpb.Order{What: &shardpb.Order_StartOver{StartOver: true}}
	rebuildTwinOrder = &shardpb.Order{What: &shardpb.Order_RebuildTwin{RebuildTwin: true}}
)

// status is what the region tells an operator of its logs and ranges. It is nil without a plan.
func (g *region) status() *apiv1.Status {
	if g.plan == nil {
		return nil
	}
	reports := map[string]*clusterpb.Report{}
	for _, n := range g.nodes {
		reports[n.Name] = &clusterpb.Report{Shards: n.shards(), Ranges: n.ranges()}
	}
	return health.Assess(health.Facts{Region: g.id, Plan: g.plan, Reports: reports})
}

// forfeit releases the region from what it has acknowledged so far, unless its twin has that.
func (g *region) forfeit() {
	g.copied = 0
	g.forfeitUncopied()
}

// forfeitUncopied is for an override that goes on from a sound disk. What every replica had is still owed.
func (g *region) forfeitUncopied() {
	g.forfeited = true
	g.unmended = true
	g.run.unsettle()
	g.run.ledger.LoseAfter(g.id, g.copied, g.run.Elapsed())
	g.noteLoss(g.run.ledger.Crossed(g.id))
}

// noteCopied finds the commit time up to which every log is on the disks of all its replicas.
func (g *region) noteCopied() {
	if g.plan == nil || !g.established {
		return
	}
	least, replicas := g.closed(), make([]int, len(g.plan.Shards))
	for _, s := range g.shards() {
		if int(s.Shard) < len(replicas) && slices.Contains(s.Voters, s.Node) && len(s.Voters) >= plan.Copies && slices.Contains(g.plan.Shards[s.Shard].Nodes, s.Node) {
			least, replicas[s.Shard] = min(least, g.find(s.Node).Shards[s.Shard].Saved()), replicas[s.Shard]+1
		}
	}
	if least != 0 && slices.EqualFunc(replicas, g.plan.Shards, func(n int, s plan.Shard) bool { return n == len(s.Nodes) }) {
		g.copied = least
	}
}

// mayDiffer reports whether the region may be found to have lost something. After an override it can't tell what a restore gave up from what that did.
func (g *region) mayDiffer() bool { return g.unmended || g.restored && g.overridden }

// attendRebuild does what "region rebuild" would, if status asks for it.
func (g *region) attendRebuild() {
	r, status := g.run, g.status()
	some := func(match func(*apiv1.ShardStatus) bool) bool { return slices.ContainsFunc(status.GetShards(), match) }
	forgetful := some(func(s *apiv1.ShardStatus) bool { return len(s.Forgetful) > 0 })
	if forgetful {
		r.Reached["a log has forgotten events"] = 1
	}
	lacksPrices := some(func(s *apiv1.ShardStatus) bool { return len(s.LackingPrices) > 0 })
	if lacksPrices {
		r.Reached["a log has forgotten only prices"] = 1
		g.unmended = g.forfeited // no comparison covers prices, so a range may report their loss after one
		g.twin().unmended = g.twin().forfeited
	}
	if len(status.GetDifferingRanges()) > 0 || forgetful || lacksPrices {
		if r.Reached["regions found to differ"] = 1; !r.excuses.Grant("regions_differ", g.mayDiffer() || g.twin().mayDiffer()) {
			r.fail(fmt.Errorf("false alarm: the %v says that the regions differ: %v", g.id, status.Shards))
		}
	}
	if some(func(s *apiv1.ShardStatus) bool { return s.Pairing == "stranded" }) {
		r.Reached["log stranded"] = 1
	}
	if slices.ContainsFunc(status.GetProblems(), func(p *apiv1.Problem) bool { return strings.Contains(p.What, "the rebuild can't end") }) {
		r.Reached["rebuild that could not end"] = 1
	}
	if slices.ContainsFunc(status.GetProblems(), func(p *apiv1.Problem) bool { return strings.Contains(p.What, "no node has a checkpoint") }) {
		if r.Reached["range without a checkpoint"] = 1; !r.excuses.Grant("range_lost", g.unmended) {
			r.fail(fmt.Errorf("false alarm: the %v says that it has lost a range: %v", g.id, status.Ranges))
		}
	}
	if g.established && some(func(s *apiv1.ShardStatus) bool { return s.Pairing == "refused" }) && r.excuses.Grant("log_refused", g.unmended) {
		g.forfeit() // overrides have left nothing of that log
		g.established, g.startedOver = false, true
	}
	switch {
	case !status.GetNeedsRebuild() || g.spared:
	case operator.Emptied(status):
		if !g.established {
			g.twin().order(rebuildTwinOrder, g.wipeIfTold)
		}
	case r.excuses.Grant("rebuild", g.mayDiffer() || g.startedOver && !g.established):
		g.startOver()
	}
}

// attendClocks follows the runbook for a region whose time ran too far ahead to wait for, once the clocks are right.
// That takes a sound twin. Without one there is no way out, and only right answers are owed: see TestBothRegionsThatRanAheadRefuseAndSayWhy.
func (g *region) attendClocks() {
	r, twin := g.run, g.twin()
	g.ranAhead = g.ranAhead || r.shape.wildClocks && time.Duration(g.closed()-r.Now())*ms > timing.Silence
	wrong := func(n *server) bool { return n.ClockError.Abs() > r.shape.skew }
	if !r.shape.wildClocks || g.aheadBy() < patience || g.spared || slices.ContainsFunc(r.nodes(), wrong) {
		return
	}
	if twin.closed()-r.Now() > timing.Ahead || !twin.established {
		r.outOfTime, r.Reached["no sound twin for a region that ran ahead"] = true, 1
	} else if r.excuses.Grant("wipe_after_wrong_clocks", twin.leader() != nil && !r.storm.takingOver) {
		r.strike(fault{"wipe after wrong clocks", wipeRegion}, g, time.Second)
	}
}

func (g *region) aheadBy() (most time.Duration) {
	for _, s := range g.shards() {
		most = max(most, time.Duration(s.TimeAheadMs)*ms)
	}
	return most
}

func (g *region) startOver() {
	g.order(drainOrder, func(err error) {
		if g.wipeIfTold(err); err == nil && (g.twin().established || g.twin().neverStartedOver()) {
			g.run.Reached["region started over"] = 1
			g.established, g.startedOver, g.unsureUntil = false, true, g.run.Elapsed()+orderTimeout+g.run.shape.weather.StraggleFor
			g.order(startOverOrder, func(error) {})
		}
	})
}

// neverStartedOver reports whether status shows that an order to start over came to nothing.
// Such a region is not healthy, and so not established again, while added logs wait for its twin's rebuild.
func (g *region) neverStartedOver() bool {
	emptied := func(s *apiv1.ShardStatus) bool {
		return s.Refilled || s.Pairing != "paired" && s.Pairing != "twin_lost"
	}
	shards := g.status().GetShards()
	return !g.forfeited && g.run.Elapsed() > g.unsureUntil && shards != nil && len(shards) < len(g.plan.Shards) && !slices.ContainsFunc(shards, emptied)
}

// wipeIfTold is for a region that an override has taken back to before it started over.
func (g *region) wipeIfTold(refusal error) {
	if refusal != nil && strings.Contains(refusal.Error(), "stop all its nodes, and start them on empty disks") && g.run.excuses.Grant("wipe_after_abandon", g.unmended) {
		g.run.After(0, func() { g.run.strike(fault{"wipe after an override", loseRegion}, g, time.Second) })
	}
}

// rebuildNeedlessly has a region start over that has lost nothing, and so may lose nothing by it.
func rebuildNeedlessly(g *region, _ time.Duration) func() {
	if !g.established || g.twin().forfeited {
		return nil
	}
	g.startOver()
	return done
}

// uncompared says why status doesn't yet vouch that the regions agree up to those commit times.
func (r *run) uncompared(through replica.Watermarks) (err error) {
	for _, g := range r.regions {
		if s := g.status(); s.GetComparedMs() <= int64(max(through[0], through[1])) || len(s.DifferingRanges) > 0 || s.NeedsRebuild {
			err = errors.Join(err, fmt.Errorf("the %v has compared up to %d, and ranges %v differ", g.id, s.GetComparedMs(), s.GetDifferingRanges()))
		}
	}
	return err
}

// attendStrayed accepts ranges that have only strayed copies, as status asks. No count is excused for that.
func (g *region) attendStrayed() {
	if (g.overridden || g.twin().overridden) && !g.wary && slices.ContainsFunc(g.shards(), (*apiv1.ShardStatus).GetOnlyStrayed) {
		g.run.Reached["strayed copies are accepted"] = 1
		g.order(&shardpb.Order{What: &shardpb.Order_AcceptStrayed{AcceptStrayed: true}}, func(error) {})
	}
}
