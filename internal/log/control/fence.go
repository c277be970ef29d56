package control

import (
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/ledger"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// The fence lets into the log only the prices of a range's present holder.
//
// Steps mostly ride in entries that were being written anyway, and no throttle holds them
// back: under overload prices matter most, and a range has only one step in flight.

type offer struct {
	from actor.Addr
	*leasepb.Proposal
}

type acceptedSteps struct {
	from  actor.Addr
	steps []*leasepb.Step
}

// Offer takes a holder's steps for the next entry, in place of its earlier ones.
func (o *Ownership) Offer(from actor.Addr, msg *leasepb.Proposal) {
	if !o.Tip.Open() {
		return
	}
	if msg.Claimed != nil {
		o.learned = lease.MergeZones(o.learned, msg.Claimed)
	}
	if i := slices.IndexFunc(o.offers, func(earlier offer) bool { return earlier.from == from }); i >= 0 {
		o.offers[i].Proposal = msg
	} else {
		o.offers = append(o.offers, offer{from, msg})
	}
}

// DropOffers forgets the waiting steps. Their holders offer them again.
func (o *Ownership) DropOffers() { o.offers = nil }

// StepsOverdue reports whether steps need an entry of their own to be in time for their date, after so long without one.
func (o *Ownership) StepsOverdue(quiet time.Duration) bool {
	return len(o.offers) > 0 && quiet > timing.Beat*3/4
}

// AcceptSteps moves the waiting steps that pass the fence into an entry. Nobody is told of a step that doesn't.
func (o *Ownership) AcceptSteps(e *shardpb.Entry, paused bool) {
	if !e.Pricing || paused {
		o.DropOffers()
	}
	commit := event.Millis(e.Closed)
	for len(o.offers) > 0 && ledger.WeighSteps(e.Steps) < ledger.MaxStepBytesPerEntry {
		next := o.offers[0]
		o.offers = slices.Delete(o.offers, 0, 1)
		first := len(e.Steps)
		for _, s := range next.Steps {
			if o.leases.Accepts(s, next.ZonesSeen) && o.leases.Timely(next.Proposal, commit) {
				o.leases.Advance(s)
				e.Steps = append(e.Steps, &leasepb.Step{Range: s.Range, Term: s.Term, Seq: s.Seq, Body: o.dated(s.Body, commit), Notices: s.Notices, Summary: s.Summary,
					Region: uint32(o.Region), CommitMs: e.Closed})
			}
		}
		if steps := slices.Clip(e.Steps[first:]); len(steps) > 0 {
			o.pending.accepted = append(o.pending.accepted, acceptedSteps{next.from, steps})
		}
	}
	if len(e.Steps) > 0 && !e.Pricing {
		panic("control: a muted entry has steps")
	}
}

func (o *Ownership) dated(body []byte, commit event.Millis) []byte {
	if o.config.DateAfter == nil {
		return body
	}
	return o.config.DateAfter(body, commit)
}

// claimedSince reports whether the holders publish under any zone terms that were raised from that time on.
func (o *Ownership) claimedSince(t event.Millis) bool {
	return o.zonesAt < t || !slices.ContainsFunc(o.leases.Snapshot().Holdings, func(h *leasepb.Holding) bool {
		return o.stepped[h.Range] <= t
	})
}

// TwinSteps returns the steps of one of the twin's entries as this log is to keep them. saw is how far the twin had
// merged this log before that entry. This log's zone table reaches the twin no later than the entry at zonesAt does.
func (o *Ownership) TwinSteps(theirs *shardpb.Shipped, saw event.Millis) []*leasepb.Step {
	var overruled *leasepb.Zones
	if len(theirs.Steps) > 0 && saw < o.zonesAt {
		overruled = o.leases.OwnZones()
	}
	steps := make([]*leasepb.Step, len(theirs.Steps))
	for i, s := range theirs.Steps {
		steps[i] = &leasepb.Step{Range: s.Range, Term: s.Term, Seq: s.Seq, Body: s.Body, Returned: s.Returned, Summary: s.Summary,
			Region: uint32(o.Region.Twin()), CommitMs: theirs.Closed, Overruled: overruled}
	}
	return steps
}
