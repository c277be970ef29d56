// Package edge serves the public API in front of one region's nodes, and keeps no state.
//
// It runs a node's own client and read ports (package transport), with calls to the nodes in place of
// replicas. It decodes and packs the busy calls, takes each to the node that can answer it (calls.go),
// and gathers single reads into shared calls (gather.go). Every other call passes through (proxy.go).
//
// An edge has no authority. Each call that it makes for a caller carries that caller's token, so the
// nodes judge scopes and budgets as usual. It caches nothing, so reads are as strict as a node's.
package edge

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"os"
	"runtime"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"golang.org/x/sync/errgroup"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/gateway/fastpath"
	"github.com/twinsurge/twinsurge/internal/gateway/transport"
	"github.com/twinsurge/twinsurge/internal/platform/audit"
	"github.com/twinsurge/twinsurge/internal/platform/memory"
	"github.com/twinsurge/twinsurge/internal/platform/security"
	"github.com/twinsurge/twinsurge/internal/platform/socket"
	"github.com/twinsurge/twinsurge/internal/route"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const (
	// requestBytes is the memory that requests may hold, as at a node.
	requestBytes = 256 << 20
	// These bound the calls that callers have to themselves, since each takes a connection to a node. One client may have half.
	maxReads, maxSends, maxPassedThrough = 256, 2048, 4096
)

// Config describes an edge.
type Config struct {
	Name    string // for its metrics
	Cluster string
	Region  event.Region
	// URLs are nodes of either region, or load balancers. They are used while the region's own nodes are out of reach.
	URLs []string
	// Token is used only to ask for the routes.
	Token string
	// TLS is for connections to the nodes.
	TLS *tls.Config

	// Credentials secure the edge's ports, unless nil. Exposed says that other machines may reach those without any.
	Credentials *security.Credentials
	Exposed     bool
	Logger      *slog.Logger
	Audit       *audit.Trail // if nil, audit lines go to Logger
}

// Edge is one edge.
type Edge struct {
	Config
	nodes *nodes
	zones zoneOwners

	reads, sends, passedThrough *admission.Budget

	port    *transport.Port
	handler http.Handler
	// stopping ends before the servers do, and so ends their streams.
	stopping context.Context
	stop     context.CancelFunc
}

// New returns an edge once it has the region's routes. It keeps them current until Serve returns.
func New(ctx context.Context, c Config) (*Edge, error) {
	e := &Edge{Config: c, nodes: newNodes(c), reads: callBudget("reads", maxReads), sends: callBudget("sends", maxSends),
		passedThrough: callBudget("other calls", maxPassedThrough)}
	if err := e.nodes.learnRoutes(ctx); err != nil {
		e.nodes.close()
		return nil, err
	}
	e.stopping, e.stop = context.WithCancel(context.Background())
	e.openPort()
	return e, nil
}

func callBudget(kind string, most int) *admission.Budget {
	return admission.NewBudget(kind+" through the edge", int64(min(most, admission.MaxOpenFiles()/8)))
}

func (e *Edge) openPort() {
	metrics := prometheus.NewRegistry()
	metrics.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	// The grid has no products or signals, so events that name one reach the node with the name. Only it knows the latest numbers.
	grid := event.Grid{Resolution: e.nodes.table.Load().grid.Resolution}
	limit, _ := memory.Measure(os.DirFS("/"))
	p := transport.New(transport.Config{Cluster: e.Cluster, Region: e.Region, Node: e.Name, Grid: func() event.Grid { return grid },
		Life: e.stopping, Logger: e.Logger, Audit: e.Audit, Metrics: metrics,
		Admission: admission.New(runtime.GOMAXPROCS(0), requestBytes), Memory: func() int64 { return limit },
		Credentials: e.Credentials, Exposed: e.Exposed, IsNode: e.nodes.isNode,
		Singles: e.serveSingles, ReadGap: func() time.Duration { return route.ReadGap(len(e.nodes.table.Load().members)) },
		Ready: e.nodes.ready, Placed: func() error { return nil }, Subscribers: func() int64 { return 0 }})

	methods := apiv1.File_twinsurge_v1_surge_proto.Services().ByName("Surge").Methods()
	transport.Serve(p, methods.ByName("GetRoutes"), security.AnyScope, admission.Control, e.getRoutes)
	transport.Serve(p, methods.ByName("Send"), security.Write, admission.Write, e.send)
	transport.Serve(p, methods.ByName("GetCell"), security.Read, admission.Read, e.getCell)
	transport.Serve(p, methods.ByName("ReadCells"), security.Read, admission.Read, e.readCells)
	transport.Serve(p, methods.ByName("GetMultiplier"), security.Read, admission.Read, e.getMultiplier)
	transport.Serve(p, methods.ByName("ReadMultipliers"), security.Read, admission.Read, e.readMultipliers)
	p.ServeStream(methods.ByName("SendStream"), security.Write)
	p.ServeStream(methods.ByName("ReadStream"), security.Read)
	e.port = p
	e.handler = p.HandlerOr(http.HandlerFunc(e.passThrough))
}

// Serve serves every call on clients, and only reads on readers, which may be nil.
// Once ctx has ended, it gives the calls in progress a few seconds to finish, and returns.
func (e *Edge) Serve(ctx context.Context, clients, readers net.Listener) error {
	defer e.nodes.close()
	go e.nodes.keepRoutes()
	ports, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, e.stop)
	ports.Go(func() error { return serve(ctx, e.port.Server(e.handler), clients) })
	if readers != nil {
		ports.Go(func() error { return serve(ctx, e.port.ReadServer(e.handler), e.port.LimitReaders(readers)) })
	}
	return ports.Wait()
}

func serve(ctx context.Context, server *fastpath.Server, l net.Listener) error {
	defer server.Close()
	failed := make(chan error, 1)
	go func() { failed <- socket.Serve(server.Server, l, new(socket.Meter)) }()
	select {
	case err := <-failed:
		return err
	case <-ctx.Done():
	}
	grace, cancel := context.WithTimeout(context.Background(), timing.Stuck)
	defer cancel()
	server.Shutdown(grace) // whatever is left then is cut off
	return nil
}
