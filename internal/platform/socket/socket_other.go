//go:build !linux

package socket

import "net"

// LimitUnsent does nothing.
func LimitUnsent(net.Conn, int) {}
