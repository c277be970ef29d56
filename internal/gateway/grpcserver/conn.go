package grpcserver

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
)

// conn is an HTTP/2 connection as either server sees it.
type conn struct {
	net.Conn
	in     io.Reader
	ctx    context.Context      // from the outer server
	tls    *tls.ConnectionState // nil without TLS
	once   sync.Once
	closed chan struct{}
}

func newConn(ctx context.Context, socket net.Conn) *conn {
	c := &conn{Conn: socket, ctx: ctx, closed: make(chan struct{})}
	if secured, ok := socket.(*tls.Conn); ok {
		c.tls = new(secured.ConnectionState())
	}
	return c
}

func (c *conn) Read(p []byte) (int, error) { return c.in.Read(p) }

func (c *conn) Close() error {
	defer c.once.Do(func() { close(c.closed) })
	return c.Conn.Close()
}

// turnAway tells the client that none of its calls has been taken up, so that it can safely make them elsewhere.
func (c *conn) turnAway() {
	c.SetWriteDeadline(time.Now().Add(lingerTime))
	http2.NewFramer(c.Conn, nil).WriteGoAway(0, http2.ErrCodeNo, nil)
}

// pongDelay is how long the answer to a ping is held back. A gRPC client measures the link with a ping whenever data
// comes and no ping is unanswered, so with prompt answers nearly every message would cost a further read and write.
const pongDelay = 250 * time.Millisecond

const pongBytes = len(frameHead{}) + 8

// grpcConn is a connection that grpc-go serves.
type grpcConn struct {
	*conn
	remoteAddr string
	calls      atomic.Int32 // whose handlers are running
	unsent     unsentBytes

	writeTimeout time.Duration

	mu       sync.Mutex // for writing
	position framePosition
	writeBy  time.Time
	pong     []byte // held back
	pongDue  bool
}

func newGRPCConn(c *conn, writeTimeout time.Duration) *grpcConn {
	return &grpcConn{conn: c, remoteAddr: c.RemoteAddr().String(), writeTimeout: writeTimeout}
}

// localAddr leads from a call to its connection, since grpc-go gives a call nothing else of that.
type localAddr struct {
	net.Addr
	conn *grpcConn
}

func (c *grpcConn) LocalAddr() net.Addr { return localAddr{c.conn.LocalAddr(), c} }

// SetDeadline ignores grpc-go's limit on the handshake, which sort has already read. Lifting that limit would lift the one on writes.
func (*grpcConn) SetDeadline(time.Time) error { return nil }

// Write holds back the answer to a ping if that is written by itself, and no other is waiting.
func (c *grpcConn) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(p) == pongBytes && len(c.pong) == 0 && c.position.betweenFrames() && (*frameHead)(p).is(http2.FramePing, http2.FlagPingAck) {
		c.pong = append(c.pong, p...)
		time.AfterFunc(pongDelay, c.releasePong)
		return len(p), nil
	}
	c.position.advance(p)
	defer c.writePongIfDue()
	return c.write(p)
}

func (c *grpcConn) releasePong() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.pongDue = true
	c.writePongIfDue()
}

func (c *grpcConn) writePongIfDue() {
	if c.pongDue && c.position.betweenFrames() {
		c.write(c.pong)
		c.pong, c.pongDue = c.pong[:0], false
	}
}

// write closes the connection at a failure, which grpc-go would leave to its next read.
func (c *grpcConn) write(p []byte) (int, error) {
	if by := time.Now().Add(c.writeTimeout); c.writeTimeout > 0 && by.Sub(c.writeBy) > c.writeTimeout/100 { // setting it is not free
		c.writeBy = by
		c.SetWriteDeadline(by)
	}
	n, err := c.Conn.Write(p)
	if err != nil {
		c.Close()
	}
	return n, err
}

// closeOnceUnused is for a server that is stopping. grpc-go would wait for five seconds on a client that says nothing.
func (c *grpcConn) closeOnceUnused() {
	for wasUnused := false; ; {
		unused := c.calls.Load() == 0
		if unused && wasUnused {
			c.Close()
			return
		}
		wasUnused = unused
		select {
		case <-time.After(lingerTime):
		case <-c.closed:
			return
		}
	}
}
