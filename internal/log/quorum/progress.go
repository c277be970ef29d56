package quorum

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/twinsurge/twinsurge/internal/timing"
)

// A replica whose disk hangs goes on answering. Wherever the log would wait for it, it counts as down.

// gainWithin is how long a replica may go without gaining on the log. It outlasts the rests of copying.go.
const gainWithin = timing.Restart + timing.Gone

// pace is how a leader has seen a peer advance.
type pace struct {
	match, nearest  uint64 // nearest is the fewest entries that it has lacked since it last stood still
	moved, gainedAt time.Duration
}

// notePace is called at each of a leader's ticks.
func (g *Group) notePace() {
	now := g.env.Uptime()
	for _, m := range g.roster {
		p := g.peers[m.id]
		if p == nil {
			continue
		}
		match := g.progress(m.id).Match
		behind, afresh := g.log.Last().Index-match, p.moved == 0 || match != p.match && now-p.moved >= timing.Gone
		if afresh || behind <= levelWithin || behind < p.nearest {
			p.nearest, p.gainedAt = behind, now
		}
		if afresh || behind == 0 || match != p.match {
			p.match, p.moved = match, now
		}
	}
}

// advances reports whether a peer is saving entries, and faster than they come. One that needs a snapshot has the time for that too.
func (g *Group) advances(p *peer) bool {
	now, loading := g.env.Uptime(), time.Duration(0)
	if p.match < g.log.Base().Index {
		loading = g.snapshotTakes()
	}
	return now-p.heard < timing.Silence && now-p.moved < timing.Gone+loading && now-p.gainedAt < gainWithin+loading
}

// diskHangs reports whether a pledge would be too long in coming. Such a replica takes no part in surveys.
func (g *Group) diskHangs() bool {
	return g.flushing && g.env.Uptime()-g.flushStart > timing.Silence
}

// resignIfStalled is called at each of a leader's ticks. A voter that has restarted is admitted by a commit, so if the leader can't
// commit, only an election can use that voter. The leader then gives way as if it had crashed.
func (g *Group) resignIfStalled() {
	now := g.env.Uptime()
	if next, pending := g.log.Header(g.applied + 1); !pending || now-max(next.Seen, g.followed) < timing.Stuck {
		return
	}
	for _, node := range g.others(g.roster.nodes(true)) {
		learns := func(m member) bool {
			return m.node == node && !m.voter && g.peers[m.id] != nil && now-g.peers[m.id].heard < timing.Silence
		}
		if s, greets := g.strangers[node]; greets && now-s.heard < timing.Silence && !g.roster.votes(s.id) || slices.ContainsFunc(g.roster, learns) {
			g.env.Logger().Warn("the log commits nothing without a voter that has restarted; calling an election", "voter", node)
			g.speakFor(g.id)
			g.becomeStranger(raft.None)
			return
		}
	}
}
