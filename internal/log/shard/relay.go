package shard

import (
	"github.com/twinsurge/twinsurge/internal/log/replication"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
)

// Followers carry messages round a broken path: between the two leaders, and between a publisher and its leader.

// carry takes a detour one hop further: across the link, and then to this log's leader.
func (s *Shard) carry(from actor.Addr, d *shardpb.Detour) {
	local := from.Region == s.env.Self().Region
	switch {
	case local && !d.Crossed:
		s.env.Send(s.twinAt(d.Far), d)
	case s.leader != nil:
		s.leader.hearDetour(d)
	case !local && s.group.Leader() != "":
		on := replication.Enclose(replication.Enclosed(d))
		on.From = d.From
		on.To = d.To
		on.Near = d.Near
		on.Far = d.Far
		on.Crossed = true
		on.Scout = d.Scout
		on.PatienceMs = d.PatienceMs
		on.Found = d.Found
		s.env.Send(s.env.Self().At(s.group.Leader()), on)
	}
}

// passOn lets a holder that can't reach the leader learn whether it lacks a cap.
func (s *Shard) passOn(from actor.Addr, q *leasepb.Question) {
	if leader := s.group.Leader(); leader != "" && q.OnlyCaps && q.PassedOnFor == "" {
		s.env.Send(s.env.Self().At(leader), &leasepb.Question{Session: q.Session, Seq: q.Seq, OnlyCaps: true, PassedOnFor: from.Node})
	}
}

func (s *Shard) passBack(answer *leasepb.Confirmation) {
	if asker := answer.Question.GetPassedOnFor(); asker != "" {
		s.env.Send(s.env.Self().Sibling(actor.Reads, 0).At(asker), answer)
	}
}
