package gateway

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

// routing is a view, resolved to peers.
type routing [2]placement // by region

// placement is one region's part of a routing. Without a plan, it is empty.
type placement struct {
	plan   *plan.Plan
	peers  map[string]*peer
	shards []choice
	ranges []choice
}

// choice is the nodes that may answer for one shard or range.
type choice struct {
	planned []*peer
	// leader was last known to lead the shard, or to hold the range's lease.
	// During a move it may be a node that the plan no longer names here.
	leader atomic.Pointer[peer]

	// cold says that every planned node of a range is down or still loading. Searching it
	// again and again would take the cores that loading needs, so one lap is all it gets.
	cold bool
}

// SetView tells the gateway where things live now.
func (g *Gateway) SetView(v *plan.View) {
	if !g.fits(v.Local) {
		return
	}
	g.viewing.Lock()
	defer g.viewing.Unlock()
	old, twin := cmp.Or(g.routing.Load(), &routing{}), g.Region.Twin()
	var next routing
	next[g.Region] = g.place(g.Region, v.Local, old[g.Region])
	next[twin] = old[twin]
	if g.fits(v.Twin) {
		next[twin] = g.place(twin, v.Twin, old[twin])
	}
	g.routing.Store(&next)
}

// Streams counts the streams of multipliers that the node serves, by which the planner weighs it.
func (g *Gateway) Streams() int64 { return g.watches.Subscribers() }

// fits reports whether p places every shard and range.
func (g *Gateway) fits(p *plan.Plan) bool {
	return p != nil && len(p.Shards) == g.Cluster.Shards && len(p.Ranges) == g.Cluster.Ranges
}

// place resolves a plan, keeping the connections and hints that still apply.
func (g *Gateway) place(region event.Region, p *plan.Plan, old placement) placement {
	if p == old.plan {
		return old
	}
	next := placement{p, map[string]*peer{}, make([]choice, len(p.Shards)), make([]choice, len(p.Ranges))}
	for _, m := range p.Members {
		addr := m.PeerAddr
		if region != g.Region {
			addr = cmp.Or(m.WANAddr, addr)
		}
		switch known := old.peers[m.Name]; {
		case region == g.Region && m.Name == g.Node:
			next.peers[m.Name] = g.self
		case known != nil && known.addr == addr:
			next.peers[m.Name] = known
		default:
			next.peers[m.Name] = g.newPeer(region, m.Name, addr)
		}
	}
	down, slow, warming := map[*peer]bool{}, map[*peer]bool{}, map[string]bool{}
	for _, m := range p.Members {
		warming[m.Name] = m.Warming
		down[next.peers[m.Name]] = (m.Down || m.Warming) && next.peers[m.Name] != g.self
		slow[next.peers[m.Name]] = m.Slow != ""
	}
	fill := func(choices, old []choice, i int, names []string) {
		for _, want := range []struct{ down, slow bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
			for _, name := range names {
				if p := next.peers[name]; p != nil && down[p] == want.down && slow[p] == want.slow {
					choices[i].planned = append(choices[i].planned, p)
				}
			}
		}
		if old != nil {
			if leader := old[i].leader.Load(); leader != nil && next.peers[leader.name] == leader && !down[leader] && !slow[leader] {
				choices[i].leader.Store(leader)
			}
		}
	}
	for s := range p.Shards {
		fill(next.shards, old.shards, s, p.LogNodes(event.Shard(s)))
	}
	for r := range p.Ranges {
		fill(next.ranges, old.ranges, r, p.Ranges[r].Replicas)
		replicas := p.Ranges[r].Replicas
		next.ranges[r].cold = slices.ContainsFunc(replicas, func(name string) bool { return warming[name] }) &&
			!slices.ContainsFunc(replicas, func(name string) bool { return !warming[name] && !down[next.peers[name]] })
	}
	return next
}

// placement returns the latest that is known of a region. It may only be
// called once placed has returned nil.
func (g *Gateway) placement(region event.Region) *placement { return &g.routing.Load()[region] }

// ErrNoPlan refuses a request at a node that has no plan, and so may not have the cluster's settings.
var ErrNoPlan = refusal.New(refusal.Unavailable, "this node has yet to join its region: try again, or ask another node; "+
	"a new cluster needs 'twinsurge init', and 'twinsurge status' says what this node waits for")

// placed is checked by the door, for all but the single calls of priority Control.
func (g *Gateway) placed() error {
	if g.routing.Load() == nil {
		return ErrNoPlan
	}
	return nil
}

// rangeOf returns the choice of nodes for a cell.
func (p *placement) rangeOf(cell event.Cell) *choice { return &p.ranges[cell.Range(len(p.ranges))] }

// learn updates a choice's leader from what a node answered.
func (p *placement) learn(c *choice, from *peer, refused *refusal.Error) {
	leader := from
	if refused != nil {
		leader = p.peers[refused.TryNode]
	}
	if leader != nil && c.leader.Load() != leader {
		c.leader.Store(leader)
	}
}

// leaderFirst returns the planned nodes behind the leader.
func (c *choice) leaderFirst() []*peer { return withFirst(c.planned, c.leader.Load()) }

// selfFirst moves this node to the front, if it is among them: asking it costs nothing.
func (g *Gateway) selfFirst(nodes []*peer) []*peer {
	if !slices.Contains(nodes, g.self) {
		return nodes
	}
	return withFirst(nodes, g.self)
}

// withFirst returns nodes with first, unless nil, at the front. It doesn't change nodes.
func withFirst(nodes []*peer, first *peer) []*peer {
	if first == nil || len(nodes) > 0 && nodes[0] == first {
		return nodes
	}
	ordered := append(make([]*peer, 0, len(nodes)+1), first)
	for _, p := range nodes {
		if p != first {
			ordered = append(ordered, p)
		}
	}
	return ordered
}

func (g *Gateway) getRoutes(context.Context, *apiv1.GetRoutesRequest) (*apiv1.Routes, error) {
	if err := g.placed(); err != nil {
		return nil, err
	}
	routes := &apiv1.Routes{Resolution: uint32(g.grid.Resolution), Products: g.grid.Products, Cluster: g.ClusterName}
	for _, region := range []event.Region{g.Region, g.Region.Twin()} {
		if p := g.placement(region); p.plan != nil {
			routes.Regions = append(routes.Regions, p.describe(region))
		}
	}
	return routes, nil
}

// describe gives ranges in the plan's order, which spreads reads evenly, and
// shards behind their leaders as far as this node knows them.
func (p *placement) describe(region event.Region) *apiv1.Routes_Region {
	out := &apiv1.Routes_Region{Name: region.String(), Version: p.plan.Version}
	index := map[*peer]uint32{}
	for i, m := range p.plan.Members {
		index[p.peers[m.Name]] = uint32(i)
		out.Nodes = append(out.Nodes, &apiv1.Routes_Node{Name: m.Name, Url: m.URL, Down: m.Down})
	}
	indexes := func(nodes []*peer) *apiv1.Routes_Choice {
		c := &apiv1.Routes_Choice{}
		for _, node := range nodes {
			if i, ok := index[node]; ok {
				c.Nodes = append(c.Nodes, i)
			}
		}
		return c
	}
	for s := range p.shards {
		out.Shards = append(out.Shards, indexes(p.shards[s].leaderFirst()))
	}
	for r := range p.ranges {
		out.Ranges = append(out.Ranges, indexes(p.ranges[r].planned))
	}
	return out
}

// isNode reports whether a URL is that of a member of either region.
func (g *Gateway) isNode(url string) bool {
	if routing := g.routing.Load(); routing != nil {
		for _, region := range routing {
			if region.plan != nil && slices.ContainsFunc(region.plan.Members, func(m plan.Member) bool { return m.URL == url }) {
				return true
			}
		}
	}
	return false
}
