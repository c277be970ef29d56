package quorum

import (
	"slices"

	"github.com/twinsurge/twinsurge/internal/log/quorum/quorumpb"
)

const maxAwaitingRollCall = 4096

// rollCall is Raft's ReadIndex, in messages of its own: heartbeats are left out
// and their answers thinned, and those wait for the disk. Most reads need only the voters' Positions.
type rollCall struct {
	seq     uint64
	present []uint64 // the voters that have answered it
	// Whoever comes while a call is out waits for the next.
	called, next []func()
}

// Confirm calls done once a majority has said, after now, that this replica still leads. So no
// other leader had applied anything by now, whatever the clocks read. Nothing waits for a disk.
// VoterClocks then has new readings of that majority's clocks.
// If it stops leading, done is never called. Nor is it if Confirm is swamped, and reports false.
func (g *Group) Confirm(done func()) bool {
	if !g.leading || len(g.rollCall.next) >= maxAwaitingRollCall {
		return false
	}
	g.rollCall.next = append(g.rollCall.next, done)
	g.nextRollCall()
	return true
}

func (g *Group) nextRollCall() {
	if c := &g.rollCall; c.called == nil && c.next != nil {
		*c = rollCall{seq: c.seq + 1, present: []uint64{g.id}, called: c.next}
		g.repeatRollCall()
	}
}

func (g *Group) repeatRollCall() {
	c := &g.rollCall
	if c.called == nil {
		return
	}
	for _, m := range g.roster {
		if m.voter && !slices.Contains(c.present, m.id) {
			g.sendRollCall(m.node, &quorumpb.RollCall{Term: g.raft.BasicStatus().GetTerm(), Seq: c.seq, Leader: g.id, Voter: m.id})
		}
	}
	g.countPresent() // the roster may have shrunk
}

func (g *Group) sendRollCall(node string, call *quorumpb.RollCall) {
	g.send(node, &quorumpb.Envelope{Body: &quorumpb.Envelope_RollCall{RollCall: call}})
}

// receiveRollCall answers only under the ID that was called, since a voter that has restarted may have forgotten a later term.
func (g *Group) receiveRollCall(from string, e *quorumpb.Envelope, call *quorumpb.RollCall) {
	switch c := &g.rollCall; {
	case call.GetTerm() != g.raft.BasicStatus().GetTerm():
	case call.GetLeader() != g.id && call.GetVoter() == g.id:
		g.sendRollCall(from, call)
	case call.GetLeader() == g.id && call.Seq == c.seq && c.called != nil && !slices.Contains(c.present, call.Voter):
		c.present = append(c.present, call.Voter)
		if p := g.peers[call.Voter]; p != nil {
			p.takeReadings(e, g.env.Uptime())
		}
		g.countPresent()
	}
}

func (g *Group) countPresent() {
	c := &g.rollCall
	voters := slices.DeleteFunc(slices.Clone(c.present), func(id uint64) bool { return !g.roster.votes(id) })
	if len(voters) <= len(g.roster.nodes(true))/2 {
		return
	}
	called := c.called
	c.called = nil
	for _, done := range called {
		done()
	}
	g.nextRollCall()
}
