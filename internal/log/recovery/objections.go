package recovery

import (
	"errors"

	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/timing"
)

var errRangesMissing = errors.New("some range is not yet served from this log; if this lasts, start every node, and give each its disk from the same moment")

// Opens reports whether an order is one of those that open a dormant log.
func Opens(order *shardpb.Order) bool {
	switch order.What.(type) {
	case *shardpb.Order_TakeOver, *shardpb.Order_ResumePricing, *shardpb.Order_RebuildTwin:
		return true
	}
	return false
}

// MayOpen returns why the log's life doesn't allow an order that Opens, or nil.
func (s *Stage) MayOpen(order *shardpb.Order, in Inputs) error {
	var err error
	if _, rebuilds := order.What.(*shardpb.Order_RebuildTwin); rebuilds {
		err = s.life.MaySurvive(s.facts(in))
	} else if s.peer.mismatch == Disowned {
		err = ErrRefused
	} else {
		err = s.life.MayResume(s.facts(in))
	}
	// In a restore from mixed disks, some ranges can't follow. The restore must be done again, which would forget what the log acknowledged.
	if err == nil && s.Dormant() && !s.Readers.AllFollow(s.History, s.Uptime()) {
		return errRangesMissing
	}
	return err
}

// OpensNow reports whether the time has come for an order that a Dormant log allows.
func (s *Stage) OpensNow(order *shardpb.Order, in Inputs) bool {
	if order.GetRebuildTwin() {
		return !order.Tentative && s.life.SettlesIn(s.facts(in)) == 0
	}
	return !order.Tentative && s.life.ResumesNow(s.facts(in))
}

// PrepareResume has the next entry tell the voters that the log is about to be resumed.
func (s *Stage) PrepareResume(in Inputs) { s.life.PrepareResume(s.facts(in)) }

// Resume opens a dormant log by an operator's order, which may also say that the disks are the latest.
func (s *Stage) Resume(in Inputs, latestDisks bool) { s.life.Resume(s.facts(in), latestDisks) }

// Objection returns why the state of the twin doesn't allow an order, or "".
func (s *Stage) Objection(order *shardpb.Order, linked bool) string {
	silent := s.Uptime()-s.peer.heardAt > 3*timing.LinkSilence
	_, handsOver := order.What.(*shardpb.Order_HandOver)
	if (handsOver || order.GetRegister().GetDeclare().GetMove() != nil) && !linked && silent && s.peer.heardAt > 0 {
		return "the other region can't be reached, so nobody would price the zone; try again once the link is back"
	}
	switch order.What.(type) {
	case *shardpb.Order_Register:
		if s.peer.mismatch == Disowned {
			return "the other region knows a later life of this one; ask there, and see 'twinsurge status'"
		}
	case *shardpb.Order_RebuildTwin:
		theirs := s.peer.pairing
		if theirs == nil || silent {
			return "the other region can't be reached; start its nodes on empty disks first"
		}
		if theirs.Incarnation != s.Tip.Pairing().TwinIncarnation && theirs.Phase != shardpb.Phase_PHASE_PAIRING {
			return "the other region has data of its own; stop all its nodes, and start them on empty disks"
		}
	}
	return ""
}
