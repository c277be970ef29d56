package quorum

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/quorum/quorumpb"
	"github.com/twinsurge/twinsurge/internal/log/wal"
	"github.com/twinsurge/twinsurge/internal/platform/wire"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// Receive takes a message from the replica on another node.
func (g *Group) Receive(from string, e *quorumpb.Envelope) {
	if g.stopped() || g.checkLapse() {
		return
	}
	if !g.sameLineage(from, e) {
		g.setAsideIfStranded(e)
		return
	} else if !g.sameAncestry(from, e) {
		return
	}
	g.noteCaller(from)
	switch body := e.Body.(type) {
	case *quorumpb.Envelope_Raft:
		g.announcing = e.Announcement
		g.receiveRaft(from, e, body.Raft)
	case *quorumpb.Envelope_Hello:
		g.receiveHello(from, body.Hello.GetId())
	case *quorumpb.Envelope_Dismissal:
		g.receiveDismissal(body.Dismissal)
	case *quorumpb.Envelope_RollCall:
		g.receiveRollCall(from, e, body.RollCall)
	case *quorumpb.Envelope_Lack:
		g.receiveLack(from, body.Lack)
	case *quorumpb.Envelope_Copies:
		g.receiveCopies(from, body.Copies)
	case *quorumpb.Envelope_Canvass:
		g.receiveCanvass(from, body.Canvass)
	case *quorumpb.Envelope_Pledge:
		g.receivePledge(from, body.Pledge, event.Millis(e.ClockMs))
	}
	g.advance()
	g.announcing = false
}

func (g *Group) receiveRaft(from string, e *quorumpb.Envelope, data []byte) {
	m := new(raftpb.Message)
	if wire.Unmarshal(data, m) != nil || m.GetTo() != g.id || !g.plausible(m) || len(e.EntryData) != len(m.Entries) {
		return
	}
	for i, entry := range m.Entries {
		entry.Data = e.EntryData[i]
	}
	if g.contradictedBy(m) {
		g.giveWay(wal.State{Term: m.GetTerm(), Lineage: g.log.State().Lineage})
		return
	}
	now := g.env.Uptime()
	p := g.peer(m.GetFrom(), from)
	p.hear(now)
	p.takeReadings(e, now)
	switch m.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap:
		if m.GetTerm() >= g.raft.BasicStatus().GetTerm() {
			g.heard = now
			g.noteContact()
			g.stopWaiting()
			if e.Announcement {
				g.idleUntil = now + timing.IdleBeat + timing.Beat/2
			}
		}
		if m.Snapshot.GetMetadata() != nil { // Raft refuses a snapshot that doesn't name its receiver
			m.Snapshot.Metadata.ConfState = placeholder(g.id).confState()
		}
	case raftpb.MsgPreVote:
		if g.winsCrossedPreVote(m) {
			return
		}
	case raftpb.MsgHeartbeatResp:
		// A peer that wakes answers its whole backlog, and each answer would have us read from the disk.
		if now-p.replied < timing.Beat/2 {
			return
		}
		p.replied = now
	case raftpb.MsgAppResp:
		if !m.GetReject() {
			p.acked = now
			g.takeAck(p, m)
			return
		}
	}
	g.raft.Step(m)
}

// plausible reports whether another replica could have sent m. Raft trusts its
// peers, and panics at much that none of them would say.
func (g *Group) plausible(m *raftpb.Message) bool {
	if !validID(m.GetFrom()) || m.GetFrom() == g.id || m.GetTerm() == 0 || m.GetTerm() > maxTerm {
		return false
	}
	switch m.GetType() {
	case raftpb.MsgApp:
		for i, e := range m.Entries {
			if e.GetIndex() != m.GetIndex()+1+uint64(i) || e.GetTerm() == 0 || e.GetTerm() > m.GetTerm() {
				return false
			}
		}
		return true
	case raftpb.MsgAppResp:
		return m.GetIndex() <= g.log.Last().Index
	case raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp:
		return m.GetCommit() <= g.log.Last().Index && len(m.Context) == 0
	case raftpb.MsgSnap:
		base := m.Snapshot.GetMetadata()
		return base.GetTerm() != 0 && base.GetTerm() <= m.GetTerm() && base.GetIndex() != 0 && base.GetIndex() < 1<<62
	case raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgTimeoutNow:
		return true
	}
	return false
}

// takeReadings keeps what a message says of the peer's clock and disk, unless a later one has come.
func (p *peer) takeReadings(e *quorumpb.Envelope, now time.Duration) {
	if e.UptimeMs >= p.uptimeMs {
		p.uptimeMs, p.clock, p.diskLow, p.free = e.UptimeMs, event.Millis(e.ClockMs-now.Milliseconds()), e.DiskLow, e.DiskFree
		p.clockExpiry = now + timing.Silence
	}
}

func (g *Group) peer(id uint64, node string) *peer {
	if g.peers[id] == nil {
		g.peers[id] = &peer{node: node}
	}
	return g.peers[id]
}

// stepQuietly takes an acknowledgement without announcing the new commit index
// at once. The next entry carries it for nothing, and is not far off unless the log is idle.
func (g *Group) stepQuietly(m *raftpb.Message) {
	g.quiet = true
	g.raft.Step(m)
	g.advance()
	g.quiet = false
}

func (g *Group) sendRaft(m *raftpb.Message) {
	node := g.nodeOf(m.GetTo())
	if node == "" || g.needless(m) {
		return
	}
	if m.GetType() == raftpb.MsgSnap {
		g.sendSnapshot(node, m)
		return
	}
	if m.GetType() == raftpb.MsgPreVote {
		g.preVotedAt = g.env.Uptime()
	}
	e := enclose(m)
	e.Announcement = g.idle && g.onlyCommits(m) && g.progress(m.GetTo()).State == tracker.StateReplicate
	g.send(node, e)
}

// enclose moves the data of m's entries to the Envelope that it returns. The entries themselves are shared, and stay whole.
func enclose(m *raftpb.Message) *quorumpb.Envelope {
	e := new(quorumpb.Envelope)
	entries := m.Entries
	m.Entries = nil
	for _, entry := range entries {
		m.Entries = append(m.Entries, &raftpb.Entry{Term: entry.Term, Index: entry.Index, Type: entry.Type})
		e.EntryData = append(e.EntryData, entry.Data)
	}
	data, _ := proto.Marshal(m)
	e.Body = &quorumpb.Envelope_Raft{Raft: data}
	return e
}

func (g *Group) onlyCommits(m *raftpb.Message) bool {
	return m.GetType() == raftpb.MsgApp && len(m.Entries) == 0 && g.quiet
}

// needless picks out messages that tell a follower in good standing nothing
// that the stream of entries doesn't. They would be half of all messages.
func (g *Group) needless(m *raftpb.Message) bool {
	if (g.idle || !g.onlyCommits(m)) && m.GetType() != raftpb.MsgHeartbeat {
		return false
	}
	entryEvery := heartbeatTicks * timing.Beat
	if g.idle {
		entryEvery = timing.IdleBeat
	}
	p := g.peers[m.GetTo()]
	return p != nil && g.env.Uptime()-p.acked < entryEvery+timing.Beat &&
		g.progress(m.GetTo()).State == tracker.StateReplicate
}

func (g *Group) progress(id uint64) (found tracker.Progress) {
	g.raft.WithProgress(func(of uint64, _ raft.ProgressType, pr tracker.Progress) {
		if of == id {
			found = pr
		}
	})
	return found
}
