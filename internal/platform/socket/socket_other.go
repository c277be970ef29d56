//go:build !linux

package socket

import (
	"net"
	"syscall"
)

// Wrap returns c.
func Wrap(c net.Conn, _ *Meter) net.Conn { return c }

// LimitUnsent does nothing.
func LimitUnsent(net.Conn, int) {}

func countSegments(syscall.RawConn) (segments, bool) { return segments{}, false }

// SetBacklog does nothing.
func SetBacklog(net.Listener, int) {}

// HungUp can't tell, and reports false.
func HungUp(net.Conn) bool { return false }

// Triage needs Linux.
type Triage struct{}

// NewTriage returns nil.
func NewTriage(net.Listener, func([]byte) bool) *Triage { return nil }

// Len returns zero.
func (*Triage) Len() int { return 0 }

// Gather does nothing.
func (*Triage) Gather(int) {}

// Take returns nil.
func (*Triage) Take(Lane, bool) net.Conn { return nil }

// Close does nothing.
func (*Triage) Close() {}
