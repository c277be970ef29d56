package grpcserver

import (
	"context"
	"encoding/base64"
	"log"
	"net/http"
	"net/url"
	"os"
	"runtime/debug"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding"
	_ "google.golang.org/grpc/encoding/gzip" // see deflate
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	"github.com/twinsurge/twinsurge/internal/platform/stack"
)

// transportStream is the part of grpc-go's own stream that is used here, beyond what its public interface has.
// RecvMsg would keep a whole message in memory before anyone could be charged for it, and word the errors itself.
type transportStream interface {
	// ReadMessageHeader fills p with the request's next bytes, whatever they are.
	ReadMessageHeader(p []byte) error
	RecvCompress() string
	WriteStatus(*status.Status) error
}

// call is one gRPC call. To its handler it is an http.ResponseWriter.
type call struct {
	server   *server
	conn     *grpcConn
	ctx      context.Context // ends with the call
	method   string
	metadata metadata.MD

	headerBytes int // of the request, about

	stream    grpc.ServerStream
	transport transportStream
	body      body
	response

	timers          sync.Mutex
	readBy, writeBy *time.Timer
}

// Carries reports whether grpc-go carries the request with this context. If so, up to Window bytes of it may wait unread,
// a write returns once little of the answer is left to send, and a call that ends before it has begun is sent as Trailers-Only.
func Carries(ctx context.Context) bool { return ctx.Value(callKey{}) != nil }

type callKey struct{}

// newCall runs when a call's headers have come. grpc-go reads under the context that it returns, so a read can be stopped without ending the call.
func (s *server) newCall(ctx context.Context, info *tap.Info) (context.Context, error) {
	from, _ := peer.FromContext(ctx)
	c := &call{server: s, conn: from.LocalAddr.(localAddr).conn, ctx: ctx, method: info.FullMethodName, metadata: info.Header}
	c.body.ctx, c.body.stop = context.WithCancelCause(ctx)
	return context.WithValue(c.body.ctx, callKey{}, c), nil
}

var errAborted = status.New(codes.Internal, "the server has reset the call")

func serveCall(_ any, stream grpc.ServerStream) (err error) {
	stack.Grow()
	c := stream.Context().Value(callKey{}).(*call)
	c.stream, c.transport = stream, grpc.ServerTransportStreamFromContext(stream.Context()).(transportStream)
	c.body.from = c.transport
	r, err := c.request()
	if err != nil {
		return status.Errorf(codes.Unimplemented, "there is no method %.100q", c.method)
	}
	c.conn.calls.Add(1)
	defer c.end()
	if limit := c.server.outer.ReadTimeout; limit > 0 {
		c.SetReadDeadline(time.Now().Add(limit))
	}
	if limit := c.server.outer.WriteTimeout; limit > 0 {
		c.SetWriteDeadline(time.Now().Add(limit))
	}
	c.server.outer.Handler.ServeHTTP(c, r)
	return c.finish()
}

// end also takes a handler's panic, as net/http does.
func (c *call) end() {
	if cause := recover(); cause != nil {
		if cause != http.ErrAbortHandler {
			logger := c.server.outer.ErrorLog
			if logger == nil {
				logger = log.Default()
			}
			logger.Printf("panic serving %s: %v\n%s", c.conn.remoteAddr, cause, debug.Stack())
		}
		c.abort()
	}
	c.SetReadDeadline(time.Time{})
	c.SetWriteDeadline(time.Time{})
	c.conn.calls.Add(-1)
}

func (c *call) request() (*http.Request, error) {
	target, err := url.ParseRequestURI(c.method)
	if err != nil {
		return nil, err
	}
	header := make(http.Header, len(c.metadata)+1)
	for name, values := range c.metadata {
		for i, value := range values {
			c.headerBytes += fieldOverhead + len(name) + len(value)
			if strings.HasSuffix(name, binarySuffix) { // grpc-go has decoded these
				values[i] = base64.RawStdEncoding.EncodeToString([]byte(value))
			}
		}
		if !strings.HasPrefix(name, ":") {
			header[http.CanonicalHeaderKey(name)] = values
		}
	}
	header["Te"] = wantsTrailers
	delete(header, "Grpc-Accept-Encoding") // Write can't pass on a compressed answer
	if name := c.transport.RecvCompress(); name != "" && name != encoding.Identity {
		header.Set("Grpc-Encoding", name)
		grpc.SetSendCompressor(c.stream.Context(), encoding.Identity)
	}
	r := http.Request{Method: http.MethodPost, URL: target, RequestURI: c.method, Proto: "HTTP/2.0", ProtoMajor: 2, Header: header,
		Body: &c.body, ContentLength: -1, Host: c.metadata[":authority"][0], RemoteAddr: c.conn.remoteAddr, TLS: c.conn.tls}
	return r.WithContext((*callContext)(c)), nil
}

const binarySuffix = "-bin"

var wantsTrailers = []string{"trailers"}

// callContext ends with the call, and has the values of its connection too.
type callContext call

func (c *callContext) Deadline() (time.Time, bool) { return c.ctx.Deadline() }
func (c *callContext) Done() <-chan struct{}       { return c.ctx.Done() }
func (c *callContext) Err() error                  { return c.ctx.Err() }

func (c *callContext) Value(key any) any {
	if key == (callKey{}) {
		return (*call)(c)
	} else if value := c.ctx.Value(key); value != nil {
		return value
	}
	return c.conn.ctx.Value(key)
}

// SetReadDeadline is for http.ResponseController. Once the deadline has passed, every read fails.
func (c *call) SetReadDeadline(at time.Time) error {
	c.setDeadline(&c.readBy, at, (*call).stopReading)
	return nil
}

// SetWriteDeadline is for http.ResponseController. The call ends at the deadline.
func (c *call) SetWriteDeadline(at time.Time) error {
	c.setDeadline(&c.writeBy, at, (*call).abort)
	return nil
}

func (c *call) setDeadline(timer **time.Timer, at time.Time, expire func(*call)) {
	c.timers.Lock()
	defer c.timers.Unlock()
	if *timer != nil {
		(*timer).Stop()
	}
	if at.IsZero() {
		return
	}
	switch left := time.Until(at); {
	case left <= 0:
		expire(c)
	case *timer == nil:
		*timer = time.AfterFunc(left, func() { expire(c) })
	default:
		(*timer).Reset(left)
	}
}

func (c *call) stopReading() { c.body.stop(os.ErrDeadlineExceeded) }

// abort ends the call where net/http would reset its stream. grpc-go sends a status only after the messages before it,
// and has no way to drop those. So a client that leaves them untaken loses its connection.
func (c *call) abort() {
	c.transport.WriteStatus(errAborted)
	if c.conn.unsent.holds(c) {
		time.AfterFunc(lingerTime, func() {
			if c.conn.unsent.holds(c) {
				c.conn.Close()
			}
		})
	}
}
