// Package socket reads and writes TCP connections without waking Go's monitor thread.
//
// Go takes any system call to be one that may block, and so wakes that thread
// if the process was idle. On a node that is mostly idle this happens for nearly
// every message, and costs about as much as the message (journal/wake-ups.md).
// A call on a non-blocking socket never waits, so it needs no watching.
//
// It also turns an HTTP connection into a plain one, for the protocols that share a port with HTTP.
package socket

import (
	"net"
	"net/http"
)

// Serve runs a server on a Listener, with TLS if the server has a TLSConfig.
func Serve(server *http.Server, l net.Listener, meter *Meter) error {
	if l = (Listener{Listener: l, Meter: meter}); server.TLSConfig != nil {
		return server.ServeTLS(l, "", "")
	}
	return server.Serve(l)
}

// Listener applies Wrap to what it accepts.
type Listener struct {
	net.Listener
	Meter *Meter
}

// Accept implements net.Listener.
func (l Listener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	return Wrap(c, l.Meter), err
}

// Lane is what a Triage knows of a connection.
type Lane int

// The lanes.
const (
	Urgent Lane = iota
	Ordinary
	Silent // it has sent nothing yet
	lanes
)
