package health

import (
	"fmt"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
)

// checkClocks goes by the logs' word, as the clock of the node that is asked may be among the wrong ones.
func (a *assessment) checkClocks() {
	const runbook = "see Wrong clocks in docs/guides/runbook.md"
	twin := a.Region.Twin()
	if ahead, named := a.shardsWhere(func(s *apiv1.ShardStatus) bool { return s.ClocksAheadMs > 0 }); ahead != nil {
		a.add(unavailable, fmt.Sprintf("%s: the clocks of %s are %v ahead of those of %s, so reads are partial and no multipliers are published", named, a.Region, seconds(ahead[0].ClocksAheadMs), twin),
			"put right the clocks that are wrong; "+runbook)
	}
	if ahead, named := a.shardsWhere(func(s *apiv1.ShardStatus) bool { return s.TimeAheadMs > 0 }); ahead != nil {
		cure := fmt.Sprintf("or, if %s is sound, stop all nodes of %s, start them on empty disks, and run `twinsurge region rebuild %[2]s`", twin, a.Region)
		if unshared, _ := a.shardsWhere(func(s *apiv1.ShardStatus) bool { return s.EventsAhead || s.ClocksAheadMs > 0 || !led(s) }); unshared != nil {
			cure = fmt.Sprintf("a rebuild would end it sooner, but may lose events that %s has not merged", twin)
		}
		a.add(unavailable, fmt.Sprintf("%s: the log's time is %v ahead of the clocks, so events, reads and multipliers are refused", named, seconds(ahead[0].TimeAheadMs)),
			fmt.Sprintf("if the clocks are behind, put them right; else use %s, and wait that long; %s; %s", twin, cure, runbook))
	}
	if ahead, named := a.shardsWhere(func(s *apiv1.ShardStatus) bool { return s.TwinAheadMs > 0 }); ahead != nil {
		a.add(degraded, fmt.Sprintf("%s: the log of %s is %v ahead of this one, so its events wait until then", named, twin, seconds(ahead[0].TwinAheadMs)),
			fmt.Sprintf("check the clocks of both regions, and the status of %s; %s", twin, runbook))
	}
}
