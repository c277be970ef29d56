package forward

import (
	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/shard"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/state/replica"
)

// Part is the spans of one request that belong to one shard.
type Part struct {
	Client  admission.Client
	Shard   event.Shard
	Spans   []event.Span
	Batches []int // for each span, the index of its batch; only at the node that took the request

	Numbering uint64 // the sum of each span's event.Numbering
	ForwardTo string // a leader which that node can't reach
}

// Receipt is a shard's answer to a part.
type Receipt struct {
	shard.Ack
	Refused *refusal.Error
}

// Query asks for a cell's windows.
type Query struct {
	Cell event.Cell
	End  event.Second
}

// Reading is a replica's answer to a query.
type Reading struct {
	replica.Reading
	Refused *refusal.Error
}

// Quote is a node's answer about a cell's multiplier.
type Quote struct {
	board.Publication
	Region  event.Region // the owner, as far as is known
	Node    string
	Refused *refusal.Error
}
