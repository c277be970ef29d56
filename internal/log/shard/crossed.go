package shard

import (
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/platform/wire"
)

// mustCross reports whether an entry has events or prices of this region, or changes caps or policy.
// After an override every range makes a claim, even if it has no price to give.
func (s *Shard) mustCross(e *shardpb.Entry) bool {
	prices := func(step *leasepb.Step) bool {
		return lease.IsReturned(step) || s.Quoteless == nil || !s.Quoteless(step)
	}
	return len(e.Accepted) > 0 || e.Register != nil || slices.ContainsFunc(e.Steps, prices)
}

// MustCross implements quorum.Machine.
func (s *Shard) MustCross(data []byte, afterMs int64) bool {
	e := new(shardpb.Entry)
	return wire.Unmarshal(data, e) != nil || e.Closed > afterMs && s.mustCross(e)
}

// Crossed implements quorum.Machine. The twin has merged whatever is trimmed.
func (s *Shard) Crossed(afterIndex uint64, afterMs int64) bool {
	at := max(s.ledger.twinSaw, event.Millis(max(afterMs, s.ledger.pairing.GetSalvagedThrough())), s.history.Extent().Trimmed, s.history.closedAt(afterIndex))
	if s.ledger.lastAmended > at {
		return false
	}
	for s.history.acceptedAfter(at) > 0 {
		next, _ := s.history.Next(at)
		if e, err := s.history.entry(next.Closed); err != nil || s.mustCross(e) {
			return false
		}
		at = next.Closed
	}
	return true
}
