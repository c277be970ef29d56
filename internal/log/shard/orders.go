package shard

import (
	"errors"
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/feed"
	"github.com/twinsurge/twinsurge/internal/log/recovery"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/settings/register"
	"github.com/twinsurge/twinsurge/internal/settings/register/registerpb"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const maxOrders = 64

const outOfOverrides = "it has been overridden as often as an epoch can count; start the missing nodes, or start the whole region on empty disks and rebuild it"

// orders is the operators' commands that a leader has taken on, oldest first.
type orders []*order

type order struct {
	*shardpb.Order
	came       time.Duration
	proposedAt event.Millis // the commit time of its entry, or zero
	committed  bool
}

// obey takes an order on, or says how far it has come.
func (l *leader) obey(from actor.Addr, msg *shardpb.Order) {
	outcome := &shardpb.Outcome{Id: msg.Id}
	if msg.GetDrain() || msg.GetStartOver() {
		outcome.Done, outcome.Refused = l.prepareRebuild(msg)
	} else if i := slices.IndexFunc(l.orders, func(o *order) bool { return o.Id == msg.Id }); i >= 0 {
		outcome.Done = l.orders[i].committed && l.settled(msg) && (!msg.GetTakeOver() || l.fence.claimedSince(l.orders[i].proposedAt))
		outcome.Term = uint32(l.ledger.ownership.TopZoneTerm())
	} else if outcome.Refused = l.objection(msg); outcome.Refused == "" && l.ripe(msg) && l.mayOpenFor(msg) {
		l.orders = append(l.orders[max(len(l.orders)-maxOrders, 0):], &order{Order: msg, came: l.env.Uptime()})
	}
	l.env.Send(from, outcome)
}

func (l *leader) objection(msg *shardpb.Order) string {
	if !l.open() {
		return "this region is not paired with the other yet; see 'twinsurge status'"
	}
	if err := l.lifeObjection(msg); err != nil {
		return err.Error()
	}
	switch msg.What.(type) {
	case *shardpb.Order_Register:
		if l.discord == disowned {
			return "the other region knows a later life of this one; ask there, and see 'twinsurge status'"
		}
	case *shardpb.Order_TakeOver:
		return l.takeoverObjection(msg)
	case *shardpb.Order_HandOver:
		if !l.linked() && l.env.Uptime()-l.heardAt > 3*timing.LinkSilence && l.heardAt > 0 {
			return "the other region can't be reached, so nobody would price the zone; try again once the link is back"
		}
	case *shardpb.Order_RebuildTwin:
		if l.aheadBy() > 0 {
			return "this region's time is ahead of the clocks, and the other would inherit that; see 'twinsurge status'"
		}
		if l.theirs == nil || l.env.Uptime()-l.heardAt > 3*timing.LinkSilence {
			return "the other region can't be reached; start its nodes on empty disks first"
		}
		if l.theirs.Incarnation != l.tip.pairing.TwinIncarnation && l.theirs.Phase != shardpb.Phase_PHASE_PAIRING {
			return "the other region has data of its own; stop all its nodes, and start them on empty disks"
		}
	}
	return ""
}

// ripe holds a zone back until the twin could price it at once. It may not before it
// has merged our last price, so after a cut or an outage nobody would for a long time.
func (l *leader) ripe(msg *shardpb.Order) bool {
	_, handsOver := msg.What.(*shardpb.Order_HandOver)
	return !handsOver || l.settled(msg) || l.level() && l.twinCanPrice()
}

// due holds back an order whose terms are the time of day, while that is in doubt, and until
// it is past any that the twin can have taken, unheard, in the last moment before it died.
// Beside a twin that objects, a takeover waits only for old answers to lapse, or it could be obeyed hours after it was given.
func (l *leader) due(o *order) bool {
	byClock, wait := (o.GetTakeOver() || o.GetRebuildTwin()) && l.afterOutage(), zone.TermEvery+timing.Skew
	if o.GetTakeOver() && l.heldFarBack() {
		wait += agreementLasts
	}
	return !byClock || !l.timeHeldBack() && !l.leapUnconfirmed() && l.env.Uptime()-o.came >= wait
}

func (l *leader) twinCanPrice() bool {
	return l.theirsHeld && l.linked() && l.ledger.closed-l.acked < timing.Backlog && !l.twinsWindowsLag()
}

// twinsWindowsLag reports whether the twin's holders would give partial answers, for want of events that ours have from any log.
// It goes by our windows and not by the time, so that a log that is down here keeps no zone here. Nor does a slow link:
// their word may be as old as this log's receipts, and the rounds of a holder's reports more.
func (l *leader) twinsWindowsLag() bool {
	allowed := max(timing.Partial, l.ledger.closed-l.acked+timing.Overloaded) + feed.OrdinaryLag(l.view.Local)
	return l.theirsThrough != 0 && l.ownThrough-l.theirsThrough >= allowed
}

// settled reports whether a committed order has had its whole effect.
func (l *leader) settled(msg *shardpb.Order) bool {
	if z, ok := msg.What.(*shardpb.Order_HandOver); ok {
		table := l.ledger.ownership
		return !table.Keeps(event.Cell(z.HandOver)) && table.ZonesDigest() == l.theirZones
	}
	return true
}

// wouldAdoptNobody reports whether an order to rebuild the twin would be done to no effect, as the last greeting is from before the twin's new log heard this one.
func (l *leader) wouldAdoptNobody(msg *shardpb.Order) bool {
	return msg.GetRebuildTwin() && !l.twinStartedOver() && l.theirs.Incarnation != l.tip.pairing.TwinIncarnation
}

// carryOut puts the new orders in an entry.
func (l *leader) carryOut(p *proposal) {
	// The log may have been refused since it took an order on. Whoever gave the order asks again, and is told.
	l.orders = slices.DeleteFunc(l.orders, func(o *order) bool {
		return o.proposedAt == 0 && (l.lifeObjection(o.Order) != nil || l.wouldAdoptNobody(o.Order))
	})
	for _, o := range l.orders {
		if o.proposedAt != 0 || !l.due(o) {
			continue
		}
		o.proposedAt, p.after = event.Millis(p.Closed), append(p.after, func() { o.committed = true })
		switch what := o.What.(type) {
		case *shardpb.Order_HandOver:
			if l.level() { // else the order stays unsettled, and is given again
				l.change().HandOver = append(l.change().HandOver, what.HandOver)
			}
		case *shardpb.Order_TakeOver:
			l.takeOver(p, o.Order)
			l.life.Resume(l.lifeFacts(), false)
		case *shardpb.Order_ResumePricing:
			l.resume(p)
			l.life.Resume(l.lifeFacts(), o.LatestDisks)
		case *shardpb.Order_RebuildTwin:
			if l.twinStartedOver() {
				l.adopt(p, o.Order)
			}
		}
	}
}

// HoldsTakeover is what a replica logs as it applies an operator's takeover, which may be long after the command was given.
const HoldsTakeover = "the log holds an operator's takeover of the other region's zones"

func (s *Shard) noteTakeover(before zone.Term) {
	if term := s.ledger.takeover; term > before {
		s.env.Logger().Info(HoldsTakeover, "term", uint64(term))
	}
}

// abandon is the one order that is for a log with no leader.
func (s *Shard) abandon(from actor.Addr, order *shardpb.Order) {
	what, planned := order.GetAbandon(), order.Planned
	if s.ledger.ownership.OutOfOverrides() {
		if status := s.group.Status(); len(status.WaitingFor) > 0 || status.LostEntries || status.AheadAlone {
			s.env.Send(from, &shardpb.Outcome{Id: order.Id, Refused: outOfOverrides})
		}
		return
	}
	if len(what.Names) > 0 {
		s.group.Abandon(what.Names, planned)
	}
	if what.LostEntries {
		s.group.AbandonLostEntries(planned)
	}
}

// Command asks a Dispatcher to have every shard of the region carry out an order.
// Done is called once, as the Dispatcher's actor.
type Command struct {
	Order   *shardpb.Order
	Timeout time.Duration
	Done    func(error)
	Reply   *registerpb.Reply // set before Done, for an order that is for the register
	Term    uint32            // set before Done: the highest that a shard has reported
}

// ErrUnfinished means that a Command ran out of time. It may be given again.
var ErrUnfinished = errors.New("not every log shard has finished")

// finalRefusals are those that waiting doesn't end.
var finalRefusals = []string{NeedsAfter, recovery.ErrRefused.Error(), recovery.ErrMinority.Error()}

// Dispatcher is the actor that takes operators' commands to the shards.
type Dispatcher struct {
	env     actor.Env
	view    *plan.View
	pending map[uint64]*dispatch
}

type dispatch struct {
	*Command
	answered, done []bool // by shard
}

// NewDispatcher returns an idle Dispatcher.
func NewDispatcher(env actor.Env) *Dispatcher {
	return &Dispatcher{env: env, pending: map[uint64]*dispatch{}}
}

// Receive implements actor.Actor.
func (h *Dispatcher) Receive(from actor.Addr, msg any) {
	switch msg := msg.(type) {
	case *plan.View:
		h.view = msg
	case *Command:
		if h.view == nil || len(h.pending) >= maxOrders {
			msg.Done(ErrUnfinished)
			return
		}
		msg.Order.Id = h.env.Rand().Uint64()
		done := make([]bool, len(h.view.Local.Shards))
		for s := range done {
			done[s] = msg.Order.GetRegister() != nil && event.Shard(s) != register.Shard
		}
		h.pending[msg.Order.Id] = &dispatch{Command: msg, answered: slices.Clone(done), done: done}
		h.repeat(msg.Order.Id, h.env.Uptime()+msg.Timeout)
	case *shardpb.Outcome:
		e := h.pending[msg.Id]
		if e == nil || int(from.Shard) >= len(e.done) {
			return
		}
		e.Term = max(e.Term, msg.Term)
		e.answered[from.Shard] = true
		if e.done[from.Shard] = e.done[from.Shard] || msg.Done; slices.Contains(finalRefusals, msg.Refused) {
			h.finish(msg.Id, refusal.New(refusal.Invalid, "log shard %d: %s", from.Shard, msg.Refused))
		} else if msg.Refused != "" {
			h.finish(msg.Id, refusal.New(refusal.Unavailable, "log shard %d: %s", from.Shard, msg.Refused))
		} else if !slices.Contains(e.done, false) {
			e.Reply = msg.Reply
			h.finish(msg.Id, nil)
		}
	}
}

func (h *Dispatcher) repeat(id uint64, deadline time.Duration) {
	e := h.pending[id]
	if e == nil {
		return
	}
	if h.env.Uptime() > deadline {
		h.finish(id, ErrUnfinished)
		return
	}
	for s, done := range e.done {
		if done {
			continue
		}
		order := &shardpb.Order{Id: id, What: e.Order.What, AfterTerm: e.Order.AfterTerm, LatestDisks: e.Order.LatestDisks, Planned: h.view.Local.LogNodes(event.Shard(s))}
		order.Tentative = slices.Contains(e.answered, false)
		for _, node := range order.Planned {
			h.env.Send(h.env.Self().Sibling(actor.Log, event.Shard(s)).At(node), order)
		}
	}
	h.env.After(timing.Poll, func() { h.repeat(id, deadline) })
}

func (h *Dispatcher) finish(id uint64, err error) {
	h.pending[id].Done(err)
	delete(h.pending, id)
}
