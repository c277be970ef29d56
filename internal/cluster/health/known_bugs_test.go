package health

import (
	"testing"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/harness/known"
)

// The leader goes on listing a replica's earlier life as a voter, so only the node's own report shows that it is gone.
func TestALogReplicaThatDoesNotVoteIsNotHealthy(t *testing.T) {
	bug := known.Bug(t, "STATE-4")
	for name, replica := range map[string]*apiv1.ShardStatus{
		"stopped by its disk": {Role: "joining", Refusing: "sync log/0: input/output error"},
		"still catching up":   {Role: "joining", Leader: "a", Voters: []string{"a", "b", "c"}, Learners: []string{"c"}, Pairing: "paired"},
	} {
		f := healthy()
		f.Reports["c"].Shards[0] = replica
		if s := Assess(f); s.Verdict == "healthy" {
			bug.Errorf("c's log replica is %s, and the region is called healthy", name)
		}
	}
}

func TestARangeOnFewerThanThreeDisksIsNotHealthy(t *testing.T) {
	bug := known.Bug(t, "STATE-4")
	for name, lose := range map[string]func(*Facts){
		"a serving replica has no checkpoint": func(f *Facts) { f.Reports["b"].Ranges[0].CheckpointMs = 0 },
		"the keeper has none":                 func(f *Facts) { f.Reports["c"].Ranges[0] = &apiv1.RangeCopy{State: "fetching"} },
		"the keeper's store doesn't open":     func(f *Facts) { f.Reports["c"].Ranges = nil },
	} {
		f := healthy()
		lose(&f)
		if s := Assess(f); s.Verdict == "healthy" {
			bug.Errorf("%s, and the region is called healthy", name)
		}
	}
}
