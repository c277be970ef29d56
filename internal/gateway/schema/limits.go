package schema

import "github.com/twinsurge/twinsurge/internal/refusal"

// The limits of one request.
const (
	MaxEvents    = 50_000
	MaxCells     = 1000
	MaxSendBytes = 16 << 20
	MaxReadBytes = 1 << 20 // of any other request; far more than MaxCells need
)

// ErrTooManyEvents refuses a request that is over MaxEvents.
var ErrTooManyEvents = refusal.New(refusal.TooLarge, "a request may hold at most %d events: split it", MaxEvents)
