// Package grpcserver serves an http.Server's gRPC connections with grpc-go's HTTP/2 transport, which costs much less than net/http's.
//
// Only the transport changes. Every call reaches the server's own handler as an HTTP/2 request, so tokens, limits,
// errors and metrics are written once for both. journal/edge-servers.md and journal/grpc-transport.md have the measurements.
package grpcserver

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"
)

// Window is how much of one call's request grpc-go keeps until the handler reads it. Unlike net/http, it has no limit for a whole connection.
const Window = 1 << 20

const (
	defaultMaxStreams = 250 // as in net/http
	writeBufferBytes  = 64 << 10
	fieldOverhead     = 32 // what HTTP/2 counts for a header beside its text
	// lingerTime is how long a client has to take the last bytes of a connection or a call that the server has ended.
	lingerTime = time.Second
)

// server is the part of an http.Server that speaks HTTP/2.
type server struct {
	outer    *http.Server
	limits   http.HTTP2Config
	grpc     *grpc.Server
	general  *http.Server    // for the connections that may carry more than gRPC
	stopping context.Context // ends at the outer server's Shutdown
}

// Attach takes over the HTTP/2 connections of a server that has yet to start. Set its timeouts and limits first.
// The server is then run and stopped as usual, and its ConnState hears of such a connection only when it is new and when it has closed.
func Attach(outer *http.Server) {
	stopping, stop := context.WithCancel(context.Background())
	s := &server{outer: outer, limits: *cmp.Or(outer.HTTP2, new(http.HTTP2Config)), stopping: stopping}
	s.limits.MaxConcurrentStreams = cmp.Or(s.limits.MaxConcurrentStreams, defaultMaxStreams)
	s.grpc = s.newGRPC()
	s.general = s.newGeneral()
	outer.RegisterOnShutdown(stop)
	outer.RegisterOnShutdown(s.grpc.GracefulStop)
	outer.RegisterOnShutdown(func() { s.general.Shutdown(context.Background()) })

	// These are the hooks by which golang.org/x/net/http2 takes a server's connections.
	outer.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){
		"h2": func(_ *http.Server, secured *tls.Conn, h http.Handler) { s.serve(baseContext(h), secured) },
		"unencrypted_http2": func(_ *http.Server, disguised *tls.Conn, h http.Handler) {
			s.serve(baseContext(h), disguised.NetConn().(interface{ UnencryptedNetConn() net.Conn }).UnencryptedNetConn())
		},
	}
}

// baseContext returns what the outer server's ConnContext gave.
func baseContext(h http.Handler) context.Context {
	return h.(interface{ BaseContext() context.Context }).BaseContext()
}

func (s *server) newGRPC() *grpc.Server {
	return grpc.NewServer(
		grpc.InTapHandle(s.newCall),
		grpc.UnknownServiceHandler(serveCall),
		grpc.ForceServerCodecV2(rawCodec{}),
		//lint:ignore SA1019 the replacement would register it for the whole process
		grpc.RPCDecompressor(deflate{}),
		grpc.StaticStreamWindowSize(Window), // fixed windows also stop the server from measuring the link with pings
		grpc.StaticConnWindowSize(4*Window),
		grpc.WriteBufferSize(writeBufferBytes),
		grpc.MaxConcurrentStreams(uint32(s.limits.MaxConcurrentStreams)),
		grpc.MaxHeaderListSize(s.maxHeaderBytes()),
		grpc.KeepaliveParams(keepalive.ServerParameters{MaxConnectionIdle: s.outer.IdleTimeout, Time: s.limits.SendPingTimeout, Timeout: s.limits.PingTimeout}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Nanosecond, PermitWithoutStream: true}), // clients may ping as they like
	)
}

func (s *server) maxHeaderBytes() uint32 {
	const usualOverhead = 10 * fieldOverhead // as net/http allows
	return uint32(cmp.Or(s.outer.MaxHeaderBytes, http.DefaultMaxHeaderBytes) + usualOverhead)
}

// deflate keeps grpc-go from refusing that compression in its own words. The handler sees a request as it was sent, and decides.
// The other compression that gRPC's libraries offer is gzip, which call.go imports for the same reason.
type deflate struct{}

func (deflate) Type() string { return "deflate" }

func (deflate) Do(io.Reader) ([]byte, error) { return nil, errors.ErrUnsupported }

type connKey struct{}

func (s *server) newGeneral() *http.Server {
	protocols := new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true) // the outer server has ended any TLS
	return &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			r.TLS = r.Context().Value(connKey{}).(*conn).tls
			s.outer.Handler.ServeHTTP(w, r)
		}),
		ConnContext: func(_ context.Context, c net.Conn) context.Context {
			return context.WithValue(c.(*conn).ctx, connKey{}, c)
		},
		Protocols:      protocols,
		ReadTimeout:    s.outer.ReadTimeout,
		WriteTimeout:   s.outer.WriteTimeout,
		IdleTimeout:    s.outer.IdleTimeout,
		MaxHeaderBytes: s.outer.MaxHeaderBytes,
		ErrorLog:       s.outer.ErrorLog,
		HTTP2:          &s.limits,
	}
}

// serve returns when a connection has ended. Without TLS, its preface has been read.
func (s *server) serve(ctx context.Context, socket net.Conn) {
	c := newConn(ctx, socket)
	defer c.Close()
	onlyGRPC, err := s.sort(c)
	if err != nil {
		return
	}
	handOver := &oneConn{conn: c}
	if onlyGRPC {
		own := newGRPCConn(c, s.limits.WriteByteTimeout)
		defer context.AfterFunc(s.stopping, own.closeOnceUnused)()
		handOver.conn = own
		s.grpc.Serve(handOver)
	} else {
		s.general.Serve(handOver)
	}
	if handOver.accepted {
		<-c.closed
	} else {
		c.turnAway()
	}
}

// oneConn is a listener that accepts one connection, and is then closed. A server that is stopping doesn't ask it.
type oneConn struct {
	conn     net.Conn
	accepted bool
}

func (l *oneConn) Accept() (net.Conn, error) {
	if l.accepted {
		return nil, net.ErrClosed
	}
	l.accepted = true
	return l.conn, nil
}

func (l *oneConn) Addr() net.Addr { return l.conn.LocalAddr() }

func (*oneConn) Close() error { return nil }
