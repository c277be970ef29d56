package quorum

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/twinsurge/twinsurge/internal/timing"
)

// A copy that can wait rests for restFactor times as long as each window of it took.
const restFactor = 3

// copying paces a learner that is more than a window behind, while a majority of the voters is level
// without it. The leader reads those entries between its commits, and at full speed they would fill the
// cores at both ends, just when a node has been lost. The pace is the learner's own, and so slower the busier its machine and ours are.
//
// A voter that returns from a pause or a partition is paced too.
// Such voters come back a failure domain at a time, and so to every leader at once.
type copying struct {
	returned       bool // from a silence of over timing.Stuck, at began
	began, resumed time.Duration
	behind         uint64 // entries, at began
	resting        bool
}

// hear notes any message of a peer's.
func (p *peer) hear(now time.Duration) {
	if p.acked != 0 && now-p.heard > timing.Stuck {
		p.returned = true
		p.began = now
	}
	p.heard = now
}

// takeAck passes an acknowledgement on to Raft, to which one that is late or left out is the network's doing.
func (g *Group) takeAck(p *peer, m *raftpb.Message) {
	now := g.env.Uptime()
	switch {
	case !g.canWait(p, m.GetFrom()):
		p.resumed = now
		g.stepQuietly(m)
	case !p.resting && m.GetIndex()+1 >= g.progress(m.GetFrom()).Next:
		p.resting = true
		g.noteGain(p, m.GetIndex())
		g.env.After(min(restFactor*(now-p.resumed), timing.Report), func() {
			if p.resting, p.resumed = false, g.env.Uptime(); !g.stopped() && g.id == m.GetTo() {
				g.stepQuietly(m)
			}
		})
	}
}

// canWait is false again once a peer that rests has not gained on a busy log for a while.
func (g *Group) canWait(p *peer, id uint64) bool {
	if g.roster.votes(id) && !p.returned || p.began != 0 && g.env.Uptime()-p.began > timing.Restart {
		return false
	}
	pr := g.progress(id)
	return pr.State == tracker.StateReplicate && pr.IsPaused() && g.levelVoters(id) > max(len(g.roster.nodes(true)), g.size())/2
}

// noteGain gives a learner more time to rest whenever it has made up a quarter of its way.
func (g *Group) noteGain(p *peer, acked uint64) {
	if behind := g.log.Last().Index - acked; p.began == 0 || !p.returned && behind < p.behind/4*3 {
		p.began = g.env.Uptime()
		p.behind = behind
	}
}
