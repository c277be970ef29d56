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

// givenUpThrough returns how much of this log was given up by a rival that replaced it at that time. The rival's gap begins at
// the twin's position, which may be past what a resumed log has acknowledged. So none of a resumed log counts as given up.
func (s *Shard) givenUpThrough(replacedMs int64) int64 {
	if s.ledger.Recovery().GetResumedMs() != 0 {
		return 0
	}
	return replacedMs
}

// MustCross implements quorum.Machine. A resume that is not applied yet counts too, since givenUpThrough can't see it.
func (s *Shard) MustCross(data []byte, afterMs int64) bool {
	e := new(shardpb.Entry)
	return wire.Unmarshal(data, e) != nil || e.Recovery.GetStage() == recovery.Resumed || e.Closed > s.givenUpThrough(afterMs) && s.mustCross(e)
}

// Crossed implements quorum.Machine. The twin has merged whatever is trimmed.
func (s *Shard) Crossed(afterIndex uint64, afterMs int64) bool {
	at := max(s.ledger.TwinSaw(), event.Millis(max(s.givenUpThrough(afterMs), s.ledger.Pairing().GetSalvagedThrough())), s.history.Extent().Trimmed, s.history.ClosedAt(afterIndex))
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
