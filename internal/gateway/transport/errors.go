package transport

import (
	"encoding/json"
	"errors"
	"net/http"
	"strconv"
	"time"

	"connectrpc.com/connect"

	"github.com/twinsurge/twinsurge/internal/refusal"
)

// ReasonHeader names a refusal's reason.
const ReasonHeader = "Twinsurge-Reason"

// ErrStopping ends the streams of a node that is stopping.
var ErrStopping = refusal.New(refusal.Unavailable, "this node is stopping: go to another")

// ErrLoading refuses a read of a range that no replica serves yet. Clients come straight back, so it is charged to them, as errStarting is.
var ErrLoading = refusal.New(refusal.Unavailable, "the replicas of the cell's range are still loading: try again in a second, or ask the other region")

// errStarting is the only Unavailable with a Retry-After, which so holds for every read at
// this node. Searching for answers, or even refusing each retry, would take most of the cores that loading needs.
var errStarting = &refusal.Error{Reason: refusal.Unavailable, Wait: 500 * time.Millisecond,
	Message: "this node is loading ranges that its region is waiting for, and serves none yet: ask another node or the other region, or try again in a second"}

// outcomes gives each reason its status over REST and its code over gRPC.
var outcomes = map[refusal.Reason]struct {
	status int
	code   connect.Code
}{
	refusal.Invalid:         {http.StatusBadRequest, connect.CodeInvalidArgument},
	refusal.TooOld:          {http.StatusBadRequest, connect.CodeInvalidArgument},
	refusal.TooNew:          {http.StatusBadRequest, connect.CodeInvalidArgument},
	refusal.Unauthenticated: {http.StatusUnauthorized, connect.CodeUnauthenticated},
	refusal.Forbidden:       {http.StatusForbidden, connect.CodePermissionDenied},
	refusal.IdentityReused:  {http.StatusConflict, connect.CodeAlreadyExists},
	refusal.Conflict:        {http.StatusConflict, connect.CodeAborted},
	refusal.TooLarge:        {http.StatusRequestEntityTooLarge, connect.CodeOutOfRange},
	refusal.Overloaded:      {http.StatusTooManyRequests, connect.CodeResourceExhausted},
	refusal.DiskFull:        {http.StatusTooManyRequests, connect.CodeResourceExhausted},
	refusal.Unavailable:     {http.StatusServiceUnavailable, connect.CodeUnavailable},
	refusal.Misdirected:     {http.StatusMisdirectedRequest, connect.CodeUnavailable},
	refusal.NotOwner:        {http.StatusServiceUnavailable, connect.CodeUnavailable},
}

// RefusalOf returns the refusal behind err, and nil for nil.
func RefusalOf(err error) *refusal.Error {
	if err == nil {
		return nil
	}
	if r, ok := errors.AsType[*refusal.Error](err); ok {
		return r
	}
	if e, ok := errors.AsType[*connect.Error](err); ok {
		switch e.Code() {
		case connect.CodeInvalidArgument, connect.CodeNotFound, connect.CodeFailedPrecondition:
			return refusal.New(refusal.Invalid, "%s", e.Message())
		}
	}
	return refusal.New(refusal.Unavailable, "%v", err)
}

// Public returns r as a client may see it.
func Public(r *refusal.Error) *refusal.Error {
	reason := r.Reason
	if _, known := outcomes[reason]; !known {
		reason = refusal.Unavailable
	}
	return &refusal.Error{Reason: reason, Message: refusal.Printable(r.Message), Wait: r.Wait}
}

func setRefusalHeaders(h http.Header, r *refusal.Error) {
	h.Set(ReasonHeader, string(r.Reason))
	if wait := retryAfter(r); wait > 0 {
		h.Set("Retry-After", strconv.Itoa(int(wait/time.Second)))
	}
	if r.Reason == refusal.Unauthenticated {
		h.Set("WWW-Authenticate", "Bearer")
	}
}

// retryAfter returns how long a client is told to stay away, in whole seconds.
func retryAfter(r *refusal.Error) time.Duration {
	switch {
	case r.Reason == refusal.Overloaded || r.Wait > 0:
		return r.Wait.Truncate(time.Second) + time.Second
	case r.Reason == refusal.DiskFull:
		return 5 * time.Second
	}
	return 0
}

// ConnectError returns a refusal as Connect and gRPC give it.
func ConnectError(r *refusal.Error) *connect.Error {
	r = Public(r)
	err := connect.NewError(outcomes[r.Reason].code, r)
	setRefusalHeaders(err.Meta(), r)
	return err
}

// WriteRefusal answers a REST request.
func WriteRefusal(w http.ResponseWriter, r *refusal.Error) {
	r = Public(r)
	writeError(w, outcomes[r.Reason].status, r)
}

func writeError(w http.ResponseWriter, status int, r *refusal.Error) {
	body := describeError(w.Header(), r)
	w.WriteHeader(status)
	w.Write(body)
}

// describeError sets a refusal's headers, and returns its body.
func describeError(h http.Header, r *refusal.Error) []byte {
	body, _ := json.Marshal(struct {
		Message string         `json:"message"`
		Reason  refusal.Reason `json:"reason"`
	}{r.Message, r.Reason})
	setRefusalHeaders(h, r)
	h.Set("Content-Type", "application/json")
	h.Set("Content-Length", strconv.Itoa(len(body)+1))
	return append(body, '\n')
}
