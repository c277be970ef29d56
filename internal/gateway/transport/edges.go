package transport

import (
	"context"
	"crypto/subtle"
	"io"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

// This file has what a port needs in order to run in an edge, and what a node's port does for edges.
//
// With tokens, an edge passes on each caller's own, and a node need not know of it. Without, a client is its address, which the
// edge must then pass on. A node believes that only if it comes with the node's key. The node gives that out on its
// peer port alone, and whoever can reach that port could name any client anyway.
const (
	// EdgeKeyPath gives the key on the peer port, in EdgeKeyHeader. On the client port it redirects there.
	EdgeKeyPath      = "/edge/key"
	EdgeKeyHeader    = "Twinsurge-Edge-Key"
	EdgeClientHeader = "Twinsurge-Edge-Client"
)

// maxClientBytes is more than any address takes.
const maxClientBytes = 64

// forwardedClient returns the client that an edge has named, or "".
func (p *Port) forwardedClient(r *http.Request) admission.Client {
	named := r.Header[EdgeClientHeader]
	if len(named) != 1 || p.Credentials != nil || len(named[0]) > maxClientBytes ||
		subtle.ConstantTimeCompare([]byte(r.Header.Get(EdgeKeyHeader)), []byte(p.edgeKey)) != 1 {
		return ""
	}
	return admission.Client(refusal.Printable(named[0]))
}

// GivingEdgeKey wraps the handler of the peer port.
func (p *Port) GivingEdgeKey(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != EdgeKeyPath {
			next.ServeHTTP(w, r)
			return
		}
		w.Header().Set(EdgeKeyHeader, p.edgeKey)
	})
}

func (p *Port) mountEdgeKey() {
	if p.Credentials == nil && p.PeerAddr != "" {
		p.mux.Handle(EdgeKeyPath, http.RedirectHandler("http://"+p.PeerAddr+EdgeKeyPath, http.StatusTemporaryRedirect))
	}
}

// HandlerOr is Handler for a port that has only some of the methods. Calls of the others, and those that name a region, go to others.
func (p *Port) HandlerOr(others http.Handler) http.Handler {
	p.learnChanges()
	others = p.ReadsOnlyAtReadPort(others)
	mux := http.NewServeMux()
	mux.Handle("/", p.handler)
	for _, region := range [...]event.Region{p.Region, p.Region.Twin()} {
		prefix := apiv1.RegionURL("", region.String())
		mux.Handle(prefix+"/", p.Addressed(region, p.ForBrowsers(others)))
	}
	for _, service := range services {
		p.mux.Handle("/"+service+"/", others)
	}
	runtime.WithRoutingErrorHandler(func(_ context.Context, _ *runtime.ServeMux, _ runtime.Marshaler, w http.ResponseWriter, r *http.Request, _ int) {
		others.ServeHTTP(w, r)
	})(p.rest)
	return mux
}

// Authorization returns the request's header of that name.
func (v *Visit) Authorization() string { return v.authorization }

// Address returns where the request has come from.
func (v *Visit) Address() admission.Client { return v.address }

// IsGRPC reports whether a request is gRPC's, which needs HTTP/2.
func IsGRPC(r *http.Request) bool { return r.ProtoMajor > 1 && isGRPC(r) }

var rpcErrors = connect.NewErrorWriter(connect.WithRequireConnectProtocolHeader())

// Refuse answers a request that has reached no door, in the request's own protocol.
func Refuse(w http.ResponseWriter, r *http.Request, refused *refusal.Error) {
	if rpcErrors.IsSupported(r) {
		rpcErrors.Write(w, r, ConnectError(refused))
	} else {
		WriteRefusal(w, refused)
	}
}

// Relaying prepares w for another node's answer, which that node has signed.
func Relaying(w http.ResponseWriter, answer *http.Response) {
	w.Header().Del(apiv1.ClusterHeader)
	w.Header().Del(apiv1.RegionHeader)
	answer.Body = renewingBody{answer.Body, http.NewResponseController(w)}
}

// renewingBody gives the client SlowClientLimit to take each part of an answer, so that a stream can last.
type renewingBody struct {
	io.ReadCloser
	control *http.ResponseController
}

func (b renewingBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.control.SetWriteDeadline(time.Now().Add(SlowClientLimit))
	return n, err
}
