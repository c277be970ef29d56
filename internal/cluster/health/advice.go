package health

import (
	"fmt"
	"slices"
	"strings"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	pb "github.com/twinsurge/twinsurge/internal/cluster/clusterpb"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// An operator, or a script, may do whatever status says. So a step that can lose events or give a
// zone two owners (abandon, takeover, resume, emptying disks) is advised only for a state that an
// election, a restart or a broken connection doesn't explain. This file holds those decisions.

// twinSeemsGone reports whether no log has heard the twin for longer than a failover there can take.
func (a *assessment) twinSeemsGone() bool {
	return !slices.ContainsFunc(a.status.Shards, func(s *apiv1.ShardStatus) bool {
		return led(s) && a.age(s.Node, s.TwinClosedMs) < timing.Stuck.Milliseconds()
	})
}

// twinIsAboutToAnswer reports whether a region has just restarted, and can reach its twin.
func (a *assessment) twinIsAboutToAnswer() bool { return a.JustStarted && a.TwinAnswers }

// orResume returns advice to resume, or nothing if the twin is about to make that needless.
func (a *assessment) orResume(advice string) string {
	if a.twinIsAboutToAnswer() {
		return ""
	}
	return advice
}

// afterTheStart returns advice that is wrong while the nodes are still starting, or else nothing.
func (a *assessment) afterTheStart(advice string) string {
	if a.JustStarted {
		return ""
	}
	return advice
}

// adviseOnMissing is for stopped logs that wait for nodes which don't answer.
func (a *assessment) adviseOnMissing(missing []string, stopped []*apiv1.ShardStatus) string {
	if running := slices.DeleteFunc(slices.Clone(missing), func(name string) bool { return !a.mayBeRunning(name) }); len(running) > 0 {
		return fmt.Sprintf("%s may be running, so mend the connection first: check the advertised address, DNS, certificates and any firewall; "+
			"if that isn't the cause, see \"The wait for a missing replica\" in the runbook", list(running))
	}
	justStopped := func(s *apiv1.ShardStatus) bool { return a.age(s.Node, s.ClosedMs) < timing.Gone.Milliseconds() }
	if a.JustStarted || slices.ContainsFunc(stopped, justStopped) {
		return fmt.Sprintf("start %s, or wait for a restart that is under way", list(missing))
	}
	return fmt.Sprintf("start %s; if gone for good, `twinsurge region abandon %s` goes on without, and loses any such events", list(missing), strings.Join(missing, " "))
}

// mayBeRunning reports whether a node that doesn't answer has called lately, or is out of reach for
// a reason that a stopped node would not give, such as a failed lookup or handshake.
func (a *assessment) mayBeRunning(node string) bool {
	blocked, _, _ := a.dialFailures(func(f *pb.DialFailure) bool { return f.Peer == node && f.MayBeRunning })
	return a.Calling[node] || len(blocked) > 0
}

// adviseOnLeaderless speaks of a rebuild only if no replica that answers holds anything.
func (a *assessment) adviseOnLeaderless(leaderless []*apiv1.ShardStatus) string {
	const advice = "an election takes a second or two; if this lasts, start the nodes that are down"
	seemsLost := func(s *apiv1.ShardStatus) bool { return s.ClosedMs == 0 && len(s.Voters) == 0 }
	if !slices.ContainsFunc(leaderless, seemsLost) {
		return advice
	}
	return advice + a.afterTheStart("; if every copy of a log is gone, empty all disks and run `twinsurge region rebuild`")
}

// checkSupport explains why a region with a witness publishes nothing. Every new leader of a log
// lacks support until the twin or the witness has answered it.
func (a *assessment) checkSupport() {
	twin := a.Region.Twin()
	unsupported, named := a.shardsWhere(func(s *apiv1.ShardStatus) bool { return s.Unsupported && !s.PricingMuted })
	witnessIsSilent := func(s *apiv1.ShardStatus) bool { return s.Witness != apiv1.WitnessWaiting }
	switch {
	case unsupported == nil:
	case !a.twinSeemsGone() || !slices.ContainsFunc(unsupported, witnessIsSilent):
		a.add(degraded, fmt.Sprintf("%s: no multipliers are published until %s or the witness confirms that this region still owns its zones", named, twin),
			fmt.Sprintf("that takes a second or two after a log changes its leader; if it lasts, restore the link to %s", twin))
	default:
		a.add(degraded, fmt.Sprintf("%s: no multipliers are published, as neither %s nor the witness answers, and %[2]s may have taken over", named, twin),
			fmt.Sprintf("restore the link to either; or stop the witness, and run `twinsurge region resume %s --witness-stopped` if %s has taken nothing over, "+
				"or `twinsurge region takeover --witness-stopped` only if it is dead", a.Region, twin))
	}
}
