package transport

import (
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/gateway/grpcserver"
	"github.com/twinsurge/twinsurge/internal/platform/security"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

// A visit is charged from the check of its token to the end of its handler. This
// file bounds what lies outside that: connections, and the streams that HTTP/2
// keeps for requests that are refused, need no token, or are never read.

const (
	// bytesPerStream is what one costs beside its headers, and bytesPerHeader each of those beside its text.
	bytesPerStream, bytesPerHeader = 16 << 10, 64
	// unreadBytes is how much of its requests' bodies HTTP/2 keeps until they are read: net/http for a connection, and grpc-go for each stream.
	unreadBytes = grpcserver.Window
	// Apart from those, a connection can be made to hold about 200 KB, and so all of them a fifth of the memory.
	memoryPerConnection = 1 << 20
	// maxStrangersBytes is room for a thousand health checks at once, from one address, or for those of a dozen connections over gRPC.
	maxStrangersBytes = 32 << 20
)

// holdings is what the client port holds.
type holdings struct {
	connections        *admission.Connections
	readers            *admission.Connections // the read port's
	streams, strangers *admission.Budget
}

func (p *Port) newHoldings() holdings {
	evicted := func(c admission.Client) { p.Admission.Refusals.Count(c, "connections", time.Now()) }
	return holdings{
		admission.NewConnections(p.maxConnections, evicted),
		admission.NewConnections(p.maxReadConnections, evicted),
		// Twice that of visits, so that a client which takes its answers meets a refusal first.
		admission.NewBudget("HTTP/2 streams", 2*p.Admission.Memory.Limit()),
		admission.NewBudget("HTTP/2 streams", maxStrangersBytes),
	}
}

// Connections counts those that are open.
func (p *Port) Connections() int64 { return p.holdings.connections.Len() + p.holdings.readers.Len() }

// maxConnections leaves half of the descriptors to the logs, which fail without one.
func (p *Port) maxConnections() int {
	most := admission.MaxOpenFiles() / 2
	if p.Memory != nil {
		most = min(most, int(p.Memory()/memoryPerConnection))
	}
	return most
}

// connection is one connection of the client port, as its requests see it.
type connection struct {
	net.Conn
	table      *admission.Connections // its port's
	address    admission.Client
	identified atomic.Bool
	spared     sync.Once // a token has been checked without waiting

	mu     sync.Mutex
	unread map[payer]int // what its streams may yet send as bodies, for which each payer is charged no more than unreadBytes
}

type connectionKey struct{}

func connectionOf(ctx context.Context) (*connection, bool) {
	conn, ok := ctx.Value(connectionKey{}).(*connection)
	return conn, ok
}

// accepted runs in the server's accept loop.
func (h holdings) accepted(ctx context.Context, conn net.Conn) context.Context {
	return addConnection(ctx, h.connections, conn)
}

// acceptedReader is accepted for the read port.
func (h holdings) acceptedReader(ctx context.Context, conn net.Conn) context.Context {
	return addConnection(ctx, h.readers, conn)
}

func addConnection(ctx context.Context, table *admission.Connections, conn net.Conn) context.Context {
	table.Add(conn)
	return context.WithValue(ctx, connectionKey{}, &connection{Conn: conn, table: table, address: admission.Address(conn.RemoteAddr().String()), unread: map[payer]int{}})
}

func (h holdings) changed(conn net.Conn, state http.ConnState) {
	if state == http.StateClosed {
		h.connections.Remove(conn)
		h.readers.Remove(conn)
	}
}

// upgradeEnded stands in for changed, as the server says no more of a connection that it has handed over.
func (h holdings) upgradeEnded(r *http.Request) {
	if conn, ok := connectionOf(r.Context()); ok {
		conn.table.Remove(conn.Conn)
	}
}

// accounted charges each request's connection, and its stream if it has one, to its client.
func (p *Port) accounted(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		conn, _ := connectionOf(r.Context())
		if r.ProtoMajor == 1 && conn.identified.Load() {
			next.ServeHTTP(w, r)
			return
		}
		if r.ProtoMajor > 1 && !takesBody(r) {
			r.Body.Close() // or a body that nobody reads would be kept
		}
		address := admission.Address(r.RemoteAddr)
		grant, stranger := p.identify(conn, address, r)
		client := clientOf(grant, address)
		if stranger == nil && !conn.identified.Swap(true) {
			conn.table.Identify(conn.Conn, client)
		}
		if r.ProtoMajor == 1 {
			if r.ContentLength != 0 { // under TLS, the server times a connection's first body from the handshake
				http.NewResponseController(w).SetReadDeadline(time.Now().Add(SlowClientLimit))
			}
			next.ServeHTTP(w, r)
			return
		}
		byGRPCGo := grpcserver.Carries(r.Context())
		held, refused := p.holdings.holdStream(conn, client, stranger != nil, r, byGRPCGo && p.takesOneMessage[r.URL.Path])
		if refused != nil {
			p.Admission.Refusals.Count(client, refused.Resource, time.Now())
			if !conn.identified.Load() { // so no client's requests share it
				admission.HangUp(conn.Conn)
			}
			panic(http.ErrAbortHandler) // resets the stream: a refusal would be one more answer to keep
		}
		release := held.release
		defer func() { release() }()
		if held.body > 0 {
			r.Body = &chargedBody{r.Body, held, func(refused *refusal.Error) {
				p.Admission.Refusals.Count(client, refused.Resource, time.Now())
				http.NewResponseController(w).SetWriteDeadline(time.Unix(1, 0)) // resets the stream
			}}
		}
		if isGRPC(r) && !byGRPCGo {
			answer := &trailersOnly{ResponseWriter: w}
			next.ServeHTTP(answer, r)
			if answer.finish() {
				r.Body.Close()
				release = func() { afterStream(w, held.release) }
				return
			}
		} else {
			next.ServeHTTP(w, r)
		}
		// The server would do this next, and wait uncharged for a client that takes nothing.
		r.Body.Close()
		http.NewResponseController(w).Flush()
	})
}

func takesBody(r *http.Request) bool {
	return r.Method == http.MethodPost || r.Method == http.MethodPut || r.Method == http.MethodPatch
}

// identify returns what a request's token grants. While its stream waits for that to be checked, it is a stranger's.
func (p *Port) identify(conn *connection, address admission.Client, r *http.Request) (*security.Grant, error) {
	authorization := r.Header.Get("Authorization")
	if r.ProtoMajor > 1 && p.Credentials.MustVerify(authorization) {
		held, refused := p.holdings.holdStream(conn, address, true, r, false)
		if refused == nil {
			defer held.release()
			return p.authorize(address, authorization, security.AnyScope)
		}
		// Strangers at the same address must not shut out a good token. The connection's handshake has paid for one check.
		if conn.spared.Do(func() { p.Credentials.Authorize(authorization, security.AnyScope) }); p.Credentials.MustVerify(authorization) {
			return nil, refused
		}
	}
	return p.authorize(address, authorization, security.AnyScope)
}

// streamBytes counts the headers as decoded. One byte on the wire can repeat a header of 4 KiB.
func streamBytes(r *http.Request) int {
	size := bytesPerStream + len(r.RequestURI) + len(r.Host)
	for name, values := range r.Header {
		for _, value := range values {
			size += bytesPerHeader + len(name) + len(value)
		}
	}
	return size
}
