package shard

import (
	"fmt"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/log/recovery"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
)

func (s *Shard) publishStatus() {
	self := s.env.Self()
	status := &apiv1.ShardStatus{Shard: uint32(self.Shard), Node: self.Node, Role: "joining"}
	defer s.status.Store(status)
	if s.replica == nil {
		if s.failure != nil {
			status.Refusing = s.failure.Error()
		}
		return
	}
	group, l := s.group.Status(), s.ledger
	logBytes, _, snapshotBytes := s.log.Bytes(0)
	status.Leader, status.Voters, status.Learners, status.WaitingFor = group.Leader, group.Voters, group.Learners, group.WaitingFor
	if status.LostEntries = group.LostEntries; s.log.Damaged() {
		status.DamagedOn = []string{self.Node}
	}
	if group.AheadAlone {
		status.AheadAlone = self.Node
	}
	if status.LaterHistoryOn = group.LaterHistories; len(group.LaterHistories) > 0 {
		status.EarlierHistoryOn = []string{self.Node}
	} else if len(group.EarlierHistories) > 0 {
		status.EarlierHistoryOn, status.LaterHistoryOn = group.EarlierHistories, []string{self.Node}
	}
	status.ClosedMs, status.TwinClosedMs, status.TrimmedMs = int64(l.closed), int64(l.twinClosed), int64(s.history.Extent().Trimmed)
	status.LogBytes, status.DedupeBytes = uint64(logBytes+snapshotBytes), uint64(l.dedupe.Bytes())
	status.BacklogBytes = uint64(s.history.acceptedAfter(l.twinSaw))
	status.IdentityClashes, status.LastClash = l.clashes, l.lastClash
	status.EventsAccepted, status.EventsMerged = l.accepted, l.merged
	status.PolicyVersion, status.PolicyConflict = l.register.Policy().Version, l.register.Conflict()
	status.CapsInForce = uint32(l.register.InForce(l.closed))
	l.describeFindings(status)
	s.describeTime(status)
	status.Life = fmt.Sprintf("%016x", l.recovery.GetLife())
	status.LeapInDoubtMs = l.leap.GetByMs()
	status.Gaps = l.recovery.GetGaps()
	status.Resumed = l.recovery.GetStage() == recovery.Resumed
	status.Pairing = phaseNames[l.pairing.GetPhase()]
	status.PricingMuted = !s.unmuted && l.pairing.GetPhase() == shardpb.Phase_PHASE_OPEN
	if group.Voter {
		status.Role = "follower"
	}
	if s.leader != nil {
		s.leader.describe(status)
	}
}

var phaseNames = map[shardpb.Phase]string{shardpb.Phase_PHASE_PAIRING: "pairing", shardpb.Phase_PHASE_SEEDING: "rebuilding",
	shardpb.Phase_PHASE_SHADOWING: "rebuilding", shardpb.Phase_PHASE_OPEN: "paired"}
