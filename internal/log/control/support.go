package control

import (
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/ledger"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/ownership/witness"
	"github.com/twinsurge/twinsurge/internal/ownership/witness/witnesspb"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
)

// HandingBack is logged when zones that were taken over with the witness's permission go home.
const HandingBack = "handing the other region's zones back"

// Why a region with a witness refuses a takeover: for good, or for now.
const (
	NeedsWitnessStopped = "the witness can't stop the other region from pricing, so nothing but your word says that it has stopped; " +
		"if it is dead, stop the witness too, and add --witness-stopped"
	awaitsWitness = "the witness has not given the other region up, as it does within seconds of that region's death; it may only be cut off from here"
)

// heedsWitness reports whether a witness may decide who prices this log's cells, for all that an order says. An added log has no prices.
func (o *Ownership) heedsWitness(order *shardpb.Order) bool {
	return (o.config.HasWitness || !o.leases.Exempt()) && !order.WitnessStopped && int(o.Self().Shard) < o.Cluster.Shards
}

// witnessObjection lets a takeover keep the zones that the region is known to have, and take no others.
func (o *Ownership) witnessObjection(s Standing) string {
	switch {
	case s.Dormant:
		return NeedsWitnessStopped
	case !s.Muted && !o.leases.TwinOwnsAny() && !o.leases.WouldLearn(o.unapplied()) && o.support.Left(o.leases, o.Uptime()) > 0:
		return ""
	case o.support.MayBeLetTakeOver(o.leases, o.Uptime()):
		return awaitsWitness
	}
	return NeedsWitnessStopped
}

// RenewSupport starts the dealings with the twin and the witness afresh if the logs are no longer the same pair,
// since what the witness said of one pair doesn't bind it for the next.
func (o *Ownership) RenewSupport() {
	pair := &witnesspb.Pair{Shard: uint32(o.Self().Shard), EastIncarnation: o.Tip.Pairing().GetIncarnation(), WestIncarnation: o.Tip.Pairing().GetTwinIncarnation()}
	if o.Region == event.West {
		pair.EastIncarnation, pair.WestIncarnation = pair.WestIncarnation, pair.EastIncarnation
	}
	if o.support == nil || !proto.Equal(pair, o.support.Pair) {
		o.support = witness.NewSupport(witness.Config{Region: o.Region, Pair: pair, Period: witness.Period(o.Cluster.Lease),
			HasWitness: o.config.HasWitness, Nonce: o.config.Nonce, Wall: o.config.Wall}, o.leases, o.Uptime())
	}
}

// AskWitness returns the request for support, if one is due.
func (o *Ownership) AskWitness(s Standing) []ledger.Message {
	// A request names the pair of the newest entry, and the twin's life as committed. Both must be of one twin.
	if !o.Tip.Open() || s.Dormant || o.Tip.Pairing().GetTwinIncarnation() != o.Applied.Pairing().GetTwinIncarnation() {
		return nil
	}
	ask := o.support.AskWitness(o.Applied.Ownership(), o.Uptime())
	if ask == nil {
		return nil
	}
	ask.Restarted = s.Muted
	return []ledger.Message{{To: actor.TheWitness, Body: ask}}
}

// HearWitness learns no zone that the twin has handed over, since such a zone must come behind its last price.
func (o *Ownership) HearWitness(answer *witnesspb.Answer) {
	if !o.support.WitnessAnswered(answer, o.Uptime()) {
		return
	}
	o.answered = true
	if zones := o.leases.Withhold(answer.Zones); o.leases.WouldLearn(zones) {
		o.learned = lease.MergeZones(o.learned, zones)
	}
}

// DecideSupport puts in an entry any takeover that the witness permits, or the return of such zones.
func (o *Ownership) DecideSupport(e *shardpb.Entry, s Standing, now time.Duration) {
	change := o.change()
	o.pending.support = o.support
	o.pending.decision = o.support.Decide(o.leases, change, event.Millis(e.Closed), o.byOperator, now)
	if change.Borrow {
		o.Logger().Warn("taking over the other region's zones, as neither this log nor the witness hears it")
	} else if o.leases.Borrowed() && !change.Level && o.support.HeldDown(now) && o.level(s) && o.twinCanPrice(s) {
		o.Logger().Info(HandingBack)
		change.HandBack = true
	} else if !o.byOperator && change.Learned == nil && o.level(s) && o.twinCanPrice(s) {
		o.leases.Rehome(change, o.twin.last.GetArrivedMs())
		o.leases.RepeatMoves(change)
	}
	if proto.Size(change) == 0 {
		o.gathered = nil
	}
}

// shorten ends a grant's lease no later than the region's support.
func (o *Ownership) shorten(grant *leasepb.Grant) {
	short := o.Cluster.Lease - o.support.Left(o.Applied.Ownership(), o.Uptime())
	if grant.Muted && o.config.HasWitness { // an exemption may end as the region is resumed
		short = o.Cluster.Lease
	}
	grant.ShortMs = uint32((max(short, 0) + time.Millisecond - 1) / time.Millisecond)
}

// Describe adds the region's support to a status.
func (o *Ownership) Describe(status *apiv1.ShardStatus, s Standing) {
	if !o.Tip.Open() {
		return
	}
	table := o.Applied.Ownership()
	status.Witness = o.support.State(table, o.Uptime())
	status.BorrowedZones = table.Borrowed()
	status.KeepsTwinZones = !table.Borrowed() && table.Owner(zone.AllOf(o.Region.Twin())) == o.Region
	status.ZonesAway = describeAway(table)
	status.Unsupported = o.support.Left(table, o.Uptime()) == 0 && !s.Dormant
	if o.config.HasWitness && s.Dormant { // the witness is not asked
		status.Witness = apiv1.WitnessWaiting
	}
}

func describeAway(table *lease.Table) (away []*apiv1.ZoneAway) {
	const maxListed = 100
	for z, home := range table.Away {
		name := home.String()
		if z != zone.AllOf(home) {
			name = z.String()
		}
		if away = append(away, &apiv1.ZoneAway{Zone: name, Home: home.String()}); len(away) == maxListed {
			break
		}
	}
	return away
}
