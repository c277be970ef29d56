package health

import (
	"strings"
	"testing"

	pb "github.com/twinsurge/twinsurge/internal/cluster/clusterpb"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
)

func wantOnly(t *testing.T, f Facts, verdict, what string) {
	t.Helper()
	s := Assess(f)
	var problems []string
	for _, p := range s.Problems {
		problems = append(problems, p.What)
	}
	if got := strings.Join(problems, " | "); s.Verdict != verdict || got != what {
		t.Errorf("%s: %q, not %s: %q", s.Verdict, got, verdict, what)
	}
}

func TestASlowNodeIsNamed(t *testing.T) {
	for why, what := range map[plan.Slowness]string{plan.Stalls: "it is kept from running", plan.SlowDisk: "its disk is slow to sync", plan.Lags: "its replicas don't keep up"} {
		f := healthy()
		f.Plan.Members[2].Slow = why
		wantOnly(t, f, "degraded", "slow: c ("+what+")")
	}
	f := healthy()
	f.Plan.Members[2].Slow = plan.Probation
	wantOnly(t, f, "healthy", "on probation, for having been slow: c")
	f = healthy()
	f.Reports["b"].Node.SlowSyncMs = 1040
	wantOnly(t, f, "degraded", "slow: b (each sync of its disk takes 1s or more)")
}

// The log is on a, b and c, and the range is served by a and b. Any fourth node, d, holds nothing.
func TestARegionIsNotHealthyWhileADomainHoldsWhatCouldBeSpread(t *testing.T) {
	const log, served = "shard 0: the loss of one failure domain (x) would stop the log", "range 0: served from one failure domain alone (x)"
	for _, c := range []struct{ domains, verdict, what string }{
		{"x,y,z,x", "healthy", ""},
		{"x,y,x,z", "degraded", log},
		{"x,y,x,", "degraded", log},
		{"x,x,y,z", "degraded", log + " | " + served},
		{"x,y,x,y", "healthy", ""},
		{"x,x,y", "degraded", served},
		{"x,x,x", "healthy", ""},
	} {
		f := healthy()
		for i, domain := range strings.Split(c.domains, ",") {
			if i == len(f.Plan.Members) {
				f.Plan.Members = append(f.Plan.Members, plan.Member{Name: "d"})
				f.Reports["d"] = &pb.Report{}
			}
			f.Plan.Members[i].Domain = domain
		}
		wantOnly(t, f, c.verdict, c.what)
	}
}
