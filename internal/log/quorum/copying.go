package quorum

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/twinsurge/twinsurge/internal/timing"
)

// A copy that can wait rests for restFactor times as long as each window of it took.
const restFactor = 3

// copying paces a learner that is more than a window behind, while the log has all its voters
// without it. The leader reads those entries between its commits, and at full speed they would fill the
// cores at both ends. The pace is the learner's own, and so slower the busier its machine and ours are.
type copying struct {
	began, resumed time.Duration
	resting        bool
}

// takeAck passes an acknowledgement on to Raft, to which one that is late or left out is the network's doing.
func (g *Group) takeAck(p *peer, m *raftpb.Message) {
	now := g.env.Uptime()
	switch {
	case !g.canWait(p, m.GetFrom()):
		p.resumed = now
		g.stepQuietly(m)
	case !p.resting && m.GetIndex()+1 >= g.progress(m.GetFrom()).Next:
		if p.resting = true; p.began == 0 {
			p.began = now
		}
		g.env.After(min(restFactor*(now-p.resumed), timing.Report), func() {
			if p.resting, p.resumed = false, g.env.Uptime(); !g.stopped() && g.id == m.GetTo() {
				g.stepQuietly(m)
			}
		})
	}
}

// canWait is false again after a while, as a learner that rests may never gain on a busy log.
func (g *Group) canWait(p *peer, id uint64) bool {
	if g.roster.votes(id) || p.began != 0 && g.env.Uptime()-p.began > timing.Restart {
		return false
	}
	pr := g.progress(id)
	return pr.State == tracker.StateReplicate && pr.IsPaused() && g.levelVoters(id) >= g.size()
}
