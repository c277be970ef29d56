package planner

import (
	"cmp"
	"slices"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
)

const (
	// LargeRegion is the size from which a region has five coordinators, not three, and should name its failure domains.
	LargeRegion = 50
	// maxRemoved bounds Plan.Removed.
	maxRemoved = 1024
)

// round is the making of one plan.
type round struct {
	*Planner
	now           time.Duration
	current, next *plan.Plan
	nodes         []*node // as next.Members
	open          []*node // those that may be given more
	byName        map[string]*node
	rerated       bool    // a machine's speed has changed in this round
	rebuilding    bool    // the region is being refilled from its twin
	inOutage      bool    // see outage
	lagging       bool    // a log or a replica lags now, or did a moment ago
	room          float64 // what is left of the window
	copying       bool    // a move is under way
	deferred      bool    // a move is due that has to wait for the window
}

// node is a member as one round sees it.
type node struct {
	*plan.Member        // in the next plan
	index        int    // in round.nodes
	numbered     int    // see rankByNumber
	report       *heard // nil if it has been silent
	cores        float64
	open         bool          // it may be given more
	evicted      bool          // all that it holds must go elsewhere
	absent       bool          // it has been silent for long enough to be replaced
	trail        time.Duration // how far most of its replicas are behind the best of their ranges, so that a log's pause cancels out
	returned     bool          // it was down until this round
}

func (pl *Planner) newRound(current *plan.Plan, now time.Duration) *round {
	r := &round{Planner: pl, now: now, current: current, next: current.Successor(), byName: map[string]*node{}}
	r.admit()
	r.rebuilding = slices.ContainsFunc(current.Members, func(m plan.Member) bool { return r.fresh(m.Name).rebuilding() })
	for i := range r.next.Members {
		n := &node{Member: &r.next.Members[i], index: i, cores: 1}
		r.refresh(n)
		r.nodes, r.byName[n.Name] = append(r.nodes, n), n
		if n.open {
			r.open = append(r.open, n)
		}
	}
	r.rankByNumber()
	r.noteFounders()
	r.judgeLag()
	r.judgeSlowness()
	r.inOutage = r.outage()
	for _, n := range r.nodes {
		n.absent = r.dead(*n.Member, now)
		n.evicted = n.Draining || n.absent && !r.inOutage
	}
	r.evictUnfit()
	return r
}

// unfit reports whether a running node has been slow, or unable to save, for long enough to be replaced.
func (r *round) unfit(n *node) bool {
	return r.unable(n.report) || n.Slow != "" && n.report.condemned
}

// evictUnfit replaces the unfit nodes as if they were dead, if there are enough others.
func (r *round) evictUnfit() {
	fit := slices.DeleteFunc(slices.Clone(r.open), r.unfit)
	if len(fit) < plan.Copies || r.current.Version == 0 || widespread(len(r.open)-len(fit), len(r.open)) {
		return
	}
	for _, n := range r.open {
		if r.unfit(n) {
			n.open, n.evicted = false, true
		}
	}
	r.open = fit
}

// lost reports whether a node is to be replaced, and can't be counted on meanwhile.
func (n *node) lost() bool { return n.evicted && (n.Down || n.report != nil && n.report.cannotSave()) }

// fresh returns a node's report, or nil if it is too old to act on.
func (r *round) fresh(name string) *heard {
	if h := r.heard[name]; h != nil && r.now-h.at <= DownAfter(len(r.current.Members)) {
		return h
	}
	return nil
}

// listening reports whether the planner is too new to know who is silent.
func (r *round) listening() bool { return r.now-r.since <= DownAfter(len(r.current.Members)) }

// admit adds the nodes that have reported and are not members. A removed name
// may be used again, but only by a node that starts from nothing.
func (r *round) admit() {
	members := map[string]bool{}
	for _, m := range r.current.Members {
		members[m.Name] = true
	}
	for name, h := range r.heard {
		if members[name] || r.fresh(name) == nil || h.Version > 0 && slices.Contains(r.current.Removed, name) {
			continue
		}
		r.next.Members = append(r.next.Members, plan.Member{Name: name})
		r.next.Removed = without(r.next.Removed, name)
		if r.window.ordered = r.current.Version > 0; r.window.ordered {
			r.window.joinsEnd = r.now + joinGrace
		}
	}
	slices.SortFunc(r.next.Members, func(a, b plan.Member) int { return cmp.Compare(a.Name, b.Name) })
}

func (r *round) refresh(n *node) {
	n.report = r.fresh(n.Name)
	if n.report == nil {
		n.Down = n.Down || !r.listening()
		return
	}
	said := n.report.Member
	n.URL, n.PeerAddr, n.WANAddr, n.Domain = said.URL, said.PeerAddr, said.WANAddr, said.Domain
	n.Reads, n.Marked = said.Reads, said.Marked
	n.returned = n.Down && !n.report.Stopping
	n.Down, n.Warming = n.report.Stopping, r.rebuilding || r.warming(n)
	n.Cold = r.rebuilding || n.Warming && r.lacksPreferred(n)
	n.cores = float64(max(n.report.Cores, 1))
	n.open = !n.Down && !n.Draining
}

// rebuilding reports whether the node votes in a log that is being refilled. That log takes
// no events until every replica of every range has loaded, so none of them can wait.
func (h *heard) rebuilding() bool {
	return h != nil && slices.ContainsFunc(h.Shards, func(s *apiv1.ShardStatus) bool {
		return s.GetPairing() == "rebuilding" && s.GetRole() != "joining"
	})
}

// warming reports whether a node has come back without most of the ranges that
// it should be serving, and has yet to load the last of them. One that is only waking its passive standbys has not.
func (r *round) warming(n *node) bool {
	var absent, all int
	for _, c := range n.report.Ranges {
		if id := int(c.GetRange()); id < len(r.current.Ranges) && r.current.Ranges[id].Goal == nil && slices.Contains(r.current.Ranges[id].Replicas, n.Name) && c.GetState() != passive {
			if all++; c.GetState() != serving && c.GetCheckpointBytes() > 0 {
				absent++
			}
		}
	}
	return 2*absent > all && (absent == all || r.lacksPreferred(n)) || n.Warming && absent > 0
}

func (r *round) lacksPreferred(n *node) bool {
	return slices.ContainsFunc(n.report.Ranges, func(c *apiv1.RangeCopy) bool {
		id := int(c.GetRange())
		return c.GetState() != serving && id < len(r.current.Ranges) && slices.Index(r.current.Ranges[id].Replicas, n.Name) == 0
	})
}

// outage reports whether more nodes are down than the region is sized to lose: over a third, and not just one failure domain.
// The rest may have no room for their share, so only what is left on a single disk is copied.
func (r *round) outage() bool {
	holders := holders(r.current)
	down, domains := 0, map[string]bool{}
	for _, n := range r.nodes {
		if n.Down && !n.Draining && holders[n.Name] {
			down++
			domains[n.Domain] = true
		}
	}
	oneDomain := len(domains) == 1 && !domains[""] && 2*down <= len(holders)
	return widespread(down, len(holders)) && !oneDomain
}

func widespread(failed, all int) bool { return failed > 1 && 3*failed > all }

// holders returns the nodes that p gives any data to.
func holders(p *plan.Plan) map[string]bool {
	names := map[string]bool{}
	add := func(lists ...[]string) {
		for _, list := range lists {
			for _, name := range list {
				names[name] = true
			}
		}
	}
	for _, s := range p.Shards {
		add(s.Nodes, s.Leaving)
	}
	for _, g := range p.Ranges {
		add(g.Replicas, g.Keepers)
	}
	return names
}

// chooseCoordinators keeps the coordinators that still serve, makes up the number, and spreads them evenly over the failure domains.
// All but the planner gather streams, which no number of subscribers may then starve.
func (r *round) chooseCoordinators() {
	want := 3
	if len(r.nodes) >= LargeRegion {
		want = 5
	}
	var chosen []*node
	for _, n := range r.nodes {
		if n.Coordinator = n.Coordinator && !n.evicted; n.Coordinator {
			chosen = append(chosen, n)
		}
	}
	inDomain := func(n *node) (coordinators int) {
		for _, c := range chosen {
			if c.Domain == n.Domain {
				coordinators++
			}
		}
		return coordinators
	}
	// The planner's own node is the first to be chosen, and the last to be dropped.
	byCrowding := func(m, n *node) int {
		return cmp.Compare(r.crowding(m, inDomain(m)), r.crowding(n, inDomain(n)))
	}
	for {
		spare := slices.DeleteFunc(slices.Clone(r.open), func(n *node) bool { return n.Coordinator })
		if len(spare) == 0 {
			return
		}
		next := slices.MinFunc(spare, byCrowding)
		if len(chosen) < want {
			next.Coordinator = true
			chosen = append(chosen, next)
			continue
		}
		// The loss of a domain with most of etcd's votes would leave the region without a planner for many seconds.
		crowded := slices.MaxFunc(chosen, byCrowding)
		allOpen := !slices.ContainsFunc(chosen, func(n *node) bool { return !n.open })
		if allOpen && !r.lagging && next.Slow == "" && inDomain(crowded) > inDomain(next)+1 {
			crowded.Coordinator = false
			next.Coordinator = true
		}
		return
	}
}

func (r *round) crowding(n *node, coordinatorsInDomain int) int {
	if n.Name == r.cfg.Self {
		return -1
	}
	return coordinatorsInDomain
}

// dismissDrained removes the draining nodes on which nothing depends any more.
// It must come last in a round, as it moves the members that nodes point to.
func (r *round) dismissDrained() {
	holders := holders(r.next)
	var gone []string
	for _, n := range r.nodes {
		if n.Draining && !holders[n.Name] && n.letGo() {
			gone = append(gone, n.Name)
		}
	}
	r.next.Members = slices.DeleteFunc(r.next.Members, func(m plan.Member) bool { return slices.Contains(gone, m.Name) })
	removed := slices.Concat(r.next.Removed, gone)
	r.next.Removed = removed[max(0, len(removed)-maxRemoved):]
}

// letGo reports whether a node that the plan gives nothing has itself seen that
// it is not needed. A silent node is not waited for: the plan dropped it from
// each list only once three others held the data. Nor is a log replica that has
// stopped, which can't be told that its log has dropped it.
func (n *node) letGo() bool {
	if n.report == nil {
		return n.Down
	}
	for _, s := range n.report.Shards {
		if s.GetRole() != retired && !stopped(s) {
			return false
		}
	}
	return n.report.Version > 0 && len(n.report.Ranges) == 0
}

// settled is asked only of a round that changed nothing.
func (r *round) settled() bool {
	for _, n := range r.nodes {
		if n.Draining || !n.Down && (n.report == nil || n.report.Version != r.current.Version || n.report.arriving()) {
			return false
		}
	}
	return !r.current.Moving() && !r.copying && !r.deferred
}

// arriving reports whether the node has a replica that is not yet of use. Such
// a replica's range or shard is not balanced, so moves may still be due.
func (h *heard) arriving() bool {
	for _, c := range h.Ranges {
		if s := c.GetState(); s != serving && s != passive && s != keeping && s != leaving {
			return true
		}
	}
	for _, s := range h.Shards {
		if s.GetRole() == joining {
			return true
		}
	}
	return false
}

// without returns names less those to drop, leaving the original alone.
func without(names []string, drop ...string) []string {
	var kept []string
	for _, name := range names {
		if !slices.Contains(drop, name) {
			kept = append(kept, name)
		}
	}
	return kept
}

// union returns a, and then whatever else is in b.
func union(a, b []string) []string { return slices.Concat(a, without(b, a...)) }
