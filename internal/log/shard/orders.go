package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/guard"
	"github.com/twinsurge/twinsurge/internal/log/control"
	"github.com/twinsurge/twinsurge/internal/log/recovery"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const outOfOverrides = "it has been overridden as often as an epoch can count; start the missing nodes, or start the whole region on empty disks and rebuild it"

// TimeAhead is why a log that lets nobody publish refuses a takeover or a resume, which could not end.
const TimeAhead = "this region's time is ahead of the clocks, so it can give no price; see 'twinsurge status'"

// receiveOrder takes an operator's order on, or says how far it has come. The Dispatcher repeats an order until it is done.
func (l *leader) receiveOrder(from actor.Addr, msg *shardpb.Order) {
	outcome := &shardpb.Outcome{Id: msg.Id}
	firstTerm, obeyed := l.ownership.Recall(msg)
	switch known, stale := l.orders.Find(msg.Id), l.guardObjection(msg); {
	case msg.GetRegister() != nil:
		outcome.Refused = l.objection(msg)
		if outcome.Refused == "" {
			if l.registrar.Wants(msg) {
				l.send(l.registrar.Submit(from, msg, l.now())...)
			}
			return // the answer follows an entry
		}
	case int(l.env.Self().Shard) >= l.view.Local.OpenShards() && (l.tip.Pairing().GetPhase() == shardpb.Phase_PHASE_PAIRING || l.recovery.Orphaned()):
		return // the log has nothing to act on, and the Dispatcher doesn't wait for it
	case msg.MovedMs != 0 && l.added():
		outcome.Done = true // it has no prices
	case known != nil:
		outcome.Ready = true
		outcome.Done = l.ownership.Done(known)
		outcome.Term = uint32(l.ledger.Ownership().TopZoneTerm())
	case obeyed && (stale != "" || l.ownership.Answered(msg)):
		outcome.Ready, outcome.Done, outcome.Term = true, true, uint32(firstTerm)
	case msg.Guard.GetBegun() && l.ownership.HasTakenOver(l.standing()):
		outcome.Done = true
	case stale == guard.MovedOn && msg.GetResumePricing() && l.Admitted() && l.unmuted:
		outcome.Done = true // the twin has opened the log meanwhile
	case stale == guard.MovedOn && msg.GetResumePricing() && msg.AgeMs < timing.Failover.Milliseconds(): // or is about to
	case stale != "":
		outcome.Refused = stale
	case msg.GetCheckGuard():
		outcome.Done = true
	case msg.GetDestroyed() != nil:
		outcome.Done = l.recovery.CallDestroyed(msg.GetDestroyed().Names)
	case msg.GetAcceptStrayed():
		l.recovery.AcceptStrayed()
		outcome.Done = true
	case msg.GetDrain() || msg.GetStartOver():
		outcome.Done, outcome.Refused = l.prepareRebuild(msg)
	default:
		outcome.Refused = l.objection(msg)
		if outcome.Refused == "" && l.ripe(msg) && l.prepareResume(msg) {
			given := l.env.Uptime() - time.Duration(msg.AgeMs)*time.Millisecond
			outcome.Ready = l.due(&control.Order{Order: msg, Came: given})
			if !msg.GetTakeOver() || !msg.Unready { // or a takeover that fails would have taken some of the cells
				l.orders.Add(msg, given)
			}
		}
	}
	l.env.Send(from, outcome)
}

// objection returns the first reason of any stage against an order, or "".
func (l *leader) objection(order *shardpb.Order) string {
	if !l.tip.Open() {
		return "this region is not paired with the other yet; see 'twinsurge status'"
	}
	if objection := l.lifeObjection(order); objection != "" {
		return objection
	}
	if order.GiveUp && l.linked() {
		return recovery.TwinRuns
	}
	if recovery.Opens(order) && l.aheadBy() > 0 {
		if order.GetRebuildTwin() {
			return "this region's time is ahead of the clocks, and the other would inherit that; see 'twinsurge status'"
		}
		return TimeAhead
	}
	return cmp.Or(l.recovery.Objection(order, l.linked()), l.ownership.Objection(order, l.standing()))
}

func (l *leader) lifeObjection(order *shardpb.Order) string {
	if recovery.Opens(order) {
		in := l.recoveryInputs()
		if l.resumeIndex != 0 && l.group.AllVotersHave(l.resumeIndex) {
			in.SilentVoters = nil // they have recorded it, and other logs may have gone ahead
		}
		if err := l.recovery.MayOpen(order, in); err != nil {
			return err.Error()
		}
		return l.clockObjection(order)
	}
	if l.recovery.Dormant() && order.GetAbandon() == nil {
		return l.recovery.WhyDormant(l.recoveryInputs()) + "; ask the other region, and see 'twinsurge status'"
	}
	return ""
}

// ripe reports whether the time has come to take on an order that meets no objection.
func (l *leader) ripe(order *shardpb.Order) bool {
	return l.ownership.Ripe(order, l.standing()) &&
		(!l.recovery.Dormant() || order.GetAbandon() != nil || l.recovery.OpensNow(order, l.recoveryInputs()))
}

// prepareResume reports false while an order would resume a dormant log, and some voter has yet to record that. See recovery.Life.PrepareResume.
func (l *leader) prepareResume(order *shardpb.Order) bool {
	if !l.recovery.Dormant() || !recovery.Opens(order) || order.GetRebuildTwin() {
		return true
	}
	if l.ledger.Recovery().GetResumedMs() == 0 {
		l.recovery.PrepareResume(l.recoveryInputs())
		return false
	}
	if l.resumeIndex == 0 {
		_, l.resumeIndex = l.group.Applied()
	}
	return l.group.AllVotersHave(l.resumeIndex)
}

// due holds back an order whose terms are the time of day, while that is in doubt, and until
// it is past any that the twin can have taken, unheard, in the last moment before it died.
// Beside a twin that objects, a takeover waits only for old answers to lapse, or it could be obeyed hours after it was given.
// That wait outlasts an order, which the operator then gives again, so it counts from the start of the hold.
//
// Nor does a dormant log open while its time trails its voters' clocks: on old disks, only those put it past its earlier watermarks.
func (l *leader) due(o *control.Order) bool {
	if l.recovery.Dormant() && l.group.TimeHeldBack() || l.behindGiver(o.Order) > 0 {
		return false
	}
	byClock := l.ownership.GoesByClock(o.Order, l.standing())
	from := o.Came
	if o.GetTakeOver() && l.heldFarBack() {
		from = max(from, l.twinClock.lastFreeAt+agreementLasts)
	}
	return !byClock || !l.timeHeldBack() && !l.leapUnconfirmed() && l.env.Uptime()-from >= zone.TermEvery+timing.Skew
}

// carryOutOrders puts the orders that are due in an entry.
func (l *leader) carryOutOrders(e *shardpb.Entry) {
	// The log may have been refused since it took an order on, or the order may have gone stale. The Dispatcher asks again, and is told.
	l.orders = slices.DeleteFunc(l.orders, func(o *control.Order) bool {
		return o.Waiting() && (cmp.Or(l.guardObjection(o.Order), l.lifeObjection(o.Order), l.ownership.Objection(o.Order, l.standing())) != "" ||
			l.recovery.WouldAdoptNobody(o.Order))
	})
	for _, o := range l.orders {
		l.ownership.RememberAnswer(o, e)
		if !o.Waiting() || !l.due(o) {
			continue
		}
		o.Propose(e)
		l.ownership.Remember(o.Order)
		switch o.What.(type) {
		case *shardpb.Order_HandOver:
			l.ownership.HandOver(o.Order, l.standing())
		case *shardpb.Order_TakeOver:
			l.ownership.TakeOver(e, o.Order, l.standing())
			l.recovery.Resume(l.recoveryInputs(), false)
			if o.GiveUp {
				l.recovery.GiveUpTwin(e)
			}
		case *shardpb.Order_ResumePricing:
			l.ownership.Resume(e, o.Order, l.standing())
			l.recovery.Resume(l.recoveryInputs(), o.LatestDisks)
		case *shardpb.Order_RebuildTwin:
			if l.recovery.TwinStartedOver() {
				l.adoptTwin(e, o.Order)
			}
		}
	}
}

// abandon is the one order that is for a log with no leader.
func (s *Shard) abandon(from actor.Addr, order *shardpb.Order) {
	what := order.GetAbandon()
	planned := order.Planned
	left, objection := s.abandonLasts(order)
	if s.ledger.Ownership().OutOfOverrides() {
		objection = outOfOverrides
	}
	if objection != "" {
		if status := s.group.Status(); status.Leader == "" && (len(status.WaitingFor) > 0 || status.LostEntries || status.AheadAlone) {
			s.env.Send(from, &shardpb.Outcome{Id: order.Id, Refused: objection})
		}
		return
	}
	if len(what.Names) > 0 {
		s.group.Abandon(what.Names, planned)
	}
	if what.LostEntries {
		s.group.AbandonLostEntries(planned)
	}
	s.group.EndWordIn(left)
}
