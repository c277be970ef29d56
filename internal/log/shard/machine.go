package shard

import (
	"cmp"

	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/log/ledger"
	"github.com/twinsurge/twinsurge/internal/log/quorum"
	"github.com/twinsurge/twinsurge/internal/log/quorum/quorumpb"
	"github.com/twinsurge/twinsurge/internal/log/recovery"
	"github.com/twinsurge/twinsurge/internal/log/recovery/recoverypb"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
	"github.com/twinsurge/twinsurge/internal/platform/wire"
)

// This file is the shard as Raft sees it: the implementation of quorum.Machine.

// Restore implements quorum.State.
func (s *Shard) Restore(snapshot []byte) error {
	s.marks = nil
	s.since = s.env.Uptime()
	s.lastSeen = s.since
	return s.ledger.Restore(snapshot)
}

// Apply implements quorum.State.
func (s *Shard) Apply(c quorum.Committed) error {
	s.lastSeen = cmp.Or(c.Seen, s.group.OpenedSeen())
	if c.Current {
		defer s.history.NoteCurrent()
	}
	defer s.keepLeftOut(s.ledger.Pairing().GetLeftOut())
	defer s.keepForTwin(s.ledger.Pairing(), c.Index)
	defer s.noteTakeover(s.ledger.Takeover())
	defer s.noteLife(s.ledger.Recovery())
	if s.leader != nil {
		return s.leader.committed(c)
	}
	err := s.ledger.Apply(c)
	if c.Current {
		s.unmuted = s.ledger.Pricing()
	}
	return err
}

// noteLife follows an entry, before which the ledger had that state.
func (s *Shard) noteLife(before *recoverypb.State) {
	after := s.ledger.Recovery()
	if after.GetLife() != before.GetLife() {
		s.lifeSeenAt = s.env.Uptime()
	}
	if s.leader != nil && (after.GetLife() != before.GetLife() || after.GetStage() != before.GetStage()) {
		s.env.Logger().Info("the log's life is in a new stage", "life", after.GetLife(), "stage", after.GetStage().String())
	}
}

// keepLeftOut follows an entry, before which so many events had been left out of the tail's replay. A rebuild may drop the last copy of those,
// so the log's files are set aside before they can be trimmed. Once for each life will do, as the files then have all that returned.
func (s *Shard) keepLeftOut(had uint64) {
	if life := s.ledger.Recovery().GetLife(); s.ledger.Pairing().GetLeftOut() > had && s.keptLife != life {
		s.env.Logger().Warn("the log has events that the other region may lack, and that are too old for it to take; setting its files aside", "dir", s.Dir)
		s.log.SetAside()
		s.keptLife = life
	}
}

// HoldsTakeover is what a replica logs as it applies an operator's takeover, which may be long after the command was given.
const HoldsTakeover = "the log holds an operator's takeover of the other region's zones"

func (s *Shard) noteTakeover(before zone.Term) {
	if term := s.ledger.Takeover(); term > before {
		s.env.Logger().Info(HoldsTakeover, "term", uint64(term))
	}
}

// Unbroken implements quorum.Machine.
func (s *Shard) Unbroken() bool { return s.unmuted }

// Standing implements quorum.Machine.
func (s *Shard) Standing() quorumpb.Standing {
	switch p := s.ledger.Pairing(); {
	case p.GetShadowFrom() != 0:
		return quorumpb.Standing_STANDING_REBUILT
	case p.GetTwinIncarnation() != 0:
		return quorumpb.Standing_STANDING_PAIRED
	}
	return quorumpb.Standing_STANDING_FOUNDED
}

// RebuiltAt implements quorum.Machine.
func (s *Shard) RebuiltAt() int64 { return ledger.LastRebuild(s.ledger.Pairing()) }

// TwinRebuiltAt implements quorum.Machine.
func (s *Shard) TwinRebuiltAt() int64 { return s.ledger.Pairing().GetTwinRebuiltAt() }

// ReplacedAt implements quorum.Machine.
func (s *Shard) ReplacedAt() int64 {
	return max(s.ledger.Pairing().GetOverriddenAt(), s.ledger.Pairing().GetShadowFrom())
}

// StrandsReaders implements quorum.Machine. In a region of three, this node has its own copy of every range.
func (s *Shard) StrandsReaders() bool {
	return len(s.view.Local.Members) > plan.Copies && s.ranges.Strands(s.history, s.env.Uptime()) && !s.willStartOver()
}

// willStartOver reports whether the log starts over in an entry that this replica has yet to apply.
// That may have been committed before a restart, and the ranges have then left the incarnation that the replica shows.
func (s *Shard) willStartOver() bool {
	for data := range s.group.Unapplied() {
		if e := new(shardpb.Entry); wire.Unmarshal(data, e) == nil && s.ledger.StartsOver(e) {
			return true
		}
	}
	return false
}

// Verdict implements quorum.Machine.
func (s *Shard) Verdict() quorumpb.Verdict {
	switch {
	case s.Admitted():
		return quorumpb.Verdict_VERDICT_ADMITTED
	case s.ledger.Recovery().GetStage() == recovery.Refused:
		return quorumpb.Verdict_VERDICT_REFUSED
	}
	return quorumpb.Verdict_VERDICT_NONE
}

// Admitted reports whether the twin has admitted the log's present life, by the entries applied.
func (s *Shard) Admitted() bool {
	return s.ledger.Recovery().GetStage() == recovery.Admitted && s.ledger.Recovery().Life == s.group.Life().ID
}

// Lead implements quorum.Machine.
func (s *Shard) Lead(unbroken bool) {
	s.unmuted = (s.unmuted || unbroken) && s.ledger.Recovery().GetLife() == s.group.Life().ID
	s.leader = newLeader(s)
	s.publishRole()
}

// Follow implements quorum.Machine.
func (s *Shard) Follow() {
	l := s.leader
	s.leader = nil
	l.resign()
	s.publishRole()
}

// publishRole keeps status from showing a handover as a log with no leader, or with two, until the next chores.
func (s *Shard) publishRole() {
	s.env.After(0, func() {
		if s.replica != nil {
			s.publishStatus()
		}
	})
}
