package fastpath

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/twinsurge/twinsurge/internal/admission"
)

// watchAfter is how long a request runs before anything looks whether its client
// is still there. Most end sooner, and so never pay for a second goroutine.
const watchAfter = 200 * time.Millisecond

// rewound is a connection with bytes that were read from it put back.
type rewound struct {
	net.Conn
	unread []byte
}

func unwrap(c net.Conn) net.Conn {
	if r, ok := c.(*rewound); ok {
		return r.Conn
	}
	return c
}

func (r *rewound) Read(p []byte) (int, error) {
	if len(r.unread) == 0 {
		return r.Conn.Read(p)
	}
	n := copy(p, r.unread)
	r.unread = r.unread[n:]
	return n, nil
}

// CloseWrite lets net/http end an answer before it closes a connection that still has input.
func (r *rewound) CloseWrite() error {
	if half, ok := r.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return nil
}

// putBack takes what a reader of the connection has buffered.
func (r *rewound) putBack(in *bufio.Reader) {
	buffered, _ := in.Peek(in.Buffered())
	r.unread = slices.Concat(buffered, r.unread)
	in.Reset(r)
}

// conn is a connection on the fast path.
type conn struct {
	server     *Server
	socket     *rewound
	in         *bufio.Reader
	heads      heads
	response   response
	bodyLeft   int64
	remoteAddr string

	readBy, writeBy deadline
	repeats         int // requests in a row that the loop could have taken

	idle     atomic.Bool // between requests
	watch    *time.Timer // its function alone uses in, from when it fires until it signals watched
	watching bool        // watch was set for the last request
	watched  chan struct{}
}

// deadline is one of a socket's, as last set.
type deadline struct{ at time.Time }

// renew leaves a deadline that is within a hundredth of its timeout. Setting one costs a twentieth of a refusal.
func (d *deadline) renew(now time.Time, timeout time.Duration, set func(time.Time) error) {
	if at := now.Add(timeout); at.Sub(d.at).Abs() > timeout/100 {
		d.at = at
		set(at)
	}
}

func newConn(s *Server, socket net.Conn, buffers *bufio.ReadWriter) *conn {
	r, ok := socket.(*rewound)
	if !ok {
		r = &rewound{Conn: socket}
	}
	r.putBack(buffers.Reader)
	return &conn{server: s, socket: r, in: buffers.Reader, response: response{out: buffers.Writer, header: http.Header{}}, watched: make(chan struct{}, 1)}
}

// serve answers a request whose head has been read, and then the next ones.
// It reports whether it has stopped before one that is for net/http.
func (c *conn) serve(r *http.Request, handler http.Handler) (unusual bool) {
	ctx, hungUp := context.WithCancel(r.Context())
	defer hungUp()
	c.remoteAddr = r.RemoteAddr
	c.watch = time.AfterFunc(time.Hour, func() {
		if _, err := c.in.Peek(1); err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			hungUp()
		}
		c.watched <- struct{}{}
	})
	c.watch.Stop()
	defer context.AfterFunc(c.server.closing, func() { admission.HangUp(c.socket.Conn) })()
	defer context.AfterFunc(c.server.draining, func() {
		if c.idle.Swap(false) {
			c.socket.Close()
		}
	})()
	for handler != nil {
		if r = r.WithContext(ctx); !c.answer(r, handler) || !c.lendIfBusy(r) || !c.awaitRequest() {
			return false
		}
		r, handler = c.readHead()
	}
	c.socket.putBack(c.in)
	c.socket.SetDeadline(time.Time{})
	return true
}

// answer reports whether the connection can take another request.
func (c *conn) answer(r *http.Request, handler http.Handler) bool {
	now := time.Now()
	c.writeBy.renew(now, c.server.WriteTimeout, c.socket.SetWriteDeadline)
	if r.ContentLength > int64(c.in.Buffered()) {
		c.readBy.renew(now, c.server.ReadTimeout, c.socket.SetReadDeadline)
	}
	c.bodyLeft = r.ContentLength
	c.watchAfterBody()
	r.Body = (*body)(c)
	r.RemoteAddr = c.remoteAddr
	c.response.reset(now)
	handler.ServeHTTP(&c.response, r)
	if c.bodyLeft > 0 {
		io.Copy(io.Discard, (*body)(c))
	}
	return c.response.finish() && c.bodyLeft == 0
}

// lendIfBusy lets the loop serve the requests that follow one which has been answered. It reports whether the connection can take another.
func (c *conn) lendIfBusy(answered *http.Request) bool {
	l := c.server.loop
	if c.response.status != http.StatusOK {
		c.repeats = 0
	}
	if l == nil || c.repeats < lendAfter || !l.batcher.Crowded() || len(c.socket.unread) > 0 {
		return true
	}
	caller := l.batcher.Caller(answered)
	if caller == nil || !c.watch.Stop() {
		return true
	}
	c.watching, c.repeats = false, 0
	return l.lend(c, caller)
}

func (c *conn) watchAfterBody() {
	if c.watching = c.bodyLeft == 0; c.watching {
		c.watch.Reset(watchAfter)
	}
}

// awaitRequest reports whether another request has begun to come.
func (c *conn) awaitRequest() bool {
	c.readBy.renew(time.Now(), c.server.IdleTimeout, c.socket.SetReadDeadline)
	if c.idle.Store(true); c.server.draining.Err() != nil {
		return false
	}
	if c.watching && !c.watch.Stop() {
		<-c.watched
	}
	c.watching = false
	next, err := c.in.Peek(1)
	for skipped := 0; err == nil && (next[0] == '\r' || next[0] == '\n') && skipped < 4; skipped++ { // as old clients add after a body
		c.in.Discard(1)
		next, err = c.in.Peek(1)
	}
	return c.idle.Swap(false) && err == nil
}

// peekHead returns the next request's head, or nil if not all of that has come.
func (c *conn) peekHead() []byte {
	const end = "\r\n\r\n"
	buffered, _ := c.in.Peek(c.in.Buffered())
	if i := bytes.Index(buffered, []byte(end)); i >= 0 {
		return buffered[:i+len(end)]
	}
	return nil
}

// readHead takes a request's head if all of that has come, and the request is for the fast path. Otherwise it takes nothing.
func (c *conn) readHead() (*http.Request, http.Handler) {
	head := c.peekHead()
	if _, repeated := c.heads.repeated(head); repeated && len(head) == c.in.Buffered() {
		c.repeats++
	} else {
		c.repeats = 0
	}
	r := c.heads.parse(head)
	if r == nil {
		return nil, nil
	}
	handler := c.server.handlerOf(r)
	if handler != nil {
		c.in.Discard(len(head))
	}
	return r, handler
}

// body is a connection as its request's handler reads it.
type body conn

func (b *body) Read(p []byte) (int, error) {
	if b.bodyLeft == 0 {
		return 0, io.EOF
	}
	n, err := b.in.Read(p[:min(int64(len(p)), b.bodyLeft)])
	b.bodyLeft -= int64(n)
	if (*conn)(b).watchAfterBody(); b.bodyLeft == 0 {
		return n, io.EOF
	} else if err == io.EOF {
		return n, io.ErrUnexpectedEOF
	}
	return n, err
}

func (*body) Close() error { return nil }
