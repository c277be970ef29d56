package register

import (
	"cmp"

	"github.com/twinsurge/twinsurge/internal/event"
	pb "github.com/twinsurge/twinsurge/internal/policy/register/registerpb"
)

// Stored events name a signal or a product by its number, so the regions can't number those on their own and merge
// later, as they do with caps. They agree on each version of the Catalog before either uses it:
//
//  1. A region proposes the next version. Of two proposals for one version the earlier wins, in both regions.
//  2. A region that finds the winning proposal to be its twin's agrees to it. Only an agreed Catalog is ever used.
//  3. The proposer, on seeing that, marks the version as settled: both logs have it. Only then is the caller answered.
//
// Two catalogs of one version could be agreed only if each region preferred the other's, and both go by the same order.
// No step waits for the caller. A log that has lost its agreement can propose only at a later time than the
// proposal that it had agreed to, which therefore wins again. journal/declaring.md has the other cases.

// joinAgreements returns a itself if b adds nothing.
func joinAgreements(a, b *pb.Agreement) *pb.Agreement {
	if a == nil || b == nil {
		return cmp.Or(a, b)
	}
	// Times rise with the versions. If a restore has taken an agreed Catalog back, its successor is the later, whatever their versions.
	later := a
	if cmp.Or(cmp.Compare(b.Agreed.GetCommitMs(), a.Agreed.GetCommitMs()), cmp.Compare(b.Settled, a.Settled)) > 0 {
		later = b
	}
	joined := &pb.Agreement{Agreed: later.Agreed, Settled: later.Settled}
	for _, proposal := range []*pb.Catalog{a.Proposed, b.Proposed} {
		if proposal.GetVersion() > joined.Agreed.GetVersion() && proposal.CommitMs > joined.Agreed.GetCommitMs() {
			joined.Proposed = preferred(joined.Proposed, proposal)
		}
	}
	if joined.Agreed == a.Agreed && joined.Proposed == a.Proposed && joined.Settled == a.Settled {
		return a
	}
	return joined
}

// preferred returns the Catalog with the higher version, or else the one that was proposed first. Either may be nil.
func preferred(a, b *pb.Catalog) *pb.Catalog {
	if cmp.Or(cmp.Compare(b.GetVersion(), a.GetVersion()), cmp.Compare(a.GetCommitMs(), b.GetCommitMs()), cmp.Compare(a.GetSetIn(), b.GetSetIn())) > 0 {
		return b
	}
	return a
}

// MayPropose reports whether no change is under way.
func (r *Register) MayPropose() bool {
	return r.orEmpty().agreement.GetProposed() == nil && r.Settled()
}

// Propose puts the next version of the Catalog to the twin.
func (r *Register) Propose(next *pb.Catalog) *Register {
	if !r.MayPropose() || next.Version != r.Catalog().GetVersion()+1 {
		panic("register: a proposal is out of turn")
	}
	return r.Apply(&pb.Records{Agreement: &pb.Agreement{Proposed: next}})
}

// Agree takes the step that is a region's to take, if any.
func (r *Register) Agree(here event.Region) *Register {
	switch a := r.orEmpty().agreement; {
	case a.GetProposed().GetSetIn() == here.Twin().String():
		if a.Proposed.Version != a.Agreed.GetVersion()+1 {
			panic("register: a proposal doesn't follow the agreed catalog")
		}
		return r.Apply(&pb.Records{Agreement: &pb.Agreement{Agreed: a.Proposed}})
	case a.GetAgreed().GetSetIn() == here.String() && !r.Settled():
		return r.Apply(&pb.Records{Agreement: &pb.Agreement{Agreed: a.Agreed, Settled: a.Agreed.Version}})
	}
	return r
}

// Catalog returns the agreed one, which is nil until there has been a change.
func (r *Register) Catalog() *pb.Catalog { return r.orEmpty().agreement.GetAgreed() }

// Proposal returns the Catalog that has yet to be agreed, or nil.
func (r *Register) Proposal() *pb.Catalog { return r.orEmpty().agreement.GetProposed() }

// Settled reports whether both regions' logs are known to have that Catalog.
func (r *Register) Settled() bool {
	return r.orEmpty().agreement.GetSettled() >= r.Catalog().GetVersion()
}

// Salvaged returns the records of a life that is being replaced, without its proposal: its successor may agree to another.
func Salvaged(records *pb.Records) *pb.Records {
	a := records.GetAgreement()
	if a.GetProposed() == nil {
		return records
	}
	return &pb.Records{Caps: records.Caps, Policies: records.Policies, Horizon: records.Horizon, Agreement: &pb.Agreement{Agreed: a.Agreed, Settled: a.Settled}}
}
