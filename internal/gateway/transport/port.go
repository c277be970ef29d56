// Package transport is a node's client port: connections, tokens, codecs, and each request's admission and memory.
// It carries the schema's methods over REST, Connect, gRPC and express, and knows neither what they do nor any other node.
package transport

import (
	"context"
	"crypto/rand"
	"log/slog"
	"net/http"
	"time"

	"connectrpc.com/grpchealth"
	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/platform/audit"
	"github.com/twinsurge/twinsurge/internal/platform/security"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

// Config is what a Port needs from its gateway.
type Config struct {
	Cluster string // its name
	Region  event.Region
	Node    string
	Grid    func() event.Grid
	Life    context.Context // its end closes streams and express connections
	Logger  *slog.Logger
	Audit   *audit.Trail // if nil, audit lines go to Logger
	Metrics *prometheus.Registry

	Admission *admission.Controller
	// Memory returns what the node may use in all, which its connections follow. It may be nil.
	Memory func() int64

	// Credentials secure the port, unless nil.
	Credentials *security.Credentials
	// Advertise is the node's host name, if it has one. Exposed says that it may
	// be reached from other machines, and so by other names, without Credentials.
	Advertise string
	Exposed   bool
	// PeerAddr is where edges fetch the node's key. It is empty in an edge.
	PeerAddr string
	// IsNode reports whether a URL is that of one of the cluster's nodes.
	IsNode func(url string) bool

	// Ready says why the node can't take events yet, or returns nil. It may be nil.
	Ready func() error
	// Placed returns an error until the node has joined its region. Until then only single calls of priority Control are let in.
	Placed func() error
	// Starting reports whether reads should leave the node to load its first ranges. It may be nil.
	Starting func() bool
	// Singles answers a batch of single reads without waiting, and may keep the slice. ReadGap is the time between batches. Both may be nil.
	Singles func([]Single)
	ReadGap func() time.Duration
	// Subscribers counts the streams of multipliers, for the metrics.
	Subscribers func() int64
}

// Port is a node's client port. It serves each method of the schema twice: through Connect, which speaks
// gRPC too, and at the REST path that the method is annotated with. The busy ones are also served in
// frames, on streams and express connections. Mount every method before the first request.
type Port struct {
	Config
	holdings  holdings
	meters    meters
	decoder   decoder
	mux       *http.ServeMux
	rest      *runtime.ServeMux
	byPattern map[string]runtime.HandlerFunc // what rest leads to, by verb and path
	framed    map[protoreflect.MethodDescriptor]framedHandler
	handler   http.Handler
	edgeKey   string
	singles   *singles
	changes   changeRoutes

	takesOneMessage map[string]bool // by a gRPC method's path
}

// New returns a Port that has no methods yet, only health checks, metrics, profiles and the console.
func New(c Config) *Port {
	p := &Port{Config: c, decoder: decoder{c.Grid}, mux: http.NewServeMux(), framed: map[protoreflect.MethodDescriptor]framedHandler{},
		byPattern: map[string]runtime.HandlerFunc{}, edgeKey: rand.Text()}
	if p.Audit == nil {
		p.Audit = audit.To(p.Logger)
	}
	p.takesOneMessage = map[string]bool{"/" + grpchealth.HealthV1ServiceName + "/Check": true}
	p.holdings = p.newHoldings()
	p.meters = p.newMeters()
	p.singles = p.newSingles()
	p.rest = runtime.NewServeMux(runtime.WithDisablePathLengthFallback(),
		runtime.WithRoutingErrorHandler(func(_ context.Context, _ *runtime.ServeMux, _ runtime.Marshaler, w http.ResponseWriter, r *http.Request, status int) {
			writeError(w, status, noSuchCall(r))
		}))
	p.mux.Handle("/v1/", p.rest)
	p.mountExpress()
	p.mountEdgeKey()
	p.mountExtras(p.mux)
	p.handler = p.screened(p.mux)
	return p
}

// screened makes the checks that every request must pass, whatever its path.
func (p *Port) screened(next http.Handler) http.Handler {
	return p.Addressed(p.Region, p.ForBrowsers(p.uncompressedOnly(next)))
}

// Handler serves the methods, but doesn't account for connections: see Server.
func (p *Port) Handler() http.Handler { return p.handler }

func noSuchCall(r *http.Request) *refusal.Error {
	return refusal.New(refusal.Invalid, "there is no call %s %.100q: docs/reference/api.md lists them", r.Method, r.URL.Path)
}
