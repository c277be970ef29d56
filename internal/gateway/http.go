package gateway

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/protobuf/reflect/protoreflect"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/platform/security"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// slowClientLimit is how long a client may take to send a request, or to take
// any part of an answer, while it holds a share of the budget.
const slowClientLimit = 30 * time.Second

// idleClientLimit is how long a connection may go without a request.
const idleClientLimit = 2 * timing.Idle

// longestQuiet is how long a stream goes without a byte, since proxies close one that seems dead.
// gRPC gets an HTTP/2 ping then, and a watch over REST a space, which JSON ignores before the next object.
const longestQuiet = timing.Housekeeping

var (
	surgeMethods   = apiv1.File_twinsurge_v1_surge_proto.Services().ByName("Surge").Methods()
	adminMethods   = apiv1.File_twinsurge_v1_admin_proto.Services().ByName("Admin").Methods()
	pricingMethods = apiv1.File_twinsurge_v1_pricing_proto.Services().ByName("Pricing").Methods()
)

// Server returns a server for the client port. It speaks HTTP/1.1 and HTTP/2,
// so that REST and gRPC share the port. If it has a TLSConfig, use ServeTLS.
func (g *Gateway) Server() *http.Server {
	protocols := new(http.Protocols)
	protocols.SetHTTP1(true)
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	return &http.Server{
		Handler:           g.accounted(g.Handler()),
		TLSConfig:         g.clientTLS(),
		Protocols:         protocols,
		ConnContext:       g.holdings.accepted,
		ConnState:         g.holdings.changed,
		ReadHeaderTimeout: 10 * time.Second,
		ReadTimeout:       slowClientLimit,
		WriteTimeout:      2 * slowClientLimit,
		IdleTimeout:       idleClientLimit,
		MaxHeaderBytes:    32 << 10,
		ErrorLog:          slog.NewLogLogger(g.Logger.Handler(), slog.LevelDebug),
		HTTP2: &http.HTTP2Config{MaxConcurrentStreams: 1000, MaxReadFrameSize: 64 << 10, WriteByteTimeout: slowClientLimit,
			SendPingTimeout: longestQuiet, PingTimeout: idleClientLimit},
	}
}

// clientTLS has each handshake wait for its permit. No token has been shown yet, so they are shared out by address.
func (g *Gateway) clientTLS() *tls.Config {
	config := g.Credentials.ForClients()
	if config != nil {
		config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			g.Admission.Handshake(admission.Address(hello.Conn.RemoteAddr().String()))
			return nil, nil
		}
	}
	return config
}

// Handler serves the client port.
func (g *Gateway) Handler() http.Handler { return g.handler }

func (g *Gateway) newHandler() http.Handler {
	r := &router{gateway: g, meters: g.newMeters(), mux: http.NewServeMux(), decoder: decoder{g.grid},
		framed: map[protoreflect.MethodDescriptor]framedHandler{}, rest: runtime.NewServeMux(runtime.WithDisablePathLengthFallback(),
			runtime.WithRoutingErrorHandler(func(_ context.Context, _ *runtime.ServeMux, _ runtime.Marshaler, w http.ResponseWriter, r *http.Request, status int) {
				writeError(w, status, noSuchCall(r))
			}))}
	r.mux.Handle("/v1/", r.rest)

	serve(r, adminMethods.ByName("GetStatus"), security.Read, admission.Control, plain(g.Admin.GetStatus))
	serve(r, adminMethods.ByName("InitCluster"), security.Admin, admission.Control, plain(g.Admin.InitCluster))
	serve(r, adminMethods.ByName("FindTwin"), security.Read, admission.Control, plain(g.Admin.FindTwin))
	serve(r, adminMethods.ByName("RemoveNode"), security.Admin, admission.Control, plain(g.Admin.RemoveNode))
	serve(r, adminMethods.ByName("MoveZone"), security.Admin, admission.Control, plain(g.Admin.MoveZone))
	serve(r, adminMethods.ByName("TakeOver"), security.Admin, admission.Control, plain(g.Admin.TakeOver))
	serve(r, adminMethods.ByName("ResumePricing"), security.Admin, admission.Control, plain(g.Admin.ResumePricing))
	serve(r, adminMethods.ByName("StartOver"), security.Admin, admission.Control, plain(g.Admin.StartOver))
	serve(r, adminMethods.ByName("RebuildTwin"), security.Admin, admission.Control, plain(g.Admin.RebuildTwin))
	serve(r, adminMethods.ByName("AbandonReplicas"), security.Admin, admission.Control, plain(g.Admin.AbandonReplicas))
	serve(r, adminMethods.ByName("ScanRange"), security.Read, admission.Control, g.scanRange)

	serve(r, pricingMethods.ByName("SetCap"), security.Admin, admission.Control, plain(g.Pricing.SetCap))
	serve(r, pricingMethods.ByName("ListCaps"), security.Read, admission.Control, plain(g.Pricing.ListCaps))
	serve(r, pricingMethods.ByName("LiftCap"), security.Admin, admission.Control, plain(g.Pricing.LiftCap))
	serve(r, pricingMethods.ByName("GetPolicy"), security.Read, admission.Control, plain(g.Pricing.GetPolicy))
	serve(r, pricingMethods.ByName("PutPolicy"), security.Admin, admission.Control, plain(g.Pricing.PutPolicy))
	serve(r, pricingMethods.ByName("ListPolicies"), security.Read, admission.Control, plain(g.Pricing.ListPolicies))

	// The busiest come last, as REST paths are tried from the last to the first.
	serve(r, surgeMethods.ByName("ListBatches"), security.Write, admission.Read, g.listBatches)
	serve(r, surgeMethods.ByName("ListMultipliers"), security.Read, admission.Read, g.listMultipliers)
	serve(r, surgeMethods.ByName("ScanHistory"), security.Read, admission.Read, g.scanHistory)
	serve(r, surgeMethods.ByName("ReadArea"), security.Read, admission.Read, g.readArea)
	serve(r, surgeMethods.ByName("GetRoutes"), security.AnyScope, admission.Control, g.getRoutes)
	serve(r, surgeMethods.ByName("Send"), security.Write, admission.Write, g.send)
	serve(r, surgeMethods.ByName("GetCell"), security.Read, admission.Read, g.getCell)
	serve(r, surgeMethods.ByName("ReadCells"), security.Read, admission.Read, g.readCells)
	serve(r, surgeMethods.ByName("GetMultiplier"), security.Read, admission.Read, g.getMultiplier)
	serve(r, surgeMethods.ByName("ReadMultipliers"), security.Read, admission.Read, g.readMultipliers)
	r.serveStream(surgeMethods.ByName("SendStream"), security.Write)
	r.serveStream(surgeMethods.ByName("ReadStream"), security.Read)
	r.serveWatch(surgeMethods.ByName("WatchMultipliers"))
	r.serveMirror(surgeMethods.ByName("MirrorMultipliers"))

	r.mountExpress()
	g.mountExtras(r.mux)
	return g.forBrowsers(uncompressedOnly(r.mux))
}

func noSuchCall(r *http.Request) *refusal.Error {
	return refusal.New(refusal.Invalid, "there is no call %s %.100q: docs/reference/api.md lists them", r.Method, r.URL.Path)
}

// Caller names who made the request that an Admin or Pricing method is serving.
func Caller(ctx context.Context) admission.Client { return visitOf(ctx).client }

// HoldAnswer charges that request for its answer, and for memory which only the answer keeps alive, until the answer has been taken.
func HoldAnswer(ctx context.Context, encodedBytes, parsedBytes int) error {
	return visitOf(ctx).holdAnswer(encodedBytes + parsedBytes/answerCopies)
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
