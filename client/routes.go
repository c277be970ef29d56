package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/caller"
	"github.com/twinsurge/twinsurge/internal/event"
)

const (
	// spareNodes is how many nodes are tried, beyond those that a route names,
	// before a region is taken to be unreachable.
	spareNodes = 2
	// Routes grow with the cluster, so a large one is asked for them less often.
	refreshGap        = 2 * time.Second
	refreshGapPerNode = 20 * time.Millisecond
	// doubtedGapShare shortens the gap when the routes have led to a silent node.
	doubtedGapShare = 4
)

// table is the routes of both regions. It is never changed once shared.
type table struct {
	own  *region
	twin *region // nil if it is unknown, or the Client is pinned

	seed string // the last of Config.URLs to have answered
}

type region struct {
	name           string
	nodes          []*node
	shards, ranges [][]*node // best first
	founding       int       // of the shards
	spares         []*node   // any node forwards
	partitioner    event.Partitioner

	entrances      []*node // see entrance.go
	entrancesFirst bool
}

// candidates yields the nodes that can answer a request, best first. Some may come twice.
func (r *region) candidates(via choice) iter.Seq[*node] {
	return func(yield func(*node) bool) {
		var first []*node
		if r.entrancesFirst {
			first = r.entrances
		}
		for _, nodes := range [...][]*node{first, via(r), r.spares, r.entrances} {
			for _, n := range nodes {
				if !yield(n) {
					return
				}
			}
		}
	}
}

// choice picks the nodes of a region that can answer a request, best first.
type choice func(*region) []*node

// target is a node to ask, and its region.
type target struct {
	*node
	region string
}

func shardRoute(shard int) choice {
	return func(r *region) []*node { return r.shards[shard%len(r.shards)] }
}

func cellRoute(cell Cell) choice {
	return func(r *region) []*node { return r.ranges[r.partitioner.Range(cell)] }
}

func anyRoute(*region) []*node { return nil }

// best returns the first trusted node on a route in the Client's own region,
// or failing that any node of it.
func (c *Client) best(r *region, via choice) *node {
	for n := range r.candidates(via) {
		if n.trusted() {
			return n
		}
	}
	return r.nodes[0]
}

// targets lists the nodes to ask in turn: the trusted ones of each region,
// then the suspects.
func (c *Client) targets(via choice, regions ...*region) []target {
	var trusted, suspects []target
	for _, r := range regions {
		if r == nil {
			continue
		}
		for n := range r.candidates(via) {
			list := &suspects
			if n.trusted() {
				list = &trusted
			}
			if t := (target{n, r.name}); !slices.Contains(*list, t) {
				*list = append(*list, t)
			}
		}
	}
	return append(trusted, suspects...)
}

// doubtRoutes has the routes fetched again soon.
func (c *Client) doubtRoutes() {
	select {
	case c.stale <- struct{}{}:
	default:
	}
}

func (c *Client) keepRoutes() {
	for {
		gap := refreshGap + time.Duration(len(c.table.Load().own.nodes))*refreshGapPerNode
		if c.sleep(c.life, jitter(gap/doubtedGapShare)) != nil {
			return
		}
		select {
		case <-c.stale:
		case <-time.After(jitter(gap)):
		case <-c.life.Done():
			return
		}
		_ = c.learnRoutes(c.life) // old routes cost only a hop, and there is a next time
	}
}

// meet is one attempt to learn the cluster and its routes from the configured URLs.
func (c *Client) meet(ctx context.Context) error {
	if c.cfg.Cluster == "" && len(c.cfg.URLs) == 1 { // nothing can disagree
		return c.learnRoutes(ctx)
	}
	limited, cancel := context.WithTimeout(ctx, raceLimit)
	defer cancel()
	switch err := c.caller.Identify(limited, c.calls, c.cfg.URLs, max(slowHedge, c.cfg.Patience)); {
	case ctx.Err() != nil:
		return ctx.Err()
	case errors.Is(err, caller.ErrSilent):
		return &Error{Reason: Unavailable, Message: err.Error(), silent: true}
	case err != nil:
		return &Error{Reason: Misdirected, Message: err.Error()}
	}
	return c.learnRoutes(ctx)
}

// routesOf never returns another cluster's, even if a proxy has dropped the headers that would have said so.
func (c *Client) routesOf(ctx context.Context, n *node, req *apiv1.GetRoutesRequest) (*apiv1.Routes, error) {
	routes, err := message(n.api().GetRoutes(ctx, connect.NewRequest(req)))
	if err == nil && !c.caller.Join(routes.Cluster) {
		return nil, fmt.Errorf("the node at %s is of cluster %s, not %s", n.url, routes.Cluster, c.ClusterName())
	}
	return routes, err
}

func (c *Client) learnRoutes(ctx context.Context) error {
	_, _, err := race(ctx, c, c.informants(), 0, func(ctx context.Context, n *node) (struct{}, error) {
		routes, err := c.routesOf(ctx, n, &apiv1.GetRoutesRequest{})
		if err == nil && !c.adopt(routes, n) {
			err = &Error{Reason: Unavailable, Node: n.url, Message: "the node knows no routes for the region yet"}
		}
		return struct{}{}, err
	})
	return err
}

// informants lists the nodes to ask for routes. The configured URLs come last,
// so one of them answers only when the advertised addresses are out of reach or out of date.
func (c *Client) informants() []target {
	var list []target
	if t := c.table.Load(); t != nil {
		list = slices.DeleteFunc(c.targets(anyRoute, t.own, t.twin), func(t target) bool { return t.proxied })
	}
	for _, url := range c.cfg.URLs {
		list = append(list, target{node: c.nodeAt(url, "")})
	}
	return list
}

// adopt replaces the table, and reports false if routes lacks the own region.
func (c *Client) adopt(routes *apiv1.Routes, informant *node) bool {
	var next table
	preferred := c.cfg.Region
	if old := c.table.Load(); old != nil {
		preferred, next.twin = old.own.name, old.twin
		next.seed = old.seed
	}
	fromSeed := c.isSeed(informant.url)
	if fromSeed {
		next.seed = informant.url
	}
	for _, described := range routes.Regions {
		preferred = cmp.Or(preferred, described.Name)
		switch {
		case len(described.Nodes) == 0 || len(described.Shards) == 0 || len(described.Ranges) == 0:
		case described.Name == preferred:
			next.own = c.newRegion(described, routes.RangeResolution)
			c.openEntrances(next.own, routes, next.seed, fromSeed)
		case !c.cfg.Pinned:
			next.twin = c.newRegion(described, routes.RangeResolution)
			c.openEntrances(next.twin, routes, next.seed, fromSeed)
		}
	}
	if next.own == nil {
		return false
	}
	for _, n := range slices.Concat(next.own.nodes, cmp.Or(next.twin, next.own).nodes) {
		if n.url == informant.url { // a configured URL is kept apart from the node at it
			n.Heard()
		}
	}
	_ = c.extendGrid(routes) // the calls that depend on a changed number fail, and the others still need routes
	c.table.Store(&next)
	c.forgetNodesOutside(next.own, next.twin)
	return true
}

func (c *Client) isSeed(url string) bool {
	return slices.ContainsFunc(c.cfg.URLs, func(seed string) bool { return strings.TrimSuffix(seed, "/") == url })
}

func (c *Client) newRegion(described *apiv1.Routes_Region, rangeResolution uint32) *region {
	r := &region{name: described.Name, partitioner: event.Partitioner{Ranges: len(described.Ranges), Resolution: int(rangeResolution)}}
	for _, n := range described.Nodes {
		r.nodes = append(r.nodes, c.nodeAt(n.Url, r.name))
	}
	for _, n := range r.nodes {
		n.shared.space(c.readGaps(len(r.nodes)))
	}
	r.founding = len(described.Shards)
	r.shards = r.resolve(slices.Concat(described.Shards, described.AddedShards))
	r.ranges = r.resolve(described.Ranges)
	for _, i := range rand.Perm(len(r.nodes)) {
		if len(r.spares) < spareNodes && !described.Nodes[i].Down {
			r.spares = append(r.spares, r.nodes[i])
		}
	}
	if len(r.spares) == 0 {
		r.spares = r.nodes[:1]
	}
	return r
}

func (r *region) resolve(choices []*apiv1.Routes_Choice) [][]*node {
	resolved := make([][]*node, len(choices))
	for i, choice := range choices {
		for _, index := range choice.Nodes {
			if int(index) < len(r.nodes) {
				resolved[i] = append(resolved[i], r.nodes[index])
			}
		}
	}
	return resolved
}

func (c *Client) forgetNodesOutside(regions ...*region) {
	current := map[*node]bool{}
	for _, r := range regions {
		if r != nil {
			for _, n := range slices.Concat(r.nodes, r.entrances) {
				current[n] = true
			}
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.nodes, func(_ address, n *node) bool { return !current[n] && !c.isSeed(n.url) })
}

func (c *Client) partitioner() event.Partitioner { return c.table.Load().own.partitioner }
