package health

import (
	"strings"
	"testing"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	pb "github.com/twinsurge/twinsurge/internal/cluster/clusterpb"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
)

func TestNoDrasticStepIsAdvisedForAPassingState(t *testing.T) {
	leader := func(f *Facts) *apiv1.ShardStatus { return f.Reports["a"].Shards[0] }
	stoppedFor := func(f *Facts, ms int64) {
		for _, r := range f.Reports {
			r.Shards[0].ClosedMs = r.Node.SampledMs - ms
		}
	}
	cut := func(f *Facts) { leader(f).TwinClosedMs -= 30_000 }
	cutOffFromBoth := func(f *Facts) {
		leader(f).Unsupported, leader(f).Witness = true, apiv1.WitnessUnreachable
		cut(f)
	}
	missing := func(f *Facts) {
		delete(f.Reports, "a")
		f.Reports["c"].Shards[0].WaitingFor = []string{"a"}
		f.Reports["c"].DialFailures = []*pb.DialFailure{{Peer: "a", Error: "connection refused"}}
		stoppedFor(f, 30_000)
	}
	twinIsThere := func(f *Facts) { f.JustStarted, f.TwinAnswers = true, true }

	// Each case begins with a state that calls for the step, and then makes it a passing one.
	for name, c := range map[string]struct {
		step             string
		lasting, passing func(*Facts)
	}{
		"a leader has yet to hear the twin":    {"--witness-stopped", cutOffFromBoth, func(f *Facts) { leader(f).TwinClosedMs += 29_000 }},
		"a leader has yet to hear the witness": {"--witness-stopped", cutOffFromBoth, func(f *Facts) { leader(f).Witness = apiv1.WitnessWaiting }},
		"the twin holds an election":           {"region takeover", cut, func(f *Facts) { leader(f).TwinClosedMs += 27_000 }},
		"another log hears the twin": {"region takeover", cut, func(f *Facts) {
			f.Plan.Shards = append(f.Plan.Shards, plan.Shard{Nodes: f.Plan.Shards[0].Nodes})
			other := healthy().Reports["a"].Shards[0]
			other.Shard = 1
			f.Reports["a"].Shards = append(f.Reports["a"].Shards, other)
		}},
		"a log has just stopped":   {"region abandon", missing, func(f *Facts) { stoppedFor(f, 3000) }},
		"the region is starting":   {"region abandon", missing, func(f *Facts) { f.JustStarted = true }},
		"the missing node calls":   {"region abandon", missing, func(f *Facts) { f.Calling = map[string]bool{"a": true} }},
		"its certificate is wrong": {"region abandon", missing, func(f *Facts) { f.Reports["c"].DialFailures[0].MayBeRunning = true }},
		"checkpoints are being found": {"region abandon", func(f *Facts) { leader(f).Role, leader(f).AheadAlone = "follower", "a" },
			func(f *Facts) { f.JustStarted = true }},
		"an election": {"empty all disks", func(f *Facts) {
			for _, r := range f.Reports {
				r.Shards[0] = &apiv1.ShardStatus{Role: "joining", Pairing: "pairing"}
			}
		}, func(f *Facts) {
			*f = healthy()
			leader(f).Role = "follower"
		}},
		"a dormant log is being admitted": {"region resume", func(f *Facts) { leader(f).Dormant, leader(f).Resumable = apiv1.DormantTwin, true }, twinIsThere},
		"a muted log is about to hear":    {"region resume", func(f *Facts) { leader(f).PricingMuted = true }, twinIsThere},
		"prices are being confirmed":      {"region resume", func(f *Facts) { leader(f).Unconfirmed = true }, twinIsThere},
	} {
		f := healthy()
		c.lasting(&f)
		if said := Assess(f).String(); !strings.Contains(said, c.step) {
			t.Errorf("%s: the lasting state has no %q: %v", name, c.step, Assess(f).Problems)
		}
		c.passing(&f)
		if s := Assess(f); strings.Contains(s.String(), c.step) || s.Verdict == "healthy" {
			t.Errorf("%s: %s: %v", name, s.Verdict, s.Problems)
		}
	}
}

func TestAClientIsNotBlamedForAFault(t *testing.T) {
	f := healthy()
	f.Reports["a"].Node.RefusedClients = []*apiv1.RefusedClient{{Client: "token 1f (maps)", Resource: "CPU", LastMs: now}}
	if said := Assess(f).String(); !strings.Contains(said, "slow this one down") || strings.Contains(said, "revoke") {
		t.Error(said)
	}
	f.Reports["a"].DialFailures = []*pb.DialFailure{{Peer: "b", Error: "lookup b.test: no such host"}}
	said := Assess(f).String()
	if strings.Contains(said, "slow this one down") || !strings.Contains(said, "a can't connect to b; the last error from a to b: lookup b.test: no such host") {
		t.Error(said)
	}
}
