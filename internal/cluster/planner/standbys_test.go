package planner

import (
	"testing"

	"github.com/twinsurge/twinsurge/internal/cluster/plan"
)

func TestBothSurvivorsOfThreeShareATakeover(t *testing.T) {
	pl := New(Config{Shards: 4, Ranges: 128}, 0)
	for _, name := range []string{"a", "b", "c"} {
		pl.Observe(Report{Member: plan.Member{Name: name}, Cores: 2}, 0)
	}
	first, _ := pl.Next(nil, 0)
	taken := map[[replicas]string]int{}
	for _, g := range first.Ranges {
		taken[[replicas]string(g.Replicas)]++
	}
	for pair, ranges := range taken {
		if ranges > 128/5 {
			t.Errorf("if %s died, %s would take %d ranges over", pair[0], pair[1], ranges)
		}
	}
}
