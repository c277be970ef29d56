package socket

import (
	"syscall"

	"golang.org/x/sys/unix"
)

func countSegments(c syscall.RawConn) (s segments, ok bool) {
	c.Control(func(fd uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			s, ok = segments{info.Segs_out, info.Segs_in}, true
		}
	})
	return s, ok
}

func (m *Meter) add(c syscall.RawConn) {
	if m == nil {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.open == nil {
		m.open = map[syscall.RawConn]segments{}
	}
	m.open[c] = segments{}
}

func (m *Meter) remove(c syscall.RawConn) {
	if m == nil {
		return
	}
	m.update(c)
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.open, c)
}
