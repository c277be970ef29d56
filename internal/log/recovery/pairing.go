package recovery

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/ledger"
	"github.com/twinsurge/twinsurge/internal/log/recovery/recoverypb"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

// A log draws an incarnation when it starts from nothing, and takes no events until its twin has recorded that
// incarnation. A twin that has recorded another one refuses: this region has lost its data, and must be rebuilt.
// The log remembers the refusal, or it would found a new cluster if the twin booted without its volumes.
// Two new logs pair only while the plan says that the cluster is being founded, or as they are added to it (growth.go).

// What a leader may find wrong between itself and its twin, as status shows it.
const (
	Disowned    = "refused"
	TwinLost    = "twin_lost"
	BothEmpty   = "both_empty"
	AfterBackup = "after_backup"
)

// peer is what a leader has heard from the other region.
//
// The last greeting may be a late one, or another incarnation's. So what either log has lost is decided by recorded, and never by pairing.
type peer struct {
	pairing     *shardpb.Pairing // of the last greeting
	recorded    *shardpb.Pairing // of the last greeting of the recorded twin, which Life has heard too
	succeeds    uint64           // see Greeting.succeeds
	wholeAt     int64            // see Greeting.whole_at
	heardAt     time.Duration
	mismatch    string
	lacksRanges bool // see Greeting.lacks_ranges
	superseded  bool // a rebuild has replaced this log, or the log that this one knows as its twin
}

// Mismatch returns what is wrong between the two logs' incarnations, or "".
func (s *Stage) Mismatch() string { return s.peer.mismatch }

// HeardAt returns the Uptime of the twin's last greeting, or zero.
func (s *Stage) HeardAt() time.Duration { return s.peer.heardAt }

// Unpaired says why the log takes no events for want of a twin, or returns nil.
func (s *Stage) Unpaired() error {
	switch {
	case s.peer.mismatch == Disowned && !s.peer.superseded:
		return refusal.New(refusal.Unavailable, "the other region knows an earlier life of this one; send there, and see 'twinsurge status'")
	case s.Tip.Pairing().GetPhase() == shardpb.Phase_PHASE_PAIRING:
		return refusal.New(refusal.Unavailable, "this region is still pairing with the other; resend, or send there")
	case !s.Tip.Open():
		return refusal.New(refusal.Unavailable, "this region is still being rebuilt to agree with the other; resend, or send there")
	case s.Adding() && !s.Dormant():
		return refusal.New(refusal.Unavailable, "this log shard is still being added, which takes both regions; resend")
	}
	return nil
}

// Greeting begins the greeting that goes with every message to the twin, from the committed entries.
// received and last describe what this leader has had of the twin's log. If Recovery is set, the caller must add its NowMs.
func (s *Stage) Greeting(received event.Millis, last ledger.Latest) *shardpb.Greeting {
	g := &shardpb.Greeting{Settings: s.settings, Pairing: s.Applied.Pairing(), Draining: s.Draining(), Succeeds: s.peer.pairing.GetTwinIncarnation(),
		Recovery: s.life.Greet(s.Applied.Recovery()), LacksRanges: s.lacksRanges()}
	if life := g.Recovery; life != nil {
		life.Position = int64(received)
		life.LastEvents = int64(max(last.Events, s.Applied.TwinLast().Events))
		life.LastSteps = int64(max(last.Steps, s.Applied.TwinLast().Steps))
		if trimmed := int64(s.History.Extent().Trimmed); trimmed > s.Applied.Pairing().GetShadowFrom() {
			life.Trimmed = trimmed
		}
		if s.Applied.Alone() { // the twin must fail its test, even if this replica still has the entries
			life.Trimmed = max(life.Trimmed, s.Applied.Pairing().AloneThrough)
		}
	}
	return g
}

// Hear takes the greeting of a leader in the other region, and reports whether that is the recorded twin, whom the other stages may hear too.
func (s *Stage) Hear(node string, g *shardpb.Greeting, received event.Millis) bool {
	ours := s.Tip.Pairing()
	theirs := g.GetPairing()
	if ours == nil || theirs.GetIncarnation() == 0 || g.Settings != s.settings {
		return false
	}
	if paired(ours, theirs) && !s.life.Heeds(g.Recovery, s.Uptime()) {
		return false
	}
	s.peer.pairing = theirs
	s.peer.succeeds = g.Succeeds
	s.peer.lacksRanges = g.LacksRanges
	s.peer.heardAt = s.Uptime()
	s.peer.mismatch = s.mismatchWith(theirs)
	s.peer.superseded = supersedes(theirs, ours)
	s.noteSuccessor(node, g)
	if s.peer.superseded {
		s.life.Refuse(&recoverypb.Refusal{LacksOwnEvents: true})
		s.life.DeclarePassedOver(g.Recovery, testedLog{s.View, received})
	}
	if !paired(ours, theirs) {
		return false
	}
	s.life.Hear(g.Recovery, testedLog{s.View, received}, s.Uptime())
	s.life.followGrowth(g.Recovery, received)
	s.life.trackNodes(s.planned())
	s.trackUnlistedTwin()
	s.hearTwinCount(theirs)
	s.peer.recorded = theirs
	s.peer.wholeAt = g.WholeAt
	if g.Draining {
		s.drain.twinUntil = s.Uptime() + drainLasts
	}
	return true
}

func (s *Stage) mismatchWith(theirs *shardpb.Pairing) string {
	ours := s.Tip.Pairing()
	known := theirs.Incarnation == ours.TwinIncarnation
	switch {
	case supersedes(ours, theirs):
		return TwinLost
	case s.takenBack(theirs), s.doubtsTwin(theirs):
		return BothEmpty
	case supersedes(theirs, ours),
		theirs.TwinIncarnation != ours.Incarnation && theirs.Phase != shardpb.Phase_PHASE_PAIRING && (known || !s.Tip.Open()):
		return Disowned
	case !known && ours.Phase != shardpb.Phase_PHASE_PAIRING:
		return TwinLost
	case ours.Phase == shardpb.Phase_PHASE_PAIRING && theirs.Phase == shardpb.Phase_PHASE_PAIRING && (!s.mayFound() || ours.AwaitsRefill || theirs.AwaitsRefill):
		return BothEmpty
	}
	return ""
}

// doubtsTwin reports whether a new added log must not believe a twin that knows another: by log 0's word, or until it has that.
func (s *Stage) doubtsTwin(theirs *shardpb.Pairing) bool {
	ours := s.Tip.Pairing()
	return s.added() && ours.Phase == shardpb.Phase_PHASE_PAIRING && theirs.CountedLife != 0 && theirs.TwinIncarnation != ours.Incarnation &&
		(s.growth.count == nil && !ours.AwaitsRefill || s.afterBackup(theirs))
}

// paired reports whether each of two logs has recorded the other's incarnation.
func paired(a, b *shardpb.Pairing) bool {
	return a.GetIncarnation() == b.GetTwinIncarnation() && b.GetIncarnation() == a.GetTwinIncarnation()
}

// supersedes reports whether a log comes after a rebuild that one of the other region knows nothing of, be it of either region.
func supersedes(later, earlier *shardpb.Pairing) bool {
	return later.GetPhase() == shardpb.Phase_PHASE_OPEN && earlier.GetPhase() == shardpb.Phase_PHASE_OPEN &&
		(later.TwinIncarnation != earlier.Incarnation || later.Incarnation != earlier.TwinIncarnation) && knownRebuild(later) > knownRebuild(earlier)
}

// knownRebuild also counts the rebuilds before a log was added. One of those may be a restore that took back an earlier log of its number.
func knownRebuild(p *shardpb.Pairing) int64 { return max(ledger.LastRebuild(p), p.AddedAfter) }

// FoundingFailed reports whether the log was refused before its twin ever opened, and holds nothing.
// A rebuild can't mend that pair: the twin has nothing to refill the log from, and a refused log never admits the twin.
func (s *Stage) FoundingFailed() bool {
	ours := s.Tip.Pairing()
	theirs := s.peer.recorded
	if s.life.Stage() != Refused || theirs == nil || theirs.Phase != shardpb.Phase_PHASE_PAIRING || theirs.AwaitsRefill || ours.AwaitsRefill {
		return false
	}
	uncounted := int(s.Self().Shard) >= s.Shards() && ours.CountedLife == 0
	return ours.Phase == shardpb.Phase_PHASE_PAIRING || uncounted && ledger.LastRebuild(ours) == 0 && s.Tip.TwinLast().Events == 0
}

// Refound returns the entry by which a log whose founding failed pairs again, as on empty disks. Replication must be reset.
func (s *Stage) Refound() *shardpb.Entry {
	if !s.FoundingFailed() {
		panic("recovery: a log that may hold data is founded again")
	}
	s.Logger().Warn("founding the log again, as it lost entries while it was pairing")
	s.endIncarnation(0)
	return &shardpb.Entry{Pairing: &shardpb.Pairing{Incarnation: s.Rand().Uint64() | 1, OverrideEra: s.Tip.Pairing().OverrideEra}}
}

// NextPairing returns the next step toward opening, or nil.
func (s *Stage) NextPairing() *shardpb.Pairing {
	if s.Tip.Pairing() == nil {
		return &shardpb.Pairing{Incarnation: s.Rand().Uint64() | 1}
	}
	next := proto.CloneOf(s.Tip.Pairing())
	theirs := s.peer.pairing
	switch {
	case theirs == nil || next.Phase != shardpb.Phase_PHASE_PAIRING:
		return nil
	case s.takenBack(theirs) && s.growth.count.Own == uint32(s.Self().Shard):
		s.life.BeginAlone()
		next.TwinIncarnation = s.Rand().Uint64() | 1
		next.Phase = shardpb.Phase_PHASE_OPEN
		next.AddedAfter = s.growth.count.RebuiltAt
		return next
	case s.peer.mismatch == Disowned && !next.AwaitsRefill:
		next.AwaitsRefill = true
		return next
	case s.peer.mismatch != "":
		return nil
	case theirs.TwinIncarnation == next.Incarnation && theirs.TwinRebuiltAt != 0:
		next.Phase = shardpb.Phase_PHASE_SEEDING
		next.ShadowFrom = theirs.TwinRebuiltAt
	case theirs.TwinIncarnation == next.Incarnation && s.life.Stage() != Dormant:
		next.Phase = shardpb.Phase_PHASE_OPEN
	case next.TwinIncarnation == theirs.Incarnation:
		return nil
	}
	if next.TwinIncarnation != 0 && next.TwinIncarnation != theirs.Incarnation {
		s.life.ForgetTwin()
	}
	next.TwinIncarnation = theirs.Incarnation
	next.AddedAfter = max(next.AddedAfter, s.growth.count.GetRebuiltAt(), theirs.AddedAfter)
	return next
}
