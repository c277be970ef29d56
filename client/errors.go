package client

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/twinsurge/twinsurge/internal/refusal"
)

// Reason says why a request failed.
type Reason = refusal.Reason

// The reasons.
const (
	Invalid         = refusal.Invalid
	TooOld          = refusal.TooOld
	TooNew          = refusal.TooNew
	Unauthenticated = refusal.Unauthenticated
	Forbidden       = refusal.Forbidden
	IdentityReused  = refusal.IdentityReused
	Conflict        = refusal.Conflict
	TooLarge        = refusal.TooLarge
	Overloaded      = refusal.Overloaded
	DiskFull        = refusal.DiskFull
	Unavailable     = refusal.Unavailable
	NotOwner        = refusal.NotOwner
	// Misdirected comes only from Dial: the URLs are of two clusters, or none is of the one that was stated.
	Misdirected = refusal.Misdirected
	// Rejected means that no node answered, and one of the URLs gave a redirect or a 4xx status that no node gives.
	Rejected Reason = "rejected"
)

// ErrClosed means that the Client or Producer was closed. A write that ends
// with it may or may not have been stored.
var ErrClosed = errors.New("twinsurge: client is closed")

// Error is a request that failed. When a call gives up because its context
// ended, its error wraps both the context's error and the last Error.
type Error struct {
	Reason  Reason
	Message string
	// Node is the URL that was asked, if any was.
	Node string
	// RetryAfter is how long the node asked to be left alone.
	RetryAfter time.Duration
	// BadEvent is the event for which a batch was refused, if it was for one.
	BadEvent *BadEvent
	// MaybeStored says of a write that was refused for good that an attempt at it may have stored events all the same.
	MaybeStored bool

	silent bool // the node itself gave no answer
}

// BadEvent says which event of a batch is Invalid, TooOld or TooNew. There may be others.
type BadEvent struct {
	Index int    // in the Batch's Events, in those given to one Produce, or for Flush in all that the Producer took
	Field string // as the API names it, such as "time_ms"
	Event Event
	// MaybeStored says that an earlier attempt at it got no clear answer, so it may count after all.
	// Producing it again, with another time for example, may then count it twice.
	MaybeStored bool
}

// blaming returns the error for an event, given a message that starts with its field.
func (e Error) blaming(bad BadEvent, message string) *Error {
	e.MaybeStored = bad.MaybeStored
	bad.Field, _, _ = strings.Cut(message, ":")
	e.Message, e.BadEvent = fmt.Sprintf("events[%d].%s", bad.Index, message), &bad
	return &e
}

// moved returns a bad event's error for a list in which the event is so much further on.
func (e *Error) moved(by int) *Error {
	_, problem, _ := strings.Cut(e.Message, ".")
	bad := *e.BadEvent
	bad.Index += by
	return e.blaming(bad, problem)
}

func (e *Error) Error() string { return fmt.Sprintf("twinsurge: %s: %s", e.Reason, e.Message) }

// Retriable reports whether the same request may succeed later. The Client has
// already retried such a request until its context ended, except for NotOwner,
// which lasts as long as a cut and so is returned at once.
func (e *Error) Retriable() bool {
	return e.Reason == Overloaded || e.Reason == DiskFull || e.Reason == Unavailable || e.Reason == NotOwner
}

// storedNothing reports whether a write was refused before any of it went to a log.
func (e *Error) storedNothing() bool { return !e.Retriable() && e.Reason != IdentityReused }

// Refused says that some events were refused, and that all the others are stored.
//
// This sending has not stored a refused event, unless its BadEvent says MaybeStored. An
// earlier one under the same identity may have, such as that of a program before its restart.
type Refused struct {
	// Events has an Error with a BadEvent for each, by Index.
	Events []*Error
	// Unlisted counts further ones. Only Flush leaves any out, beyond the first 65,536.
	Unlisted int
}

func (r *Refused) Error() string {
	return fmt.Sprintf("%v (refused events: %d; the others are stored)", r.Events[0], len(r.Events)+r.Unlisted)
}

// Unwrap returns the first event's Error.
func (r *Refused) Unwrap() error { return r.Events[0] }

func inOrder(refused []*Error) []*Error {
	return slices.SortedFunc(slices.Values(refused), func(a, b *Error) int { return a.BadEvent.Index - b.BadEvent.Index })
}

// ReasonOf returns the reason behind err, or "" if it has none.
func ReasonOf(err error) Reason {
	if e, ok := errors.AsType[*Error](err); ok {
		return e.Reason
	}
	return ""
}

const longestRetryAfter = time.Minute

func retryAfter(h http.Header) time.Duration {
	if seconds, err := strconv.ParseFloat(h.Get("Retry-After"), 64); err == nil && seconds > 0 {
		return time.Duration(min(seconds, longestRetryAfter.Seconds()) * float64(time.Second))
	}
	return 0
}

// reasonsByCode covers the streams that end with no reason.
var reasonsByCode = map[connect.Code]Reason{
	connect.CodeInvalidArgument:   Invalid,
	connect.CodeUnauthenticated:   Unauthenticated,
	connect.CodePermissionDenied:  Forbidden,
	connect.CodeResourceExhausted: Overloaded,
}

// errorFrom classifies what a call to n returned.
func errorFrom(n *node, err error) *Error {
	if e, ok := errors.AsType[*Error](err); ok {
		return e
	}
	e := &Error{Reason: Unavailable, Message: err.Error(), Node: n.url, silent: true}
	answer, ok := errors.AsType[*connect.Error](err)
	if !ok || n.proxied && answer.Code() == connect.CodeUnimplemented { // a path that leads nowhere says nothing of the request
		return e
	}
	e.RetryAfter = retryAfter(answer.Meta())
	if reason := answer.Meta().Get("Twinsurge-Reason"); Reason(reason) == Misdirected { // the node that was meant is silent
		return e
	} else if reason != "" {
		e.Reason, e.Message, e.silent = Reason(reason), answer.Message(), false
	} else if reason, ok := reasonsByCode[answer.Code()]; ok {
		e.Reason, e.silent = reason, false
	}
	return e
}
