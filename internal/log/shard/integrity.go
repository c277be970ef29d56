package shard

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/feed"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// An override may leave a hole in a log, and only the twin can tell whether it did. So the first entry after one
// says that the log is unconfirmed, and the ranges give no watermark past the hole until an entry says that there is none.
//
// No disk need remember the override: to those from before it, or from before a rebuild, coming back is a plain restart.
// So counts and prices are held in the same way after a unanimous election, unless a replica has been running throughout.
// An operator who knows the disks to be the latest can release them. The log stays unheard, so the twin still finds any hole.

// recordIntegrity must follow recordFindings in an entry.
func (l *leader) recordIntegrity(p *proposal) {
	was, is := l.tip.pairing, cmp.Or(p.Pairing, l.tip.pairing)
	overridden := is.OverriddenAt != was.OverriddenAt
	// A receipt counts only once any loss that it shows is committed. A twin that was adopted has nothing to show.
	silent := !l.confirmed && is.TwinIncarnation == was.TwinIncarnation
	restarted := was.Era != l.group.Era() && !l.unmuted
	unconfirmed, unheard := (overridden || is.Unconfirmed) && silent, (restarted || is.Unheard) && silent
	attested := unheard && (p.attests || is.Attested && !restarted) && !l.doubtsDisks(is)
	abstains := (is.Forgot == shardpb.Loss_LOSS_EVENTS || l.stranded) && l.twinIsThere(is.Abstains)
	// No clock says how long ago a restart was, as the first commit times after it may be those of the disks.
	outlived := unheard && was.Era == l.group.Era() && (is.Outlived || l.env.Uptime()-l.ledAt > l.Cluster.PriceHistory)
	if !overridden && unconfirmed == is.Unconfirmed && unheard == is.Unheard && outlived == is.Outlived && attested == is.Attested && abstains == is.Abstains {
		return
	}
	p.Pairing = proto.CloneOf(is)
	p.Pairing.Unconfirmed, p.Pairing.Unheard, p.Pairing.Outlived, p.Pairing.Abstains = unconfirmed, unheard, outlived, abstains
	p.Pairing.Attested = attested
	if overridden {
		if was.WentOnFrom != 0 {
			p.Pairing.GivenUp = append(p.Pairing.GivenUp, &shardpb.Stretch{From: was.WentOnFrom + 1, Through: was.OverriddenAt - 1})
		}
		p.Pairing.WentOnFrom = int64(l.tip.closed)
	}
	if (overridden || unheard) && !was.Unconfirmed && !was.Unheard && was.Forgot == shardpb.Loss_LOSS_NONE { // else an earlier hole comes first
		// Our entries after those that the twin had merged may be of another history than it has.
		p.Pairing.IntactThrough, p.Pairing.TwinIntactThrough = int64(l.tip.twinSaw), int64(l.tip.twinClosed)
	}
}

// doubtsDisks reports whether the log has given entries up or been shown to lack some, which no operator's word outweighs.
func (l *leader) doubtsDisks(p *shardpb.Pairing) bool {
	return p.Unconfirmed || l.newlyOverridden() || max(l.forgot, p.Forgot) != shardpb.Loss_LOSS_NONE || l.discord == disowned
}

// checkKept notes the loss of a step that a range has in its history. The twin may never have had it, and so can't show that.
func (l *leader) checkKept(from actor.Addr, kept *leasepb.Kept) {
	switch lost := kept.Missed || l.gaveUp(kept.CommitMs); {
	case !l.open() || l.newlyOverridden() || l.ledger.pairing.GetOverriddenAt() != l.tip.pairing.OverriddenAt:
	case lost && l.ledger.pairing.GetForgot() == shardpb.Loss_LOSS_NONE:
		l.forgot = max(l.forgot, shardpb.Loss_LOSS_PRICES)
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
		Unconfirmed: p.GetUnconfirmed(), Unheard: p.GetUnheard(), Abstains: p.GetAbstains(), LacksEvents: loss >= shardpb.Loss_LOSS_EVENTS, LacksPrices: loss >= shardpb.Loss_LOSS_PRICES}
	i.MendedAt, i.Outlived, i.Attested = event.Millis(p.GetMendedAt()), p.GetOutlived(), p.GetAttested()
	i.OwedAfter, i.OwedUntil = event.Millis(p.GetTwinOwes().GetFrom()), event.Millis(p.GetTwinOwes().GetThrough())
	if f.unvouched > 0 {
		i.Vouched = max(f.vouched(), 1)
	}
	if len(f.verdict.GetDiffering()) == 0 {
		i.Agreed = event.Millis(f.verdict.GetEqualMs())
	}
	return i
}
