package quorum

import (
	"slices"

	"github.com/twinsurge/twinsurge/internal/log/quorum/quorumpb"
)

// A pledge lets an election replace the roster. If that could commit without a replica, the replica may never
// learn of it, and so must not help a quorum of the old roster to meet again. It still speaks for its earlier IDs
//   - if every quorum of the new roster needs it, as when two of three elect; or
//   - beside most of the new roster's seats, one of which has the roster if it was committed.
//
// So a crash during an election costs a majority nothing. See models/restart.pml.

// oath is a replica's last pledge in an election that could commit without it.
type oath struct {
	Candidate uint64 // its ID, which is new for each election
	Seats     uint32
	IDs       [4]uint64 // that the replica spoke for until then, and then zeros
}

// newBallot describes an election to its electors, the candidate included. One that forks the log has no seats, and ends every ID for good.
func (c *campaign) newBallot(surveyed respondents) *quorumpb.Ballot {
	if c.forks() {
		return nil
	}
	b := &quorumpb.Ballot{Seats: uint32(len(c.electors) + len(c.absent) + 1), Pledges: uint32(len(c.electors) + 1)}
	oaths := map[uint64]bool{}
	for _, answer := range surveyed {
		oaths[answer.GetSwornTo()] = true
	}
	b.Renews = len(oaths) == 1
	return b
}

// swear follows a pledge, which has ended an ID.
func (g *Group) swear(ended, candidate uint64, b *quorumpb.Ballot) {
	g.speakFor(ended)
	switch {
	case b == nil:
		g.proof.formerIDs, g.proof.oath = nil, oath{}
	case 2*(b.Pledges-1) > b.Seats:
		if b.Renews {
			g.proof.formerIDs = append(g.proof.formerIDs, g.proof.oath.IDs[:]...)
			g.speakFor(ended) // puts them in order
		}
		g.proof.oath = oath{Candidate: candidate, Seats: b.Seats}
		copy(g.proof.oath.IDs[:], g.proof.formerIDs)
		g.proof.formerIDs = nil
	}
	g.speakFor(g.id) // the winner's log may come to name it, and this one's not
}

// speakFor adds a former ID. Those that this log's rosters name come first, and then the latest.
func (g *Group) speakFor(id uint64) {
	members := slices.Concat(g.recentRosters()...)
	var named, others []uint64
	for i, former := range slices.Insert(g.proof.formerIDs, 0, id) {
		switch {
		case i > 0 && former == id:
		case members.find(former) != nil:
			named = append(named, former)
		default:
			others = append(others, former)
		}
	}
	all := append(named, others...)
	g.proof.formerIDs = all[:min(len(all), maxFormerIDs)]
}

// release reports whether most seats of the election of an answer's oath have answered under that oath.
func (s respondents) release(answer *quorumpb.Pledge) bool {
	fellows := uint32(0)
	for _, other := range s {
		if other.GetSwornTo() == answer.GetSwornTo() {
			fellows++
		}
	}
	return 2*fellows > answer.GetSwornSeats()
}

// elected reports whether r comes of an election that gave a seat to each voter of the roster before it.
// Enough of those have then pledged for none of their quorums to meet again.
func (r roster) elected(before roster) bool {
	return len(before) > 0 && !slices.ContainsFunc(before, func(m member) bool {
		return r.find(m.id) != nil || m.voter && !slices.Contains(r.nodes(true), m.node)
	})
}
