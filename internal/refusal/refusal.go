// Package refusal names the reasons for which a request is turned down. Any
// stage may refuse; the gateway maps the reason to a status code.
package refusal

import (
	"errors"
	"fmt"
	"strings"
	"time"
)

// Reason is the value of the Twinsurge-Reason header.
type Reason string

// The reasons that clients can see.
const (
	Invalid         Reason = "invalid"
	TooOld          Reason = "too_old"
	TooNew          Reason = "too_new"
	Unauthenticated Reason = "unauthenticated"
	Forbidden       Reason = "forbidden"
	IdentityReused  Reason = "identity_reused"
	Conflict        Reason = "conflict"
	TooLarge        Reason = "too_large"
	Overloaded      Reason = "overloaded"
	DiskFull        Reason = "disk_full"
	Unavailable     Reason = "unavailable"
	NotOwner        Reason = "not_owner"
	Misdirected     Reason = "misdirected"
)

// Elsewhere means that this node did nothing, and another node of the region
// may be able to: it isn't the shard's leader, or doesn't hold the range or
// its lease. The gateway acts on it; a client never sees it.
const Elsewhere Reason = "elsewhere"

// Passive is Elsewhere from a passive standby. If its publisher doesn't answer either, the gateway asks the other region for the windows.
const Passive Reason = "passive"

// Waking is Elsewhere from a passive standby that is taking its range over. The gateway asks the other region for the windows meanwhile.
const Waking Reason = "waking"

// Unsound means that entries which a log has lost could make this node's answer a wrong one.
// The gateway asks the other region if that can answer; a client sees Unavailable.
const Unsound Reason = "unsound"

// CellsFollow precedes the list of cells that ends the refusal of events for new ones. The Go client reads it.
const CellsFollow = "; cells refused: "

// Error is a refusal. Its message says what is wrong and what to do.
type Error struct {
	Reason   Reason
	Message  string
	TryNode  string        // with Elsewhere: the node to ask instead, if known
	NoRoom   bool          // with Elsewhere: this log replica has stopped because its disk is full
	Dormant  bool          // with Unavailable: the log's leader says so for the whole region, so no other node need be asked
	Wait     time.Duration // with Overloaded or Unavailable: how long to stay away, if more than a moment
	Resource string        // with Overloaded: what ran out, in a word or two that can label a metric
	Cause    error         // what the refusal was made from, if that matters to a caller. It stays on this node
}

// New formats a refusal.
func New(reason Reason, format string, args ...any) *Error {
	return &Error{Reason: reason, Message: fmt.Sprintf(format, args...)}
}

// Exhausted formats the refusal of a client that has used up its share of a resource.
func Exhausted(resource, format string, args ...any) *Error {
	return &Error{Reason: Overloaded, Message: fmt.Sprintf(format, args...), Resource: resource}
}

func (e *Error) Error() string { return e.Message }

// Unwrap returns the Cause.
func (e *Error) Unwrap() error { return e.Cause }

// ReasonOf returns the reason behind err: Unavailable if it isn't a refusal,
// and "" if it is nil.
func ReasonOf(err error) Reason {
	if err == nil {
		return ""
	}
	if e, ok := errors.AsType[*Error](err); ok {
		return e.Reason
	}
	return Unavailable
}

// Printable makes a message that quotes bad input fit for a protobuf string.
func Printable(message string) string {
	const longest = 2000
	return strings.ToValidUTF8(message[:min(len(message), longest)], "?")
}
