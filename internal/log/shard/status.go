package shard

import (
	"cmp"
	"fmt"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/ingest"
	"github.com/twinsurge/twinsurge/internal/log/ledger"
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
	status.ClosedMs, status.TwinClosedMs, status.TrimmedMs = int64(l.Closed()), int64(l.TwinClosed()), int64(s.history.Extent().Trimmed)
	status.LogBytes, status.DedupeBytes = uint64(logBytes+snapshotBytes), uint64(l.Dedupe().Bytes())
	status.BacklogBytes = uint64(s.history.AcceptedAfter(l.TwinSaw()))
	status.IdentityClashes, status.LastClash = l.Clashes(), l.LastClash()
	status.EventsAccepted, status.EventsMerged = l.Accepted(), l.Merged()
	status.PolicyVersion, status.PolicyConflict = l.Register().Policy().Version, l.Register().Conflict()
	status.CapsInForce = uint32(l.Register().InForce(l.Closed()))
	describeFindings(l, status)
	s.describeTime(status)
	status.Life = fmt.Sprintf("%016x", l.Recovery().GetLife())
	status.Gaps = l.Recovery().GetGaps()
	status.Resumed = l.Recovery().GetStage() == recovery.Resumed
	status.Pairing = phaseNames[l.Pairing().GetPhase()]
	status.PricingMuted = !s.unmuted && l.Pairing().GetPhase() == shardpb.Phase_PHASE_OPEN
	if group.Voter {
		status.Role = "follower"
	}
	if s.leader != nil {
		s.leader.describe(status)
	}
}

var phaseNames = map[shardpb.Phase]string{shardpb.Phase_PHASE_PAIRING: "pairing", shardpb.Phase_PHASE_SEEDING: "rebuilding",
	shardpb.Phase_PHASE_SHADOWING: "rebuilding", shardpb.Phase_PHASE_OPEN: "paired"}

// describeFindings adds to a status what the log has recorded of the regions' agreement.
func describeFindings(l *ledger.Ledger, status *apiv1.ShardStatus) {
	status.ComparedMs, status.DifferingRanges = l.Verdict().GetComparedMs(), l.Verdict().GetDiffering()
	status.OverriddenMs, status.TwinOverriddenMs = l.Pairing().GetOverriddenAt(), l.Pairing().GetTwinOverriddenAt()
	status.EventsLeftOut = l.Pairing().GetLeftOut()
	status.Unconfirmed = l.Recovery().GetStage() != recovery.Refused && l.Integrity().AwaitsTwin()
	differs := [2]bool{l.Verdict().GetInEast(), l.Verdict().GetInWest()}
	var forgot [2]shardpb.Loss
	forgot[l.Region()], forgot[l.Region().Twin()] = l.Pairing().GetForgot(), l.Pairing().GetTwinForgot()
	for r := range event.Region(2) {
		switch forgot[r] {
		case shardpb.Loss_LOSS_EVENTS:
			status.Forgetful = append(status.Forgetful, r.String())
		case shardpb.Loss_LOSS_PRICES:
			status.LackingPrices = append(status.LackingPrices, r.String())
		}
		if differs[r] {
			status.DifferingOrigins = append(status.DifferingOrigins, r.String())
		}
	}
}

func (l *leader) describe(status *apiv1.ShardStatus) {
	status.Role = "leader"
	status.NoRoomToMerge = l.roomToMerge() < 0 && l.merger.QueuedBytes() > 0
	status.DrainLeftMs = l.merger.DrainLeft().Milliseconds()
	status.Budgets = l.ingest.Budgets()
	l.ownership.Describe(status, l.standing())
	l.recovery.Describe(status, l.merger.Received())
	if l.tip.Open() && l.recovery.Dormant() {
		l.recovery.DescribeDormancy(status, l.recoveryInputs())
	}
	if target := l.shipper.Target(); l.linked() && l.router.Detours(target) {
		status.DetourTo = target
	}
	if err := cmp.Or(l.refusing(), ingest.Overloaded(l.delay())); err != nil {
		status.Refusing = err.Error()
	}
	if acked := l.shipper.Acked(); acked > 0 {
		status.BacklogBytes = uint64(l.history.AcceptedAfter(acked))
	}
}
