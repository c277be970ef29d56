package shard

import (
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/debt"
	"github.com/twinsurge/twinsurge/internal/log/ledger"
	"github.com/twinsurge/twinsurge/internal/log/recovery"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/log/wal"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/settings/catalog"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// takeBack has this node's files sent on an operator's order, and says how far that has come.
func (s *Shard) takeBack(from actor.Addr, order *shardpb.Order) {
	if s.view != nil && !s.awake && s.estate.courier == nil {
		s.estate.courier = debt.NewCourierAt(s.env, s.Cluster, s.FS, s.Dir)
		s.tendEstate(s.estate.courier)
	}
	apart := s.replica != nil && s.standsApart()
	if apart && s.addedAfterBackup() {
		s.group.Leave()
	}
	outcome := &shardpb.Outcome{Id: order.Id}
	if courier := s.anyCourier(); courier != nil {
		outcome.Done = courier.Obey(order.GetTakeBack()) && !apart
		logs := courier.Describe()
		if outcome.Untaken = uint32(len(logs)); courier == s.estate.courier {
			s.estate.logs.Store(&logs)
		}
	}
	s.env.Send(from, outcome)
}

// standsApart reports whether the replica's own log may have events that no running log has, and so may yet be set aside.
func (s *Shard) standsApart() bool {
	state := s.ledger.Recovery()
	counted := !s.added() || s.ledger.Pairing().GetCountedLife() == state.GetLife()
	serving := s.group.Leader() != "" && state.GetStage() == recovery.Admitted && counted
	return !serving && (!s.added() || s.wasCounted())
}

// takeHandover stores the events of a log that was set aside, like any resend. A leader that can't do so now says nothing, and is asked again.
func (l *leader) takeHandover(from actor.Addr, h *shardpb.Handover) {
	receipt := &shardpb.HandoverReceipt{Id: h.Id}
	if l.refusing() != nil || !l.Admitted() {
		return
	} else if h.Probe {
		l.env.Send(from, receipt)
		return
	}
	resend, usable := l.recovery.TakeHandover(from.Region, h, func(e *shardpb.Held) bool { return l.group.HasApplied(wal.ID{Term: e.Term, Index: e.Index}) })
	if !usable {
		l.send(l.recovery.AskNames()...)
		return
	}
	if receipt.Outdated = resend.Outdated; resend.Amends {
		l.registrar.MergeTail(&shardpb.Shipment{Register: catalog.Superseded(l.tip.Register(), h.Register, from.Region, event.Millis(h.Confirmed))}, false)
		l.shipper.ResendRegister()
	}
	if receipt.LeftOut = resend.LeftOut; len(resend.Spans) == 0 {
		l.sendAfter(l.tip.Closed(), from, receipt)
		return
	}
	l.perform(l.ingest.Admit(&Append{Spans: resend.Spans, Overdue: h.Order != nil, Done: func(ack Ack, err error) {
		if refusal.ReasonOf(err) == refusal.IdentityReused {
			for _, span := range resend.Spans {
				if !ledger.IsReservation(&span) {
					receipt.LeftOut += uint64(span.Count)
				}
			}
			receipt.LeftOut -= uint64(ack.Accepted + ack.Duplicates)
			l.recovery.GiveUp(h.Entries[0].Closed, h.Entries[len(h.Entries)-1].Closed)
		} else if err != nil {
			return
		}
		l.sendAfter(l.tip.Closed(), from, receipt)
	}}, l.delay()))
	l.commitSoon()
}

// sendAfter sends a receipt once this leader has committed an entry after a commit time.
func (l *leader) sendAfter(closed event.Millis, to actor.Addr, receipt *shardpb.HandoverReceipt) {
	switch {
	case !l.active():
	case l.ledger.Closed() > closed:
		l.env.Send(to, receipt)
	default:
		l.env.After(timing.Beat, func() { l.sendAfter(closed, to, receipt) })
	}
}

// keepForTwin follows the entry at an index, before which the log had that pairing. A log that
// starts over may have the last copy of events that the twin has lost, which is also why it hasn't been trimmed.
func (s *Shard) keepForTwin(before *shardpb.Pairing, index uint64) {
	if before.GetTwinForgot() == shardpb.Loss_LOSS_EVENTS && before.Incarnation != s.ledger.Pairing().GetIncarnation() {
		header, _ := s.log.Header(index - 1)
		s.log.SetAsideThrough(wal.ID{Term: header.Term, Index: index - 1})
	}
}
