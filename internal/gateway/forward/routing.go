package forward

import (
	"cmp"
	"slices"
	"sync/atomic"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

// routing is a view, resolved to peers.
type routing [2]Placement // by region

// Placement is one region's part of a routing. Without a plan, it is empty.
type Placement struct {
	Plan    *plan.Plan
	Members map[string]*Peer
	Shards  []Choice
	Ranges  []Choice

	partitioner event.Partitioner
}

// Choice is the nodes that may answer for one shard or range.
type Choice struct {
	Planned []*Peer
	// leader was last known to lead the shard, or to hold the range's lease.
	// During a move it may be a node that the plan no longer names here.
	leader atomic.Pointer[Peer]

	// Cold says that every planned node of a range is down or still loading. Searching it
	// again and again would take the cores that loading needs, so one lap is all it gets.
	Cold bool
}

// SetView says where things live now.
func (ps *Peers) SetView(v *plan.View) {
	if !ps.fits(v.Local) {
		return
	}
	ps.viewing.Lock()
	defer ps.viewing.Unlock()
	old, twin := cmp.Or(ps.routing.Load(), &routing{}), ps.Region.Twin()
	var next routing
	next[ps.Region] = ps.place(ps.Region, v.Local, old[ps.Region])
	next[twin] = old[twin]
	if ps.fits(v.Twin) {
		next[twin] = ps.place(twin, v.Twin, old[twin])
	}
	ps.routing.Store(&next)
}

// fits reports whether p places every shard and range.
func (ps *Peers) fits(p *plan.Plan) bool {
	return p != nil && len(p.Shards) >= ps.Cluster.Shards && len(p.Ranges) == ps.Cluster.Ranges
}

// place resolves a plan, keeping the connections and hints that still apply.
func (ps *Peers) place(region event.Region, p *plan.Plan, old Placement) Placement {
	if p == old.Plan {
		return old
	}
	shards := max(len(p.Shards), len(old.Shards)) // a request may be on its way to a log that an old plan lacks
	next := Placement{p, map[string]*Peer{}, make([]Choice, shards), make([]Choice, len(p.Ranges)), ps.Cluster.Partitioner()}
	for _, m := range p.Members {
		addr := m.PeerAddr
		if region != ps.Region {
			addr = cmp.Or(m.WANAddr, addr)
		}
		switch known := old.Members[m.Name]; {
		case region == ps.Region && m.Name == ps.Node:
			next.Members[m.Name] = ps.Self
		case known != nil && known.addr == addr:
			next.Members[m.Name] = known
		default:
			next.Members[m.Name] = ps.newPeer(region, m.Name, addr)
		}
	}
	down, slow, warming := map[*Peer]bool{}, map[*Peer]bool{}, map[string]bool{}
	for _, m := range p.Members {
		warming[m.Name] = m.Warming
		down[next.Members[m.Name]] = (m.Down || m.Warming) && next.Members[m.Name] != ps.Self
		slow[next.Members[m.Name]] = m.Slow != ""
	}
	fill := func(choices, old []Choice, i int, names []string) {
		for _, want := range []struct{ down, slow bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
			for _, name := range names {
				if p := next.Members[name]; p != nil && down[p] == want.down && slow[p] == want.slow {
					choices[i].Planned = append(choices[i].Planned, p)
				}
			}
		}
		if i < len(old) {
			if leader := old[i].leader.Load(); leader != nil && next.Members[leader.name] == leader && !down[leader] && !slow[leader] {
				choices[i].leader.Store(leader)
			}
		}
	}
	for s := range p.Shards {
		fill(next.Shards, old.Shards, s, p.LogNodes(event.Shard(s)))
	}
	for r := range p.Ranges {
		fill(next.Ranges, old.Ranges, r, p.Ranges[r].Replicas)
		replicas := p.Ranges[r].Replicas
		next.Ranges[r].Cold = slices.ContainsFunc(replicas, func(name string) bool { return warming[name] }) &&
			!slices.ContainsFunc(replicas, func(name string) bool { return !warming[name] && !down[next.Members[name]] })
	}
	return next
}

// Placement returns the latest that is known of a region. It may only be
// called once HasView has reported true.
func (ps *Peers) Placement(region event.Region) *Placement { return &ps.routing.Load()[region] }

// HasView reports whether there has been a view.
func (ps *Peers) HasView() bool { return ps.routing.Load() != nil }

// RangeOf returns the choice of nodes for a cell.
func (p *Placement) RangeOf(cell event.Cell) *Choice { return &p.Ranges[p.partitioner.Range(cell)] }

// Learn updates a choice's leader from what a node answered.
func (p *Placement) Learn(c *Choice, from *Peer, refused *refusal.Error) {
	leader := from
	if refused != nil {
		leader = p.Members[refused.TryNode]
	}
	if leader != nil && c.leader.Load() != leader {
		c.leader.Store(leader)
	}
}

// LeaderFirst returns the planned nodes behind the leader.
func (c *Choice) LeaderFirst() []*Peer { return withFirst(c.Planned, c.leader.Load()) }

// SelfFirst moves this node to the front, if it is among them: asking it costs nothing.
func (ps *Peers) SelfFirst(nodes []*Peer) []*Peer {
	if !slices.Contains(nodes, ps.Self) {
		return nodes
	}
	return withFirst(nodes, ps.Self)
}

// withFirst returns nodes with first, unless nil, at the front. It doesn't change nodes.
func withFirst(nodes []*Peer, first *Peer) []*Peer {
	if first == nil || len(nodes) > 0 && nodes[0] == first {
		return nodes
	}
	ordered := append(make([]*Peer, 0, len(nodes)+1), first)
	for _, p := range nodes {
		if p != first {
			ordered = append(ordered, p)
		}
	}
	return ordered
}

// Describe gives ranges in the plan's order, which spreads reads evenly, and
// shards behind their leaders as far as this node knows them.
func (p *Placement) Describe(region event.Region, founding int) *apiv1.Routes_Region {
	out := &apiv1.Routes_Region{Name: region.String(), Version: p.Plan.Version}
	index := map[*Peer]uint32{}
	for i, m := range p.Plan.Members {
		index[p.Members[m.Name]] = uint32(i)
		out.Nodes = append(out.Nodes, &apiv1.Routes_Node{Name: m.Name, Url: m.URL, Down: m.Down})
	}
	indexes := func(nodes []*Peer) *apiv1.Routes_Choice {
		c := &apiv1.Routes_Choice{}
		for _, node := range nodes {
			if i, ok := index[node]; ok {
				c.Nodes = append(c.Nodes, i)
			}
		}
		return c
	}
	for s := range founding {
		out.Shards = append(out.Shards, indexes(p.Shards[s].LeaderFirst()))
	}
	for s := founding; s < p.Plan.OpenShards(); s++ {
		out.AddedShards = append(out.AddedShards, indexes(p.Shards[s].LeaderFirst()))
	}
	if len(out.AddedShards) > 0 {
		out.SpreadTag = event.Spread("", p.Plan.OpenShards())
	}
	for r := range p.Ranges {
		out.Ranges = append(out.Ranges, indexes(p.Ranges[r].Planned))
	}
	return out
}

// IsNode reports whether a URL is that of a member of either region.
func (ps *Peers) IsNode(url string) bool {
	if routing := ps.routing.Load(); routing != nil {
		for _, region := range routing {
			if region.Plan != nil && slices.ContainsFunc(region.Plan.Members, func(m plan.Member) bool { return m.URL == url }) {
				return true
			}
		}
	}
	return false
}
