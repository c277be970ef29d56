package quorum

import (
	"errors"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/log/quorum/quorumpb"
	"github.com/twinsurge/twinsurge/internal/log/wal"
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

// marshal takes an ancestry for a snapshot.
func (r roster) marshal(starts ...wal.ID) []byte {
	pb := quorumpb.Roster{Starts: ancestry(starts).encode()}
	for _, m := range r {
		pb.Members = append(pb.Members, &quorumpb.Member{Id: m.id, Node: m.node, Voter: m.voter})
	}
	data, _ := proto.Marshal(&pb)
	return data
}

func parseRoster(data []byte) (roster, error) {
	var pb quorumpb.Roster
	if err := proto.Unmarshal(data, &pb); err != nil {
		return nil, err
	}
	return decodeRoster(&pb)
}

func decodeRoster(pb *quorumpb.Roster) (r roster, err error) {
	for _, m := range pb.Members {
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

func parseRosterEntry(data []byte) (roster, error) {
	var change raftpb.ConfChange
	if err := proto.Unmarshal(data, &change); err != nil {
		return nil, err
	}
	return parseRoster(change.Context)
}
