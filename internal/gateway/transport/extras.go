package transport

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/http/pprof"
	"slices"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"
	"connectrpc.com/grpcreflect"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/twinsurge/twinsurge/api"
	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/gateway/console"
	"github.com/twinsurge/twinsurge/internal/platform/security"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

// services names every service of the public schema, for reflection and health checks.
var services = func() (names []string) {
	public := apiv1.File_twinsurge_v1_surge_proto.Package()
	for file := range protoregistry.GlobalFiles.RangeFiles {
		for i := 0; file.Package() == public && i < file.Services().Len(); i++ {
			names = append(names, string(file.Services().Get(i).FullName()))
		}
	}
	slices.Sort(names)
	return names
}()

// mountExtras adds what is on the client port but not in the schema.
func (p *Port) mountExtras(mux *http.ServeMux) {
	small := connect.WithHandlerOptions(WithoutGzip, connect.WithReadMaxBytes(4<<10))
	guard := func(need security.Scope, path string, h http.Handler) { mux.Handle(path, p.guarded(need, h)) }

	// Load balancers and supervisors have no token.
	mux.HandleFunc("/healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("/readyz", p.serveReady)
	mux.Handle(grpchealth.NewHandler(healthChecker{p}, small))

	reflector := grpcreflect.NewStaticReflector(services...)
	for _, newHandler := range []func(*grpcreflect.Reflector, ...connect.HandlerOption) (string, http.Handler){
		grpcreflect.NewHandlerV1, grpcreflect.NewHandlerV1Alpha} {
		path, h := newHandler(reflector, small)
		guard(security.AnyScope, path, h)
	}
	guard(security.AnyScope, "/openapi.yaml", http.FileServerFS(api.OpenAPI))
	guard(security.Read, "/metrics", promhttp.HandlerFor(p.Metrics, promhttp.HandlerOpts{MaxRequestsInFlight: 8}))
	guard(security.Admin, "/debug/pprof/", http.HandlerFunc(pprof.Index))
	guard(security.Admin, "/debug/pprof/profile", http.HandlerFunc(pprof.Profile))
	guard(security.Admin, "/debug/pprof/symbol", http.HandlerFunc(pprof.Symbol))
	guard(security.Admin, "/debug/pprof/trace", http.HandlerFunc(pprof.Trace))

	// The console's files hold no data: it gets that through the API, with a token.
	mux.Handle("/", console.Handler(console.Config{}, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		writeError(w, http.StatusNotFound, noSuchCall(r))
	})))
}

func (p *Port) guarded(need security.Scope, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, err := p.authorize(admission.Address(r.RemoteAddr), r.Header.Get("Authorization"), need)
		if err = cmp.Or(err, p.checkPort(r.Context(), need)); err != nil {
			WriteRefusal(w, RefusalOf(err))
			return
		}
		next.ServeHTTP(w, r)
	})
}

// ready says why clients should go to another node, or returns nil.
func (p *Port) ready() error {
	if p.Life.Err() != nil {
		return ErrStopping
	}
	if p.Ready != nil {
		if err := p.Ready(); err != nil {
			return err
		}
	}
	return p.Placed()
}

func (p *Port) serveReady(w http.ResponseWriter, _ *http.Request) {
	if err := p.ready(); err != nil {
		WriteRefusal(w, refusal.New(refusal.Unavailable, "%v", err))
		return
	}
	fmt.Fprintln(w, "ok")
}

// healthChecker is /readyz for gRPC.
type healthChecker struct{ port *Port }

func (h healthChecker) Check(_ context.Context, req *grpchealth.CheckRequest) (*grpchealth.CheckResponse, error) {
	switch {
	case req.Service != "" && !slices.Contains(services, req.Service):
		return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("the services are %v", services))
	case h.port.ready() != nil:
		return &grpchealth.CheckResponse{Status: grpchealth.StatusNotServing}, nil
	}
	return &grpchealth.CheckResponse{Status: grpchealth.StatusServing}, nil
}
