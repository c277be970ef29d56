// Package gateway serves the public API. It checks each request, splits it by
// shard or range, and has each part answered here or by the node that can.
// Requests come in through package transport, and reach other nodes through package forward.
package gateway

import (
	"context"

	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/gateway/watch"
	"github.com/twinsurge/twinsurge/internal/log/shard"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/pricing/board"
	"github.com/twinsurge/twinsurge/internal/pricing/history"
	"github.com/twinsurge/twinsurge/internal/state/replica"
)

// Log is this node's log replicas. Errors are refusals; Elsewhere means that
// this node doesn't lead the shard.
type Log interface {
	// Append hands spans to a shard without blocking, and later calls done
	// once, on another goroutine that done must not block. The spans are
	// valid, and belong to the log from then on.
	Append(s event.Shard, from admission.Client, spans []event.Span, done func(shard.Ack, error))
	// Batches asks a shard what it remembers of the page that holds (source, seq), and calls done as Append does.
	Batches(s event.Shard, source string, seq uint64, count int, pages []uint64, done func(shard.Batches, error))
	// History returns what this node's replica of a shard has committed.
	History(s event.Shard) watch.History
}

// State is this node's range replicas. Errors are refusals; Elsewhere means
// that this node doesn't serve the range.
type State interface {
	// Read returns the cell's windows ending at end.
	Read(cell event.Cell, end event.Second, into *replica.Reading) error
	// ReadAll is Read for several cells of one range. Past windows cost far less this way.
	ReadAll(r event.Range, cells []event.Cell, end event.Second) ([]replica.Reading, error)
	// List returns the wanted cells of a range that may have an event in the windows ending at end.
	List(r event.Range, end event.Second, wanted func(event.Cell) bool) (replica.Listing, error)
	// Runs reports whether this node counts a range's events. A passive standby doesn't.
	Runs(r event.Range) bool
	// Await returns once the range's least watermark has reached min, or ctx ends.
	Await(ctx context.Context, r event.Range, min event.Millis)
	// Scan returns the totals of up to limit cells of r greater than after.
	Scan(r event.Range, after event.Cell, limit int) (replica.Page, error)
}

// Prices is this node's publisher.
type Prices interface {
	// Multipliers answers once for each cell, in any order, perhaps under a lock. It refuses with Elsewhere
	// unless this node holds the range's lease, and with NotOwner if the other region prices the cell.
	Multipliers(cells []event.Cell, answer func(i int, _ board.Publication, _ error))
	// PriceHistory returns a range's, with the times up to which it has each region's publications. Any replica will do.
	PriceHistory(r event.Range) (history.View, replica.Watermarks, error)
}

// Terms gives what cells are priced by.
type Terms interface {
	// Latest returns the caps and the policy in force. If confirmed, they have every change that the region has acknowledged.
	Latest(ctx context.Context, confirmed bool) (*rule.Book, error)
	// Version returns a policy that the history names.
	Version(ctx context.Context, version uint64) (*rule.Book, error)
}
