package quorum

import (
	"slices"

	"github.com/twinsurge/twinsurge/internal/cluster/plan"
)

const (
	// A replica on the move is sent this much in a tick, and trickleFactor times
	// what is proposed, so that it gains on the log however fast that grows.
	trickleBytes  = 512 << 10
	trickleFactor = 2
)

// trickle paces the entries for a learner that no quorum is waiting for. At full
// speed they would hold up the live entries on its link and its disk, and take
// a core at each end. To Raft this is a slow network, so its limit on what is
// in flight bounds the queue. It is emptied when the lead is lost.
type trickle struct {
	queue     []heldAppend
	allowance int
}

type heldAppend struct {
	to   uint64
	node string
	data []byte
}

// holdBack reports whether it has taken a message of entries, to send later.
func (g *Group) holdBack(to uint64, node string, data []byte) bool {
	t := &g.trickle
	if !slices.ContainsFunc(t.queue, func(h heldAppend) bool { return h.to == to }) {
		if !g.leading || g.roster.votes(to) || g.needs(to) {
			return false
		}
		if t.allowance > 0 {
			t.allowance -= len(data)
			return false
		}
	}
	t.queue = append(t.queue, heldAppend{to, node, data})
	return true
}

// needs reports whether a learner would make up for a voter that is missing. One that only adds to their number can wait.
func (g *Group) needs(learner uint64) bool {
	return g.levelVoters(learner) < max(min(len(g.roster.nodes(true)), g.size()), plan.Copies)
}

// drip sends a tick's worth, or everything once the learner is needed.
func (g *Group) drip() {
	t := &g.trickle
	t.allowance += trickleBytes
	for len(t.queue) > 0 && (t.allowance > 0 || g.needs(t.queue[0].to)) {
		g.sendEncoded(t.queue[0].node, t.queue[0].data)
		t.allowance, t.queue = t.allowance-len(t.queue[0].data), slices.Delete(t.queue, 0, 1)
	}
	t.allowance = min(t.allowance, trickleBytes)
}
