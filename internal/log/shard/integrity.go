package shard

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/feed"
	"github.com/twinsurge/twinsurge/internal/log/recovery"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// A new life may have a hole in its log, and only the twin can tell. So until the life is admitted, the ranges give no
// watermark past what the twin had confirmed. An operator who knows the disks to be the latest can release them.

// recordIntegrity must follow recordFindings in an entry.
func (l *leader) recordIntegrity(p *proposal) {
	was := l.tip.pairing
	is := cmp.Or(p.Pairing, was)
	overridden := is.OverriddenAt != was.OverriddenAt
	abstains := (is.Forgot == shardpb.Loss_LOSS_EVENTS || l.stranded()) && l.twinIsThere(is.Abstains)
	// If the log was in doubt already, that earlier hole comes first.
	newHole := !l.tip.integrity().Unheard && was.Forgot == shardpb.Loss_LOSS_NONE && (overridden || l.life.Stage() != recovery.Admitted)
	if !overridden && !newHole && abstains == is.Abstains {
		return
	}
	p.Pairing = proto.CloneOf(is)
	p.Pairing.Abstains = abstains
	if overridden {
		if was.WentOnFrom != 0 {
			p.Pairing.GivenUp = append(p.Pairing.GivenUp, &shardpb.Stretch{From: was.WentOnFrom + 1, Through: was.OverriddenAt - 1})
		}
		p.Pairing.WentOnFrom = int64(l.tip.closed)
	}
	if newHole { // our entries after those that the twin had merged may be of another history than it has
		p.Pairing.IntactThrough = int64(l.tip.twinSaw)
		p.Pairing.TwinIntactThrough = int64(l.tip.twinClosed)
	}
}

// checkKept notes the loss of a step that a range has in its history. The twin may never have had it, and so can't show that.
func (l *leader) checkKept(from actor.Addr, kept *leasepb.Kept) {
	switch lost := kept.Missed || l.gaveUp(kept.CommitMs); {
	case !l.open() || l.newlyOverridden() || l.ledger.pairing.GetOverriddenAt() != l.tip.pairing.OverriddenAt:
	case lost && l.ledger.pairing.GetForgot() == shardpb.Loss_LOSS_NONE:
		l.lostPrices = true
	case !kept.Missed:
		l.env.Send(from, kept)
	}
}

// gaveUp reports whether an override has lost the entry at a commit time. That is known however far the log is trimmed.
func (l *leader) gaveUp(commit int64) bool {
	p := l.ledger.pairing
	earlier := slices.ContainsFunc(p.GetGivenUp(), func(s *shardpb.Stretch) bool { return s.From <= commit && commit <= s.Through })
	return earlier || commit < p.GetOverriddenAt() && (p.GetWentOnFrom() != 0 && commit > p.WentOnFrom || l.history.lacks(event.Millis(commit)))
}

// twinIsThere reports whether the twin could be given the zones. A new leader goes by what the last one found.
func (l *leader) twinIsThere(found bool) bool {
	if l.heardAt == 0 {
		return found && l.env.Uptime()-l.ledAt < timing.Failover
	}
	return l.discord == "" && l.env.Uptime()-l.heardAt < timing.Failover
}

// integrity is what the ranges are told.
func (f *frontier) integrity() feed.Integrity {
	p, loss := f.pairing, f.pairing.GetForgot()
	if p.GetAbstains() { // the events that it lacks may be the twin's own
		loss = shardpb.Loss_LOSS_EVENTS
	}
	i := feed.Integrity{IntactThrough: event.Millis(p.GetIntactThrough()), TwinIntactThrough: event.Millis(p.GetTwinIntactThrough()),
		Abstains: p.GetAbstains(), LacksEvents: loss >= shardpb.Loss_LOSS_EVENTS, LacksPrices: loss >= shardpb.Loss_LOSS_PRICES}
	i.Life = uint32(f.recovery.GetLife())
	i.TwinLife = uint32(f.recovery.GetRecord().GetLife())
	i.Gaps = f.recovery.GetGaps()
	i.MendedAt = event.Millis(p.GetMendedAt())
	if life := f.recovery; life != nil && p.GetPhase() == shardpb.Phase_PHASE_OPEN { // a refill has only the twin's entries
		i.Unconfirmed = !recovery.Open(life)
		i.Unheard = life.Stage != recovery.Admitted
		i.Attested = life.LatestDisks
		i.Outlived = life.Outlived
	}
	if f.unvouched > 0 {
		i.Vouched = max(f.vouched(), 1)
	}
	if len(f.verdict.GetDiffering()) == 0 {
		i.Agreed = event.Millis(f.verdict.GetEqualMs())
	}
	return i
}
