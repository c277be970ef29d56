package shard

import (
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
)

// This file decides when a log's terms rise; ownership/lease/terms.go has by how much. Counters alone keep epochs in order.
// Where no log has run throughout, the disks may be a backup of any age, so a new term is also no lower than the time of day.
// A restore clears every such term but another restore's: see zone.RestoreTermAt.

// NeedsAfter is why a region that has been down refuses a takeover that names no term.
const NeedsAfter = "this region has been down since it last heard the other, which may have taken over meanwhile; " +
	"give --after the term that the last takeover printed, or --after 0 if there has been none"

// twinTerms is what the twin's greetings have told one leader.
type twinTerms struct {
	last *leasepb.Terms
	// Greetings overtake each other, so these only rise.
	ceiling, floor    zone.Term
	outage, unguarded bool
}

// afterOutage reports whether the log has been down since it was last level with its twin, which may then have taken over.
func (l *leader) afterOutage() bool { return l.dormant() || !l.unmuted || l.fence.leases.AfterOutage() }

// level reports whether the twin is open, and has committed the same zones and floor as this log.
func (l *leader) level() bool {
	table, theirs := l.fence.leases, l.twinTerms.last
	return l.answered && !l.dormant() && !theirs.GetDormant() && l.theirZones == table.ZonesDigest() && zone.Term(theirs.GetFloor()) == table.Floor()
}

// offerTerms fills in a greeting's zones and support. A dormant log gives no support, as it may have forgotten a takeover.
func (l *leader) offerTerms(g *shardpb.Greeting) {
	table := l.ledger.ownership
	g.Terms = &leasepb.Terms{Ceiling: uint32(max(table.Top(), table.Proposed())), Floor: uint32(table.Floor()),
		Dormant: l.dormant(), Outage: l.afterOutage(), Bound: !table.Exempt(), NewLife: !table.MayBorrow()}
	g.ZonesDigest = table.ZonesDigest()
	g.ZonesAt = int64(l.fence.zonesAt)
	if g.ZonesDigest != l.theirZones {
		g.Zones = table.Zones()
	}
	if !l.dormant() {
		g.Ask, g.Answer = l.support.Greet(table, l.env.Uptime())
	}
}

// hearTerms takes the zones and support of a greeting from the recorded twin.
func (l *leader) hearTerms(g *shardpb.Greeting) {
	heard := &l.twinTerms
	heard.last = g.Terms
	heard.ceiling = max(heard.ceiling, zone.Term(g.Terms.GetCeiling()))
	heard.floor = max(heard.floor, zone.Term(g.Terms.GetFloor()))
	heard.outage = heard.outage || g.Terms.GetOutage()
	heard.unguarded = heard.unguarded || heard.outage || g.Terms.GetBound()

	l.theirZones = g.ZonesDigest
	if g.Zones != nil && g.ZonesDigest != l.ledger.ownership.ZonesDigest() {
		zones := g.Zones
		if min(l.tip.twinClosed, l.tip.closed) < event.Millis(g.ZonesAt) { // a zone that is handed to us travels behind its last price, and its last read's as_of_ms
			zones = l.fence.leases.Withhold(zones)
		}
		l.learned = lease.MergeZones(l.learned, zones)
	}
	if l.dormant() || g.Terms.GetDormant() {
		return
	}
	if l.support.TwinAsked(g.Ask, l.env.Uptime()); l.showsZones(g) {
		l.answered = l.answered || g.Echo == l.nonce
		l.support.TwinAnswered(g.Answer)
	}
}

// showsZones reports whether a greeting tells this log the twin's whole zone table.
func (l *leader) showsZones(g *shardpb.Greeting) bool {
	return g.Zones != nil || g.ZonesDigest == l.ledger.ownership.ZonesDigest()
}

// keepTerms is for every entry with a commit time, also a dormant log's. It comes before the entry's orders and admissions.
func (l *leader) keepTerms(p *proposal) {
	const longestPause = 1000 // between the entries of a log that runs
	table := l.fence.leases
	if gap := p.Closed - int64(l.tip.closed); gap > longestPause && l.tip.closed != 0 && (l.dormant() || table.AfterOutage()) {
		l.change().DowntimeMs = gap
		l.change().Opens = !l.dormant() // the log's time may catch up with the clocks only after it has opened
	}
	if l.twinTerms.floor > table.Floor() {
		l.change().Floor = uint32(l.twinTerms.floor)
	}
	if table.AwaitsLevel() && l.level() {
		l.change().Level = true
	}
}

// nextFloor returns a term beyond any that either log can have used or proposed.
func (l *leader) nextFloor(after zone.Term) zone.Term {
	return max(after, l.fence.leases.Top(), l.fence.leases.Proposed(), l.twinTerms.ceiling) + lease.LifeStride
}

// proposeFloor puts the floor of a new life in an entry. The twin may be asked to record it once that is committed.
func (l *leader) proposeFloor(p *proposal) uint32 {
	floor := l.nextFloor(0)
	if l.twinTerms.outage {
		floor = max(floor, zone.TermAt(event.Millis(p.Closed)))
	}
	l.change().Proposed = uint32(floor)
	l.change().MustRenew = l.twinTerms.unguarded || l.twinTerms.last.GetNewLife() || l.fence.leases.AfterOutage()
	return uint32(floor)
}

// recordFloor notes the floor of the twin's new life. No zone rises to it until the twin has opened.
func (l *leader) recordFloor(floor uint32) { l.change().TwinLife = floor }

// openAdmitted moves past the terms of any entries that the log has lost unawares.
//
// Those entries hold only range terms if there has been no override or resume, and the twin was level with the last life and can't have
// been taken over since. The zones then keep their terms, so that an earlier copy of the disks, if it is ever resumed, can still pass this life's epochs.
func (l *leader) openAdmitted(_ *proposal, overridden bool) {
	change := l.change()
	change.Opens = true
	change.Life = uint32(l.fence.leases.Proposed())
	change.Renew = overridden || l.fence.leases.MustRenew()
	l.support = nil // the twin's silence counts from now
	l.renewSupport()
}

// resume lets the region publish on an operator's word.
func (l *leader) resume(p *proposal) {
	p.Pricing = true
	p.byOperator = true
	if l.dormant() || !l.unmuted {
		l.change().Opens = true
	}
}

func (l *leader) takeoverObjection(order *shardpb.Order) string {
	if order.AfterTerm == nil && l.afterOutage() {
		return NeedsAfter
	}
	return ""
}

func (l *leader) takeOver(p *proposal, order *shardpb.Order) {
	change := l.change()
	change.TakeOver = true
	change.After = max(change.After, order.GetAfterTerm())
	if l.afterOutage() {
		change.After = max(change.After, uint32(zone.TermAt(event.Millis(p.Closed))))
	}
	l.resume(p)
}

// renewForRebuild raises every zone past the terms of the twin that is replaced.
func (l *leader) renewForRebuild(p *proposal, order *shardpb.Order) {
	after := min(zone.Term(order.GetAfterTerm()), zone.MaxCarried)
	if l.afterOutage() {
		after = max(after, zone.RestoreTermAt(event.Millis(p.Closed)))
	}
	change := l.change()
	change.TwinRebuilt = true
	change.Life = uint32(l.nextFloor(after))
	change.Renew = true
}
