//go:build !linux

package mesh

import "syscall"

// GiveUpWhenStalled is a net.Dialer's Control. It needs Linux; elsewhere the
// write deadline does the same, later.
func GiveUpWhenStalled(_, _ string, _ syscall.RawConn) error { return nil }
