package mesh

import (
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/twinsurge/twinsurge/internal/timing"
)

// GiveUpWhenStalled is a net.Dialer's Control. After a long cut, TCP would wait
// minutes between retransmissions; a new connection gets through at once.
func GiveUpWhenStalled(_, _ string, conn syscall.RawConn) error {
	return conn.Control(func(fd uintptr) {
		unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timing.Stuck.Milliseconds()))
	})
}
