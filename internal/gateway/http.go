package gateway

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/pprof"
	"time"

	"connectrpc.com/connect"
	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

// slowClientLimit is how long a client may take to send a request, or to take
// any part of an answer, while it holds a share of the budget.
const slowClientLimit = 30 * time.Second

var (
	surgeMethods = apiv1.File_twinsurge_v1_surge_proto.Services().ByName("Surge").Methods()
	adminMethods = apiv1.File_twinsurge_v1_admin_proto.Services().ByName("Admin").Methods()
)

// Server returns a server for the client port. It speaks HTTP/1.1 and HTTP/2,
// with or without TLS, so that REST and gRPC share the port.
func (g *Gateway) Server() *http.Server {
	protocols := new(http.Protocols)
	protocols.SetHTTP1(true)
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	return &http.Server{
		Handler:           g.Handler(),
		Protocols:         protocols,
		ReadHeaderTimeout: 10 * time.Second,
		ReadTimeout:       slowClientLimit,
		WriteTimeout:      2 * slowClientLimit,
		IdleTimeout:       2 * time.Minute,
		MaxHeaderBytes:    32 << 10,
		HTTP2:             &http.HTTP2Config{MaxConcurrentStreams: 1000, WriteByteTimeout: slowClientLimit},
		ErrorLog:          slog.NewLogLogger(g.Logger.Handler(), slog.LevelDebug),
	}
}

// Handler serves the client port.
func (g *Gateway) Handler() http.Handler { return g.handler() }

func (g *Gateway) newHandler() http.Handler {
	r := &router{gateway: g, mux: http.NewServeMux(), rest: runtime.NewServeMux(runtime.WithDisablePathLengthFallback(),
		runtime.WithRoutingErrorHandler(func(_ context.Context, _ *runtime.ServeMux, _ runtime.Marshaler, w http.ResponseWriter, r *http.Request, status int) {
			writeError(w, status, noSuchCall(r))
		}))}
	r.mux.Handle("/v1/", r.rest)

	serve(r, surgeMethods.ByName("Send"), g.send)
	serve(r, surgeMethods.ByName("GetCell"), g.getCell)
	serve(r, surgeMethods.ByName("ReadCells"), g.readCells)
	serve(r, surgeMethods.ByName("GetMultiplier"), g.getMultiplier)
	serve(r, surgeMethods.ByName("ReadMultipliers"), g.readMultipliers)
	serve(r, surgeMethods.ByName("GetRoutes"), g.getRoutes)
	r.serveWatch(surgeMethods.ByName("WatchMultipliers"))

	serve(r, adminMethods.ByName("GetStatus"), plain(g.Admin.GetStatus))
	serve(r, adminMethods.ByName("RemoveNode"), plain(g.Admin.RemoveNode))
	serve(r, adminMethods.ByName("MoveZone"), plain(g.Admin.MoveZone))
	serve(r, adminMethods.ByName("TakeOver"), plain(g.Admin.TakeOver))
	serve(r, adminMethods.ByName("ResumePricing"), plain(g.Admin.ResumePricing))
	serve(r, adminMethods.ByName("RebuildTwin"), plain(g.Admin.RebuildTwin))
	serve(r, adminMethods.ByName("AbandonReplicas"), plain(g.Admin.AbandonReplicas))
	serve(r, adminMethods.ByName("ScanRange"), g.scanRange)

	r.mux.HandleFunc("/healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	r.mux.HandleFunc("/readyz", g.serveReady)
	r.mux.Handle("/debug/pprof/", profiles())
	if g.Console != nil {
		r.mux.Handle("/", g.Console)
	} else {
		r.mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) { writeError(w, http.StatusNotFound, noSuchCall(r)) })
	}
	return r.mux
}

func noSuchCall(r *http.Request) *refusal.Error {
	return refusal.New(refusal.Invalid, "there is no call %s %.100q: docs/api.md lists them", r.Method, r.URL.Path)
}

// plain strips a Connect method of its envelopes.
func plain[Req, Res any](method func(context.Context, *connect.Request[Req]) (*connect.Response[Res], error)) func(context.Context, *Req) (*Res, error) {
	return func(ctx context.Context, req *Req) (*Res, error) {
		res, err := method(ctx, connect.NewRequest(req))
		if err != nil {
			return nil, err
		}
		return res.Msg, nil
	}
}

// ready says why clients should go to another node, or returns nil.
func (g *Gateway) ready() error {
	if g.life.Err() != nil {
		return errStopping
	}
	if g.Ready != nil {
		if err := g.Ready(); err != nil {
			return err
		}
	}
	return g.placed()
}

func (g *Gateway) serveReady(w http.ResponseWriter, _ *http.Request) {
	if err := g.ready(); err != nil {
		writeRefusal(w, refusal.New(refusal.Unavailable, "%v", err))
		return
	}
	fmt.Fprintln(w, "ok")
}

func profiles() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	return mux
}
