package edge

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/api/v1/apiv1connect"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/platform/dialer"
	"github.com/twinsurge/twinsurge/internal/route"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const (
	// routesEvery is how often the routes are fetched. Old ones cost only a hop.
	routesEvery = 2 * time.Second
	// idleConnections are kept to each node.
	idleConnections = 512
	// streamBufferBytes is the most that a slow reader's stream holds here.
	streamBufferBytes = 256 << 10
)

// node is a node of the edge's region, or one of the configured URLs.
type node struct {
	route.Health
	url string
	// entrance says that the URL may lead to any node of either region.
	entrance bool
	key      edgeKey
	sharers  sharers
}

// table is the region's routes.
type table struct {
	grid        event.Grid
	partitioner event.Partitioner
	founding    int // shards
	members     []*node
	shards      [][]*node
	ranges      [][]*node
}

// nodes is the region as an edge sees it. As a RoundTripper it takes a request to one of them.
type nodes struct {
	Config
	life context.Context
	end  context.CancelFunc

	plain, grpc *http.Transport
	api         apiv1connect.SurgeClient
	entrances   []*node

	table   atomic.Pointer[table]
	learned atomic.Pointer[time.Time] // when the table was
	mu      sync.Mutex
	byURL   map[string]*node
}

func newNodes(c Config) *nodes {
	ns := &nodes{Config: c, plain: newTransport(c), grpc: newTransport(c)}
	ns.life, ns.end = context.WithCancel(context.Background())
	ns.plain.Protocols.SetHTTP1(true)
	ns.grpc.Protocols.SetHTTP2(true)
	ns.grpc.Protocols.SetUnencryptedHTTP2(true)
	ns.grpc.HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: streamBufferBytes, SendPingTimeout: timing.Stuck, PingTimeout: timing.Stuck}
	ns.api = newClient(ns, "http://nodes")
	for _, url := range c.URLs {
		ns.entrances = append(ns.entrances, ns.newNode(url, true))
	}
	ns.table.Store(new(table))
	return ns
}

func newTransport(c Config) *http.Transport {
	return &http.Transport{Protocols: new(http.Protocols), TLSClientConfig: c.TLS.Clone(), DialContext: dialer.ForClients.Dial,
		TLSHandshakeTimeout: timing.Failover, DisableCompression: true, WriteBufferSize: 32 << 10,
		MaxIdleConnsPerHost: idleConnections, IdleConnTimeout: timing.Idle / 2}
}

func (ns *nodes) newNode(url string, entrance bool) *node {
	n := &node{url: url, entrance: entrance}
	n.Health = route.Health{Life: ns.life, Overdue: timing.Poll, Limit: timing.Silence, Ping: func(ctx context.Context) error { return ns.ping(ctx, n) }}
	return n
}

func (ns *nodes) ping(ctx context.Context, n *node) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://node/healthz", nil)
	if err != nil {
		return err
	}
	answer, err := ns.ask(n, request)
	if err != nil {
		return err
	}
	discard(answer)
	if answer.StatusCode != http.StatusOK {
		return fmt.Errorf("%s answered %s", n.url, answer.Status)
	}
	return nil
}

func (ns *nodes) close() {
	ns.end()
	ns.plain.CloseIdleConnections()
	ns.grpc.CloseIdleConnections()
}

func (ns *nodes) keepRoutes() {
	for failing := false; ; {
		select {
		case <-time.After(routesEvery):
		case <-ns.life.Done():
			return
		}
		ctx, cancel := context.WithTimeout(ns.life, timing.Stuck)
		err := ns.learnRoutes(ctx)
		cancel()
		if err != nil && !failing && ns.life.Err() == nil {
			ns.Logger.Warn("can't fetch the routes, so the last ones stay in use", "error", err)
		}
		failing = err != nil
	}
}

func (ns *nodes) learnRoutes(ctx context.Context) error {
	own := errand{repeatable: true}
	if ns.Token != "" {
		own.authorization = "Bearer " + ns.Token
	}
	routes, err := ns.api.GetRoutes(own.in(ctx), connect.NewRequest(&apiv1.GetRoutesRequest{}))
	if err != nil {
		return refusalOf(err)
	}
	at := slices.IndexFunc(routes.Msg.Regions, func(r *apiv1.Routes_Region) bool { return r.Name == ns.Region.String() })
	if at < 0 || len(routes.Msg.Regions[at].Shards) == 0 || len(routes.Msg.Regions[at].Ranges) == 0 {
		return fmt.Errorf("the node knows no routes for %v yet", ns.Region)
	}
	ns.adopt(routes.Msg, routes.Msg.Regions[at])
	return nil
}

// adopt replaces the table, and keeps what is known of each node.
func (ns *nodes) adopt(routes *apiv1.Routes, region *apiv1.Routes_Region) {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	next := &table{grid: event.Grid{Resolution: int(routes.Resolution), Products: routes.Products}, founding: len(region.Shards),
		partitioner: event.Partitioner{Ranges: len(region.Ranges), Resolution: int(routes.RangeResolution)}}
	byURL := map[string]*node{}
	for _, member := range region.Nodes {
		n := ns.byURL[member.Url]
		if n == nil {
			n = ns.newNode(member.Url, false)
			ns.keyOf(n) // so that the first call has it
		}
		if byURL[n.url] = n; !member.Down {
			next.members = append(next.members, n)
		}
	}
	resolve := func(choices []*apiv1.Routes_Choice) [][]*node {
		resolved := make([][]*node, len(choices))
		for i, choice := range choices {
			for _, at := range choice.Nodes {
				if int(at) < len(region.Nodes) && !region.Nodes[at].Down {
					resolved[i] = append(resolved[i], byURL[region.Nodes[at].Url])
				}
			}
		}
		return resolved
	}
	next.shards = resolve(slices.Concat(region.Shards, region.AddedShards))
	next.ranges = resolve(region.Ranges)
	ns.byURL = byURL
	ns.table.Store(next)
	ns.learned.Store(new(time.Now()))
}

// candidates lists whom to try: the preferred nodes, a few others, and then the entrances, with the suspects last.
func (ns *nodes) candidates(preferred []*node) []*node {
	const spares = 3
	list, members := slices.Clone(preferred), ns.table.Load().members
	first := rand.Int() >> 1
	for i := range min(spares, len(members)) {
		if n := members[(first+i)%len(members)]; !slices.Contains(list, n) {
			list = append(list, n)
		}
	}
	return route.ByHealth(append(list, ns.entrances...))
}

func (t *table) holders(cell event.Cell) []*node { return t.ranges[t.partitioner.Range(cell)] }

func (t *table) leaders(batch *apiv1.Batch) []*node {
	return t.shards[int(event.ShardOf(batch.GetSource(), batch.GetFirstSeq(), t.founding))%len(t.shards)]
}

func (ns *nodes) isNode(url string) bool {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	return ns.byURL[strings.TrimSuffix(url, "/")] != nil
}

// ready says why a load balancer should choose another edge, or returns nil.
func (ns *nodes) ready() error {
	if silence := time.Since(*ns.learned.Load()); silence > routesEvery+timing.Stuck {
		return fmt.Errorf("no node of %v has given this edge its routes for %v", ns.Region, silence.Truncate(time.Second))
	}
	return nil
}

// firstChoice returns the first of the candidates.
func (ns *nodes) firstChoice(preferred []*node) *node {
	if len(preferred) > 0 && !preferred[0].Suspect() {
		return preferred[0]
	}
	return ns.candidates(preferred)[0]
}
