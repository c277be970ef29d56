package gateway

import (
	"context"
	"net"
	"net/http"

	"connectrpc.com/connect"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/gateway/fastpath"
	"github.com/twinsurge/twinsurge/internal/gateway/transport"
	"github.com/twinsurge/twinsurge/internal/platform/security"
)

var (
	surgeMethods   = apiv1.File_twinsurge_v1_surge_proto.Services().ByName("Surge").Methods()
	adminMethods   = apiv1.File_twinsurge_v1_admin_proto.Services().ByName("Admin").Methods()
	pricingMethods = apiv1.File_twinsurge_v1_pricing_proto.Services().ByName("Pricing").Methods()
	catalogMethods = apiv1.File_twinsurge_v1_catalog_proto.Services().ByName("Catalog").Methods()
)

// openPort mounts each method of the schema, with the scope that it needs and its priority in an overload.
func (g *Gateway) openPort() {
	p := transport.New(transport.Config{Cluster: g.ClusterName, Region: g.Region, Node: g.Node, Grid: g.grid, Life: g.life, Logger: g.Logger, Audit: g.Audit, Metrics: g.Metrics,
		Admission: g.Admission, Memory: g.Memory, Credentials: g.Credentials, Advertise: g.Advertise, PeerAddr: g.PeerAddr, Exposed: g.Exposed,
		Singles: g.serveSingles, ReadGap: g.readGap,
		Ready: g.Ready, Placed: g.placed, Starting: g.Starting, IsNode: g.peers.IsNode, Subscribers: g.watches.Subscribers})

	transport.Serve(p, adminMethods.ByName("GetStatus"), security.Read, admission.Control, plain(g.Admin.GetStatus))
	transport.Serve(p, adminMethods.ByName("InitCluster"), security.Admin, admission.Control, plain(g.Admin.InitCluster))
	transport.Serve(p, adminMethods.ByName("FindTwin"), security.Read, admission.Control, plain(g.Admin.FindTwin))
	transport.Serve(p, adminMethods.ByName("RemoveNode"), security.Admin, admission.Control, plain(g.Admin.RemoveNode))
	transport.Serve(p, adminMethods.ByName("MoveZone"), security.Admin, admission.Control, plain(g.Admin.MoveZone))
	transport.Serve(p, adminMethods.ByName("TakeOver"), security.Admin, admission.Control, plain(g.Admin.TakeOver))
	transport.Serve(p, adminMethods.ByName("ResumePricing"), security.Admin, admission.Control, plain(g.Admin.ResumePricing))
	transport.Serve(p, adminMethods.ByName("StartOver"), security.Admin, admission.Control, plain(g.Admin.StartOver))
	transport.Serve(p, adminMethods.ByName("RebuildTwin"), security.Admin, admission.Control, plain(g.Admin.RebuildTwin))
	transport.Serve(p, adminMethods.ByName("AbandonReplicas"), security.Admin, admission.Control, plain(g.Admin.AbandonReplicas))
	transport.Serve(p, adminMethods.ByName("TakeBack"), security.Admin, admission.Control, plain(g.Admin.TakeBack))
	transport.Serve(p, adminMethods.ByName("ScanRange"), security.Read, admission.Control, g.scanRange)

	transport.Serve(p, pricingMethods.ByName("SetCap"), security.Caps, admission.Control, plain(g.Pricing.SetCap))
	transport.Serve(p, pricingMethods.ByName("ListCaps"), security.Read, admission.Control, plain(g.Pricing.ListCaps))
	transport.Serve(p, pricingMethods.ByName("LiftCap"), security.Caps, admission.Control, plain(g.Pricing.LiftCap))
	transport.Serve(p, pricingMethods.ByName("GetPolicy"), security.Read, admission.Control, plain(g.Pricing.GetPolicy))
	transport.Serve(p, pricingMethods.ByName("PutPolicy"), security.Pricing, admission.Control, plain(g.Pricing.PutPolicy))
	transport.Serve(p, pricingMethods.ByName("ListPolicies"), security.Read, admission.Control, plain(g.Pricing.ListPolicies))

	transport.Serve(p, catalogMethods.ByName("PutSignal"), security.Admin, admission.Control, plain(g.Catalog.PutSignal))
	transport.Serve(p, catalogMethods.ByName("ListSignals"), security.Read, admission.Control, plain(g.Catalog.ListSignals))
	transport.Serve(p, catalogMethods.ByName("AddProduct"), security.Admin, admission.Control, plain(g.Catalog.AddProduct))
	transport.Serve(p, catalogMethods.ByName("ListProducts"), security.Read, admission.Control, plain(g.Catalog.ListProducts))
	transport.Serve(p, catalogMethods.ByName("UpdateSettings"), security.Admin, admission.Control, plain(g.Catalog.UpdateSettings))
	transport.Serve(p, catalogMethods.ByName("GetSettings"), security.Read, admission.Control, plain(g.Catalog.GetSettings))

	// The busiest come last, as REST paths are tried from the last to the first.
	transport.Serve(p, surgeMethods.ByName("ListBatches"), security.Write, admission.Write, declared(g, g.listBatches)) // connectors' events wait for it
	transport.Serve(p, surgeMethods.ByName("ListMultipliers"), security.Read, admission.Read, declared(g, g.listMultipliers))
	transport.Serve(p, surgeMethods.ByName("ScanHistory"), security.Read, admission.Read, g.scanHistory)
	transport.Serve(p, surgeMethods.ByName("ListCells"), security.Read, admission.Read, declared(g, g.listCells))
	transport.Serve(p, surgeMethods.ByName("ReadArea"), security.Read, admission.Read, declared(g, g.readArea))
	transport.Serve(p, surgeMethods.ByName("GetRoutes"), security.AnyScope, admission.Control, g.getRoutes)
	transport.Serve(p, surgeMethods.ByName("Send"), security.Write, admission.Write, declared(g, g.send))
	transport.Serve(p, surgeMethods.ByName("GetCell"), security.Read, admission.Read, declared(g, g.getCell))
	transport.Serve(p, surgeMethods.ByName("ReadCells"), security.Read, admission.Read, declared(g, g.readCells))
	transport.Serve(p, surgeMethods.ByName("GetMultiplier"), security.Read, admission.Read, declared(g, g.getMultiplier))
	transport.Serve(p, surgeMethods.ByName("ReadMultipliers"), security.Read, admission.Read, declared(g, g.readMultipliers))
	p.ServeStream(surgeMethods.ByName("SendStream"), security.Write)
	p.ServeStream(surgeMethods.ByName("ReadStream"), security.Read)
	p.ServeWatch(surgeMethods.ByName("WatchMultipliers"), declaredStream(g, g.watch), g.watches.Following)
	p.ServeMirror(surgeMethods.ByName("MirrorMultipliers"), declaredStream(g, g.mirror))

	g.port = p
	g.handler = g.byRegion(p.Handler())
}

// Handler serves the client port.
func (g *Gateway) Handler() http.Handler { return g.handler }

// Server returns a server for the client port. If it has a TLSConfig, use ServeTLS.
func (g *Gateway) Server() *fastpath.Server { return g.port.Server(g.handler) }

// Pace returns the listener that such a server should serve.
func (g *Gateway) Pace(l net.Listener) net.Listener { return g.port.Pace(l) }

// ReadServer returns a server for the read port, and the listener that it should serve in place of l.
func (g *Gateway) ReadServer(l net.Listener) (*fastpath.Server, net.Listener) {
	return g.port.ReadServer(g.handler), g.port.LimitReaders(l)
}

// GivingEdgeKey wraps the handler of the peer port, where edges fetch the key by which this node knows them.
func (g *Gateway) GivingEdgeKey(next http.Handler) http.Handler { return g.port.GivingEdgeKey(next) }

// Caller names who made the request that an Admin or Pricing method is serving.
func Caller(ctx context.Context) admission.Client { return transport.VisitOf(ctx).Client }

// HoldAnswer charges that request for its answer, and for memory which only the answer keeps alive, until the answer has been taken.
func HoldAnswer(ctx context.Context, encodedBytes, parsedBytes int) error {
	return transport.VisitOf(ctx).HoldAnswer(encodedBytes + parsedBytes/transport.AnswerCopies)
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
