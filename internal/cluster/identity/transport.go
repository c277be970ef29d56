package identity

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"slices"

	"github.com/twinsurge/twinsurge/internal/platform/protocol"
)

// headerTo names the node that a request is meant for.
const headerTo = "Twinsurge-To"

// WrongNodeError says that an address led to another node of the cluster than the one wanted.
// That happens when nodes take each other's IP addresses, and DNS has yet to follow.
type WrongNodeError struct{ Wanted, Found string }

func (e *WrongNodeError) Error() string {
	return fmt.Sprintf("the address of %.128s leads to %s", e.Wanted, e.Found)
}

// TransportTo returns a transport whose calls only the named node of this cluster takes, or any of
// its nodes if the name is empty. A connection that reaches anyone else is closed, so that the next
// call dials again. next must speak HTTP/1.1, where a connection carries one call at a time.
func (g *Guard) TransportTo(node string, next http.RoundTripper) http.RoundTripper {
	return &transport{guard: g, wanted: node, next: next}
}

// TransportExpecting returns a transport whose calls any node of this cluster takes. If some nodes
// are expected and another answers, the connection is closed once the answer has been read.
func (g *Guard) TransportExpecting(nodes []string, next http.RoundTripper) http.RoundTripper {
	return &transport{guard: g, expected: nodes, next: next}
}

type transport struct {
	guard    *Guard
	wanted   string
	expected []string
	next     http.RoundTripper
}

func (t *transport) RoundTrip(r *http.Request) (*http.Response, error) {
	var conn net.Conn
	hangUp := func() {
		if conn != nil {
			conn.Close()
		}
	}
	trace := &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) { conn = got.Conn }}
	r = r.Clone(httptrace.WithClientTrace(r.Context(), trace))
	t.guard.Show(r.Header)
	if t.wanted != "" {
		r.Header.Set(headerTo, t.wanted)
	}
	answer, err := t.next.RoundTrip(r)
	if err != nil {
		if _, otherVersion := errors.AsType[protocol.MismatchError](err); otherVersion {
			hangUp()
		}
		return nil, err
	}
	found := badgeIn(answer.Header).Node
	err = t.guard.Check(answer.Header)
	if err == nil && t.wanted != "" && found != t.wanted {
		err = &WrongNodeError{Wanted: t.wanted, Found: found}
	}
	if err != nil {
		hangUp()
		answer.Body.Close()
		return nil, err
	}
	if len(t.expected) > 0 && !slices.Contains(t.expected, found) {
		answer.Body = lastBody{answer.Body, hangUp}
	}
	return answer, nil
}

// lastBody is the last answer on its connection.
type lastBody struct {
	io.ReadCloser
	hangUp func()
}

func (b lastBody) Close() error {
	defer b.hangUp()
	return b.ReadCloser.Close()
}
