package ledger

import (
	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/platform/impossible"
	"github.com/twinsurge/twinsurge/internal/policy/register"
)

// MaxShipmentBytes is the size at which a shipment is full.
const MaxShipmentBytes = 256 << 10

const maxShipmentLines = 4096

// Fill adds to a shipment the entries after from, as far as they can be read.
func (h *History) Fill(s *shardpb.Shipment, from event.Millis) {
	for bytes, lines := 0, 0; bytes < MaxShipmentBytes && lines < maxShipmentLines; lines++ {
		next, ok := h.Next(from)
		if !ok {
			return
		}
		e, err := h.Entry(next.Closed)
		if err != nil {
			return
		}
		from = next.Closed
		s.Through = int64(next.Closed)
		s.Saw = int64(next.TwinClosed)
		AddShipped(s, e, h.region)
		bytes += WeighAll(e.Accepted) + WeighSteps(e.Steps) + proto.Size(e.Register)
	}
}

// AddShipped adds what the twin needs of an entry, if anything.
func AddShipped(s *shardpb.Shipment, e *shardpb.Entry, region event.Region) {
	s.Register = register.Append(s.Register, register.ForTwinOf(region, e.Register))
	if len(e.Accepted)+len(e.Steps) > 0 {
		s.Entries = append(s.Entries, &shardpb.Shipped{Closed: s.Through, Saw: s.Saw, Spans: e.Accepted, Steps: stepsToShip(e)})
	}
}

// stepsToShip returns an entry's own steps as the twin needs them.
func stepsToShip(e *shardpb.Entry) []*leasepb.Step {
	steps := make([]*leasepb.Step, len(e.Steps))
	for i, s := range e.Steps {
		steps[i] = lease.WithoutNotices(s)
		if len(s.Summary) > 0 {
			steps[i].Summary = s.Summary
		}
	}
	return steps
}

// WellFormed reports whether a shipment's entries can be merged. The twin would send a bad one for ever, so status names it.
func WellFormed(s *shardpb.Shipment) bool {
	check := func(s *event.Span) error { return event.CheckBlock(s.Block) }
	for _, e := range s.Entries {
		if e.Salvaged {
			return false
		} else if err := EachSpan(e.Spans, check); err != nil {
			impossible.Report("an entry from the other region", err)
			return false
		}
	}
	return true
}
