//go:build !race

package register

import (
	"runtime"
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
