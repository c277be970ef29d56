package quorum

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/log/quorum/quorumpb"
	"github.com/twinsurge/twinsurge/internal/log/wal"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const (
	// A replica this many entries behind the commit index counts as level.
	levelWithin = 8
	// Leadership goes to the preferred node only once it has been level this long.
	steadyFor = 2 * timing.Silence
)

// membership is the part of a Group that knows who is in it.
type membership struct {
	logRoster   roster // as of the last entry applied
	priorRoster roster // the one before that; nil if a snapshot of format 3 or earlier has replaced it
	roster      roster // what Raft goes by: the same, except just after winning a unanimous election
	changeAt    uint64 // the index of the last roster that this replica proposed
	strangers   map[string]stranger
	greeted     time.Duration
	emptiedAs   uint64        // the ID that it took when it was dismissed
	unsteady    time.Duration // when the preferred leader was last seen unfit
	steadyIn    uint64        // the term in which that is being watched
}

type stranger struct {
	id    uint64
	heard time.Duration
}

// configure makes Raft's configuration r, whatever it was.
func (g *Group) configure(r roster) {
	if len(r) == 0 || slices.Equal(r, g.roster) {
		return
	}
	change := &raftpb.ConfChangeV2{Transition: raftpb.ConfChangeTransitionJointExplicit.Enum()}
	add := func(kind raftpb.ConfChangeType, id uint64) {
		change.Changes = append(change.Changes, &raftpb.ConfChangeSingle{Type: &kind, NodeId: &id})
	}
	for _, m := range r {
		if m.voter {
			add(raftpb.ConfChangeAddNode, m.id)
		} else {
			add(raftpb.ConfChangeAddLearnerNode, m.id)
		}
	}
	for _, m := range g.roster {
		if r.find(m.id) == nil {
			add(raftpb.ConfChangeRemoveNode, m.id)
			delete(g.peers, m.id)
		}
	}
	g.raft.ApplyConfChange(change)
	g.raft.ApplyConfChange(&raftpb.ConfChangeV2{}) // and out of the joint configuration again
	g.roster = r
}

func (g *Group) wanted() bool {
	self := g.env.Self().Node
	return slices.Contains(g.wish.Nodes, self) || slices.Contains(g.wish.Leaving, self)
}

// seekAdmission tells whoever leads about this replica, while no leader is in touch.
func (g *Group) seekAdmission() {
	now := g.env.Uptime()
	if now-g.heard < timing.Heartbeat*2 || now-g.greeted < timing.Heartbeat {
		return
	}
	g.greeted = now
	for _, node := range g.others(g.wish.Nodes, g.wish.Leaving, g.roster.nodes(true)) {
		g.send(node, &quorumpb.Envelope{Body: &quorumpb.Envelope_Hello{Hello: &quorumpb.Hello{Id: g.id}}})
	}
}

// others returns the nodes in the lists, each once, less this one.
func (g *Group) others(lists ...[]string) []string {
	nodes := slices.Concat(lists...)
	slices.Sort(nodes)
	return slices.DeleteFunc(slices.Compact(nodes), func(n string) bool { return n == g.env.Self().Node })
}

func (g *Group) receiveHello(from string, id uint64) {
	if g.raft.BasicStatus().RaftState != raft.StateLeader || !validID(id) || g.roster.find(id) != nil {
		return
	}
	if slices.Contains(g.wish.Nodes, from) || slices.Contains(g.roster.nodes(true), from) {
		g.strangers[from] = stranger{id, g.env.Uptime()}
	} else if g.leading && g.levelVoters(raft.None) >= plan.Copies {
		header, _ := g.log.Header(g.applied)
		dismissal := &quorumpb.Dismissal{Id: id, Term: header.Term, Index: g.applied}
		g.send(from, &quorumpb.Envelope{Body: &quorumpb.Envelope_Dismissal{Dismissal: dismissal}})
	}
}

// receiveDismissal deletes a log that three other voters hold. It does so once:
// dismissals keep coming, and a slow disk would never be idle for it to retire.
func (g *Group) receiveDismissal(d *quorumpb.Dismissal) {
	floor := wal.ID{Term: d.GetTerm(), Index: d.GetIndex()}
	if d.GetId() != g.id || g.wanted() || floor.Before(g.log.Last()) || g.id == g.emptiedAs && g.log.Last() == (wal.ID{}) {
		return
	}
	g.env.Logger().Info("the log has moved away; deleting this replica")
	state := g.log.State()
	state.Floor = floor
	g.wipe(state)
	g.emptiedAs = g.id
}

// level reports whether a member is in touch and has nearly all the log.
func (g *Group) level(id uint64) bool {
	if id == g.id {
		return true
	}
	p, progress := g.peers[id], g.progress(id)
	return p != nil && g.env.Uptime()-p.heard < timing.Silence/2 &&
		progress.State == tracker.StateReplicate && progress.Match+levelWithin >= g.applied
}

func (g *Group) levelVoters(except uint64) (n int) {
	for _, m := range g.roster {
		if m.voter && m.id != except && g.level(m.id) {
			n++
		}
	}
	return n
}

// SilentVoters returns the voters' nodes that a leader has not heard from lately.
func (g *Group) SilentVoters() []string {
	return g.votersWithout(func(id uint64) bool {
		return g.peers[id] != nil && g.env.Uptime()-g.peers[id].heard < timing.Silence
	})
}

// AllVotersHave reports whether a leader knows an applied entry to be on the disk of every other voter's node.
func (g *Group) AllVotersHave(index uint64) bool {
	return len(g.votersWithout(func(id uint64) bool { return g.progress(id).Match >= index })) == 0
}

// votersWithout returns the other nodes that have a vote, and no member that passes a test. A node that has restarted has two members.
func (g *Group) votersWithout(passes func(id uint64) bool) (nodes []string) {
	for _, voter := range g.roster {
		if voter.voter && voter.node != g.env.Self().Node && !slices.Contains(nodes, voter.node) &&
			!slices.ContainsFunc(g.roster, func(m member) bool { return m.node == voter.node && passes(m.id) }) {
			nodes = append(nodes, voter.node)
		}
	}
	return nodes
}

// reconcile takes the leader's next step toward the plan.
func (g *Group) reconcile() {
	status := g.raft.BasicStatus()
	if header, _ := g.log.Header(g.applied); header.Term != status.GetTerm() || status.LeadTransferee != raft.None {
		return
	}
	if header, ok := g.log.Header(g.changeAt); ok && header.Roster && g.changeAt > g.applied {
		return
	}
	next, begun := g.roster, g.begun // the winner of a unanimous election first writes down who elected it
	if g.leading {
		next, begun = g.nextRoster(), Life{}
	}
	if next == nil {
		g.passLeadership()
		return
	}
	g.env.Logger().Info("changing the log's members", "voters", next.nodes(true), "learners", next.nodes(false))
	g.changeAt = g.log.Last().Index + 1
	g.raft.ProposeConfChange(next.change(begun))
}

// nextRoster returns the next change to make, or nil. Voters are added before
// they are removed, so that no roster, however old a copy of it is, names fewer
// than three nodes.
func (g *Group) nextRoster() roster {
	now := g.env.Uptime()
	for i, m := range g.roster {
		if m.voter {
			if m.id != g.id && slices.Contains(g.roster[i+1:].nodes(true), m.node) {
				return g.roster.without(m.id) // an earlier life of a node that is back
			}
			continue
		}
		p := g.peer(m.id, m.node)
		if p.heard == 0 {
			p.heard = now - timing.Silence
		}
		s, restarted := g.strangers[m.node]
		restarted = restarted && s.id != m.id && s.heard > p.heard+timing.Silence/2
		switch {
		case restarted || now-p.heard > timing.Gone:
			return g.roster.without(m.id)
		case g.level(m.id):
			return g.roster.with(member{m.id, m.node, true})
		}
	}
	for _, node := range g.others(g.wish.Nodes, g.roster.nodes(true)) {
		s, ok := g.strangers[node]
		if ok && now-s.heard < timing.Silence && g.roster.find(s.id) == nil && !slices.Contains(g.roster.nodes(false), node) {
			return g.roster.with(member{s.id, node, false})
		}
	}
	for _, m := range g.roster {
		if m.voter && m.id != g.id && !slices.Contains(g.wish.Nodes, m.node) && g.levelVoters(m.id) >= g.size() {
			return g.roster.without(m.id)
		}
	}
	if g.needsRepeating() {
		return g.roster
	}
	return nil
}

// lowOnDisk reports whether a node has said that it is short of room.
func (g *Group) lowOnDisk(node string) bool {
	if node == g.env.Self().Node {
		return g.diskLow
	}
	return slices.ContainsFunc(g.roster, func(m member) bool { return m.node == node && g.peers[m.id] != nil && g.peers[m.id].diskLow })
}

// successors is the plan's order, with nodes that are short of room put back:
// a leader without room merges nothing, though the others could. One that is
// stopping comes after those, or it would lead until it exits.
func (g *Group) successors() []string {
	if !slices.ContainsFunc(g.wish.Nodes, g.lowOnDisk) {
		return g.wish.Nodes
	}
	var roomy, low, down []string
	for _, node := range g.wish.Nodes {
		switch {
		case slices.Contains(g.down, node):
			down = append(down, node)
		case g.lowOnDisk(node):
			low = append(low, node)
		default:
			roomy = append(roomy, node)
		}
	}
	return slices.Concat(roomy, low, down)
}

// passLeadership hands over to the best node that comes before this one.
func (g *Group) passLeadership() {
	stuck := g.diskStuck()
	if term := g.raft.BasicStatus().GetTerm(); term != g.steadyIn { // the last leader may have had a later plan
		g.steadyIn = term
		g.unsteady = max(g.unsteady, g.env.Uptime())
	}
	for _, node := range g.successors() {
		relieves := slices.Contains(g.down, g.env.Self().Node) && !slices.Contains(g.down, node)
		urgent := stuck || relieves || g.diskLow && !g.lowOnDisk(node)
		if node == g.env.Self().Node && !stuck {
			break
		}
		i := slices.IndexFunc(g.roster, func(m member) bool { return m.voter && m.node == node && m.id != g.id })
		if i < 0 && !urgent && slices.Contains(g.roster.nodes(false), node) {
			break // it is on its way, and one change of leader is better than two
		}
		if i < 0 || !g.level(g.roster[i].id) {
			continue
		}
		if urgent || g.env.Uptime()-g.unsteady > steadyFor {
			g.unsteady = g.env.Uptime() + steadyFor // don't try again at once if this fails
			g.raft.TransferLeader(g.roster[i].id)
		}
		return
	}
	g.unsteady = max(g.unsteady, g.env.Uptime())
}
