package shard

import (
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/ownership/witness"
	"github.com/twinsurge/twinsurge/internal/ownership/witness/witnesspb"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
)

// HandingBack is logged when zones that were taken over by the witness's leave go home.
const HandingBack = "handing the other region's zones back"

// renewSupport starts the leader's dealings afresh if the logs are no longer the same pair,
// since what the witness said of one pair binds it to nothing for the next.
func (l *leader) renewSupport() {
	pair := &witnesspb.Pair{Shard: uint32(l.env.Self().Shard), EastIncarnation: l.tip.pairing.GetIncarnation(), WestIncarnation: l.tip.pairing.GetTwinIncarnation()}
	if l.ledger.region == event.West {
		pair.EastIncarnation, pair.WestIncarnation = pair.WestIncarnation, pair.EastIncarnation
	}
	if l.support == nil || !proto.Equal(pair, l.support.Pair) {
		l.support = witness.NewSupport(witness.Config{Region: l.ledger.region, Pair: pair, Period: witness.Period(l.Cluster.Lease),
			HasWitness: l.HasWitness, Nonce: l.nonce, Wall: l.Wall}, l.fence.leases, l.env.Uptime())
	}
}

func (l *leader) askWitness() {
	if !l.open() {
		return
	}
	if ask := l.support.AskWitness(l.ledger.ownership, l.env.Uptime()); ask != nil {
		ask.Restarted, ask.ClosedMs, ask.TwinClosedMs = !l.unmuted, int64(l.ledger.closed), int64(l.ledger.twinClosed)
		l.env.Send(actor.TheWitness, ask)
	}
}

// hearWitness learns no zone that the twin has handed over, which must come behind its last price.
func (l *leader) hearWitness(answer *witnesspb.Answer) {
	if !l.support.WitnessAnswered(answer, l.env.Uptime()) {
		return
	}
	if l.lostUntil == 0 {
		l.lostUntil = event.Millis(max(answer.ReachedMs, answer.ClockMs))
	} else if answer.ClockMs != 0 { // its clock may have been ahead, and have been put right
		l.lostUntil = min(l.lostUntil, event.Millis(max(answer.ReachedMs, answer.ClockMs)))
	}
	if !l.fellBehind(event.Millis(answer.ReachedMs)) {
		l.answered = true
	} else if !l.unmuted && !l.behindWitness {
		l.behindWitness = true
		l.env.Logger().Warn("the witness knows of entries that this log lacks, as on an old copy of the disks; no prices until the other region is heard")
	}
	if zones := lease.Withhold(answer.Zones, l.ledger.region); l.fence.leases.WouldLearn(zones) {
		l.learned = lease.MergeZones(l.learned, zones)
	}
}

// fellBehind reports whether the log has lost an entry that it once had, though no operator has given any up since.
// Its prices would go on from old ones, so it waits for the twin, which can tell what was lost.
func (l *leader) fellBehind(reached event.Millis) bool {
	return l.history.lacks(reached) && int64(reached) > l.tip.pairing.OverriddenAt && !l.newlyOverridden()
}

// mayBePassedOver reports whether the twin may already be past a commit time, by entries that an override gave up.
// It has then called its history of that time whole, so no price is made while that can be helped. Those entries were made
// before this leader first heard the witness, which knows how far they went, or else what time it was then.
func (l *leader) mayBePassedOver(closed event.Millis) bool {
	return closed <= l.lostUntil && !l.twinHasSaid && (l.tip.pairing.GetUnconfirmed() || l.newlyOverridden())
}

// decideSupport must follow learnZones in an entry.
func (l *leader) decideSupport(p *proposal, now time.Duration) {
	change, support := l.change(), l.support
	decision := support.Decide(l.fence.leases, change, event.Millis(p.Closed), p.byOperator, now)
	if p.byOperator {
		l.lostUntil = 1 // or a witness whose clock is far ahead would leave no way to price
	}
	p.decided = func() { support.Committed(decision) }
	if change.Borrow {
		change.NowMs = l.termTime(p)
		l.env.Logger().Warn("taking over the other region's zones, as neither this log nor the witness hears it")
	} else if l.fence.leases.Borrowed() && support.HeldDown(now) && l.twinCanPrice() {
		l.env.Logger().Info(HandingBack)
		change.HandOver = append(change.HandOver, uint64(zone.AllOf(l.ledger.region.Twin())))
	}
	if proto.Size(change) == 0 {
		l.ownership = nil
	}
}

// shorten ends a grant's lease no later than the region's support.
func (l *leader) shorten(grant *leasepb.Grant) {
	short := l.Cluster.Lease - l.support.Left(l.ledger.ownership, l.env.Uptime())
	grant.ShortMs = uint32((max(short, 0) + time.Millisecond - 1) / time.Millisecond)
}

func (l *leader) describeSupport(status *apiv1.ShardStatus) {
	if now, table := l.env.Uptime(), l.ledger.ownership; l.open() {
		status.Witness, status.BorrowedZones = l.support.State(table, now), table.Borrowed()
		status.Unsupported = l.support.Left(table, now) == 0
		status.PricingMuted = status.PricingMuted || l.mayBePassedOver(l.ledger.closed)
		status.WentBack = !l.unmuted && (l.behindWitness || l.wentBack())
	}
}
