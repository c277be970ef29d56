package quorum

import (
	"errors"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/log/quorum/quorumpb"
)

type member struct {
	id    uint64
	node  string
	voter bool
}

// roster lists a group's members. A change of membership is an entry that holds
// the whole new roster, and differs from the last by at most one voter.
type roster []member

// nobody is the ID of no replica. Raft wants a voter in every configuration.
const nobody = 1

func validID(id uint64) bool { return id > nobody && !raft.IsLocalMsgTarget(id) }

// placeholder is a configuration in which no one can be elected.
func placeholder(learner uint64) roster {
	if learner == raft.None {
		return roster{{id: nobody, voter: true}}
	}
	return roster{{id: nobody, voter: true}, {id: learner}}
}

func (r roster) find(id uint64) *member {
	if i := slices.IndexFunc(r, func(m member) bool { return m.id == id }); i >= 0 {
		return &r[i]
	}
	return nil
}

func (r roster) votes(id uint64) bool { return r.find(id) != nil && r.find(id).voter }

func (r roster) nodes(voters bool) (nodes []string) {
	for _, m := range r {
		if m.voter == voters && m.id != nobody {
			nodes = append(nodes, m.node)
		}
	}
	return nodes
}

// voterNodes counts the nodes that have a vote. For a moment, a node that has restarted has two.
func (r roster) voterNodes() int {
	return len(slices.Compact(slices.Sorted(slices.Values(r.nodes(true)))))
}

func (r roster) without(id uint64) roster {
	return slices.DeleteFunc(slices.Clone(r), func(m member) bool { return m.id == id })
}

func (r roster) with(m member) roster { return append(r.without(m.id), m) }

func (r roster) confState() *raftpb.ConfState {
	state := new(raftpb.ConfState)
	for _, m := range r {
		if m.voter {
			state.Voters = append(state.Voters, m.id)
		} else {
			state.Learners = append(state.Learners, m.id)
		}
	}
	return state
}

func (r roster) encode() (members []*quorumpb.Member) {
	for _, m := range r {
		members = append(members, &quorumpb.Member{Id: m.id, Node: m.node, Voter: m.voter})
	}
	return members
}

func decodeRoster(members []*quorumpb.Member) (r roster, err error) {
	for _, m := range members {
		if !validID(m.Id) || r.find(m.Id) != nil {
			return nil, errors.New("a roster has a member without an ID of its own")
		}
		r = append(r, member{m.Id, m.Node, m.Voter})
	}
	if len(r) > 0 && len(r.nodes(true)) == 0 {
		return nil, errors.New("a roster has no voter")
	}
	return r, nil
}

// change returns the entry that makes r the roster. Unless begun is zero, that life begins there.
func (r roster) change(begun Life) *raftpb.ConfChange {
	data, _ := proto.Marshal(&quorumpb.Roster{Members: r.encode(), Life: begun.encode()})
	return &raftpb.ConfChange{Type: raftpb.ConfChangeUpdateNode.Enum(), Context: data}
}

func parseRosterEntry(data []byte) (r roster, begun Life, err error) {
	var change raftpb.ConfChange
	if err := proto.Unmarshal(data, &change); err != nil {
		return nil, Life{}, err
	}
	var pb quorumpb.Roster
	if err := proto.Unmarshal(change.Context, &pb); err != nil {
		return nil, Life{}, err
	}
	r, err = decodeRoster(pb.Members)
	return r, decodeLife(pb.Life), err
}
