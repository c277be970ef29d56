package catalog

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/policy/register"
	pb "github.com/twinsurge/twinsurge/internal/policy/register/registerpb"
	"github.com/twinsurge/twinsurge/internal/settings"
)

// This file decides what a register takes from a log that is about to be replaced. See log/recovery/tail.go.

// Superseded returns the records of a log that a rebuild has replaced, less what a restore has taken back.
// crossed is as in register.Unconfirmed. Settings and moves have always crossed, since both regions agree on them.
func Superseded(r *register.Register, tail *pb.Records, from event.Region, crossed event.Millis) *pb.Records {
	rest := register.Unconfirmed(tail, from, crossed)
	latest := cmp.Or(r.Proposal(), r.Catalog()) // the twin may have agreed to a proposal, so that is made too
	switch theirs, ours := rest.Agreement.GetAgreed(), r.Catalog(); {
	case extends(theirs, latest) && !extends(latest, theirs): // ours may be the later one, by moves and settings
		next := withNamesOf(theirs, latest)
		next.Version = max(next.Version, latest.GetVersion()+1)
		next.CommitMs = max(next.CommitMs, latest.GetCommitMs()+1)
		rest.Agreement = &pb.Agreement{Agreed: next, Settled: tail.Agreement.Settled}
	case theirs.GetCommitMs() > ours.GetCommitMs() && theirs.CommitMs != r.Proposal().GetCommitMs():
		rest.Agreement = &pb.Agreement{Agreed: withNamesOf(theirs, ours), Settled: tail.Agreement.Settled}
	}
	return rest
}

// Outdate dates a register's Catalog after a tail's, since nodes and lease tables follow the latest that they have heard of.
// A proposal moves with it, as the twin may have agreed to that.
func Outdate(r *register.Register, tail *pb.Records) *register.Register {
	at := tail.GetAgreement().GetAgreed().GetCommitMs()
	if at <= r.Catalog().GetCommitMs() {
		return r
	}
	a := &pb.Agreement{Agreed: new(pb.Catalog)}
	proto.Merge(a, r.Records().GetAgreement())
	a.Agreed.LastChange = LastChange(r.Catalog())
	a.Agreed.CommitMs = at + 1
	if a.Proposed != nil {
		a.Proposed.CommitMs = max(a.Proposed.CommitMs, at+2)
	}
	return r.Apply(&pb.Records{Agreement: a})
}

// Salvaged returns what a register may take of a returning tail's records. A Catalog that lacks any of the register's
// declarations is left out, however late its time: it is from before a restore, and its clocks were ahead.
// So is one that a change under way could replace. So is a policy that names a declaration which stays lost, and the policy in force then goes on pricing.
func Salvaged(r *register.Register, tail *pb.Records, founding *settings.Cluster) *pb.Records {
	theirs := tail.GetAgreement().GetAgreed()
	taken := register.Salvaged(tail)
	if theirs == nil {
		return taken
	} else if !extends(theirs, r.Catalog()) || mayBeReplaced(theirs, r) {
		taken = &pb.Records{Caps: tail.Caps, Policies: tail.Policies, Horizon: tail.Horizon}
	}
	if merged := r.Apply(&pb.Records{Agreement: taken.Agreement}); !extends(merged.Catalog(), theirs) {
		return r.WithoutInvalidPolicies(taken, Settings(merged, founding).ForPolicy())
	}
	return taken
}

// withNamesOf returns the successor of a tail's Catalog. It has the tail's signals and products, which the tail's events need.
// Settings and moves stay as they are in ours, which may be nil: a restore has taken the tail's back.
func withNamesOf(theirs, ours *pb.Catalog) *pb.Catalog {
	next := new(pb.Catalog)
	proto.Merge(next, ours)
	next.Version, next.SetBy, next.SetIn, next.LastChange = theirs.Version, theirs.SetBy, theirs.SetIn, LastChange(theirs)
	next.LastChange.Version = max(next.LastChange.Version, LastChange(ours).Version)
	next.CommitMs = theirs.CommitMs + 1 // so that the nodes which have heard theirs follow it
	next.Signals, next.Products = theirs.Signals, theirs.Products
	return next
}

// mayBeReplaced reports whether a tail's Catalog could lose to a proposal: one that the twin may have agreed to, or one on its way here.
func mayBeReplaced(theirs *pb.Catalog, r *register.Register) bool {
	if proposal := r.Proposal(); proposal != nil && (theirs.CommitMs < proposal.CommitMs || !extends(theirs, proposal)) {
		return true
	}
	return theirs.Version <= r.Catalog().GetVersion() && theirs.CommitMs != r.Catalog().GetCommitMs()
}

// extends reports whether a Catalog has all the signals and products of another. Either may be nil.
func extends(c, other *pb.Catalog) bool {
	return hasPrefix(c.GetSignals(), other.GetSignals()) && hasPrefix(c.GetProducts(), other.GetProducts())
}

// declared is a signal or a product. One that was lost and declared again has only its name and its time.
type declared interface {
	GetName() string
	GetCommitMs() int64
}

func hasPrefix[D declared](list, prefix []D) bool {
	same := func(a, b D) bool { return a.GetName() == b.GetName() && a.GetCommitMs() == b.GetCommitMs() }
	return len(list) >= len(prefix) && slices.EqualFunc(list[:len(prefix)], prefix, same)
}
