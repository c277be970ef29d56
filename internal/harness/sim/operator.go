package sim

import (
	"cmp"
	"log/slog"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/cluster/health"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/sim/world"
	"github.com/twinsurge/twinsurge/internal/log/shard"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

const (
	maxNodes     = 7
	orderTimeout = 2 * time.Second
	// abandonLasts outlasts the time for which a log heeds an operator's override.
	abandonLasts = 45 * time.Second
	// patience is how long the operator waits for the time of logs that ran ahead.
	patience = recoverWithin * 2 / 3
)

// attend does what status asks of an operator, and no more.
func (r *run) attend() {
	r.noteAgreement()
	for _, g := range r.regions {
		if g.unattended {
			continue
		}
		var lost bool
		var missing []string
		g.attendUncounted()
		for _, s := range g.shards() {
			if s.LostEntries && int(s.Shard) >= g.openShards() { // status leaves it out
				continue
			}
			if s.AheadAlone != "" {
				r.Reached["a log waits for checkpoints"] = 1
			}
			// Only then may a range have lost every checkpoint.
			lost = lost || r.excuses.Grant("abandon_lost_entries", s.LostEntries) || s.AheadAlone != "" && r.excuses.Grant("range_lost", g.unmended)
			if s.TrimmedMs > 0 {
				r.Reached["log trimmed"] = 1
			}
			for _, name := range s.WaitingFor {
				r.Reached["a log waits for a replica"] = 1
				if n := g.find(name); n.gone || n.givenUp || n.stopped || r.excuses.Grant("abandon_running_node", g.overridden && n.blocksElection(s)) {
					missing = append(missing, name)
				}
			}
		}
		g.attendStrayed()
		g.attendHistories()
		g.attendStrangers()
		g.attendRebuild()
		g.attendClocks()
		g.noteCopied()
		g.noteLeftBehind()
		if lost {
			r.Reached["lost entries given up"] = 1
		}
		if len(missing) > 0 || lost {
			if r.Reached["override"]++; g.unmended {
				g.forfeitUncopied()
			}
			g.overridden, g.badUntil = true, r.Elapsed()+abandonLasts
			for _, name := range missing {
				g.find(name).stopToAbandon()
			}
			g.order(&shardpb.Order{What: &shardpb.Order_Abandon{Abandon: &shardpb.Abandonment{Names: missing, LostEntries: lost}}}, func(error) {})
		}
		g.tidy()
	}
}

// blocksElection reports whether a running node keeps a log from having any leader.
// Once either of two histories has one, status names no node to wait for, and an abandon would only stop the node's other logs.
func (n *server) blocksElection(waiting *apiv1.ShardStatus) bool {
	leads := func(s *apiv1.ShardStatus) bool { return s.Shard == waiting.Shard && s.Role == "leader" }
	return !slices.ContainsFunc(n.region.shards(), leads) && (n.holdsOut(waiting.Shard) || n.blocksEmpty(waiting))
}

// holdsOut reports whether a node keeps an earlier history of a log than one that is its region's
// by right, but that has no leader to say so. Only after an override may that take an operator.
func (n *server) holdsOut(shard uint32) bool {
	hasLog := func(name string) bool { return !n.region.find(name).lacksLog(shard) }
	holds := slices.ContainsFunc(n.shards(), func(s *apiv1.ShardStatus) bool {
		return s.Shard == shard && slices.ContainsFunc(s.LaterHistoryOn, hasLog)
	})
	if holds {
		n.region.run.Reached["a replica keeps an earlier history"] = 1
	}
	return holds
}

// blocksEmpty reports whether a replica waits for a node that knows of a later history, and has none of its entries.
// That side is the one to go on without, as there is nothing on it to go on from.
func (n *server) blocksEmpty(waiting *apiv1.ShardStatus) bool {
	empty := func(name string) bool { return n.region.find(name).lacksLog(waiting.Shard) }
	blocks := slices.Contains(waiting.LaterHistoryOn, n.Name) && !slices.ContainsFunc(waiting.LaterHistoryOn, func(name string) bool { return !empty(name) })
	if blocks {
		n.region.run.Reached["a later history has no entries"] = 1
	}
	return blocks
}

func (n *server) lacksLog(shard uint32) bool {
	return slices.ContainsFunc(n.shards(), func(s *apiv1.ShardStatus) bool { return s.Shard == shard && health.HoldsNothing(s) })
}

// attendHistories follows the runbook for two histories that nothing else has settled: the node with the wrong disk starts on an empty one.
// Only a restore or an override may leave that to an operator.
func (g *region) attendHistories() {
	r := g.run
	split := func(s *apiv1.ShardStatus) bool { return len(s.LaterHistoryOn)+len(s.EarlierHistoryOn) > 0 }
	// An abandoned replica whose log is damaged can't show that the twin has all that it acknowledged.
	if !g.restored && !g.putBack && !g.wentOnAlone && !(g.overridden && g.hidden) || g.bad == nil || !g.bad.Running() || !slices.ContainsFunc(g.shards(), split) {
		g.oneHistoryAt = r.Elapsed()
	} else if r.excuses.Grant("empty_one_history", r.Elapsed()-g.oneHistoryAt > abandonLasts && g.spoil() != nil) {
		r.Reached["one of two histories is emptied"]++
		n := cmp.Or(g.outsider(), g.loneLater(), g.bad)
		n.restore(diskCopy{})
		n.start()
	}
}

// outsider returns a node that status shows to keep an earlier history beside a log that most replicas run, or nil.
func (g *region) outsider() *server {
	for _, s := range g.status().GetShards() {
		if s.Role == "leader" && s.Dormant == "" && len(s.EarlierHistoryOn) == 1 && !slices.Contains(s.Voters, s.EarlierHistoryOn[0]) {
			return g.find(s.EarlierHistoryOn[0])
		}
	}
	return nil
}

// loneLater returns the one node that status shows with a later history, if the bad disk is on neither side, or nil.
func (g *region) loneLater() *server {
	for _, s := range g.status().GetShards() {
		if len(s.LaterHistoryOn) == 1 && !slices.Contains(s.EarlierHistoryOn, g.bad.Name) {
			return g.find(s.LaterHistoryOn[0])
		}
	}
	return nil
}

// stopToAbandon follows the runbook, as a node that answers can't be abandoned: it stays down until every log has a leader.
// If that doesn't come, it has a log's last replica, and status asks for it back.
func (n *server) stopToAbandon() {
	if !n.Running() {
		return
	}
	g, release, latest := n.region, n.hold(), n.region.run.Elapsed()+abandonLasts
	g.run.Note("%s is stopped, to be abandoned", n.Name)
	g.run.Reached["a node is stopped to be abandoned"]++
	n.stopped = true
	n.Kill()
	g.run.when(func() bool { return g.led() || g.run.Elapsed() > latest }, func() {
		n.stopped = false
		release()
	})
}

// tidy switches off the nodes that have been removed, and removes those that were destroyed.
func (g *region) tidy() {
	if g.plan == nil || g.seat == nil || g.outages > 0 {
		return
	}
	for _, n := range g.nodes {
		removed := slices.Contains(g.plan.Removed, n.Name)
		if _, member := g.plan.Member(n.Name); n.gone && member {
			g.remove(n)
		} else if removed && !n.gone {
			g.run.Note("%s has been removed", n.Name)
			g.run.Reached["node removed"]++
			n.gone = true
			n.Kill()
		}
	}
	staying := slices.DeleteFunc(g.present(), func(n *server) bool {
		member, _ := g.plan.Member(n.Name)
		return member.Draining
	})
	if len(staying) < plan.Copies {
		g.addNode()
	}
}

func (g *region) remove(n *server) bool {
	next, err := g.planner.Remove(g.plan, n.Name, g.run.Elapsed())
	if err == nil {
		g.adopt(next)
	}
	return err == nil
}

// order gives a command at any node. If that dies, done is never called.
func (g *region) order(order *shardpb.Order, done func(error)) {
	if n := g.anyNode(); n.Running() {
		g.run.Note("%s is ordered: %v", n.Name, order)
		g.toldToTakeOver = g.toldToTakeOver || order.GetTakeOver()
		if order.GetRebuildTwin() || order.GetAbandon() != nil {
			g.run.excusePrices(order)
		} else if _, moves := order.What.(*shardpb.Order_HandOver); moves {
			g.run.prices.Move()
		}
		command := &shard.Command{Order: proto.CloneOf(order), Timeout: orderTimeout, Done: done}
		if g.run.prepareOrder != nil {
			command.Order = g.run.prepareOrder(g, command.Order)
		}
		if order == takeOverOrder {
			g.run.carryTerm(command)
		}
		n.Post(n.addr(actor.Orders, 0), command)
	}
}

// carryTerm gives a takeover the term that the last one printed, and notes the term that this one prints.
func (r *run) carryTerm(command *shard.Command) {
	command.Order.AfterTerm = new(r.lastTakeover)
	done := command.Done
	command.Done = func(err error) {
		if err == nil {
			r.lastTakeover = max(r.lastTakeover, command.Term)
		}
		done(err)
	}
}

// excusePrices lets a change of owner miss publications, for as long as the
// order may be obeyed and the owner before it may then go on answering.
func (r *run) excusePrices(order *shardpb.Order) {
	until := r.Elapsed() + orderTimeout + r.shape.weather.StraggleFor + r.shape.cluster.Lease
	if order.GetAbandon() != nil {
		r.prices.Abandon(r.Elapsed(), until+abandonLasts)
	} else {
		r.prices.Override(r.Elapsed(), until)
	}
}

// noteTakeover tells the judge of a takeover once a log has obeyed it. The order may have waited at a frozen node for any time.
func (r *run) noteTakeover(from actor.Addr, line slog.Record) {
	if line.Message != shard.HoldsTakeover || !r.regions[from.Region].toldToTakeOver {
		return
	}
	if r.falseWord {
		r.disorder()
	}
	c := &r.shape.cluster
	for term := range line.Attrs {
		r.prices.Takeover(term.Value.Uint64(), func(cell event.Cell) bool { return c.RangeOf(cell).LeaseShard(c.Shards) == from.Shard })
	}
}

// insist repeats a command until it succeeds or is refused for good, or until the region can't go on without
// its twin, which an operator must then start, whatever the command was waiting for.
func (g *region) insist(order *shardpb.Order, then func()) {
	r, ended := g.run, false
	r.storm.unfinished++
	var try func()
	try = func() {
		if ended || r.excuses.Grant("order_refused", g.needsTwin()) {
			r.storm.unfinished--
			then()
			return
		}
		g.order(order, func(err error) {
			ended = ended || err == nil || refusal.ReasonOf(err) == refusal.Invalid && r.excuses.Grant("order_refused", g.mayDiffer()) ||
				strings.Contains(err.Error(), shard.TimeAhead) && r.excuses.Grant("order_refused", g.tooFarAhead())
		})
		r.After(orderTimeout, try)
	}
	try()
}

// mayHaveLost is false if the region has kept its latest disks, and so has no excuse for refusing an order for good.
func (g *region) mayHaveLost() bool { return g.forfeited || g.overridden || g.restored }

// tooFarAhead reports whether wrong clocks have carried the logs further past the true time than an operator would wait for.
func (g *region) tooFarAhead() bool {
	return g.run.shape.wildClocks && time.Duration(g.closed()-g.run.Now())*ms >= patience
}

// needsTwin reports whether the region has begun to be rebuilt, or status says of a log that no order can open it.
func (g *region) needsTwin() bool {
	return g.startedOver && !g.established || g.mayHaveLost() && slices.ContainsFunc(g.status().GetShards(), func(s *apiv1.ShardStatus) bool {
		return s.Dormant == apiv1.DormantRefused || s.Dormant == apiv1.DormantTwin && !s.Resumable || s.Role == "leader" && s.Pairing == "pairing"
	})
}

func addNode(g *region, _ time.Duration) func() {
	if len(g.present()) >= maxNodes || g.run.storm.takingOver {
		return nil
	}
	g.addNode()
	return done
}

func removeNode(g *region, _ time.Duration) func() {
	if g.plan == nil || !g.remove(g.victim()) {
		return nil
	}
	return done
}

func destroyNode(g *region, _ time.Duration) func() {
	if !g.established || g.run.storm.takingOver {
		return nil
	}
	n := g.spoil()
	if n == nil {
		return nil
	}
	g.run.Note("the victim is %s", n.Name)
	n.gone = true
	n.Kill()
	g.addNode()
	return done
}

// raiseZombie starts a node that was removed or written off, on the plan that it last knew.
func raiseZombie(g *region, _ time.Duration) func() {
	n := world.Pick(g.run.World, g.nodes...)
	if !n.gone || n.Running() || g.run.storm.takingOver {
		return nil
	}
	n.boot()
	return n.Kill
}

// abandonNode gives up on a node that then returns, with a log that may have
// entries the others went on without. It is the bad disk, so none were acknowledged.
func abandonNode(g *region, d time.Duration) func() {
	if !g.established {
		return nil
	}
	n := g.spoil()
	if n == nil {
		return nil
	}
	g.badUntil = max(g.badUntil, g.run.Elapsed()+d)
	n.Kill()
	release, other := n.hold(), g.victim()
	other.Kill()
	other.start()
	n.givenUp = true
	return func() {
		n.givenUp = false
		release()
	}
}

// abandonData is the hard case with an operator who won't wait for A. The region's
// counts may be wrong for a time, but the regions must come to agree, and never share an epoch.
func abandonData(g *region, _ time.Duration) func() {
	if !g.established || !g.twin().established || g.twin().forfeited || g.run.storm.takingOver {
		return nil
	}
	a := g.strandOneDisk()
	if a == nil {
		return nil
	}
	if !g.twin().established { // it has started over meanwhile, so A has the only copy of what both had shown
		return a.hold()
	}
	g.forfeitUncopied()
	a.givenUp = true
	release := a.hold()
	return func() {
		g.run.After(5*time.Second, func() {
			a.givenUp = false
			release()
		})
	}
}

// moveZone often cuts a node off at that moment, so that a publisher doesn't hear of it.
func moveZone(g *region, d time.Duration) func() {
	r := g.run
	z := world.Pick(r.World, world.Pick(r.World, r.clients.cells...).Zone(), zone.AllOf(g.id), zone.AllOf(g.id.Twin()))
	g.order(&shardpb.Order{What: &shardpb.Order_HandOver{HandOver: uint64(z)}}, func(err error) {
		if err == nil {
			r.Reached["zone moved"]++
		}
	})
	if r.Chance(0.5) {
		return partition(g, d)
	}
	return done
}

var takeOverOrder = &shardpb.Order{What: &shardpb.Order_TakeOver{TakeOver: true}, AfterTerm: new(uint32), WitnessStopped: true}

// takeOver keeps the operator's word: g stays down until its twin has obeyed,
// and until no copy of the order can still be on its way.
func takeOver(g *region, d time.Duration) func() {
	r := g.run
	if r.storm.takingOver || !g.twin().established {
		return nil
	}
	r.storm.takingOver = true
	g.outages++ // so that no node is added to it
	release := losePowerEverywhere(g, d)
	for _, n := range g.nodes {
		n.Kill()
	}
	g.twin().insist(takeOverOrder, func() {
		r.Reached["region taken over"]++
		r.After(orderTimeout+r.shape.weather.StraggleFor, func() {
			r.storm.takingOver = false
			g.outages--
			if r.thirdSite.holdsBound(g.id.Twin()) {
				r.Reached["takeover that the witness missed"]++
			}
			release()
		})
	})
	return done
}

func takeOverByMistake(g *region, _ time.Duration) func() {
	g.run.disorder()
	g.order(takeOverOrder, func(error) {})
	return done
}

// loseRegion wipes every disk of g. The operator rebuilds it when status says so.
func loseRegion(g *region, d time.Duration) func() {
	if g.twin().forfeited {
		return nil
	}
	return wipeRegion(g, d)
}

// wipeRegion is loseRegion even if the twin has given entries up.
func wipeRegion(g *region, d time.Duration) func() {
	r := g.run
	if r.storm.takingOver || !g.twin().established {
		return nil
	}
	r.ledger.LoseRegion(g.id, r.Elapsed())
	g.wipe()
	if r.Chance(0.5) {
		return takeOver(g, d)
	}
	return losePowerEverywhere(g, d)
}

// wipe stops the region's nodes, and empties their disks.
func (g *region) wipe() {
	if r := g.run; r.shape.wildClocks && g.twin().ranAhead { // see journal/bugs/ROW-5-watermarks-of-a-lost-region.md
		r.ledger.LoseFutureWatermarks(g.id, r.Elapsed(), r.Now())
	}
	for _, n := range g.nodes {
		n.restore(diskCopy{})
		n.former, n.copies = append(n.former, n.copies...), nil
	}
	g.plan, g.plans, g.seat, g.established, g.diskBudget = nil, nil, nil, false, diskBudget{}
	g.copied = 0
	g.noteLoss(g.run.ledger.Crossed(g.id))
	g.incarnation++
}
