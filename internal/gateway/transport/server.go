package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/gateway/fastpath"
	"github.com/twinsurge/twinsurge/internal/gateway/grpcserver"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// SlowClientLimit is how long a client may take to send a request, or to take
// any part of an answer, while it holds a share of the budget.
const SlowClientLimit = 30 * time.Second

// IdleClientLimit is how long a connection may go without a request. That holds for its first too: a client's pool keeps
// the connections that it opened in a delay and then didn't need, and a send fails if the node closes one just as it is used.
const IdleClientLimit = 2 * timing.Idle

// longestQuiet is how long a stream goes without a byte, since proxies close one that seems dead.
// A gRPC connection gets an HTTP/2 ping then, its watch an empty message if it has asked for notices, and
// a watch over REST a space, which JSON ignores before the next object.
const longestQuiet = timing.Housekeeping

// Server returns a server for a handler that wraps the Port's own. It speaks HTTP/1.1 and HTTP/2,
// so that REST and gRPC share the port. If it has a TLSConfig, use ServeTLS.
func (p *Port) Server(handler http.Handler) *fastpath.Server {
	return p.server(handler, p.holdings.accepted)
}

func (p *Port) server(handler http.Handler, accepted func(context.Context, net.Conn) context.Context) *fastpath.Server {
	protocols := new(http.Protocols)
	protocols.SetHTTP1(true)
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	server := fastpath.New(&http.Server{
		Handler:           p.accounted(handler),
		TLSConfig:         p.clientTLS(),
		Protocols:         protocols,
		ConnContext:       accepted,
		ConnState:         p.holdings.changed,
		ReadHeaderTimeout: IdleClientLimit,
		ReadTimeout:       SlowClientLimit,
		WriteTimeout:      2 * SlowClientLimit,
		IdleTimeout:       IdleClientLimit,
		MaxHeaderBytes:    32 << 10,
		ErrorLog:          slog.NewLogLogger(p.Logger.Handler(), slog.LevelDebug),
		HTTP2: &http.HTTP2Config{MaxConcurrentStreams: 1000, MaxReadFrameSize: 64 << 10, WriteByteTimeout: SlowClientLimit,
			SendPingTimeout: longestQuiet, PingTimeout: IdleClientLimit},
	}, p.fastRoutes())
	if p.Singles != nil {
		server.Batch(p.singles)
	}
	grpcserver.Attach(server.Server)
	return server
}

// clientTLS has each handshake wait for its permit. No token has been shown yet, so they are shared out by address.
func (p *Port) clientTLS() *tls.Config {
	config := p.Credentials.ForClients()
	if config != nil {
		config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			p.Admission.Handshake(admission.Address(hello.Conn.RemoteAddr().String()))
			return nil, nil
		}
	}
	return config
}

// Pace returns a listener that accepts slowly in an overload. Unless TLS hides their requests, readers over REST then wait behind all others.
func (p *Port) Pace(l net.Listener) net.Listener {
	if p.clientTLS() != nil {
		return p.Admission.Pace(l, nil)
	}
	return p.Admission.Pace(l, urgent)
}

// urgent reports whether a connection that begins with these bytes is for anything but a read over REST.
func urgent(head []byte) bool {
	_, target, _ := bytes.Cut(head, []byte(" "))
	return !bytes.HasPrefix(target, []byte("/v1/cells")) && !bytes.HasPrefix(target, []byte("/v1/multipliers"))
}
