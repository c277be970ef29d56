package shard

import (
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/recovery"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/platform/wire"
)

// mustCross reports whether an entry has events or prices of this region, or changes caps or policy.
// After an unclean election every range makes a claim, even if it has no price to give.
func (s *Shard) mustCross(e *shardpb.Entry) bool {
	prices := func(step *leasepb.Step) bool {
		return lease.IsReturned(step) || s.Quoteless == nil || !s.Quoteless(step)
	}
	return len(e.Accepted) > 0 || e.Register != nil || slices.ContainsFunc(e.Steps, prices)
}

// Crossed implements quorum.Machine. The twin has merged whatever is trimmed.
//
// An entry which says that the twin has the tail is true even if it is never committed. The leader gives way
// to another history as soon as it has applied that entry, so its followers never hear of the commit.
func (s *Shard) Crossed(afterIndex uint64, afterMs int64, unapplied [][]byte) bool {
	// The rival's gap begins at the twin's position, which may be past what a resumed log has acknowledged. So none of that counts as given up.
	resumed := s.ledger.Recovery().GetResumedMs() != 0
	settled := s.ledger.Pairing().GetSalvagedThrough()
	if !resumed {
		settled = max(settled, afterMs)
	}
	for _, data := range slices.Backward(unapplied) {
		e := new(shardpb.Entry)
		if wire.Unmarshal(data, e) != nil || e.Recovery.GetStage() == recovery.Resumed || !resumed && e.Recovery.GetResumedMs() != 0 {
			return false
		}
		settled = max(settled, e.Pairing.GetSalvagedThrough())
		if e.Closed > settled && s.mustCross(e) {
			return false
		}
	}
	// A resumed log may have gone on without this replica, and the others then need its vote to ship their tail.
	if resumed && settled == 0 {
		return false
	}
	at := max(s.ledger.TwinSaw(), event.Millis(settled), s.history.Extent().Trimmed, s.history.ClosedAt(afterIndex))
	if s.ledger.LastAmended() > at {
		return false
	}
	for s.history.AcceptedAfter(at) > 0 {
		next, _ := s.history.Next(at)
		if e, err := s.history.Entry(next.Closed); err != nil || s.mustCross(e) {
			return false
		}
		at = next.Closed
	}
	return true
}
