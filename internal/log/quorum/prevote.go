package quorum

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/twinsurge/twinsurge/internal/timing"
)

// winsCrossedPreVote reports whether to ignore a peer's pre-vote because this replica's own has just left, and is to succeed instead.
//
// Replicas tick on one beat, so Raft's random timeouts often end together. Two pre-candidates with equal logs would
// each let the other stand, split the vote, and wait out a second timeout. To Raft, the cure is only a lost message.
func (g *Group) winsCrossedPreVote(m *raftpb.Message) bool {
	status, last := g.raft.BasicStatus(), g.log.Last()
	crossed := status.RaftState == raft.StatePreCandidate && g.env.Uptime()-g.preVotedAt < timing.Poll
	equal := m.GetTerm() == status.GetTerm()+1 && m.GetLogTerm() == last.Term && m.GetIndex() == last.Index
	return crossed && equal && g.id > m.GetFrom()
}
