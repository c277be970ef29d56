//go:build !linux

package socket

import (
	"errors"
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

// Poller needs Linux.
type Poller struct{}

// NewPoller fails.
func NewPoller() (*Poller, error) { return nil, errors.ErrUnsupported }

// Close does nothing.
func (*Poller) Close() {}

// Ready finds nothing.
func (*Poller) Ready(ids []int32) ([]int32, bool) { return ids, false }

// Take returns nil.
func (*Poller) Take(net.Conn, int32) *Loan { return nil }

// Loan needs Linux.
type Loan struct{}

// Expect does nothing.
func (*Loan) Expect() {}

// Blocked reports false.
func (*Loan) Blocked() bool { return false }

// Return does nothing.
func (*Loan) Return() error { return nil }

// Flush does nothing.
func (*Loan) Flush() error { return nil }
