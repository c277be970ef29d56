//go:build !race

package register

import (
	"runtime"
	"slices"
	"testing"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
)

func liveBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// An empty rule has two bytes, encoded, and a hundred times that once parsed.
func TestPoliciesOfEmptyRulesTakeLittleMemory(t *testing.T) {
	before := liveBytes()
	var r *Register
	for i := range uint64(maxSteps) {
		rules := make([]*apiv1.Rule, maxRules)
		for j := range rules {
			rules[j] = new(apiv1.Rule)
		}
		r, _ = r.Amend(putPolicy(1+i, nil, rules...), Stamp{Commit: event.Millis(1 + i)})
	}
	if held, limits := liveBytes()-before, maxPastPolicyBytes+maxStepBytes; held > 8*limits {
		t.Errorf("a register whose limits add up to %d MiB holds %d MiB", limits>>20, held>>20)
	}
	runtime.KeepAlive(r)
}

func TestPoliciesWithTooManyRulesAreForgottenByEveryCopy(t *testing.T) {
	var east, west *Register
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
	}
	if n := len(east.Policies()); n != 2+maxPastRules/maxRules {
		t.Errorf("%d policies are kept", n)
	}
	if east.Merge(west.Records()) != east || west.Merge(east.Records()).Digest() != east.Digest() {
		t.Error("the regions differ over the policies that are forgotten")
	}
	if through := east.past().Through(0); through != 0 {
		t.Errorf("there is said to have been no policy until %d", through)
	}
}
