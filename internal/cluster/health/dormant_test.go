package health

import (
	"strings"
	"testing"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
)

// A dormant log also refuses events, is muted and lags its twin. None of that may add advice of its own.
func TestADormantLogHasOneNextStep(t *testing.T) {
	for _, c := range []struct {
		shard          *apiv1.ShardStatus
		says, keepsOff string
	}{
		{&apiv1.ShardStatus{Dormant: apiv1.DormantSettling, DormantLeftMs: 12_400}, "wait 13s", "resume"},
		{&apiv1.ShardStatus{Dormant: apiv1.DormantVoters}, "start another node", "resume"},
		{&apiv1.ShardStatus{Dormant: apiv1.DormantTwin, Resumable: true}, "region resume east", "rebuild"},
		{&apiv1.ShardStatus{Dormant: apiv1.DormantTwin}, "restore the link", "resume"},
		{&apiv1.ShardStatus{Dormant: apiv1.DormantTwin, ResumeAwaits: []string{"c"}}, "start or replace c", "twinsurge region"},
		{&apiv1.ShardStatus{Dormant: apiv1.DormantTwinRefused}, "region rebuild west", "rebuild east"},
		{&apiv1.ShardStatus{Dormant: apiv1.DormantAdmission}, "wait", "resume"},
		{&apiv1.ShardStatus{Dormant: apiv1.DormantClock}, "clocks", "resume"},
		{&apiv1.ShardStatus{Dormant: apiv1.DormantRefused}, "region rebuild east", "latest disks"},
		{&apiv1.ShardStatus{Dormant: apiv1.DormantRefused, WentBack: true}, "latest disks", "resume"},
	} {
		f := healthy()
		leader := f.Reports["a"].Shards[0]
		leader.Dormant = c.shard.Dormant
		leader.DormantLeftMs = c.shard.DormantLeftMs
		leader.Resumable = c.shard.Resumable
		leader.ResumeAwaits = c.shard.ResumeAwaits
		leader.WentBack = c.shard.WentBack
		leader.Refusing = "it is dormant"
		leader.PricingMuted = true
		leader.Unconfirmed = true
		leader.TwinClosedMs -= 30_000
		s := Assess(f)
		if s.Verdict != "unavailable" || !s.Dormant || s.NeedsRebuild != refused(leader) || len(s.Problems) != 1 ||
			!strings.Contains(s.Problems[0].NextStep, c.says) || strings.Contains(s.Problems[0].NextStep, c.keepsOff) {
			t.Errorf("{%v}: %s, needs_rebuild=%t, %v", c.shard, s.Verdict, s.NeedsRebuild, s.Problems)
		}
	}
}

func TestARestoredLogIsOfferedARebuildOnlyOnceEveryRangeIsServed(t *testing.T) {
	for _, state := range []string{"fetching", "loading", "catching_up", "serving"} {
		f := healthy()
		f.Reports["a"].Shards[0].Dormant = apiv1.DormantTwin
		f.Reports["a"].Shards[0].Pairing = "twin_lost"
		f.Reports["a"].Ranges[0].State = state
		f.Reports["b"].Ranges[0].State = "fetching"
		if advice := Assess(f).Problems[0].NextStep; strings.Contains(advice, "region rebuild west") != (state == "serving") {
			t.Errorf("with a replica that is %s, status advises: %s", state, advice)
		}
	}
}

func TestOfTwoRefusedRegionsTheOneThatLostEventsIsRebuilt(t *testing.T) {
	f := healthy()
	leader := f.Reports["a"].Shards[0]
	leader.Dormant = apiv1.DormantRefused
	leader.TwinRefused = true
	leader.LackingPrices = []string{"east"}
	leader.Forgetful = []string{"west"}
	s := Assess(f)
	for _, p := range s.Problems {
		if s.NeedsRebuild || !strings.Contains(p.NextStep, "region rebuild west") {
			t.Errorf("needs_rebuild=%t, %v", s.NeedsRebuild, p)
		}
	}
}
