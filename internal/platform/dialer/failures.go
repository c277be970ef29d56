package dialer

import (
	"context"
	"errors"
	"maps"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"time"

	"github.com/twinsurge/twinsurge/internal/timing"
)

const (
	// showFor is how long a failure counts after the last attempt. It outlasts a dial that times out.
	showFor = timing.Stuck + timing.Fresh
	// logAfter keeps a peer's restart out of the log.
	logAfter = timing.Failover
)

// failure is a run of failed attempts to open a connection to one address.
type failure struct {
	first, last time.Time
	logged      time.Time
	err         error
}

// Note records how an attempt to open a connection ended, with its TLS handshake and first answer.
// Transport calls it, so only a caller that uses Dial by itself needs to.
func (d *Dialer) Note(addr string, err error) {
	switch changed := d.record(addr, err); {
	case changed && err != nil:
		d.cfg.Logger.Warn("cannot connect to a peer", "address", addr, "error", err.Error())
	case changed:
		d.cfg.Logger.Info("connected to a peer again", "address", addr)
	}
}

// record reports whether the outcome is worth a line in the log.
func (d *Dialer) record(addr string, err error) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	f, now := d.failures[addr], time.Now()
	if err == nil {
		delete(d.failures, addr)
		return f != nil && !f.logged.IsZero()
	}
	if f == nil || now.Sub(f.last) > showFor {
		maps.DeleteFunc(d.failures, func(_ string, old *failure) bool { return now.Sub(old.last) > showFor })
		f = &failure{first: now}
		d.failures[addr] = f
	}
	f.last, f.err = now, err
	if now.Sub(f.first) < logAfter || now.Sub(f.logged) < timing.Lately {
		return false
	}
	f.logged = now
	return true
}

// LastErrors says why new connections to an address have been failing for a second or more, and why
// its name can't be looked up. Either may be nil.
func (d *Dialer) LastErrors(addr string) (dial, lookup error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if f := d.failures[addr]; f != nil && time.Since(f.last) <= showFor && f.last.Sub(f.first) >= timing.Silence {
		dial = f.err
	}
	if host, _, _ := net.SplitHostPort(addr); d.names[host] != nil {
		lookup = d.names[host].lookupError(host)
	}
	return dial, lookup
}

// NewConnectionError is the failure of a request that was not made on an established connection.
// So it says nothing about the other connections to that peer.
type NewConnectionError struct{ Err error }

func (e *NewConnectionError) Error() string { return e.Err.Error() }
func (e *NewConnectionError) Unwrap() error { return e.Err }

// Transport returns a transport that passes the outcome of each new connection's first request to
// Note, and wraps its error in a NewConnectionError. next must get its connections from Dial.
func (d *Dialer) Transport(next http.RoundTripper) http.RoundTripper { return transport{d, next} }

type transport struct {
	dialer *Dialer
	next   http.RoundTripper
}

func (t transport) RoundTrip(r *http.Request) (*http.Response, error) {
	var reused atomic.Bool
	trace := &httptrace.ClientTrace{
		GetConn: func(string) { reused.Store(false) }, // net/http may retry on another connection
		GotConn: func(got httptrace.GotConnInfo) { reused.Store(got.Reused) },
	}
	answer, err := t.next.RoundTrip(r.WithContext(httptrace.WithClientTrace(r.Context(), trace)))
	if reused.Load() || errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) {
		return answer, err // a request that is given up leaves its dial running, which notes its own end
	}
	if t.dialer.Note(r.URL.Host, err); err != nil {
		return nil, &NewConnectionError{err}
	}
	return answer, nil
}

// FoundNobody reports whether a dial's error is what a stopped node would cause: its address refused
// the connection, or was silent. A failed lookup or handshake is no sign that the node has stopped.
func FoundNobody(err error) bool {
	op, ok := errors.AsType[*net.OpError](err)
	return ok && op.Op == "dial"
}
