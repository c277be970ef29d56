package socket

import (
	"bufio"
	"crypto/tls"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxQuietBytes is the most that one call copies unwatched. The collector can't stop it meanwhile.
const maxQuietBytes = 128 << 10

type conn struct {
	*net.TCPConn
	raw   syscall.RawConn
	meter *Meter

	in, out direction
	ahead   *bufio.Reader // guarded by in

	// handover orders Close and the Meter with a Loan's changes of TCPConn, raw and loan.
	handover sync.Mutex
	loan     *Loan
	closed   bool
}

// direction keeps the state of a read or a write, which a closure would allocate for each.
type direction struct {
	sync.Mutex
	call
	attempt func(fd uintptr) (done bool)
}

type call struct {
	p     []byte
	n     int
	errno syscall.Errno
}

// readAheadBytes is room for a few small frames. Without TLS, Go's HTTP/2 server reads each frame's head and body by themselves.
const readAheadBytes = 256

// unbuffered reads a conn's socket.
type unbuffered struct{ *conn }

// Wrap returns a connection that behaves like c, which may be nil or of any kind.
func Wrap(c net.Conn, meter *Meter) net.Conn {
	if tcp, ok := c.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			wrapped := &conn{TCPConn: tcp, raw: raw, meter: meter}
			meter.add(metered{conn: wrapped})
			wrapped.ahead = bufio.NewReaderSize(unbuffered{wrapped}, readAheadBytes)
			wrapped.in.attempt = wrapped.in.receive
			wrapped.out.attempt = wrapped.out.send
			return wrapped
		}
	}
	return c
}

// LimitUnsent makes writes to c wait while about that many bytes have yet to leave, if c is
// TCP, or TLS over it. Bytes on their way don't count, so a distant reader is no slower for it.
func LimitUnsent(c net.Conn, bytes int) {
	if secured, ok := c.(*tls.Conn); ok {
		c = secured.NetConn()
	}
	control(c, func(fd int) { unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bytes) })
}

func (c *conn) Close() error {
	c.meter.remove(metered{conn: c})
	c.handover.Lock()
	defer c.handover.Unlock()
	if c.closed = true; c.loan != nil { // its Poller notices, and Return then closes it
		return unix.Shutdown(c.loan.fd, unix.SHUT_RDWR)
	}
	return c.TCPConn.Close()
}

func (c *conn) Read(p []byte) (int, error) {
	c.in.Lock()
	defer c.in.Unlock()
	return c.ahead.Read(p)
}

// WriteTo hides that of net.TCPConn, which would skip what has been read ahead.
func (c *conn) WriteTo(w io.Writer) (int64, error) { return io.Copy(w, struct{ io.Reader }{c}) }

func (c unbuffered) Read(p []byte) (int, error) {
	if c.loan != nil {
		return c.loan.read(p)
	}
	if len(p) == 0 || len(p) > maxQuietBytes {
		return c.TCPConn.Read(p)
	}
	c.in.call = call{p: p}
	err := c.raw.Read(c.in.attempt)
	c.in.p = nil
	if err = c.failure("read", err, c.in.errno); err == nil && c.in.n == 0 {
		return 0, io.EOF
	}
	return c.in.n, err
}

func (c *conn) Write(p []byte) (int, error) {
	if c.loan != nil {
		return c.loan.write(p)
	}
	if len(p) > maxQuietBytes {
		return c.TCPConn.Write(p)
	}
	c.out.Lock()
	defer c.out.Unlock()
	c.out.call = call{p: p}
	err := c.raw.Write(c.out.attempt)
	c.out.p = nil
	return c.out.n, c.failure("write", err, c.out.errno)
}

func (c *call) receive(fd uintptr) (done bool) {
	c.n, c.errno = transfer(unix.SYS_RECVFROM, fd, c.p)
	return c.errno != unix.EAGAIN
}

func (c *call) send(fd uintptr) (done bool) {
	for c.errno = 0; c.n < len(c.p) && c.errno == 0; {
		var sent int
		sent, c.errno = transfer(unix.SYS_SENDTO, fd, c.p[c.n:])
		c.n += sent
	}
	return c.errno != unix.EAGAIN
}

func transfer(trap, fd uintptr, p []byte) (int, syscall.Errno) {
	for {
		n, _, errno := unix.RawSyscall6(trap, fd, uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0)
		if errno == 0 {
			return int(n), 0
		} else if errno != unix.EINTR {
			return 0, errno
		}
	}
}

// failure gives an error the shape that package net would, which net/http looks into.
func (c *conn) failure(op string, err error, errno syscall.Errno) error {
	if waiting, ok := err.(*net.OpError); ok {
		err = waiting.Err
	} else if err == nil && errno != 0 {
		err = os.NewSyscallError(op, errno)
	}
	if err == nil {
		return nil
	}
	return &net.OpError{Op: op, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: err}
}

// SetBacklog bounds the connections that wait to be accepted. The kernel ignores any more, and their clients try again.
func SetBacklog(l net.Listener, connections int) {
	control(l, func(fd int) { unix.Listen(fd, connections) })
}

// HungUp reports whether the other end of a TCP connection has closed it, even with bytes still unread.
func HungUp(c net.Conn) (closed bool) {
	control(c, func(fd int) {
		ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0)
		closed = ready > 0
	})
	return closed
}

// control calls use with a socket's descriptor, if it has one.
func control(socket any, use func(fd int)) {
	if s, ok := socket.(syscall.Conn); ok {
		if raw, err := s.SyscallConn(); err == nil {
			raw.Control(func(fd uintptr) { use(int(fd)) })
		}
	}
}
