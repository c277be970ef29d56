package register

import (
	"cmp"
	"slices"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	pb "github.com/twinsurge/twinsurge/internal/policy/register/registerpb"
)

// Append adds later records of the same log to some that the caller owns, and returns those. Either may be nil.
func Append(records, later *pb.Records) *pb.Records {
	if later == nil {
		return records
	}
	records = cmp.Or(records, new(pb.Records))
	records.Caps = append(records.Caps, later.Caps...)
	records.Policies = append(records.Policies, later.Policies...)
	records.Horizon = joinHorizons(records.Horizon, later.Horizon)
	records.Agreement = joinAgreements(records.Agreement, later.Agreement)
	return records
}

// Distinct removes the repeats from records that the caller owns, and returns them.
func Distinct(records *pb.Records) *pb.Records {
	type capState struct {
		id, setIn, liftedIn string
		set, lifted         int64
	}
	if records != nil {
		records.Caps = distinctBy(records.Caps, func(c *apiv1.Cap) capState { return capState{c.Id, c.SetIn, c.LiftedIn, c.CommitMs, c.LiftedMs} })
		records.Policies = distinctBy(records.Policies, func(p *apiv1.Policy) [2]uint64 { return [2]uint64{p.Version, p.RequestId} })
	}
	return records
}

func distinctBy[T any, K comparable](list []T, key func(T) K) []T {
	seen := map[K]bool{}
	return slices.DeleteFunc(list, func(item T) bool {
		repeated := seen[key(item)]
		seen[key(item)] = true
		return repeated
	})
}

// ForTwinOf returns a region's changes without the policies that came from its twin, or nil if that leaves nothing.
// The twin's caps stay, since a merge may have given them aliases.
func ForTwinOf(region event.Region, changes *pb.Records) *pb.Records {
	own := slices.DeleteFunc(slices.Clone(changes.GetPolicies()), func(p *apiv1.Policy) bool { return p.SetIn == region.Twin().String() })
	if len(own)+len(changes.GetCaps()) == 0 && changes.GetHorizon() == nil && changes.GetAgreement() == nil {
		return nil
	}
	return &pb.Records{Caps: changes.Caps, Policies: own, Horizon: changes.Horizon, Agreement: changes.Agreement}
}
