package node

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/errgroup"

	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/node/metrics"
	"github.com/twinsurge/twinsurge/internal/ownership/witness"
	"github.com/twinsurge/twinsurge/internal/ownership/witness/witnesspb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/platform/format"
	"github.com/twinsurge/twinsurge/internal/platform/protocol"
	"github.com/twinsurge/twinsurge/internal/platform/security"
	"github.com/twinsurge/twinsurge/internal/platform/socket"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// Leaders call the witness, and it calls nobody. So it needs no list of nodes and none of the cluster's settings.
const (
	askPath     = "/twinsurge.witness.Witness/Ask"
	maxAskBytes = 4 << 20 // room for a term for every zone on earth
	asksAtOnce  = 16      // for one log whose prices are being read: see package serve
)

// witnessClient carries the asks of a node's leaders.
type witnessClient struct {
	client  *connect.Client[witnesspb.Ask, witnesspb.Answer]
	timeout time.Duration // which also bounds the asks that are on their way
	runtime *actor.Runtime
	logger  *slog.Logger
}

func (n *node) newWitnessClient() *witnessClient {
	transport := &http.Transport{DialContext: n.dial, TLSClientConfig: n.credentials.ForPeers(), MaxIdleConnsPerHost: asksAtOnce * event.MaxShards, IdleConnTimeout: timing.Idle}
	client := connect.NewClient[witnesspb.Ask, witnesspb.Answer](&http.Client{Transport: n.dialer.Transport(n.versions.Transport(transport))},
		n.credentials.Scheme()+"://"+n.Witness+askPath, connect.WithReadMaxBytes(maxAskBytes), connect.WithAcceptCompression("gzip", nil, nil))
	return &witnessClient{client: client, timeout: witness.Period(n.Cluster.Lease), runtime: n.runtime, logger: n.logger}
}

func (c *witnessClient) ask(from, to actor.Addr, ask *witnesspb.Ask) {
	ctx, cancel := context.WithTimeout(context.Background(), c.timeout)
	defer cancel()
	if answer, err := c.client.CallUnary(ctx, connect.NewRequest(ask)); err == nil {
		c.runtime.Deliver(to, from, answer.Msg, 1)
	} else {
		c.logger.Debug("cannot reach the witness", "error", err)
	}
}

// WitnessConfig is everything that a witness is told.
type WitnessConfig struct {
	Listen, PeerListen string
	Certs              string
	Insecure           bool
}

// witnessServer is the process at the third site.
type witnessServer struct {
	started time.Time
	logger  *slog.Logger

	mu      sync.Mutex
	witness *witness.Witness
	regions [2]metrics.Witnessed
}

// RunWitness runs a witness until ctx ends.
func RunWitness(ctx context.Context, cfg WitnessConfig, logger *slog.Logger) error {
	credentials, err := security.Load(cfg.Certs)
	if err == nil && !cfg.Insecure {
		err = credentials.CheckExposure(cfg.Listen, cfg.PeerListen)
	}
	if err != nil {
		return err
	}
	credentials.KeepAllNames()
	w := &witnessServer{started: time.Now(), logger: logger, witness: witness.New(rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())))}
	versions := protocol.NewGate("the witness", format.Base, logger)
	peers := http.NewServeMux()
	peers.Handle(askPath, connect.NewUnaryHandler(askPath, w.answer, connect.WithReadMaxBytes(maxAskBytes)))

	tasks, running := errgroup.WithContext(ctx)
	for _, server := range []*http.Server{
		{Addr: cfg.PeerListen, Handler: security.NoBrowsers(versions.Handler(peers)), TLSConfig: credentials.ForPeers(), ConnState: admission.BoundHandshakes()},
		{Addr: cfg.Listen, Handler: w.clientHandler(credentials), TLSConfig: credentials.ForClients(), ConnState: admission.BoundConnections()},
	} {
		server.ReadTimeout, server.IdleTimeout = timing.SlowCall, 2*timing.Idle
		server.ErrorLog = slog.NewLogLogger(logger.Handler(), slog.LevelDebug)
		context.AfterFunc(running, func() { server.Close() })
		tasks.Go(func() error {
			listener, err := net.Listen("tcp", server.Addr)
			if err != nil {
				return err
			}
			return socket.Serve(server, listener, nil)
		})
	}
	go credentials.Refresh(running, logger)
	logger.Info("started", "peers", cfg.PeerListen)
	if err := tasks.Wait(); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func (w *witnessServer) clientHandler(credentials *security.Credentials) http.Handler {
	mux, scrape := http.NewServeMux(), promhttp.HandlerFor(metrics.NewWitnessRegistry(w.report), promhttp.HandlerOpts{MaxRequestsInFlight: 8})
	mux.HandleFunc("GET /healthz", func(http.ResponseWriter, *http.Request) {})
	mux.HandleFunc("GET /metrics", func(out http.ResponseWriter, r *http.Request) {
		if _, err := credentials.Authorize(r.Header.Get("Authorization"), security.Read); err != nil {
			http.Error(out, err.Error(), http.StatusUnauthorized)
			return
		}
		scrape.ServeHTTP(out, r)
	})
	return mux
}

func (w *witnessServer) answer(_ context.Context, r *connect.Request[witnesspb.Ask]) (*connect.Response[witnesspb.Answer], error) {
	w.mu.Lock()
	answer := w.witness.Answer(r.Msg, time.Since(w.started))
	fenced := event.Region(r.Msg.Region).Twin()
	if answer.GetFenced() {
		w.regions[fenced].Fences++
	}
	w.mu.Unlock()
	if answer == nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, errors.New("the ask is malformed, or the witness has too many logs"))
	} else if answer.Fenced {
		w.logger.Warn("a region is silent, and its twin may take over", "region", fenced, "shard", r.Msg.Pair.GetShard())
	}
	return connect.NewResponse(answer), nil
}

func (w *witnessServer) report() [2]metrics.Witnessed {
	w.mu.Lock()
	defer w.mu.Unlock()
	regions := w.regions
	for r := range regions {
		regions[r].Logs, regions[r].Exempt = w.witness.Heard(event.Region(r), time.Since(w.started)-timing.Stuck)
	}
	return regions
}
