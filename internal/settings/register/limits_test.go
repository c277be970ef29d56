package register

import (
	"slices"
	"strings"
	"testing"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/refusal"
	"github.com/twinsurge/twinsurge/internal/settings"
	"github.com/twinsurge/twinsurge/internal/settings/rule"
)

const nestedTarget = "[[[[[2.0]]]]][0][0][0][0][0]"

// An earlier release may have stored one.
func TestAPolicyThatCostsTooMuchIsRefusedButStillPricedBy(t *testing.T) {
	cluster := new(settings.Default())
	for _, rules := range [][]*apiv1.Rule{slices.Repeat([]*apiv1.Rule{{}}, 100_000), {{Target: new(nestedTarget)}}} {
		if err := Check(putPolicy(1, nil, rules...), cluster); refusal.ReasonOf(err) != refusal.Invalid {
			t.Errorf("a policy of %d rules: got %v, want a refusal", len(rules), err)
		}
		r, _ := (*Register)(nil).Amend(putPolicy(1, nil, rules...), Stamp{Commit: 100})
		reader := NewReader(cluster, new(rule.Source))
		if err := reader.Update(r.UpdateFor(reader.Have(), 100, 100)); err != nil {
			t.Errorf("a stored policy of %d rules: %v", len(rules), err)
		}
	}
}

func TestTheLeaderCompilesNoTarget(t *testing.T) {
	cluster, request := new(settings.Default()), putPolicy(1, nil, &apiv1.Rule{Target: new(strings.Repeat("trips_60+", 99) + "1.0")})
	if n := testing.AllocsPerRun(1, func() { Screen(request, cluster) }); n > 100 {
		t.Errorf("it took %.0f allocations", n)
	}
}

func TestACapHasNoTargetCompiledAgain(t *testing.T) {
	source := new(rule.Source)
	reader := NewReader(new(settings.Default()), source)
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

func TestPoliciesWithTooManyRulesAreForgottenByEveryCopy(t *testing.T) {
	var east, west, old *Register
	var follower Copy
	rules := slices.Repeat([]*apiv1.Rule{{}}, maxRules)
	for i := range uint64(10) {
		at := Stamp{Commit: event.Millis(1 + i)}
		if east, _ = east.Amend(putPolicy(1+i, nil, rules...), at); i == 3 {
			west = west.Merge(east.Records())
		}
		if !follower.Update(east.UpdateFor(follower.Have(), at.Commit, 0)) {
			t.Fatal("a copy can't follow")
		}
		at.Version2 = true
		old, _ = old.Amend(putPolicy(1+i, nil, rules...), at)
	}
	if n := len(east.Policies()); n != 2+maxPastRules/maxRules || len(old.Policies()) != 10 {
		t.Errorf("%d policies are kept, and %d at version 2", n, len(old.Policies()))
	}
	if east.Merge(west.Records()) != east || west.Merge(east.Records()).Digest() != east.Digest() {
		t.Error("the regions differ over the policies that are forgotten")
	}
	if through := east.past().Through(0); through != 0 {
		t.Errorf("there is said to have been no policy until %d", through)
	}
}
