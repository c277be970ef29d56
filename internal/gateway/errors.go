package gateway

import (
	"encoding/json"
	"errors"
	"net/http"
	"strconv"
	"time"

	"connectrpc.com/connect"

	"github.com/twinsurge/twinsurge/internal/refusal"
)

const reasonHeader = "Twinsurge-Reason"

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
	refusal.NotOwner:        {http.StatusServiceUnavailable, connect.CodeUnavailable},
}

// refusalOf returns the refusal behind err, and nil for nil.
func refusalOf(err error) *refusal.Error {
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

// public returns r as a client may see it.
func public(r *refusal.Error) *refusal.Error {
	reason := r.Reason
	if _, known := outcomes[reason]; !known {
		reason = refusal.Unavailable
	}
	return &refusal.Error{Reason: reason, Message: refusal.Printable(r.Message), Wait: r.Wait}
}

func setRefusalHeaders(h http.Header, r *refusal.Error) {
	h.Set(reasonHeader, string(r.Reason))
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

func connectError(r *refusal.Error) *connect.Error {
	r = public(r)
	err := connect.NewError(outcomes[r.Reason].code, r)
	setRefusalHeaders(err.Meta(), r)
	return err
}

// writeRefusal answers a REST request.
func writeRefusal(w http.ResponseWriter, r *refusal.Error) {
	r = public(r)
	writeError(w, outcomes[r.Reason].status, r)
}

func writeError(w http.ResponseWriter, status int, r *refusal.Error) {
	setRefusalHeaders(w.Header(), r)
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	json.NewEncoder(w).Encode(map[string]string{"reason": string(r.Reason), "message": r.Message})
}
