package socket

import (
	"crypto/tls"
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Poller tells which of its connections have input, when it is asked. Go's own poller wakes a thread for
// each arrival, which costs more than a small request does. A caller that looks every few milliseconds wakes once for all of them.
type Poller struct {
	fd     int
	events [512]unix.EpollEvent
}

// NewPoller fails outside Linux.
func NewPoller() (*Poller, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	return &Poller{fd: fd}, nil
}

// Close may be called once every connection has been returned.
func (p *Poller) Close() { unix.Close(p.fd) }

// Ready appends the IDs of connections that have input or have ended, and reports whether there may be more. It doesn't wait.
func (p *Poller) Ready(ids []int32) (_ []int32, more bool) {
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.fd), uintptr(unsafe.Pointer(&p.events)), uintptr(len(p.events)), 0, 0, 0)
	if errno != 0 {
		return ids, false
	}
	for _, e := range p.events[:n] {
		ids = append(ids, e.Fd)
	}
	return ids, int(n) == len(p.events)
}

// Loan is a connection that a Poller has taken from Go's. Until Return, neither its Read nor its Write waits.
// Read fails with os.ErrDeadlineExceeded in place of waiting, which does TLS no harm. Write keeps what it can't send.
// Only Close may be called at the same time as another method.
type Loan struct {
	conn    *conn
	poller  *Poller
	fd      int
	drained bool
	unsent  []byte
}

// Take returns nil unless c is from Wrap, or is TLS over such a connection, and there is a descriptor to spare.
func (p *Poller) Take(c net.Conn, id int32) *Loan {
	if secured, ok := c.(*tls.Conn); ok {
		c = secured.NetConn()
	}
	wrapped, ok := c.(*conn)
	if !ok {
		return nil
	}
	wrapped.handover.Lock()
	defer wrapped.handover.Unlock()
	l := &Loan{conn: wrapped, poller: p, fd: -1}
	wrapped.raw.Control(func(fd uintptr) { l.fd, _ = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	if l.fd < 0 {
		return nil
	}
	if unix.EpollCtl(p.fd, unix.EPOLL_CTL_ADD, l.fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: id}) != nil {
		unix.Close(l.fd)
		return nil
	}
	wrapped.TCPConn.Close() // which is the only way to have Go stop watching the socket
	wrapped.loan = l
	return l
}

// Expect lets Read ask the kernel again. It stops asking once it has emptied the socket, which saves a system call.
func (l *Loan) Expect() { l.drained = false }

// Blocked reports whether a Write is unfinished. Only Return and Flush can finish it.
func (l *Loan) Blocked() bool { return len(l.unsent) > 0 }

func (l *Loan) read(p []byte) (int, error) {
	if l.drained || len(p) == 0 {
		return 0, os.ErrDeadlineExceeded
	}
	n, errno := transfer(unix.SYS_RECVFROM, uintptr(l.fd), p)
	l.drained = n < len(p)
	switch {
	case errno == unix.EAGAIN:
		return 0, os.ErrDeadlineExceeded
	case errno != 0:
		return 0, os.NewSyscallError("read", errno)
	case n == 0:
		return 0, io.EOF
	}
	return n, nil
}

func (l *Loan) write(p []byte) (int, error) {
	sending := call{p: p}
	if !l.Blocked() && sending.send(uintptr(l.fd)) && sending.errno != 0 {
		return sending.n, os.NewSyscallError("write", sending.errno)
	}
	l.unsent = append(l.unsent, p[sending.n:]...)
	return len(p), nil
}

// Return gives the connection back to Go's poller, with no deadlines. After an error it is closed.
func (l *Loan) Return() error {
	c := l.conn
	c.handover.Lock()
	defer c.handover.Unlock()
	c.loan = nil
	unix.EpollCtl(l.poller.fd, unix.EPOLL_CTL_DEL, l.fd, nil)
	file := os.NewFile(uintptr(l.fd), "socket")
	defer file.Close()
	if c.closed {
		return net.ErrClosed
	}
	again, err := net.FileConn(file)
	if err != nil {
		return err
	}
	c.TCPConn = again.(*net.TCPConn)
	c.raw, err = c.SyscallConn()
	return err
}

// Flush finishes an unfinished Write, after Return.
func (l *Loan) Flush() error {
	if !l.Blocked() {
		return nil
	}
	_, err := l.conn.Write(l.unsent)
	return err
}

// metered is a conn as its Meter sees it, whether it is on loan or not.
type metered struct {
	syscall.RawConn // only for the methods that a Meter doesn't use
	conn            *conn
}

func (m metered) Control(use func(fd uintptr)) error {
	m.conn.handover.Lock()
	defer m.conn.handover.Unlock()
	if l := m.conn.loan; l != nil {
		use(uintptr(l.fd))
		return nil
	}
	return m.conn.raw.Control(use)
}
