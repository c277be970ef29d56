package health

import (
	"fmt"
	"slices"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const runbook = "see Wrong clocks in docs/guides/runbook.md"

// checkClocks goes by the logs' word, as the clock of the node that is asked may be among the wrong ones.
func (a *assessment) checkClocks() {
	twin := a.Region.Twin()
	if held, named := a.shardsWhere(func(s *apiv1.ShardStatus) bool { return s.LeapUnconfirmed && led(s) }); held != nil {
		a.add(unavailable, fmt.Sprintf("%s: the clocks have leapt by %v, and nothing has confirmed that, so reads are partial and no multipliers are published", named, seconds(held[0].ClocksAheadMs)),
			"if the clocks are wrong, put them right or stop the nodes at once, as the logs follow them within minutes; else wait, or send any node an event of the present time; "+runbook)
	}
	if ahead, named := a.shardsWhere(func(s *apiv1.ShardStatus) bool { return s.ClocksAheadMs > 0 && !s.LeapUnconfirmed }); ahead != nil {
		a.add(unavailable, fmt.Sprintf("%s: the clocks of %s are %v ahead of those of %s, so reads are partial and no multipliers are published", named, a.Region, seconds(ahead[0].ClocksAheadMs), twin),
			"put right the clocks that are wrong; "+runbook)
	}
	if ahead, named := a.shardsWhere(func(s *apiv1.ShardStatus) bool { return s.TimeAheadMs > 0 }); ahead != nil {
		cure := fmt.Sprintf("or, if %s is sound, stop all nodes of %s, start them on empty disks, and run `twinsurge region rebuild %[2]s`", twin, a.Region)
		if unshared, _ := a.shardsWhere(func(s *apiv1.ShardStatus) bool { return s.EventsAhead || s.ClocksAheadMs > 0 || !led(s) }); unshared != nil {
			cure = fmt.Sprintf("a rebuild would end it sooner, but may lose events that %s has not merged", twin)
		}
		var term uint32
		for _, s := range a.status.Shards {
			term = max(term, s.TopTerm)
		}
		cure += fmt.Sprintf("; if you restore a backup instead, give its rebuild --after %d", term)
		a.add(unavailable, fmt.Sprintf("%s: the log's time is %v ahead of the clocks, so events, reads and multipliers are refused", named, seconds(ahead[0].TimeAheadMs)),
			fmt.Sprintf("if the clocks are behind, put them right; else use %s, and wait that long; %s; %s", twin, cure, runbook))
	}
	if ahead, named := a.shardsWhere(func(s *apiv1.ShardStatus) bool { return s.TwinAheadMs > 0 }); ahead != nil {
		a.add(degraded, fmt.Sprintf("%s: the log of %s is %v ahead of this one, so its events wait until then", named, twin, seconds(ahead[0].TwinAheadMs)),
			fmt.Sprintf("check the clocks of both regions, and the status of %s; %s", twin, runbook))
	}
}

// checkNodeClocks names the nodes that are out of step with logs whose time is sound.
func (a *assessment) checkNodeClocks() {
	if wrong, _ := a.shardsWhere(func(s *apiv1.ShardStatus) bool { return s.TimeAheadMs > 0 || s.ClocksAheadMs > 0 }); wrong != nil {
		return
	}
	var logs int64
	for _, s := range a.status.Shards {
		if led(s) && a.age(s.Node, s.ClosedMs) < partialAfterMs {
			logs = max(logs, s.ClosedMs)
		}
	}
	var behind, ahead []string
	var leads []int64 // of the logs over each node's clock
	for _, n := range a.status.Nodes {
		// Its own copies were read with its clock, however old the report is. They may lag, which the logs don't.
		read := a.readBy(n.Name)
		if n.SampledMs == 0 || read == 0 {
			continue
		}
		leads = append(leads, read-n.SampledMs)
		switch {
		case event.Millis(read-n.SampledMs) > timing.Ahead:
			behind = append(behind, n.Name)
		case logs != 0 && n.SampledMs-max(read, logs) > timing.Stuck.Milliseconds():
			ahead = append(ahead, n.Name)
		}
	}
	// Within timing.Ahead a log serves again, but commit time stands still until most clocks reach it, and so no price's date comes.
	if slices.Sort(leads); len(leads) > 0 && event.Millis(leads[(len(leads)-1)/2]) > timing.Overloaded {
		a.add(degraded, "the logs are waiting for the clocks to catch up, so multipliers stand still and may be partial", "wait a few seconds; "+runbook)
	}
	const nextStep = "put it right, and restart a node that doesn't follow; " + runbook
	if behind != nil {
		a.add(degraded, "the clock of "+list(behind)+" is behind the logs, so reads there are of the past, or are refused", nextStep)
	}
	if ahead != nil {
		a.add(degraded, "the clock of "+list(ahead)+" is ahead of the logs, so no multipliers are published there", nextStep)
	}
}

// readBy returns the latest commit time of this region's that any copy on a node has reached.
func (a *assessment) readBy(node string) (ms int64) {
	for _, c := range a.Reports[node].GetRanges() {
		ms = max(ms, [...]int64{event.East: c.Watermarks.GetEast(), event.West: c.Watermarks.GetWest()}[a.Region])
	}
	return ms
}

// DoubtTime amends the status that a node gives while the time may be later than its own by that much. Reads there are judged by the later time.
func DoubtTime(status *apiv1.Status, by event.Millis) {
	if by < timing.Partial || status.Partial {
		return
	}
	status.Partial = true
	status.OnlyFeedsStopped = false
	status.Problems = append(status.Problems, &apiv1.Problem{
		What:     fmt.Sprintf("some clocks are %v ahead of the time that %s keeps, so reads there are partial", seconds(int64(by)), status.Node),
		NextStep: "if the clocks have stepped to the right time, wait for the nodes to follow; else put them right; " + runbook})
	if status.Verdict == "healthy" {
		status.Verdict = "degraded"
	}
}
