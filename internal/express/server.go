package express

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/platform/socket"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

const (
	readBufferBytes = 8 << 10
	// watchAfter is how long a call runs before anything looks whether its caller
	// is still there. Most end sooner, and so never pay for a second goroutine.
	watchAfter = 100 * time.Millisecond
)

// Server takes connections, and has their calls handled.
type Server struct {
	// Life closes every connection when it ends.
	Life context.Context
	// Handle must end each call with Answer or Refuse. ctx ends once the caller has gone, or at its deadline.
	Handle func(ctx context.Context, call *Call)
	// Ended, unless nil, is given the request of each upgrade whose connection has been closed.
	Ended func(*http.Request)
	// SlowLimit bounds the time to send a request or take an answer, and IdleLimit that between calls.
	SlowLimit, IdleLimit time.Duration
	// MaxDiscard is how much of a refused request is read, to keep its connection.
	MaxDiscard int64
}

// Call is a request whose head has come. Reading it gives its body.
type Call struct {
	Method        Method
	Size          int64            // of the body, as announced
	Authorization string           // the upgrade's header, to be checked anew for each call
	From          admission.Client // the caller's address

	*Server
	conn     net.Conn
	body     body
	watch    *time.Timer
	watching bool
	failed   error
}

// ServeHTTP upgrades a connection, and returns when that has ended.
func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.Header.Get("Upgrade") != protocol || r.ProtoMajor != 1 {
		http.Error(w, "this path is for the Go client: docs/reference/api.md lists the calls", http.StatusUpgradeRequired)
		return
	}
	if s.Ended != nil {
		defer s.Ended(r)
	}
	conn, err := socket.AcceptUpgrade(w, protocol, s.SlowLimit)
	if err != nil {
		return
	}
	defer conn.Close()
	defer context.AfterFunc(r.Context(), func() { conn.Close() })()
	s.serve(conn, admission.Address(r.RemoteAddr), r.Header.Get("Authorization"))
}

func (s *Server) serve(conn net.Conn, from admission.Client, authorization string) {
	ctx, cancel := context.WithCancel(s.Life)
	defer cancel()
	context.AfterFunc(ctx, func() { conn.Close() })
	in, watched := bufio.NewReaderSize(conn, readBufferBytes), make(chan struct{}, 1)
	watch := time.AfterFunc(time.Hour, func() {
		if _, err := in.Peek(1); err != nil {
			cancel()
		}
		watched <- struct{}{}
	})
	watch.Stop()
	for call := new(Call); call.failed == nil; {
		conn.SetReadDeadline(time.Now().Add(s.IdleLimit))
		if call.watching && !watch.Stop() {
			<-watched // which it is when the next call begins to come
		}
		method, body, err := readHead(in)
		if err != nil {
			return
		}
		timeout, err := readTimeout(in)
		if err != nil {
			return
		}
		if body.left > int64(in.Buffered()) {
			conn.SetReadDeadline(time.Now().Add(s.SlowLimit))
		}
		*call = Call{Method: Method(method), Size: body.left, Authorization: authorization, From: from, Server: s, conn: conn, body: body, watch: watch}
		s.handleWithin(ctx, timeout, call)
	}
}

func (s *Server) handleWithin(ctx context.Context, timeout time.Duration, call *Call) {
	if timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	s.Handle(ctx, call)
}

// Read implements io.Reader.
func (c *Call) Read(p []byte) (int, error) {
	n, err := c.body.Read(p)
	if err == io.EOF && !c.watching {
		c.watching = true
		c.watch.Reset(watchAfter)
	}
	return n, err
}

// Close does nothing. It makes a Call the like of an HTTP request's body.
func (c *Call) Close() error { return nil }

// Answer ends a call whose body has been read.
func (c *Call) Answer(m proto.Message) {
	c.conn.SetWriteDeadline(time.Now().Add(c.SlowLimit))
	c.failed = writeAnswer(c.conn, m)
}

// Refuse ends a call. The caller writes
// all of its request before it reads, so what is left of that is read first.
func (c *Call) Refuse(r *refusal.Error) {
	io.CopyN(io.Discard, &c.body, c.MaxDiscard)
	c.conn.SetWriteDeadline(time.Now().Add(c.SlowLimit))
	if c.failed = writeRefusal(c.conn, r); c.body.left > 0 {
		c.failed = errMalformed
	}
}
