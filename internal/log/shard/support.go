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
	// An ask names the pair of the newest entry, and the twin's life as committed. Those must be of one twin.
	if !l.open() || l.dormant() || l.tip.pairing.GetTwinIncarnation() != l.ledger.pairing.GetTwinIncarnation() {
		return
	}
	if ask := l.support.AskWitness(l.ledger.ownership, l.env.Uptime()); ask != nil {
		ask.Restarted = !l.unmuted
		l.env.Send(actor.TheWitness, ask)
	}
}

// hearWitness learns no zone that the twin has handed over, which must come behind its last price.
func (l *leader) hearWitness(answer *witnesspb.Answer) {
	if !l.support.WitnessAnswered(answer, l.env.Uptime()) {
		return
	}
	l.answered = true
	if zones := l.fence.leases.Withhold(answer.Zones); l.fence.leases.WouldLearn(zones) {
		l.learned = lease.MergeZones(l.learned, zones)
	}
}

// decideSupport must follow learnZones in an entry.
func (l *leader) decideSupport(p *proposal, now time.Duration) {
	change, support := l.change(), l.support
	decision := support.Decide(l.fence.leases, change, event.Millis(p.Closed), p.byOperator, now)
	p.decided = func() { support.Committed(decision) }
	if change.Borrow {
		l.env.Logger().Warn("taking over the other region's zones, as neither this log nor the witness hears it")
	} else if l.fence.leases.Borrowed() && !change.Level && support.HeldDown(now) && l.level() && l.twinCanPrice() {
		l.env.Logger().Info(HandingBack)
		change.HandBack = true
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
		status.Unsupported = l.support.Left(table, now) == 0 && !l.dormant()
		if l.HasWitness && l.dormant() { // the witness is not asked
			status.Witness = apiv1.WitnessWaiting
		}
	}
}
