package recovery

import (
	"cmp"
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/ledger"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// A new life may have a hole in its log, and only the twin can tell. So until the life is admitted, the ranges give no
// watermark past what the twin had confirmed. An operator who knows the disks to be the latest can release them.

// recordIntegrity notes in an entry where the log may have a hole, and whether the region leaves its zones to the twin.
func (s *Stage) recordIntegrity(e *shardpb.Entry) {
	was := s.Tip.Pairing()
	is := cmp.Or(e.Pairing, was)
	overridden := is.OverriddenAt != was.OverriddenAt
	abstains := (is.Forgot == shardpb.Loss_LOSS_EVENTS || s.stranded()) && s.twinIsThere(is.Abstains)
	// If the log was unconfirmed already, that earlier hole comes first.
	newHole := !s.Tip.Integrity().Unheard && was.Forgot == shardpb.Loss_LOSS_NONE && (overridden || s.life.Stage() != Admitted)
	if !overridden && !newHole && abstains == is.Abstains {
		return
	}
	s.editPairing(e).Abstains = abstains
	if overridden {
		if was.WentOnFrom != 0 {
			e.Pairing.GivenUp = append(e.Pairing.GivenUp, &shardpb.Stretch{From: was.WentOnFrom + 1, Through: was.OverriddenAt - 1})
		}
		e.Pairing.WentOnFrom = int64(s.Tip.Closed())
	}
	if newHole { // the entries after those that the twin had merged may be of another history than the twin has
		e.Pairing.IntactThrough = int64(s.Tip.TwinSaw())
		e.Pairing.TwinIntactThrough = int64(s.Tip.TwinClosed())
	}
}

// recordDormancy notes the commit times for which an overridden log was dormant, once that ends. They have no step in this log,
// but under slow clocks the lost entries had the same times.
func (s *Stage) recordDormancy(e *shardpb.Entry) {
	was := s.Tip.Pairing()
	if !s.Tip.Recovery().GetOverridden() || Open(s.Tip.Recovery()) || was.OverriddenAt == 0 {
		return
	}
	ends := Open(s.life.State()) || cmp.Or(e.Pairing, was).OverriddenAt != was.OverriddenAt
	noted := slices.ContainsFunc(was.GivenUp, func(lost *shardpb.Stretch) bool { return lost.From == was.OverriddenAt })
	if ends && !noted { // a resumed log is dormant again after each restart
		p := s.editPairing(e)
		p.GivenUp = append(p.GivenUp, &shardpb.Stretch{From: was.OverriddenAt, Through: e.Closed - 1})
	}
}

// CheckKept tests a step that a range has in its history against the log, and reports whether to tell the range that the log has it.
// A lost step is recorded, since the twin may never have had the step, and so can't show the loss.
func (s *Stage) CheckKept(kept *leasepb.Kept, elections ledger.Elections) bool {
	ours := s.Tip.Pairing()
	if !s.Tip.Open() || elections.NewTo(ours) || s.Applied.Pairing().GetOverriddenAt() != ours.OverriddenAt {
		return false
	}
	if lost := kept.Missed || s.gaveUp(kept.CommitMs); lost && s.Applied.Pairing().GetForgot() == shardpb.Loss_LOSS_NONE {
		s.lostPrices = true
		return false
	}
	return !kept.Missed
}

// gaveUp reports whether an unclean election has lost a step from before an override. That is known however far the log is trimmed.
// Such a step can't follow the entry that the latest override went on from, though slow clocks may date the override before the step.
func (s *Stage) gaveUp(commit int64) bool {
	p := s.Applied.Pairing()
	earlier := slices.ContainsFunc(p.GetGivenUp(), func(lost *shardpb.Stretch) bool { return lost.From <= commit && commit <= lost.Through })
	latest := p.GetWentOnFrom() != 0 && commit > p.WentOnFrom
	return earlier || latest || commit < p.GetOverriddenAt() && s.History.Lacks(event.Millis(commit))
}

// twinIsThere reports whether the twin could be given the zones. A new leader goes by what the last one found.
func (s *Stage) twinIsThere(found bool) bool {
	if s.peer.heardAt == 0 {
		return found && s.Uptime()-s.ledAt < timing.Failover
	}
	return s.peer.mismatch == "" && s.Uptime()-s.peer.heardAt < timing.Failover
}
