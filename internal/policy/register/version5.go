package register

import (
	"fmt"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	pb "github.com/twinsurge/twinsurge/internal/policy/register/registerpb"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
)

// BeyondVersion5 names the first field of a checked request that a region of version 5 could not follow, or returns "".
func BeyondVersion5(request *pb.Request) string {
	if !inTenths(request.GetSetCap().GetMax()) {
		return "max"
	}
	for i, r := range request.GetPutPolicy().GetRules() {
		if field := newField(r); field != "" {
			return fmt.Sprintf("rules[%d].%s", i, field)
		}
	}
	return ""
}

func newField(r *apiv1.Rule) string {
	switch {
	case !inTenths(r.GetMax()):
		return "max"
	case !inTenths(r.GetStep()):
		return "step"
	case !inTenths(r.GetDeadband()):
		return "deadband"
	case r.Tick != nil:
		return "tick"
	case r.Min != nil:
		return "min"
	case r.FromMs != nil:
		return "from_ms"
	case r.UntilMs != nil:
		return "until_ms"
	case r.Label != nil:
		return "label"
	case r.Switchback != nil:
		return "switchback"
	}
	return ""
}

func inTenths(multiplier float64) bool {
	h, _ := rule.HundredthsOf(multiplier)
	return h.InTenths()
}
