package registry

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
)

// A learner that has not caught up in this time is dropped, and added afresh.
const joinTimeout = 15 * time.Second

// Node is what the planner knows of one node's part in etcd.
type Node struct {
	Name   string
	Wanted bool // the plan makes it a coordinator
	Heard  bool // it has reported lately; the rest is from that report
	Boot   uint64
	URL    string
	ID     uint64 // the member that it runs, if any
}

// Roster makes etcd's members match the plan's coordinators, one change at a
// time. It runs on etcd's leader. A change that loses the quorum costs only
// the few seconds that it takes to found another cluster.
type Roster struct {
	*Embedded
	offer atomic.Pointer[offer]
}

// An offer is a learner's place, kept for one process. If that restarts, it
// may have used the ID already, so the place is not passed on.
type offer struct {
	id, boot uint64
	expires  time.Time
}

// Seat returns the member that a process should be running, or zero. If that is
// yet to be started, it also returns the peers to pass to Join.
func (r *Roster) Seat(n Node) (id uint64, peers map[string]string) {
	members := r.etcd.Server.Cluster().Members()
	i := slices.IndexFunc(members, func(m *membership.Member) bool { return m.Name == n.Name })
	if i < 0 {
		return 0, nil
	}
	if id = uint64(members[i].ID); id == n.ID {
		return id, nil
	}
	if !r.offered(members[i], n) {
		return 0, nil
	}
	peers = map[string]string{}
	for _, m := range members {
		peers[m.Name] = m.PeerURLs[0]
	}
	return id, peers
}

func (r *Roster) offered(m *membership.Member, n Node) bool {
	o := r.offer.Load()
	return o != nil && o.id == uint64(m.ID) && o.boot == n.Boot && n.Heard && time.Now().Before(o.expires)
}

// Step makes the next change, and reports whether none was due.
func (r *Roster) Step(ctx context.Context, nodes []Node) (done bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	server, members := r.etcd.Server, r.etcd.Server.Cluster().Members()
	var sound []uint64 // the voters that are running and wanted
	for _, m := range members {
		if n := find(nodes, m.Name); n.Wanted && n.runs(m) && !m.IsLearner {
			sound = append(sound, uint64(m.ID))
		}
	}
	for _, m := range members {
		n, id := find(nodes, m.Name), uint64(m.ID)
		switch {
		case id == r.ID():
			if !n.Wanted && len(sound) > 0 {
				return false, server.MoveLeader(ctx, id, sound[0])
			}
		case m.IsLearner && r.offered(m, n):
			if n.runs(m) {
				_, err = server.PromoteMember(ctx, id)
			}
			return false, err
		case m.IsLearner, n.Heard && !n.runs(m), !n.Wanted && 2*len(sound) >= len(members):
			_, err = server.RemoveMember(ctx, id)
			return false, err
		}
	}
	missing := slices.DeleteFunc(slices.Clone(nodes), func(n Node) bool {
		return !n.Wanted || !n.Heard || slices.ContainsFunc(members, func(m *membership.Member) bool { return m.Name == n.Name })
	})
	if len(missing) == 0 {
		return true, nil
	}
	// At random, so that a node that can't run etcd does not keep the others out.
	return false, r.invite(ctx, missing[rand.N(len(missing))])
}

func (r *Roster) invite(ctx context.Context, n Node) error {
	if err := r.checkDatabase(); err != nil {
		r.fail(fmt.Errorf("etcd's database is unfit to pass on: %w", err))
		return err
	}
	o := &offer{id: rand.Uint64(), boot: n.Boot, expires: time.Now().Add(joinTimeout)}
	r.offer.Store(o)
	_, err := r.etcd.Server.AddMember(ctx, membership.Member{ID: types.ID(o.id),
		RaftAttributes: membership.RaftAttributes{PeerURLs: []string{n.URL}, IsLearner: true},
		Attributes:     membership.Attributes{Name: n.Name}})
	return err
}

func (n Node) runs(m *membership.Member) bool { return n.Heard && n.ID == uint64(m.ID) }

func find(nodes []Node, name string) Node {
	if i := slices.IndexFunc(nodes, func(n Node) bool { return n.Name == name }); i >= 0 {
		return nodes[i]
	}
	return Node{}
}

// Voters counts the members that vote, whether or not they are running.
func (r *Roster) Voters() int {
	return len(slices.DeleteFunc(r.etcd.Server.Cluster().Members(), func(m *membership.Member) bool { return m.IsLearner }))
}
