package recovery

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/event/gaps"
	"github.com/twinsurge/twinsurge/internal/log/digest"
	"github.com/twinsurge/twinsurge/internal/log/digest/digestpb"
	"github.com/twinsurge/twinsurge/internal/log/ledger"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
)

// Twin leaders show each other their ranges' digests. Each commits what it finds,
// so that a change of leader doesn't make regions that differ look healthy.

func (s *Stage) newJudge(earlier *digestpb.Verdict) *digest.Judge {
	return digest.NewJudge(s.Self().Shard, s.Cluster.Shards, s.Cluster.Ranges, earlier)
}

// HearSamples takes the digests of a node of either region. The log must be open.
func (s *Stage) HearSamples(region event.Region, samples *digestpb.Samples) {
	rebuilt := max(s.Tip.Pairing().ShadowTo, s.Tip.Pairing().TwinRebuiltAt) // earlier samples may be of the incarnation before
	s.judge.Hear(region, samples, event.Millis(rebuilt))
}

// AcceptStrayed carries out that order. The gap is in the log no later than the verdict that lets the ranges answer.
func (s *Stage) AcceptStrayed() {
	if s.judge.AcceptStrayed() {
		s.life.Declare(gaps.Accepted(s.Region, s.Tip.Closed()))
	}
}

// recordFindings puts a new verdict in an entry, and what either log is now known to have gone through.
func (s *Stage) recordFindings(e *shardpb.Entry, elections ledger.Elections) {
	if e.Pairing != nil { // the entry adopts a twin
		return
	}
	if v := s.judge.Verdict(); v != nil && !proto.Equal(v, s.Tip.Verdict()) {
		e.Verdict = v
	}
	ours := s.Tip.Pairing()
	if elections.NewTo(ours) {
		s.editPairing(e).OverrideEra = elections.Era
		s.editPairing(e).OverriddenAt = e.Closed
	}
	if loss := s.loss(); loss > ours.Forgot {
		s.editPairing(e).Forgot = loss
	}
	if loss := s.twinsLoss(); loss != ours.TwinForgot {
		s.editPairing(e).TwinForgot = loss
	}
	if theirs := s.peer.pairing; paired(ours, theirs) && theirs.OverriddenAt > ours.TwinOverriddenAt {
		s.editPairing(e).TwinOverriddenAt = theirs.OverriddenAt
	}
}

// loss returns the worst that this leader has found the log to lack.
func (s *Stage) loss() shardpb.Loss {
	switch refusal := s.life.State().Refusal; {
	case refusal.GetLacksOwnEvents():
		return shardpb.Loss_LOSS_EVENTS
	case refusal != nil || s.lostPrices:
		return shardpb.Loss_LOSS_PRICES
	}
	return shardpb.Loss_LOSS_NONE
}

// twinsLoss goes by the twin's last greeting, since the twin may have been given its right disks back.
func (s *Stage) twinsLoss() shardpb.Loss {
	switch {
	case s.life.State().Record.GetOutdated() && s.life.Stage() != Refused: // a sound twin replays its tail to a refused log too
		return shardpb.Loss_LOSS_EVENTS
	case paired(s.Tip.Pairing(), s.peer.pairing):
		return s.peer.pairing.Forgot
	}
	return s.Tip.Pairing().TwinForgot
}

// spareIdentities keeps identities that the twin's tail may need.
//
// The entries that an unclean election gave up return if the disk that went on is lost, however much later. Their events may have been
// resent meanwhile, and only the other region's identities can tell which. So this log doesn't forget the identities of that stretch of
// event time until the twin is admitted and on three disks again.
func (s *Stage) spareIdentities(e *shardpb.Entry) {
	was := s.Tip.Pairing()
	switch is := cmp.Or(e.Pairing, was); {
	case is.TwinOverriddenAt > was.TwinOverriddenAt:
		latest := max(e.Closed, is.TwinOverriddenAt) + int64(ledger.Millis(s.Cluster.MaxAhead)+2*ledger.AgeSlack)
		s.editPairing(e).Spared = append(is.Spared, &shardpb.Stretch{From: int64(s.Tip.Horizon(s.Cluster)), Through: latest})
	case len(is.Spared) > 0 && (is.TwinIncarnation != was.TwinIncarnation || s.peer.wholeAt >= is.TwinOverriddenAt):
		s.editPairing(e).Spared = nil
	}
}
