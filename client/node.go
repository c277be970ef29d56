package client

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/twinsurge/twinsurge/api/v1/apiv1connect"
	"github.com/twinsurge/twinsurge/internal/express"
)

// suspectProbeGap is how often a suspect that is still wanted is given another chance.
const suspectProbeGap = 500 * time.Millisecond

// node is what the Client knows of one server.
type node struct {
	url  string
	pool *express.Pool
	api  func() apiv1connect.SurgeClient // made on first use: most nodes of a large cluster are never asked

	heard   atomic.Int64 // when it last answered anything, by sinceStart
	probed  atomic.Int64 // when it was last probed
	suspect atomic.Bool  // it failed to answer, and hasn't answered since

	lane   lane
	shared sharedReads
}

var processStart = time.Now()

// sinceStart is a monotonic clock that fits in an atomic.
func sinceStart() int64 { return int64(time.Since(processStart)) }

// uncompressed keeps nodes from spending CPU on compressing small answers.
var uncompressed = connect.WithAcceptCompression("gzip", nil, nil)

func (c *Client) nodeAt(url string) *node {
	url = strings.TrimSuffix(url, "/")
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.nodes[url] == nil {
		pool := &express.Pool{URL: url, HTTP: c.calls, Life: c.life}
		c.nodes[url] = &node{url: url, pool: pool, lane: lane{window: firstWindow}, api: sync.OnceValue(func() apiv1connect.SurgeClient {
			return expressClient{apiv1connect.NewSurgeClient(c.calls, url, uncompressed), pool}
		})}
		c.prepareSharing(c.nodes[url])
	}
	return c.nodes[url]
}

func (n *node) answered() {
	n.heard.Store(sinceStart())
	n.suspect.Store(false)
}

func (n *node) silentFor(d time.Duration) bool { return sinceStart()-n.heard.Load() >= int64(d) }

// suspectNode has later requests go around n until it answers a probe.
func (c *Client) suspectNode(n *node) {
	n.suspect.Store(true)
	c.doubtRoutes()
}

// trusts reports whether n is worth asking first, and probes it if not.
func (c *Client) trusts(n *node) bool {
	if !n.suspect.Load() {
		return true
	}
	c.probe(n, suspectProbeGap)
	return false
}

// probe asks n for a sign of life, unless that was done within gap. It is what
// tells a frozen node from a busy one, whose load a second copy would only add to.
func (c *Client) probe(n *node, gap time.Duration) {
	now, last := sinceStart(), n.probed.Load()
	if last != 0 && now-last < int64(gap) || !n.probed.CompareAndSwap(last, now) {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(c.life, max(time.Second, c.cfg.Patience))
		defer cancel()
		req, err := http.NewRequestWithContext(ctx, http.MethodGet, n.url+"/healthz", nil)
		if err != nil {
			return
		}
		if resp, err := c.calls.Do(req); err == nil {
			resp.Body.Close()
			n.answered()
		}
	}()
}
