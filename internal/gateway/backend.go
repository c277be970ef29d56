// Package gateway serves the public API. It checks each request, splits it by
// shard or range, and has each part answered here or by the node that can.
package gateway

import (
	"context"

	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/shard"
	"github.com/twinsurge/twinsurge/internal/state/replica"
	"github.com/twinsurge/twinsurge/internal/state/window"
)

// Log is this node's log replicas. Errors are refusals; Elsewhere means that
// this node doesn't lead the shard.
type Log interface {
	// Append hands spans to a shard without blocking, and later calls done
	// once, on another goroutine that done must not block. The spans are
	// valid, and belong to the log from then on.
	Append(s event.Shard, from admission.Client, spans []event.Span, done func(shard.Ack, error))
}

// State is this node's range replicas. Errors are refusals; Elsewhere means
// that this node doesn't serve the range, or doesn't hold its lease.
type State interface {
	// Read returns the cell's windows ending at end.
	Read(cell event.Cell, end event.Second, into *replica.Reading) error
	// Await returns once the range's least watermark has reached min, or ctx ends.
	Await(ctx context.Context, r event.Range, min event.Millis)
	// Multiplier returns the cell's multiplier, fenced by the lease. It
	// refuses with NotOwner if the other region prices the cell.
	Multiplier(cell event.Cell) (replica.Publication, error)
	// Repeat returns the multiplier that another node of this region publishes,
	// if that has vouched that it is still the latest.
	Repeat(cell event.Cell) (p replica.Publication, publisher string, ok bool)
	// Subscribe passes fn what this node publishes, fenced likewise, until
	// cancel is called. fn must not block or keep the slice.
	Subscribe(fn func([]replica.Publication)) (cancel func())
	// Scan returns the totals of up to limit cells of r greater than after.
	Scan(r event.Range, after event.Cell, limit int) ([]window.Row, replica.Watermarks, error)
}
