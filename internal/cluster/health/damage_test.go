package health

import "testing"

func TestAFollowersDamageOrMissingDigestsAreNotHealthy(t *testing.T) {
	damaged, lacking := healthy(), healthy()
	damaged.Reports["b"].Shards[0].DamagedOn = []string{"b"}
	lacking.Reports["b"].Shards[0].LackingDigestBytes = 1
	for _, f := range []Facts{damaged, lacking} {
		if s := Assess(f); s.Verdict != "degraded" {
			t.Error(s)
		}
	}
}
