package shard

import (
	"cmp"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// This file keeps new terms clear of those that a log can't know of. With the link up, tradeTermFloors does that too.

// clearLostTerms goes beyond the term that an operator has carried to an override. And as a witness or an operator can let a region
// resume on disks that nobody knows to be old, it passes over as many terms as would fit in the time that they were down.
func (l *leader) clearLostTerms(p *proposal) {
	if l.newlyOverridden() && l.carriedTerm != 0 {
		l.relapsePast(p, l.carriedTerm)
	}
	if l.unmuted || l.fence.leases.LastTerm() == 0 {
		return
	}
	switch pairing := cmp.Or(p.Pairing, l.tip.pairing); {
	case l.HasWitness && l.tip.closed == l.ledFrom:
		l.passOverTerms(p, l.ledFrom)
	case !l.HasWitness && p.byOperator && pairing.Unheard:
		l.passOverTerms(p, event.Millis(pairing.IntactThrough))
	}
}

// passOverTerms leaves room for all that the ranges could have used since a commit time.
func (l *leader) passOverTerms(p *proposal, since event.Millis) {
	if term, fits := l.fence.leases.TermsWithin(time.Duration(p.Closed-int64(since)) * time.Millisecond); fits {
		l.change().TermsAfter = term
	} else {
		l.relapsePast(p, l.fence.leases.LastTerm())
	}
}

// relapsePast counts as many losses of entries as will put the terms beyond any that followed that one.
func (l *leader) relapsePast(p *proposal, term uint64) {
	if count, _ := l.breaks(p); count < lease.OverridesPast(term) {
		p.Pairing = proto.CloneOf(cmp.Or(p.Pairing, l.tip.pairing))
		p.Pairing.Relapses, p.Pairing.RelapseEra = p.Pairing.Relapses+lease.OverridesPast(term)-count, l.group.Era()
		l.change() // so that this entry raises the terms
	}
}

// tradeTermLeads notes that a takeover under wrong clocks has left the zones' terms ahead of the time, and what the twin has found.
// Until that time came, the clocks would order no two takeovers.
func (l *leader) tradeTermLeads(p *proposal) {
	ours, theirs := cmp.Or(p.Pairing, l.tip.pairing), l.theirs
	lead, twinLead := ours.TermLeadMs, ours.TwinTermLeadMs
	if found := int64(l.fence.leases.TopZoneTerm().Lead(event.Millis(p.Closed))); found > lead+timing.Stuck.Milliseconds() {
		lead = found
	}
	if theirs.GetIncarnation() == ours.TwinIncarnation {
		twinLead = max(twinLead, theirs.GetTermLeadMs())
	}
	if lead != ours.TermLeadMs || twinLead != ours.TwinTermLeadMs {
		p.Pairing = proto.CloneOf(ours)
		p.Pairing.TermLeadMs, p.Pairing.TwinTermLeadMs = lead, twinLead
	}
}

// termTime returns the time that an entry's zone terms go by. Both regions add the lesser lead, so one whose clocks are slow misleads neither.
func (l *leader) termTime(p *proposal) int64 {
	return p.Closed + min(l.tip.pairing.TermLeadMs, l.tip.pairing.TwinTermLeadMs)
}
