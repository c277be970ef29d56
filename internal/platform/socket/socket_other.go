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
