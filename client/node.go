package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/twinsurge/twinsurge/api/v1/apiv1connect"
	"github.com/twinsurge/twinsurge/internal/caller"
	"github.com/twinsurge/twinsurge/internal/express"
	"github.com/twinsurge/twinsurge/internal/route"
)

// address is where a node should be. The same URL may be in both regions' routes, if a new node has that of a dead one.
type address struct {
	url    string
	region string // empty if either will do
}

// node is what the Client knows of one server.
type node struct {
	route.Health
	route.Arrears
	url string
	// proxied says that url has a path, as an entrance's does and an advertised one's never.
	proxied bool
	pool    *express.Pool
	calls   *http.Client
	streams *http.Client
	api     func() expressClient // made on first use: most nodes of a large cluster are never asked

	openParts atomic.Int32 // see maxOpenParts

	lane   lane
	shared sharedReads
	rest   atomic.Pointer[rest]

	smallReads, largeReads readThrottle // apart, as the node sheds large ones first
}

// uncompressed keeps nodes from spending CPU on compressing small answers.
var uncompressed = connect.WithAcceptCompression("gzip", nil, nil)

func (c *Client) nodeAt(url, region string) *node {
	url = strings.TrimSuffix(url, "/")
	c.mu.Lock()
	defer c.mu.Unlock()
	if n := c.nodes[address{url, region}]; n != nil {
		return n
	}
	over := func(t transport) *http.Client { return caller.InRegion(c.caller.Client(t), region) }
	calls := over(c.calls)
	pool := &express.Pool{URL: url, HTTP: calls, Life: c.life}
	n := &node{url: url, proxied: strings.Count(url, "/") > 2, pool: pool, lane: lane{window: firstWindow}}
	n.calls = over(statusReader{c.calls, n})
	n.streams = over(statusReader{c.streams, n})
	if n.proxied {
		n.calls = over(statusReader{c.proxied, n})
		n.streams = n.calls
	}
	n.api = sync.OnceValue(func() expressClient {
		return expressClient{apiv1connect.NewSurgeClient(n.calls, url, uncompressed), pool, n}
	})
	n.Health = route.Health{Life: c.life, Ping: func(ctx context.Context) error { return ping(ctx, calls, url) },
		Overdue: c.cfg.Patience*2/3 + 1, Limit: max(time.Second, c.cfg.Patience)}
	c.prepareSharing(n)
	c.nodes[address{url, region}] = n
	return n
}

// failed takes note of an attempt's error.
func (n *node) failed(err error) *Error {
	e := errorFrom(n, err)
	if e.silent {
		n.Doubt()
	} else {
		n.Heard()
	}
	return e
}

func (n *node) trusted() bool { return !n.Suspect() }

// resting returns a starting node's refusal, for as long as that stands.
func (n *node) resting() *Error {
	if r := n.rest.Load(); r != nil && time.Now().Before(r.until) {
		return r.why
	}
	return nil
}

var errNotOK = errors.New("the status is not 200")

// ping fails on any status but 200, which is how a proxy reports a node's silence.
// A proxy may also keep /healthz to itself, but none that a Client works through refuses the routes.
func ping(ctx context.Context, via *http.Client, url string) error {
	err := getOK(ctx, via, url+"/healthz")
	if errors.Is(err, errNotOK) {
		return getOK(ctx, via, url+"/v1/routes")
	}
	return err
}

func getOK(ctx context.Context, via *http.Client, url string) error {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	resp, err := via.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	io.CopyN(io.Discard, resp.Body, 1<<10) // an unread body would close the connection, and a slow node is pinged ten times a second
	if resp.StatusCode != http.StatusOK {
		return errNotOK
	}
	return nil
}
