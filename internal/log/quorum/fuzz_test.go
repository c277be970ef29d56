package quorum

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/log/quorum/quorumpb"
)

var overlay = proto.UnmarshalOptions{Merge: true}

func marshal(m proto.Message) []byte {
	data, _ := proto.Marshal(m)
	return data
}

// FuzzRoster checks that Raft can be configured with any roster that parses.
func FuzzRoster(f *testing.F) {
	f.Add(roster{{2, "a", true}, {3, "b", true}, {4, "c", false}}.change(Life{}).Context)
	f.Add(roster{{2, "a", true}, {2, "a", false}}.change(Life{}).Context)
	f.Add(roster{{0, "a", true}}.change(Life{}).Context)
	f.Fuzz(func(t *testing.T, data []byte) {
		entry, _ := proto.Marshal(&raftpb.ConfChange{Context: data})
		if r, _, err := parseRosterEntry(entry); err == nil {
			w := newTrio(t, 1)
			w.leader().configure(r)
			w.Run(time.Second)
		}
	})
}

// FuzzEnvelope hands any envelope of the right lineage to a replica: one that
// is running, or one that is looking for its group.
func FuzzEnvelope(f *testing.F) {
	for _, e := range []*quorumpb.Envelope{
		{Body: &quorumpb.Envelope_Hello{Hello: &quorumpb.Hello{Id: 7}}},
		{Body: &quorumpb.Envelope_Dismissal{Dismissal: &quorumpb.Dismissal{Id: 7, Term: 1 << 63}}},
		{Body: &quorumpb.Envelope_Canvass{Canvass: &quorumpb.Canvass{Term: 1 << 63, LastTerm: 1 << 63}}},
		{Body: &quorumpb.Envelope_Pledge{Pledge: &quorumpb.Pledge{Granted: true, Id: 7}}},
		{Lineage: &quorumpb.Lineage{Term: 1 << 63, Overrides: 1}, ClockMs: -1},
	} {
		f.Add(marshal(e), false)
		f.Add(marshal(e), true)
	}
	f.Fuzz(func(t *testing.T, data []byte, restarted bool) {
		w := newTrio(t, 1)
		if restarted {
			w.cutPower(w.a, w.b, w.c)
			w.start(w.a, w.b)
			w.Run(time.Second)
		}
		e := &quorumpb.Envelope{Lineage: &quorumpb.Lineage{Term: w.a.log.State().Lineage.Term}}
		if overlay.Unmarshal(data, e) != nil {
			return
		}
		for range 3 { // enough to answer both rounds of an election
			if c := e.GetCanvass(); c != nil {
				c.ElectorId = w.a.id
			}
			if p := e.GetPledge(); p != nil && w.a.campaign != nil {
				p.Round = w.a.campaign.round
			}
			w.a.Group.Receive("c", e)
			w.Run(30 * time.Millisecond)
		}
		w.Run(3 * time.Second)
	})
}

// FuzzRaftMessage hands the leader or a follower a message that is addressed as
// a true one would be, and has any other fields.
func FuzzRaftMessage(f *testing.F) {
	n := func(v uint64) *uint64 { return &v }
	for kind := range raftpb.MessageType(len(raftpb.MessageType_name)) {
		for _, m := range []*raftpb.Message{
			{Type: &kind},
			{Type: &kind, Index: n(99), Commit: n(99), Context: []byte{1}},
			{Type: &kind, Entries: []*raftpb.Entry{{Index: n(1)}, {Index: n(99)}}},
			{Type: &kind, Snapshot: &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: n(99), Term: n(1)}}},
		} {
			f.Add(marshal(m), false)
			f.Add(marshal(m), true)
		}
	}
	f.Fuzz(func(t *testing.T, data []byte, toLeader bool) {
		w := newTrio(t, 1)
		from, to := w.leader(), w.b
		if from == to {
			to = w.c
		}
		if toLeader {
			from, to = to, from
		}
		last := to.log.Last()
		m := &raftpb.Message{From: n(from.id), To: n(to.id), Term: n(last.Term), LogTerm: n(last.Term), Index: n(last.Index)}
		if overlay.Unmarshal(data, m) != nil {
			return
		}
		e := enclose(m)
		e.Lineage = &quorumpb.Lineage{Term: to.log.State().Lineage.Term}
		to.Group.Receive(from.name, e)
		w.Run(2 * time.Second)
	})
}
