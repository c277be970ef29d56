package registry

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.uber.org/zap"

	"github.com/twinsurge/twinsurge/internal/timing"
)

// A learner that has not caught up in this time is dropped, and added afresh.
const joinTimeout = 15 * time.Second

// Node is what the planner knows of one node's part in etcd.
type Node struct {
	Name   string
	Wanted bool // the plan makes it a coordinator
	Slow   bool // it is on probation, and should not be the planner
	Heard  bool // it has reported lately; the rest is from that report
	Boot   uint64
	URL    string
	ID     uint64 // the member that it runs, if any
}

// An offer is a learner's place, kept for one process. If that restarts, it
// may have used the ID already, so the place is not passed on.
type offer struct {
	id, boot uint64
	expires  time.Time
}

// MemberID returns the member that a process should be running, or zero. If that is
// yet to be started, it also returns the peers to pass to Join.
func (e *Embedded) MemberID(ctx context.Context, n Node) (id uint64, peers map[string]string) {
	if !n.Wanted && n.ID == 0 { // as most nodes of a large region are
		return 0, nil
	}
	ctx, cancel := context.WithTimeout(ctx, timing.Heartbeat)
	defer cancel()
	s, err := call[memberID](ctx, e, "MemberID", n)
	if err != nil {
		return n.ID, nil // it carries on as it is
	}
	return s.ID, s.Peers
}

// Step makes etcd's members match the plan's coordinators, by one change, and reports
// whether none was due. It is for etcd's leader. A change that loses the quorum costs
// only the few seconds that it takes to found another cluster.
func (e *Embedded) Step(ctx context.Context, nodes []Node) (done bool, err error) {
	return call[bool](ctx, e, "Step", nodes)
}

// Voters counts the members that vote, whether or not they are running. It is zero if this one has ended.
func (e *Embedded) Voters(ctx context.Context) int {
	voters, _ := call[int](ctx, e, "Voters", none{})
	return voters
}

// AwaitVote returns once this member is a voter, and no longer a learner.
func (e *Embedded) AwaitVote(ctx context.Context) error {
	_, err := call[none](ctx, e, "AwaitVote", none{})
	return err
}

// The rest runs in the member's process.

type memberID = struct {
	ID    uint64
	Peers map[string]string
}

func (m *member) MemberID(n Node, reply *memberID) error {
	reply.ID, reply.Peers = m.memberID(n)
	return nil
}

func (m *member) memberID(n Node) (id uint64, peers map[string]string) {
	members := m.etcd.Server.Cluster().Members()
	i := slices.IndexFunc(members, func(p *membership.Member) bool { return p.Name == n.Name })
	if i < 0 {
		return 0, nil
	}
	if id = uint64(members[i].ID); id == n.ID {
		return id, nil
	}
	if !m.offered(members[i], n) {
		return 0, nil
	}
	peers = map[string]string{}
	for _, p := range members {
		peers[p.Name] = p.PeerURLs[0]
	}
	return id, peers
}

func (m *member) offered(p *membership.Member, n Node) bool {
	o := m.offer.Load()
	return o != nil && o.id == uint64(p.ID) && o.boot == n.Boot && n.Heard && time.Now().Before(o.expires)
}

func (m *member) Step(nodes []Node, done *bool) (err error) {
	ctx, cancel := context.WithTimeout(context.Background(), timing.Failover)
	defer cancel()
	server, members := m.etcd.Server, m.etcd.Server.Cluster().Members()
	var sound, quick []uint64 // the voters that are running and wanted; those of them that aren't slow
	for _, p := range members {
		if n := find(nodes, p.Name); n.Wanted && n.runs(p) && !p.IsLearner {
			sound = append(sound, uint64(p.ID))
			if !n.Slow {
				quick = append(quick, uint64(p.ID))
			}
		}
	}
	for _, p := range members {
		n, id := find(nodes, p.Name), uint64(p.ID)
		switch {
		case id == m.id():
			if n.Slow && len(quick) > 0 {
				return server.MoveLeader(ctx, id, quick[0])
			}
			if !n.Wanted && len(sound) > 0 {
				return server.MoveLeader(ctx, id, sound[0])
			}
		case p.IsLearner && m.offered(p, n):
			if n.runs(p) {
				_, err = server.PromoteMember(ctx, id)
			}
			return err
		case p.IsLearner, n.Heard && !n.runs(p), !n.Wanted && 2*len(sound) >= len(members):
			_, err = server.RemoveMember(ctx, id)
			return err
		}
	}
	missing := slices.DeleteFunc(slices.Clone(nodes), func(n Node) bool {
		return !n.Wanted || !n.Heard || slices.ContainsFunc(members, func(p *membership.Member) bool { return p.Name == n.Name })
	})
	if *done = len(missing) == 0; *done {
		return nil
	}
	// At random, so that a node that can't run etcd does not keep the others out.
	return m.invite(ctx, missing[rand.N(len(missing))])
}

func (m *member) invite(ctx context.Context, n Node) error {
	if err := m.checkDatabase(); err != nil {
		m.log.Fatal("the database is unfit to pass on", zap.Error(err))
	}
	o := &offer{id: rand.Uint64(), boot: n.Boot, expires: time.Now().Add(joinTimeout)}
	m.offer.Store(o)
	_, err := m.etcd.Server.AddMember(ctx, membership.Member{ID: types.ID(o.id),
		RaftAttributes: membership.RaftAttributes{PeerURLs: []string{n.URL}, IsLearner: true},
		Attributes:     membership.Attributes{Name: n.Name}})
	return err
}

func (n Node) runs(p *membership.Member) bool { return n.Heard && n.ID == uint64(p.ID) }

func find(nodes []Node, name string) Node {
	if i := slices.IndexFunc(nodes, func(n Node) bool { return n.Name == name }); i >= 0 {
		return nodes[i]
	}
	return Node{}
}

func (m *member) Voters(_ none, voters *int) error {
	*voters = len(slices.DeleteFunc(m.etcd.Server.Cluster().Members(), func(p *membership.Member) bool { return p.IsLearner }))
	return nil
}

// AwaitVote polls, because etcd's ReadyNotify can tell up to 7 s late.
func (m *member) AwaitVote(none, *none) error {
	for !m.isVoter() {
		time.Sleep(timing.Poll)
	}
	return nil
}

func (m *member) isVoter() bool {
	server := m.etcd.Server
	// Until a new member has applied the log, its own list shows no learners.
	if applied := server.AppliedIndex(); applied == 0 || applied < server.CommittedIndex() {
		return false
	}
	self := server.Cluster().Member(server.MemberID())
	return self != nil && !self.IsLearner
}
