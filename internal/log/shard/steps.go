package shard

import (
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/ownership/lease"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// maxStepBytesPerEntry leaves further nodes' proposals for the next entry.
const maxStepBytesPerEntry = 4 << 20

// fence lets into the log only the prices of a range's present holder.
//
// Steps mostly ride in entries that were being written anyway, and no throttle holds them
// back: under overload prices matter most, and a range has only one step in flight.
type fence struct {
	*Shard
	leases  *lease.Table // as of the last entry proposed
	offers  []offer      // each node's latest, in the order of their coming
	dissent dissent
	// zonesAt is a commit time by which the zone table was as it is now. See leader.greeted.
	zonesAt event.Millis
	stepped map[uint32]event.Millis // by range: the commit time of the last step that this leader saw committed
}

type offer struct {
	from actor.Addr
	*leasepb.Proposal
}

func (l *leader) takeProposal(from actor.Addr, msg *leasepb.Proposal) {
	if !l.open() {
		return
	}
	if msg.Claimed != nil {
		l.learned = lease.MergeZones(l.learned, msg.Claimed)
	}
	l.fence.offer(from, msg)
}

func (f *fence) offer(from actor.Addr, msg *leasepb.Proposal) {
	if i := slices.IndexFunc(f.offers, func(o offer) bool { return o.from == from }); i >= 0 {
		f.offers[i].Proposal = msg
	} else {
		f.offers = append(f.offers, offer{from, msg})
	}
}

// overdue reports whether steps need an entry of their own to be in time for their date, as no sender has caused one in this beat.
func (f *fence) overdue(quiet time.Duration) bool {
	return len(f.offers) > 0 && quiet > timing.Beat*3/4
}

// acceptSteps moves the waiting steps that pass the fence into an entry. Nobody is told of one that doesn't.
// None does while the log's time is in doubt, since prices are dated by it.
func (f *fence) acceptSteps(p *proposal, paused bool) {
	trusted := f.dissent.trusts(event.Millis(p.Closed), f.group.VoterClocks(), &f.twinClock, f.env.Uptime())
	if !p.Pricing || paused || !trusted {
		f.offers = nil
	}
	for len(f.offers) > 0 && weighSteps(p.Steps) < maxStepBytesPerEntry {
		o, first := f.offers[0], len(p.Steps)
		f.offers = slices.Delete(f.offers, 0, 1)
		for _, s := range o.Steps {
			if f.leases.Accepts(s, o.ZonesSeen) && f.leases.Timely(o.Proposal, event.Millis(p.Closed)) {
				f.leases.Advance(s)
				p.Steps = append(p.Steps, &leasepb.Step{Range: s.Range, Term: s.Term, Seq: s.Seq, Body: f.dated(s.Body, event.Millis(p.Closed)), Notices: s.Notices, Summary: s.Summary,
					Region: uint32(f.ledger.region), CommitMs: p.Closed})
			}
		}
		if accepted := slices.Clip(p.Steps[first:]); len(accepted) > 0 {
			p.after = append(p.after, func() { f.confirm(o.from, accepted) })
		}
	}
}

func (f *fence) dated(body []byte, commit event.Millis) []byte {
	if f.DateAfter == nil {
		return body
	}
	return f.DateAfter(body, commit)
}

// apply moves the fence by an entry's change of ownership.
func (f *fence) apply(p *proposal, now time.Duration) {
	zones := f.leases.ZonesDigest()
	if f.leases.Apply(p.Ownership, now); f.leases.ZonesDigest() != zones {
		f.zonesAt = event.Millis(p.Closed)
	}
}

func (f *fence) confirm(to actor.Addr, steps []*leasepb.Step) {
	for _, s := range steps {
		f.stepped[s.Range] = event.Millis(s.CommitMs)
	}
	f.env.Send(to, &leasepb.Committed{Steps: steps})
}

// claimedSince reports whether the holders publish under any zone terms that were raised from that time on.
func (f *fence) claimedSince(t event.Millis) bool {
	return f.zonesAt < t || !slices.ContainsFunc(f.leases.Snapshot().Holdings, func(h *leasepb.Holding) bool {
		return f.stepped[h.Range] <= t
	})
}

// twinSteps returns a twin's entry's steps as this log is to keep them. saw is how far the twin had
// merged this log before that entry; our zone table reaches it no later than the entry at zonesAt does.
func (f *fence) twinSteps(theirs *shardpb.Shipped, saw event.Millis) []*leasepb.Step {
	var overruled *leasepb.Zones
	if len(theirs.Steps) > 0 && saw < f.zonesAt {
		overruled = f.leases.OwnZones()
	}
	steps := make([]*leasepb.Step, len(theirs.Steps))
	for i, s := range theirs.Steps {
		steps[i] = &leasepb.Step{Range: s.Range, Term: s.Term, Seq: s.Seq, Body: s.Body, Returned: s.Returned, Summary: s.Summary,
			Region: uint32(f.ledger.region.Twin()), CommitMs: theirs.Closed, Overruled: overruled}
	}
	return steps
}

// stepsToShip returns an entry's own steps as the twin needs them.
func stepsToShip(e *shardpb.Entry) []*leasepb.Step {
	steps := make([]*leasepb.Step, len(e.Steps))
	for i, s := range e.Steps {
		if steps[i] = lease.WithoutNotices(s); len(s.Summary) > 0 {
			steps[i].Summary = s.Summary
		}
	}
	return steps
}

func weighSteps(steps []*leasepb.Step) (bytes int) {
	const stepOverhead = 32
	for _, s := range steps {
		bytes += stepOverhead + len(s.Body) + len(s.Notices) + len(s.Summary) + len(s.Returned)
	}
	return bytes
}

// stepsOf returns an entry's steps in the order in which they apply.
func stepsOf(e *shardpb.Entry) (steps []*leasepb.Step) {
	for _, m := range e.Merged {
		steps = append(steps, m.Steps...)
	}
	return append(steps, e.Steps...)
}

// recentStepEntries covers a second or more, in which every stream's node reads the log at least once.
const recentStepEntries = 64

// Steps returns the holders' steps in the entries after a commit time, as many as can be read and are
// about maxBytes long, and the commit time to go on from. It may be called from any goroutine.
func (h *History) Steps(after event.Millis, maxBytes int) (steps []*leasepb.Step, through event.Millis) {
	const maxEntries = 1024
	through = after
	for entries, bytes := 0, 0; entries < maxEntries && bytes < maxBytes; entries++ {
		h.mu.Lock()
		i := h.after(through)
		if through < h.extent.Trimmed || i == len(h.lines) {
			h.mu.Unlock()
			break
		}
		line := h.lines[i]
		h.mu.Unlock()
		some := line.steps
		if line.hasSteps && some == nil {
			e, err := h.entry(line.closed)
			if err != nil {
				break
			}
			some, bytes = stepsOf(e), bytes+len(e.Accepted) // reading them took that long
		}
		steps, through, bytes = append(steps, some...), line.closed, bytes+weighSteps(some)
	}
	return slices.DeleteFunc(steps, lease.IsReturned), through
}
