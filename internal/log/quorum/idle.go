package quorum

import (
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/timing"
)

// idleness is the part of a Group that lets a log with nothing to store tick once in each timing.IdleBeat.
//
// A follower usually learns of a commit from the next entry. An idle log's next entry is too far off, so its leader announces
// each commit, and the announcement is not answered. Announcements also tell the follower that it may tick slowly.
// To Raft all of this is only lost messages and late ticks, so no promise rests on it.
type idleness struct {
	idle       bool          // on a leader
	idleUntil  time.Duration // on a follower: when the next announcement is overdue
	announcing bool          // an announcement is being received
}

// SetIdle says whether a leader has nothing to store, and proposes an entry at each timing.IdleBeat.
// It has no effect unless the members are as the plan wants them, and all are level.
func (g *Group) SetIdle(idle bool) {
	unsettled := func(m member) bool { return !m.voter || !slices.Contains(g.wish.Nodes, m.node) || !g.level(m.id) }
	g.idle = idle && len(g.roster) == len(g.wish.Nodes) && !slices.ContainsFunc(g.roster, unsettled) && g.wish.Nodes[0] == g.env.Self().Node
}

// Idle reports whether the next Tick can wait for timing.IdleBeat.
func (g *Group) Idle() bool {
	if g.leading {
		return g.idle
	}
	return g.env.Uptime() < g.idleUntil
}

// tickRaft counts the beats since the last Tick, less any before the leader was last heard. So an idle log elects as soon as a busy one.
func (g *Group) tickRaft(beats int) {
	unheard := int((g.env.Uptime() - g.heard + timing.Beat/2) / timing.Beat)
	for range max(min(beats, unheard), 1) {
		g.raft.Tick()
	}
}
