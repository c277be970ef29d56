package shard

import (
	"github.com/twinsurge/twinsurge/internal/cluster/arrivals"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/ledger"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
)

// countArrivals counts a committed entry's events by kind. In a replay it runs beside the actor.
func (s *Shard) countArrivals(e *shardpb.Entry, leads bool) {
	s.Arrivals.Advance(event.Millis(e.Closed), event.Millis(e.TwinClosed))
	if len(e.Accepted) > 0 {
		s.Arrivals.AddOwn(batchOf(e.Accepted, e.Closed), leads)
	}
	for _, m := range e.Merged {
		if len(m.Fresh) > 0 {
			s.Arrivals.AddTwin(batchOf(m.Fresh, m.Closed))
		}
	}
}

func batchOf(spans []byte, commit int64) *arrivals.Batch {
	b := &arrivals.Batch{Commit: event.Millis(commit)}
	_ = ledger.EachSpan(spans, func(span *event.Span) error { // the ledger reports spans that it can't read
		if !ledger.IsReservation(span) {
			b.Add(span)
		}
		return nil
	})
	return b
}
