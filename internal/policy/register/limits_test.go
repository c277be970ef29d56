package register

import (
	"slices"
	"strings"
	"testing"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/settings"
)

const nestedTarget = "[[[[[2.0]]]]][0][0][0][0][0]"

// An earlier release may have stored one.
func TestAPolicyThatCostsTooMuchIsRefusedButStillPricedBy(t *testing.T) {
	cluster := new(settings.Default()).ForPolicy()
	for _, rules := range [][]*apiv1.Rule{slices.Repeat([]*apiv1.Rule{{}}, 100_000), {{Target: new(nestedTarget)}}} {
		if err := Check(putPolicy(1, nil, rules...), cluster); refusal.ReasonOf(err) != refusal.Invalid {
			t.Errorf("a policy of %d rules: got %v, want a refusal", len(rules), err)
		}
		r, _ := (*Register)(nil).Amend(putPolicy(1, nil, rules...), Stamp{Commit: 100})
		reader := NewReader(defaultCluster, new(rule.Source))
		if err := reader.Update(r.UpdateFor(reader.Have(), 100, 100)); err != nil {
			t.Errorf("a stored policy of %d rules: %v", len(rules), err)
		}
	}
}

func TestTheLeaderCompilesNoTarget(t *testing.T) {
	cluster, request := new(settings.Default()).ForPolicy(), putPolicy(1, nil, &apiv1.Rule{Target: new(strings.Repeat("trips_60+", 99) + "1.0")})
	if n := testing.AllocsPerRun(1, func() { Screen(request, cluster) }); n > 100 {
		t.Errorf("it took %.0f allocations", n)
	}
}

func TestACapHasNoTargetCompiledAgain(t *testing.T) {
	source := new(rule.Source)
	reader := NewReader(defaultCluster, source)
	formulaOf := func(r *Register, closed event.Millis) *rule.Formula {
		reader.Update(r.UpdateFor(reader.Have(), closed, closed))
		book, _ := source.Current()
		return book.For(0x892a100d2c3ffff).Formula
	}
	r, _ := (*Register)(nil).Amend(putPolicy(1, nil, &apiv1.Rule{Target: new("2.0")}), Stamp{Commit: 100})
	before := formulaOf(r, 100)
	r, _ = r.Amend(setCap(&apiv1.SetCapRequest{Id: CapID(1), Max: 1}), Stamp{Commit: 200})
	if before == nil || formulaOf(r, 200) != before {
		t.Error("the target was compiled again")
	}
}

func TestStepsKeepFewLargePoliciesAlive(t *testing.T) {
	var r *Register
	for i := range uint64(20) {
		r, _ = r.Amend(putPolicy(1+i, nil, &apiv1.Rule{Areas: []string{strings.Repeat("x", 1_000_000)}}), Stamp{Commit: event.Millis(1 + i)})
	}
	if len(r.steps) > 3 {
		t.Errorf("%d policies of 1 MB are kept", len(r.steps))
	}
}
