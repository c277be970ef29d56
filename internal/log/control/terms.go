package control

import (
	"cmp"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/guard"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
)

// This file decides when a log's terms rise; ownership/lease/terms.go has by how much. Counters alone order all that the disks know of.
// Where no log has run throughout, the disks may be a backup of any age, so a new term is also no lower than the time of day.
// A restore clears every such term, and pace.go sees that it clears another restore's.

// NeedsAfter is why a region that has been down refuses a takeover that names no term.
const NeedsAfter = "this region has been down since it last heard the other, which may have taken over meanwhile; " +
	"give --after the term that the last takeover printed, or --after 0 if there has been none"

// twinOwnership is what the twin's greetings have told one leader.
type twinOwnership struct {
	nonce   uint64
	zones   uint64 // their digest
	held    bool
	through event.Millis // see Greeting.priced_through

	last *leasepb.Terms
	// Greetings overtake each other, so these only rise.
	ceiling, floor    zone.Term
	outage, unguarded bool

	asked, topThen zone.Term // see hearRequest
}

// afterOutage reports whether the log has been down since it was last level with its twin, which may then have taken over.
func (o *Ownership) afterOutage(s Standing) bool {
	return s.Dormant || s.Muted || o.leases.AfterOutage()
}

// level reports whether the twin is open, and has committed the same zones and floor as this log.
func (o *Ownership) level(s Standing) bool {
	theirs := o.twin.last
	return o.answered && !s.Dormant && !theirs.GetDormant() && o.twin.zones == o.leases.ZonesDigest() && zone.Term(theirs.GetFloor()) == o.leases.Floor()
}

// Greet fills in a greeting's zones and support. A dormant log gives no support, as it may have forgotten a takeover.
func (o *Ownership) Greet(g *shardpb.Greeting, s Standing) {
	table := o.Applied.Ownership()
	g.Nonce = o.config.Nonce
	g.Echo = o.echo
	g.Held = o.held
	g.PricedThrough = int64(o.twinThrough)
	g.Terms = &leasepb.Terms{Ceiling: uint32(max(table.Top(), table.Proposed())), Floor: uint32(table.Floor()),
		Dormant: s.Dormant, Outage: o.afterOutage(s), Bound: !table.Exempt(), NewLife: !table.MayBorrow(), ArrivedMs: table.Arrived(), Unpaced: table.Unpaced(),
		RestoredMs: int64(table.RestoredAt())}
	g.ZonesDigest = table.ZonesDigest()
	g.ZonesAt = int64(o.zonesAt)
	if g.ZonesDigest != o.twin.zones {
		g.Zones = table.Zones()
	}
	if !s.Dormant {
		g.Ask, g.Answer = o.support.Greet(table, o.Uptime())
	}
}

// Hear takes the zones and support of a greeting from the recorded twin.
func (o *Ownership) Hear(g *shardpb.Greeting, s Standing) {
	heard := &o.twin
	heard.nonce = g.Nonce
	heard.zones = g.ZonesDigest
	heard.held = g.Held
	heard.through = event.Millis(g.PricedThrough)
	heard.last = g.Terms
	heard.ceiling = max(heard.ceiling, zone.Term(g.Terms.GetCeiling()))
	heard.floor = max(heard.floor, zone.Term(g.Terms.GetFloor()))
	heard.outage = heard.outage || g.Terms.GetOutage()
	heard.unguarded = heard.unguarded || heard.outage || g.Terms.GetBound()
	o.hearRequest(g, s)

	sameZones := g.ZonesDigest == o.Applied.Ownership().ZonesDigest()
	if g.Zones != nil && !sameZones {
		zones := g.Zones
		// A zone that is handed to this region travels behind its last price, and behind its last read's as_of_ms.
		if min(o.Tip.TwinClosed(), o.Tip.Closed()) < event.Millis(g.ZonesAt) {
			zones = o.leases.Withhold(zones)
		}
		o.learned = lease.MergeZones(o.learned, zones)
	}
	if s.Dormant || g.Terms.GetDormant() {
		return
	}
	o.support.TwinAsked(g.Ask, o.Uptime())
	if g.Zones != nil || sameZones { // so the twin's whole zone table is known
		o.answered = o.answered || g.Echo == o.config.Nonce
		o.support.TwinAnswered(g.Answer)
	}
}

// keepTerms comes before the entry's admissions and orders.
func (o *Ownership) keepTerms(e *shardpb.Entry, s Standing) {
	const longestPause = 1000 // between the entries of a log that runs
	if gap := e.Closed - int64(o.Tip.Closed()); gap > longestPause && o.Tip.Closed() != 0 && (s.Dormant || o.leases.AfterOutage()) {
		o.change().DowntimeMs = gap
		o.change().Opens = !s.Dormant // the log's time may catch up with the clocks only after it has opened
	}
	if o.twin.floor > o.leases.Floor() {
		o.change().Floor = uint32(o.twin.floor)
	}
	if o.leases.AwaitsLevel() && o.level(s) {
		o.change().Level = true
	}
	o.latest = s.Latest
	o.keepPace(e)
}

// ceiling returns the highest term that either log is known to have used or proposed.
func (o *Ownership) ceiling() zone.Term {
	return max(o.leases.Top(), o.leases.Proposed(), o.twin.ceiling)
}

// nextFloor returns a term beyond any that either log can have used or proposed.
func (o *Ownership) nextFloor(after zone.Term) zone.Term {
	return max(after, o.ceiling()) + lease.LifeStride
}

// NewLifeFloor returns the floor of zone terms that a new life would ask for in an entry.
func (o *Ownership) NewLifeFloor(e *shardpb.Entry, unclean bool) uint32 {
	if o.twin.outage {
		return uint32(o.floorAfterOutage(e, unclean))
	}
	if !o.zonesFollow(unclean) && !o.unpaced() && lead(o.nextFloor(0)+lease.LifeStride+lease.RenewalSpread, o.Tip.Closed()) > 0 {
		return uint32(o.ceiling() + 1) // it only orders lives, and a takeover or a rebuild would wait for its stride
	}
	return uint32(o.nextFloor(0))
}

// ProposeFloor puts the NewLifeFloor in the entry. The twin may be asked to record the floor once that entry is committed.
func (o *Ownership) ProposeFloor(floor uint32) {
	o.change().Proposed = floor
	o.change().MustRenew = o.mustRenew()
}

func (o *Ownership) mustRenew() bool {
	return o.twin.unguarded || o.twin.last.GetNewLife() || o.leases.AfterOutage()
}

// RecordFloor notes the floor of the twin's new life. No zone rises to that floor until the twin has opened.
func (o *Ownership) RecordFloor(floor uint32) { o.change().TwinLife = floor }

// OpenAdmitted moves past the terms of any entries that the log has lost unawares.
//
// Those entries hold only range terms if there has been no unclean election or resume, and the twin was level with the last life and can't have
// been taken over since. The zones then keep their terms, so that an earlier copy of the disks, if it is ever resumed, can still pass this life's epochs.
func (o *Ownership) OpenAdmitted(unclean bool) {
	change := o.change()
	change.Opens = true
	change.Life = uint32(o.leases.Proposed())
	change.Renew = unclean || o.leases.MustRenew()
	o.support = nil // the twin's silence counts from now
	o.RenewSupport()
}

// Resume lets the region publish by an operator's order. A witness knows nothing of that order, and may
// yet let the twin take over. So the region needs support as ever, unless the order says that no witness runs.
func (o *Ownership) Resume(e *shardpb.Entry, order *shardpb.Order, s Standing) {
	e.Pricing = true
	if !o.heedsWitness(order) {
		o.byOperator = true
	} else if s.Dormant || s.Muted {
		o.support.DoubtExemption()
	}
	if s.Dormant || s.Muted {
		o.change().Opens = true
	}
}

// TakeOver takes the twin's zones by an operator's order.
func (o *Ownership) TakeOver(e *shardpb.Entry, order *shardpb.Order, s Standing) {
	change := o.change()
	change.TakeOver = true
	change.After = max(change.After, uint32(o.carried(e, order)))
	o.leases.CallOffMoves(change, event.Millis(e.Closed))
	if o.afterOutage(s) && !o.repeats(order) {
		change.After = max(change.After, uint32(o.clockTerm(event.Millis(e.Closed), lease.TakeoverStride)))
	}
	if order.Guard != nil && !order.Guard.Begun {
		change.Ordered = &leasepb.Takeover{Guard: order.Guard, AfterTerm: order.AfterTerm, WitnessStopped: order.WitnessStopped}
	}
	o.Resume(e, order, s)
}

// repeats reports whether the log has been told to take over since a takeover was given.
func (o *Ownership) repeats(order *shardpb.Order) bool {
	seen := guard.Find(order.Guard, uint32(o.Self().Shard), "")
	return seen != nil && o.leases.Forced() > zone.Term(seen.TopTerm)
}

// HasTakenOver reports whether a takeover would add nothing to what the log has.
func (o *Ownership) HasTakenOver(s Standing) bool {
	table := o.Applied.Ownership()
	return !s.Dormant && !s.Muted && !table.TwinOwnsAny() && !table.Borrowed()
}

// TwinHasPassed reports whether the twin has shown itself alive since the log's top term was that:
// it has been given a zone or taken one, or a life of either log has been admitted.
func (o *Ownership) TwinHasPassed(top zone.Term) bool {
	zones := lease.DecodeZones(lease.MergeZones(o.leases.Zones(), o.unapplied()))
	return max(o.leases.Floor(), zones.OwnedBy(o.Region.Twin()).Top()) > top
}

// unapplied returns the zones that have been heard of, and are in no entry yet.
func (o *Ownership) unapplied() *leasepb.Zones { return cmp.Or(o.learned, o.gathered.GetLearned()) }

// HandOver gives a zone to the twin. Unless the logs are level, the order stays unsettled, and is given again.
func (o *Ownership) HandOver(order *shardpb.Order, s Standing) {
	if o.level(s) && !finished(order, o.leases) {
		o.change().HandOver = append(o.change().HandOver, order.GetHandOver())
	}
}

// RenewForRebuild raises every zone past the terms of a twin that is being replaced.
func (o *Ownership) RenewForRebuild(e *shardpb.Entry, order *shardpb.Order, s Standing) {
	after := o.carried(e, order)
	if o.afterOutage(s) {
		after = max(after, zone.RestoreTermAt(event.Millis(e.Closed)))
		o.change().RestoredMs = e.Closed
	}
	change := o.change()
	change.TwinRebuilt = true
	change.Life = uint32(o.nextFloor(after))
	change.Renew = true
	// Until the twin opens, neither the twin nor the witness can give support, and the twin can take nothing over.
	o.byOperator = true
}
