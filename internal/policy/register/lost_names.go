package register

import (
	"errors"
	"slices"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/policy/formula"
	pb "github.com/twinsurge/twinsurge/internal/policy/register/registerpb"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
)

// A restore can take a signal or a product back, and disks from before the restore can then return with caps and policies that name it.

// Unconfirmed returns a tail's records, less the policies and the liftings of caps that both regions once had.
// A register that lacks those has been put back on purpose. The tail's log had crossed the link up to that commit time.
//
// Caps that are in force stay, since dropping one could raise a price. The Horizon goes, or it would drop records of another history.
func Unconfirmed(tail *pb.Records, from event.Region, crossed event.Millis) *pb.Records {
	confirmed := func(in string, at int64) bool { return in == from.Twin().String() || at <= int64(crossed) }
	return &pb.Records{
		Caps:      slices.DeleteFunc(slices.Clone(tail.GetCaps()), func(c *apiv1.Cap) bool { return c.LiftedMs != 0 && confirmed(c.LiftedIn, c.LiftedMs) }),
		Policies:  slices.DeleteFunc(slices.Clone(tail.GetPolicies()), func(p *apiv1.Policy) bool { return confirmed(p.SetIn, p.CommitMs) }),
		Agreement: tail.GetAgreement(),
	}
}

// WithoutInvalidPolicies returns a tail's records, less the policies that are new to r and that the cluster can't price by.
func (r *Register) WithoutInvalidPolicies(tail *pb.Records, cluster *rule.Cluster) *pb.Records {
	valid := slices.DeleteFunc(slices.Clone(tail.Policies), func(p *apiv1.Policy) bool {
		if r.PolicyAt(p.Version) != nil {
			return false
		}
		_, err := parseRules(p.Rules, cluster, formula.CompileStored)
		return err != nil
	})
	if len(valid) == len(tail.Policies) {
		return tail
	}
	rest := &pb.Records{Caps: tail.Caps, Policies: valid, Agreement: tail.Agreement}
	if h := tail.Horizon; h != nil { // FirstPolicy could drop the policy that stays in force
		rest.Horizon = &pb.Horizon{Before: h.Before, Kept: h.Kept}
	}
	return rest
}

// ofDeclaredProducts leaves out the rules or caps of a lost product, which has no cells until it is declared again.
func ofDeclaredProducts[T interface{ GetProduct() string }](all []T, cluster *rule.Cluster) []T {
	return slices.DeleteFunc(slices.Clone(all), func(scoped T) bool {
		_, err := cluster.Products.Find(scoped.GetProduct())
		return err != nil
	})
}

// compileOrFail makes a target that reads a lost signal fail for its own cells, so that the other rules and the caps still apply.
// It is a second defence: catalog.Salvaged keeps such a policy out of a Register.
func compileOrFail(text string, freeDrivers bool, signals ...event.SignalSpec) (*rule.Formula, error) {
	f, err := formula.CompileStored(text, freeDrivers, signals...)
	if errors.As(err, new(formula.SignalError)) {
		return &rule.Formula{Eval: func(rule.Inputs) (float64, error) { return 0, err }}, nil
	}
	return f, err
}
