package health

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	pb "github.com/twinsurge/twinsurge/internal/cluster/clusterpb"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
)

const now = 1_800_000_000_000

// healthy has one shard and one range. Its reports are three seconds old.
func healthy() Facts {
	const sampled = now - 3000
	names := []string{"a", "b", "c"}
	f := Facts{Now: time.UnixMilli(now), Planner: "a", SettledAt: 5, Reports: map[string]*pb.Report{},
		Plan: &plan.Plan{Version: 5, Shards: []plan.Shard{{Nodes: names}}, Ranges: []plan.Range{{Replicas: names[:2], Keepers: names[2:]}}}}
	for i, name := range names {
		f.Plan.Members = append(f.Plan.Members, plan.Member{Name: name})
		f.Reports[name] = &pb.Report{
			Node: &apiv1.NodeStatus{SampledMs: sampled, DiskUsedBytes: 1 << 30, DiskFreeBytes: 1 << 40},
			Shards: []*apiv1.ShardStatus{{Role: []string{"leader", "follower", "follower"}[i], Voters: names,
				Pairing: "paired", ClosedMs: sampled - 50, TwinClosedMs: sampled - 150}},
			Ranges: []*apiv1.RangeCopy{{State: []string{"serving", "serving", "keeping"}[i], CheckpointMs: sampled - 9000,
				Watermarks: &apiv1.Watermarks{East: sampled - 100, West: sampled - 200 - int64(i)}}},
		}
	}
	return f
}

func TestHealthy(t *testing.T) {
	s := Assess(healthy())
	if s.Verdict != "healthy" || len(s.Problems) > 0 || !s.Settled || s.Partial || s.LagMs != 200 || s.Shards[0].Node != "a" ||
		!slices.Equal(s.Nodes[0].Roles, []string{"log", "state", "planner"}) {
		t.Fatal(s)
	}
}

func TestAnOldReportOrACopyThatLagsIsNoWrongClock(t *testing.T) {
	for _, sampledEarlier := range []int64{0, 8000} {
		f := healthy()
		b := f.Reports["b"]
		b.Node.SampledMs -= sampledEarlier
		b.Ranges[0].Watermarks.East -= 8000
		if s := Assess(f); s.Verdict != "healthy" {
			t.Error(s.Problems)
		}
	}
}

func TestALogWithoutALeaderDoesNotBlameTheLink(t *testing.T) {
	f := healthy()
	delete(f.Reports, "a")
	for _, r := range f.Reports {
		r.Shards[0].WaitingFor, r.Shards[0].PricingMuted = []string{"a"}, true
	}
	for _, p := range Assess(f).Problems {
		if strings.Contains(p.What+p.NextStep, "link") {
			t.Error(p)
		}
	}
}

func TestProblems(t *testing.T) {
	leader := func(f *Facts) *apiv1.ShardStatus { return f.Reports["a"].Shards[0] }
	lag := func(f *Facts) {
		for _, r := range f.Reports {
			r.Ranges[0].Watermarks.West -= 30_000
		}
	}
	for _, c := range []struct {
		verdict, what, nextStep string
		fault                   func(*Facts)
	}{
		{"degraded", "down: c", "start again", func(f *Facts) { delete(f.Reports, "c") }},
		{"unavailable", "waiting for a", "twinsurge region abandon a", func(f *Facts) {
			delete(f.Reports, "a")
			f.Reports["c"].Shards[0].WaitingFor = []string{"a"}
			f.Reports["b"].Shards[0].ClosedMs -= 30_000
			f.Reports["c"].Shards[0].ClosedMs -= 30_000
		}},
		{"unavailable", "are up (a)", "election is under way", func(f *Facts) {
			leader(f).Role = "follower"
			for _, r := range f.Reports {
				r.Shards[0].WaitingFor = []string{"a"}
			}
		}},
		{"degraded", "one on c, and one that was restored, founded or overridden later on a, b", "its own, latest disk", func(f *Facts) {
			f.Reports["c"].Shards[0].EarlierHistoryOn, f.Reports["c"].Shards[0].LaterHistoryOn = []string{"c"}, []string{"a", "b"}
		}},
		{"unavailable", "two histories", "its own, latest disk", func(f *Facts) {
			leader(f).Role = "follower"
			s := f.Reports["c"].Shards[0]
			s.WaitingFor, s.EarlierHistoryOn, s.LaterHistoryOn = []string{"a"}, []string{"c"}, []string{"a"}
		}},
		{"unavailable", "later on a, b, with none of its entries on a", "to go on without one side", func(f *Facts) {
			f.Reports["a"].Shards[0] = &apiv1.ShardStatus{Role: "joining", Pairing: "pairing"}
			s := f.Reports["c"].Shards[0]
			s.WaitingFor, s.EarlierHistoryOn, s.LaterHistoryOn = []string{"a", "b"}, []string{"c"}, []string{"a", "b"}
		}},
		{"unavailable", "no replica holds", "abandon --lost-entries", func(f *Facts) {
			leader(f).Role, f.Reports["c"].Shards[0].LostEntries = "follower", true
		}},
		{"unavailable", "the disk of c is ahead", "keep that disk", func(f *Facts) {
			leader(f).Role, f.Reports["c"].Shards[0].AheadAlone = "follower", "c"
		}},
		{"unavailable", "the disk of c is ahead", "give c its backup", func(f *Facts) {
			leader(f).Role, f.Reports["c"].Shards[0].AheadAlone = "follower", "c"
		}},
		{"unavailable", "shard 0: no leader", "election", func(f *Facts) { leader(f).Role = "follower" }},
		{"unavailable", "west remembers", "twinsurge region rebuild", func(f *Facts) { leader(f).Pairing = "refused" }},
		{"unavailable", "neither region has its data", "its own disks back", func(f *Facts) { leader(f).Pairing = "both_empty" }},
		{"degraded", "no multipliers", "twinsurge region resume", func(f *Facts) { leader(f).PricingMuted = true }},
		{"degraded", "30s behind, so reads are partial: the link is cut or still draining; 3.0 MiB", "twinsurge region takeover", func(f *Facts) {
			leader(f).TwinClosedMs -= 30_000
			leader(f).BacklogBytes = 3 << 20
			lag(f)
		}},
		{"degraded", "the backlog is draining, with about 12s to go", "wait", func(f *Facts) {
			leader(f).TwinClosedMs -= 30_000
			leader(f).DrainLeftMs = 12_000
			lag(f)
		}},
		{"degraded", "range 0 on a is 30s behind", "add nodes", lag},
		{"degraded", "commits have stalled", "clock of a", func(f *Facts) { leader(f).ClosedMs -= 5000 }},
		{"degraded", "the clock of b is behind the logs", "Wrong clocks", func(f *Facts) { f.Reports["b"].Node.SampledMs -= 8000 }},
		{"degraded", "waiting for the clocks to catch up", "wait", func(f *Facts) {
			for _, r := range f.Reports {
				r.Shards[0].ClosedMs += 2500
				r.Ranges[0].Watermarks.East += 2500
			}
		}},
		{"degraded", "the clock of b is ahead of the logs", "Wrong clocks", func(f *Facts) { f.Reports["b"].Node.SampledMs += 8000 }},
		{"degraded", "range 0: no node holds the lease", "wait", func(f *Facts) {
			f.Reports["a"].Ranges[0].OnStandby, f.Reports["b"].Ranges[0].OnStandby = true, true
		}},
		{"degraded", "multipliers are partial, as no running clock saw the last leap of 1m0s", "send events", func(f *Facts) { leader(f).LeapInDoubtMs = 60_000 }},
		{"degraded", "range 0: no standby", "", func(f *Facts) { f.Reports["b"].Ranges[0].State = "loading" }},
		{"degraded", "a checkpoint is over a minute old", "disk", func(f *Facts) { f.Reports["c"].Ranges[0].CheckpointMs -= 60_000 }},
		{"degraded", "low on disk: b", "free", func(f *Facts) { f.Reports["b"].Node.DiskFreeBytes = 1 << 20 }},
		{"degraded", "damage was found on the disk of b", "stop no other", func(f *Facts) { f.Reports["b"].Node.DiskSuspect = true }},
		{"degraded", "low on inodes: b", "df -i", func(f *Facts) { f.Reports["b"].Node.LowOnInodes = true }},
		{"degraded", "no room for the backlog", "grow", func(f *Facts) { leader(f).NoRoomToMerge = true }},
		{"degraded", "no planner", "", func(f *Facts) { f.Planner = "" }},
		{"unavailable", "no plan yet", "", func(f *Facts) { f.Plan = nil }},
		{"healthy", "80% of its share of the memory for cells, at which its events for new cells are refused: token 1f (maps) holds 8,000", "check the cells", func(f *Facts) {
			leader(f).Budgets = []*apiv1.BudgetStatus{{Store: "cells", Used: 9000, Free: 22_000, LargestClient: "token 1f (maps)", Held: 8000, Allowed: 10_000}}
		}},
		{"degraded", "the memory for windows is full, so every client's events are refused", "status of west", func(f *Facts) {
			leader(f).Budgets = []*apiv1.BudgetStatus{{Store: "windows", Used: 9000}}
		}},
		{"healthy", "2 identities", "fix the sender", func(f *Facts) { leader(f).IdentityClashes = 2 }},
	} {
		f := healthy()
		c.fault(&f)
		s := Assess(f)
		if s.Verdict != c.verdict || len(s.Problems) == 0 || !strings.Contains(s.Problems[0].What, c.what) || !strings.Contains(s.Problems[0].NextStep, c.nextStep) {
			t.Errorf("want %s, %q; got %s, %v", c.verdict, c.what, s.Verdict, s.Problems)
		}
	}
}

func TestStatusSaysWhatARebuildWouldLeaveOut(t *testing.T) {
	f := healthy()
	shard := f.Reports["a"].Shards[0]
	if shard.EventsLeftOut = 10; Assess(f).Verdict != "healthy" {
		t.Error("regions that agree are not called healthy")
	}
	shard.Forgetful = []string{"east"}
	if said := fmt.Sprint(Assess(f).Problems); !strings.Contains(said, "up to 10 acknowledged events") {
		t.Errorf("status says only %s", said)
	}
}

func TestStatusNamesTheRegionToRebuild(t *testing.T) {
	east, west, both := []string{"east"}, []string{"west"}, []string{"east", "west"}
	for _, c := range []struct {
		ours, theirs, compared int64
		forgetful, origins     []string
		lackingPrices, strayed []string
		differs, needsRebuild  bool
		says                   string
	}{
		{ours: 5, compared: 6},
		{ours: 5, compared: 4, says: "not been compared"},
		{theirs: 5, compared: 4, says: "not been compared"},
		{ours: 5, compared: 6, forgetful: east, needsRebuild: true, says: "region rebuild east"},
		{ours: 5, compared: 6, forgetful: east, needsRebuild: true, says: "region takeover --by west"},
		{ours: 5, differs: true, needsRebuild: true, says: "region rebuild east"},
		{theirs: 5, differs: true, origins: east, says: "region rebuild west"},
		{ours: 5, theirs: 4, differs: true, origins: west, says: "region rebuild west"},
		{ours: 5, theirs: 4, differs: true, origins: east, forgetful: west, says: "region rebuild west"},
		{ours: 4, theirs: 5, forgetful: both, needsRebuild: true, says: "have senders resend"},
		{differs: true, needsRebuild: true, says: "nothing shows which"},
		{ours: 5, compared: 6, lackingPrices: east, needsRebuild: true, says: "region rebuild east"},
		{theirs: 5, compared: 6, lackingPrices: west, says: "region rebuild west"},
		{ours: 5, theirs: 4, compared: 6, lackingPrices: both, needsRebuild: true, says: "region rebuild east"},
		{ours: 4, theirs: 6, compared: 5, lackingPrices: east, says: "not been compared"},
		{ours: 5, theirs: 4, compared: 6, lackingPrices: east, forgetful: west, says: "region rebuild west"},
		{ours: 5, theirs: 4, differs: true, lackingPrices: east, origins: west, says: "region rebuild west"},
		{ours: 5, theirs: 4, differs: true, origins: west, strayed: east, needsRebuild: true, says: "region rebuild east"},
		{ours: 5, theirs: 4, differs: true, origins: east, strayed: west, says: "region rebuild west"},
		{ours: 5, theirs: 4, differs: true, origins: west, strayed: both, says: "region rebuild west"},
		{ours: 5, theirs: 4, differs: true, strayed: east, forgetful: west, says: "region rebuild west"},
	} {
		f := healthy()
		shard := f.Reports["a"].Shards[0]
		if shard.OverriddenMs, shard.TwinOverriddenMs, shard.ComparedMs = c.ours, c.theirs, c.compared; c.differs {
			shard.DifferingRanges = []uint32{0}
		}
		shard.Forgetful, shard.DifferingOrigins, shard.LackingPrices = c.forgetful, c.origins, c.lackingPrices
		shard.StrayedRegions = c.strayed
		s, said := Assess(f), ""
		for _, p := range s.Problems {
			said += p.What + p.NextStep
		}
		if s.NeedsRebuild != c.needsRebuild || (s.Verdict == "healthy") != (c.says == "") || !strings.Contains(said, c.says) {
			t.Errorf("%+v: %s, needs_rebuild=%t, %q", c, s.Verdict, s.NeedsRebuild, said)
		}
	}
}

func TestOnlyARebuildThatCannotEndIsBegunAgain(t *testing.T) {
	for _, c := range []struct {
		first    string    // the second log is being refilled
		replicas [2]string // of the first range
		second   string    // both replicas of the second range
		again    bool
	}{
		{"paired", [2]string{"fetching", "fetching"}, "loading", true},
		{"rebuilding", [2]string{"fetching", "fetching"}, "fetching", false},
		{"paired", [2]string{"fetching", "fetching"}, "catching_up", false},
		{"paired", [2]string{"fetching", "loading"}, "loading", false},
	} {
		f := healthy()
		f.Plan.Shards, f.Plan.Ranges = slices.Repeat(f.Plan.Shards, 2), slices.Repeat(f.Plan.Ranges, 2)
		f.Reports["a"].Shards = []*apiv1.ShardStatus{{Role: "leader", Pairing: c.first}, {Shard: 1, Role: "leader", Pairing: "rebuilding"}}
		for i, node := range f.Plan.Ranges[0].Replicas {
			f.Reports[node].Ranges = []*apiv1.RangeCopy{{State: c.replicas[i]}, {Range: 1, State: c.second}}
		}
		advises := func(p *apiv1.Problem) bool { return strings.Contains(p.NextStep, "region rebuild east") }
		if s := Assess(f); s.NeedsRebuild != c.again || slices.ContainsFunc(s.Problems, advises) != c.again {
			t.Errorf("%+v: needs_rebuild=%t, %v", c, s.NeedsRebuild, s.Problems)
		}
	}
}

// The leader goes on listing a replica's earlier life as a voter, so only the node's own report shows that it is gone.
func TestALogReplicaThatDoesNotVoteIsNotHealthy(t *testing.T) {
	for name, replica := range map[string]*apiv1.ShardStatus{
		"stopped by its disk":   {Role: "joining", Refusing: "sync log/0: input/output error"},
		"far behind its leader": {Role: "follower", Leader: "a", ClosedMs: now - 60_000},
		"still catching up":     {Role: "joining", Leader: "a", Voters: []string{"a", "b", "c"}, Learners: []string{"c"}, Pairing: "paired"},
	} {
		f := healthy()
		f.Reports["c"].Shards[0] = replica
		if s := Assess(f); s.Verdict == "healthy" {
			t.Errorf("c's log replica is %s, and the region is called healthy", name)
		}
	}
}

func TestARangeOnFewerThanThreeDisksIsNotHealthy(t *testing.T) {
	for name, lose := range map[string]func(*Facts){
		"a serving replica has no checkpoint": func(f *Facts) { f.Reports["b"].Ranges[0].CheckpointMs = 0 },
		"the keeper has none":                 func(f *Facts) { f.Reports["c"].Ranges[0] = &apiv1.RangeCopy{State: "fetching"} },
		"the keeper's store doesn't open":     func(f *Facts) { f.Reports["c"].Ranges = nil },
	} {
		f := healthy()
		lose(&f)
		if s := Assess(f); s.Verdict == "healthy" {
			t.Errorf("%s, and the region is called healthy", name)
		}
	}
}

func TestANodeThatAnswersAndIsOfNoUseIsNotHealthy(t *testing.T) {
	for what, ail := range map[string]func(*Facts){
		"a write to disk hangs on c (25s)": func(f *Facts) { f.Reports["c"].Node.DiskStalledMs = 25_000 },
		"running, but down in the plan: c": func(f *Facts) { f.Plan.Members[2].Down = true },
	} {
		f := healthy()
		ail(&f)
		if s := Assess(f); s.Verdict != "degraded" || s.Problems[0].What != what {
			t.Errorf("want %q, got %v", what, s.Problems)
		}
	}
}

func TestAMoveThatCopiesFirstIsHealthy(t *testing.T) {
	f := healthy()
	f.Plan.Members = append(f.Plan.Members, plan.Member{Name: "d"})
	f.Plan.Shards[0] = plan.Shard{Nodes: []string{"a", "b", "d"}, Leaving: []string{"c"}}
	f.Plan.Ranges[0].Keepers = []string{"c", "d"}
	f.Reports["d"] = &pb.Report{Shards: []*apiv1.ShardStatus{{Role: "joining"}}, Ranges: []*apiv1.RangeCopy{{State: "fetching"}}}
	if s := Assess(f); s.Verdict != "healthy" {
		t.Fatal(s.Problems)
	}
}

func TestATwinThatRanAheadIsNoReasonToAddNodes(t *testing.T) {
	f := healthy()
	for _, r := range f.Reports {
		r.Shards[0].TwinAheadMs = 600_000
		for _, c := range r.Ranges {
			if c.Watermarks != nil {
				c.Watermarks.West -= 30_000
			}
		}
	}
	if problems := Assess(f).Problems; len(problems) != 1 || !strings.Contains(problems[0].What, "its events wait") {
		t.Fatal(problems)
	}
}
