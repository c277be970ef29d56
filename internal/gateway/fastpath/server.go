// Package fastpath serves an http.Server's busiest HTTP/1.1 routes for little more than their system calls.
//
// For each request, net/http starts a goroutine to watch the connection, makes a context, and
// builds the answer's headers in several copies. That is most of what a refusal costs. So once a
// connection has asked for a fast route, it is hijacked, and a plain loop serves it with the same parser
// and handlers. At the first request that is in any way unusual, the connection goes back to
// net/http with that request unread. journal/cheap-refusals.md has the measurements.
package fastpath

import (
	"context"
	"net"
	"net/http"
	"sync"
)

// Router returns the handler of a fast route, or nil. Such a handler must set
// Content-Length, and may not flush, hijack, set deadlines, keep the request or change its header.
type Router func(method, path string) http.Handler

// Server is an http.Server with a fast path.
type Server struct {
	*http.Server
	route     Router
	loop      *loop // nil without a Batcher
	connState func(net.Conn, http.ConnState)

	draining, closing context.Context // they end at Shutdown or Close, and at Close
	drain, close      context.CancelFunc

	mu       sync.Mutex // orders hijacked.Add before hijacked.Wait
	hijacked sync.WaitGroup
}

// New takes over a server that has yet to start. That must have its timeouts, ConnContext
// and ConnState set. To those hooks, a connection that returns to net/http is closed and then new.
func New(server *http.Server, route Router) *Server {
	s := &Server{Server: server, route: route, connState: server.ConnState}
	s.closing, s.close = context.WithCancel(context.Background())
	s.draining, s.drain = context.WithCancel(s.closing)
	slow, connContext := server.Handler, server.ConnContext
	server.ConnContext = func(ctx context.Context, c net.Conn) context.Context { return connContext(ctx, unwrap(c)) }
	server.ConnState = func(c net.Conn, state http.ConnState) { s.connState(unwrap(c), state) }
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if handler := s.handlerOf(r); handler == nil || !s.takeOver(w, r, handler) {
			slow.ServeHTTP(w, r)
		}
	})
	return s
}

// Batch has b answer the GET requests that crowd in. Call it before the server starts.
func (s *Server) Batch(b Batcher) { s.loop = &loop{batcher: b, draining: s.draining} }

// maxBodyBytes is as much as net/http reads of an unwanted body. A larger request would gain nothing here.
const maxBodyBytes = 256 << 10

// handlerOf returns nil unless a request is for a fast route, and needs nothing of HTTP but keep-alive.
func (s *Server) handlerOf(r *http.Request) http.Handler {
	if r.Proto != "HTTP/1.1" || r.Close || r.ContentLength < 0 || r.ContentLength > maxBodyBytes || r.Header["Expect"] != nil || r.URL.RawPath != "" {
		return nil
	}
	return s.route(r.Method, r.URL.Path)
}

// takeOver serves a request and those that follow on its connection. It reports false if it has done nothing.
func (s *Server) takeOver(w http.ResponseWriter, r *http.Request, handler http.Handler) bool {
	if !s.enter() {
		return false
	}
	defer s.hijacked.Done()
	socket, buffers, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return false
	}
	c := newConn(s, socket, buffers)
	unusual := false
	defer func() { // also after a handler's panic, which net/http logs
		s.connState(c.socket.Conn, http.StateClosed)
		if !unusual || !s.giveBack(c.socket) {
			c.socket.Close()
		}
	}()
	unusual = c.serve(r, handler)
	return true
}

func (s *Server) enter() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.draining.Err() != nil {
		return false
	}
	s.hijacked.Add(1)
	return true
}

// giveBack reports whether net/http has taken a connection, which it doesn't once it is stopping.
func (s *Server) giveBack(c net.Conn) bool {
	l := &oneConnListener{conn: c}
	s.Serve(l)
	return l.accepted
}

// oneConnListener accepts one connection, and is then closed.
type oneConnListener struct {
	conn     net.Conn
	accepted bool
}

func (l *oneConnListener) Accept() (net.Conn, error) {
	if l.accepted {
		return nil, net.ErrClosed
	}
	l.accepted = true
	return l.conn, nil
}

func (l *oneConnListener) Addr() net.Addr { return l.conn.LocalAddr() }

func (*oneConnListener) Close() error { return nil }

// Shutdown is that of http.Server, and also waits for the requests on the fast path.
func (s *Server) Shutdown(ctx context.Context) error {
	s.mu.Lock()
	s.drain()
	s.mu.Unlock()
	err := s.Server.Shutdown(ctx)
	drained := make(chan struct{})
	go func() {
		s.hijacked.Wait()
		close(drained)
	}()
	select {
	case <-drained:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Close is that of http.Server, and also closes the connections on the fast path.
func (s *Server) Close() error {
	s.close()
	return s.Server.Close()
}
