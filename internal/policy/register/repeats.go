package register

import (
	"slices"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	pb "github.com/twinsurge/twinsurge/internal/policy/register/registerpb"
)

// kept returns what is archived, or is about to be.
func (a *Archivist) kept() []*pb.Archived {
	return slices.Concat(a.archive.records, a.change.GetAdded())
}

// Repeat returns the reply to a request whose cap or policy has left the Register for the Archive, or nil for any other.
func (a *Archivist) Repeat(r *Register, request *pb.Request) *pb.Reply {
	put, id := request.GetPutPolicy(), request.GetSetCap().GetId()+request.GetLiftCap().GetId()
	same := func(p *apiv1.Policy) bool { return p != nil && put != nil && p.RequestId == put.RequestId }
	if put == nil && id == "" || r.capByID(id) != nil || slices.ContainsFunc(r.Policies(), same) {
		return nil
	}
	earlier := new(pb.Records)
	for _, record := range a.kept() {
		if p := record.GetPolicy(); same(p) {
			p, _, _ = unpack(p, record) // without its body it is taken for other rules, and refused
			earlier.Policies = append(earlier.Policies, p)
		} else if c := record.GetCap(); id != "" && (c.GetId() == id || c.GetFirstId() == id) {
			c, _, _ = unpack(c, record)
			if c.LiftedMs == 0 && request.GetLiftCap() != nil {
				c.LiftedMs = c.UntilMs // it has ended by itself
			}
			earlier.Caps = append(earlier.Caps, c)
		}
	}
	if earlier.Policies == nil && !slices.ContainsFunc(earlier.Caps, func(c *apiv1.Cap) bool { return c.Id == id }) {
		return nil
	}
	_, reply := Of(earlier).Amend(request, Stamp{})
	return reply
}

// AfterMerge settles what takes the Archive to tell, once a Register has merged the twin's policies.
//
// It notes a policy that was overruled and crowded out at once. And it takes out of force a policy that is the second copy of a request, if the first has been replaced.
// Each region gives its copy a version of its own, so the second would otherwise undo the replacement.
func (a *Archivist) AfterMerge(r *Register, theirs []*apiv1.Policy) *Register {
	known := slices.Clone(r.Policies())
	for _, record := range a.kept() {
		if p := record.GetPolicy(); p != nil {
			known = append(known, p)
		}
	}
	for len(r.Policies()) > 1 && isLateCopy(r.Policy(), known) {
		// A follower, which never sees the copy, must not keep an old policy that it has crowded out here.
		oldest := r.policies[len(r.policies)-1].Version
		r = r.Apply(&pb.Records{Horizon: &pb.Horizon{LateCopies: []uint64{r.Policy().Version}, FirstPolicy: oldest}})
	}
	for _, p := range theirs {
		// In a backlog, its successor may be yet to come. A later policy of its own region shows that there is one.
		settles := func(other *apiv1.Policy) bool {
			return slices.Contains(other.Replaces, p.Version) || other.RequestId == p.RequestId && other.Version != p.Version ||
				other.SetIn == p.SetIn && other.Version > p.Version
		}
		if r.PolicyAt(p.Version) == nil && a.archive.byName[name{number: p.Version}] == nil && !slices.ContainsFunc(known, settles) {
			lost := &apiv1.Policy{Version: p.Version, SetBy: p.SetBy, SetIn: p.SetIn, RequestId: p.RequestId}
			r = r.Apply(&pb.Records{Horizon: &pb.Horizon{Overruled: lost, OverruledBy: r.Policy().Version}})
		}
	}
	return r
}

func isLateCopy(p *apiv1.Policy, known []*apiv1.Policy) bool {
	return slices.ContainsFunc(known, func(first *apiv1.Policy) bool {
		return first.RequestId == p.RequestId && first.Version < p.Version && first.SetIn != p.SetIn &&
			(first.Rules == nil || sameRules(first.Rules, p.Rules)) && // an archived one has none at hand
			slices.ContainsFunc(known, func(next *apiv1.Policy) bool { return slices.Contains(next.Replaces, first.Version) })
	})
}
