package shard

import (
	"cmp"
	"fmt"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/event/gaps"
	"github.com/twinsurge/twinsurge/internal/log/control"
	"github.com/twinsurge/twinsurge/internal/log/ingest"
	"github.com/twinsurge/twinsurge/internal/log/ledger"
	"github.com/twinsurge/twinsurge/internal/log/recovery"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
	"github.com/twinsurge/twinsurge/internal/settings/catalog"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// Saved returns the commit time up to which this replica's own disk has the log. It must not run beside the actor.
func (s *Shard) Saved() event.Millis {
	if s.replica == nil {
		return 0
	}
	return s.history.ClosedAt(s.group.Flushed())
}

func (s *Shard) publishStatus() {
	self := s.env.Self()
	status := &apiv1.ShardStatus{Shard: uint32(self.Shard), Node: self.Node, Role: "joining"}
	status.WantedShards = s.wantedShards()
	status.Added = s.added()
	status.Adding = status.Added && (s.replica == nil || s.ledger.Pairing().GetCountedLife() == 0)
	defer s.status.Store(status)
	if s.replica == nil {
		if s.failure != nil {
			status.Refusing = s.failure.Error()
		}
		return
	}
	group := s.group.Status()
	l := s.ledger
	logBytes, _, snapshotBytes := s.log.Bytes(0)
	status.Leader = group.Leader
	status.LeaderlessSinceMs = int64(s.leaderlessSince)
	status.ClockMs = int64(s.group.Time())
	status.Voters = group.Voters
	status.Learners = group.Learners
	status.WaitingFor = group.WaitingFor
	status.SetAside = s.courier.Describe()
	status.LostEntries = group.LostEntries
	status.ScrubAgeMs = group.Unread.Milliseconds()
	if group.Damaged {
		status.DamagedOn = []string{self.Node}
	}
	if group.AheadAlone {
		status.AheadAlone = self.Node
	}
	status.LaterHistoryOn = group.LaterHistories
	if len(group.LaterHistories) > 0 {
		status.EarlierHistoryOn = []string{self.Node}
	} else if len(group.EarlierHistories) > 0 {
		status.EarlierHistoryOn = group.EarlierHistories
		status.LaterHistoryOn = []string{self.Node}
	}
	status.ClosedMs = int64(l.Closed())
	status.TwinClosedMs = int64(l.TwinClosed())
	status.TrimmedMs = int64(s.history.Extent().Trimmed)
	status.LogBytes = uint64(logBytes + snapshotBytes)
	status.LackingDigestBytes = s.digests.LackingBytes()
	status.DedupeBytes = uint64(l.Dedupe().Bytes())
	status.BacklogBytes = uint64(s.history.AcceptedAfter(l.KeptAfter()))
	status.TwinGivenUp = l.TwinGivenUp()
	status.IdentityClashes = l.Clashes()
	status.LastClash = l.LastClash()
	status.EventsAccepted = l.Accepted()
	status.EventsMerged = l.Merged()
	status.PolicyVersion = l.Register().Policy().Version
	status.PolicyConflict = l.Register().Conflict()
	status.CapsInForce = uint32(l.Register().InForce(l.Closed()))
	describeFindings(l, status)
	status.UnfinishedMove = s.unfinishedMove()
	s.describeTime(status)
	status.Life = fmt.Sprintf("%016x", l.Recovery().GetLife())
	status.LeapInDoubtMs = l.Leap().GetByMs()
	status.Gaps = gaps.Grown(l.Gaps(l.Region()), max(l.Closed(), l.TwinClosed()))
	status.Unheard = l.Recovery().GetUnheard()
	status.Refilled = l.Pairing().GetShadowFrom() != 0
	status.Resumed = l.Recovery().GetStage() == recovery.Resumed
	status.Pairing = phaseNames[l.Pairing().GetPhase()]
	status.PricingMuted = !s.added() && !s.unmuted && l.Pairing().GetPhase() == shardpb.Phase_PHASE_OPEN
	if !s.added() && l.Open() {
		status.EpochWaitMs = control.EpochWait(&l.State).Milliseconds()
	}
	if group.Voter {
		status.Role = "follower"
	}
	if s.leader != nil {
		s.leader.describe(status)
	}
}

func (s *Shard) unfinishedMove() string {
	for _, m := range s.Cluster.Current().Moves {
		switch {
		case s.added() || s.ledger.Ownership().Finished(m.At) || s.env.Now()-m.At < millis(timing.Stuck):
		case m.Zone <= zone.AllOf(event.West):
			return fmt.Sprintf("the zones of %s to %s", event.Region(m.Zone), m.To)
		default:
			return fmt.Sprintf("zone %s to %s", m.Zone, m.To)
		}
	}
	return ""
}

// wantedShards also goes by the twin's plan, since a region that is to be rebuilt has yet to hear the settings.
func (s *Shard) wantedShards() uint32 {
	wanted := max(s.Cluster.TotalShards, int(s.env.Self().Shard)+1)
	if s.view != nil && s.view.Twin != nil {
		wanted = max(wanted, len(s.view.Twin.Shards))
	}
	if s.replica != nil {
		wanted = max(wanted, int(s.ledger.Pairing().GetShards()), catalog.TotalShards(s.ledger.Register().Catalog().GetSettings()))
	}
	if wanted <= s.Cluster.Shards {
		return 0
	}
	return uint32(wanted)
}

var phaseNames = map[shardpb.Phase]string{shardpb.Phase_PHASE_PAIRING: "pairing", shardpb.Phase_PHASE_SEEDING: "rebuilding",
	shardpb.Phase_PHASE_SHADOWING: "rebuilding", shardpb.Phase_PHASE_OPEN: "paired"}

// describeFindings adds to a status what the log has recorded of the regions' agreement.
func describeFindings(l *ledger.Ledger, status *apiv1.ShardStatus) {
	status.ComparedMs = l.Verdict().GetComparedMs()
	status.OnlyStrayed = l.Verdict().GetOnlyStrayed()
	status.DifferingRanges = l.Verdict().GetDiffering()
	status.OverriddenMs = l.Pairing().GetOverriddenAt()
	status.TwinOverriddenMs = l.Pairing().GetTwinOverriddenAt()
	status.EventsLeftOut = l.Pairing().GetLeftOut()
	status.Unconfirmed = l.Recovery().GetStage() != recovery.Refused && l.Integrity().AwaitsTwin()
	differs := [2]bool{l.Verdict().GetInEast(), l.Verdict().GetInWest()}
	strayed := [2]bool{l.Verdict().GetStrayedEast(), l.Verdict().GetStrayedWest()}
	var forgot [2]shardpb.Loss
	forgot[l.Region()] = l.Pairing().GetForgot()
	forgot[l.Region().Twin()] = l.Pairing().GetTwinForgot()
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
		if strayed[r] {
			status.StrayedRegions = append(status.StrayedRegions, r.String())
		}
	}
}

func (l *leader) describe(status *apiv1.ShardStatus) {
	status.Role = "leader"
	status.Life = fmt.Sprintf("%016x", l.group.Life().ID) // also before its first entry
	status.NoRoomToMerge = l.roomToMerge() < 0 && l.merger.QueuedBytes() > 0
	status.DrainLeftMs = l.merger.DrainLeft().Milliseconds()
	status.Budgets = l.ingest.Budgets()
	l.ownership.Describe(status, l.standing())
	status.Unsupported = status.Unsupported && !l.added() // an added log has no prices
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
