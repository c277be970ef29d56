package health

import (
	"fmt"
	"slices"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
)

func dormant(s *apiv1.ShardStatus) bool { return s.Dormant != "" }

func refused(s *apiv1.ShardStatus) bool { return s.Dormant == apiv1.DormantRefused }

// checkDormant gives one problem for each thing that dormant logs wait for. The other checks pass over what follows from dormancy.
func (a *assessment) checkDormant() {
	for _, awaited := range []string{apiv1.DormantRefused, apiv1.DormantVoters, apiv1.DormantTwinRefused,
		apiv1.DormantTwin, apiv1.DormantClock, apiv1.DormantAdmission, apiv1.DormantSettling} {
		if shards, named := a.shardsWhere(func(s *apiv1.ShardStatus) bool { return s.Dormant == awaited }); shards != nil {
			why, nextStep := a.explainDormancy(shards)
			a.add(unavailable, named+": dormant, so no events are taken and no multipliers published: "+why, nextStep)
			a.status.Dormant = true
		}
	}
}

// explainDormancy is for logs that all wait for the same thing.
func (a *assessment) explainDormancy(shards []*apiv1.ShardStatus) (why, nextStep string) {
	twin := a.Region.Twin()
	switch shards[0].Dormant {
	case apiv1.DormantRefused:
		return fmt.Sprintf("the log lacks entries that %s has seen, as on an old copy of the disks or after an abandon", twin), a.adviseRefused(shards)
	case apiv1.DormantVoters:
		return "the log is on one disk, and waits for a second", "start another node of this region, on an empty disk if need be; or add nodes, and `twinsurge node remove` those that are gone"
	case apiv1.DormantTwinRefused:
		return fmt.Sprintf("the log has restarted, and %s can't admit it, having lost entries of its own", twin), a.adviseRebuild(twin)
	case apiv1.DormantClock:
		return fmt.Sprintf("the log has restarted, and waits for its clocks to pass the time and the epochs of %s", twin), "wait; if this lasts over a minute, put the clocks of both regions right"
	case apiv1.DormantAdmission:
		return fmt.Sprintf("the log has restarted, and waits for %s to admit it", twin), "wait; if this lasts, stop any nodes that still run an earlier life of the log, such as abandoned ones"
	case apiv1.DormantSettling:
		var leftMs int64
		for _, s := range shards {
			leftMs = max(leftMs, s.DormantLeftMs)
		}
		return "the log has restarted, and waits until no earlier life of it can be running", fmt.Sprintf("wait %v", seconds(leftMs+999))
	}
	if slices.ContainsFunc(shards, func(s *apiv1.ShardStatus) bool { return s.Pairing == "twin_lost" }) {
		return fmt.Sprintf("the log has restarted, and %s has lost the data by which to admit it", twin), a.adviseSurvivor()
	}
	return fmt.Sprintf("the log has restarted, and waits for %s, which alone can tell its disks from an old copy", twin), a.adviseAlone()
}

// adviseSurvivor offers a rebuild only if every range is served, as the order is refused otherwise.
// A range that is loading is no sign of that, since a lost range keeps trying its checkpoints.
func (a *assessment) adviseSurvivor() string {
	unserved := func(r *apiv1.RangeStatus) bool {
		return !slices.ContainsFunc(r.Copies, func(c *apiv1.RangeCopy) bool { return c.State == "serving" })
	}
	if slices.ContainsFunc(a.status.Ranges, unserved) {
		return "wait until every range is served; if this lasts, some range has no checkpoint that the logs go on from: start any node that is down, or, " +
			"if this is a restore, stop every node and give each its backup from the same moment"
	}
	return fmt.Sprintf("`twinsurge region rebuild %s` opens this region, and refills %[1]s from it", a.Region.Twin())
}

// adviseAlone offers a resume only if every log would obey one.
func (a *assessment) adviseAlone() string {
	advice := fmt.Sprintf("restore the link, or start %s", a.Region.Twin())
	if a.twinIsAboutToAnswer() {
		return fmt.Sprintf("wait: %s is running, and answers once its own logs have leaders", a.Region.Twin())
	}
	var awaited []string
	for _, s := range a.status.Shards {
		if !led(s) || dormant(s) && !s.Resumable && len(s.ResumeAwaits) == 0 {
			return advice + fmt.Sprintf("; if it is gone for good, start it on empty disks, and run `twinsurge region rebuild %s`", a.Region.Twin())
		}
		awaited = append(awaited, s.ResumeAwaits...)
	}
	if slices.Sort(awaited); awaited != nil {
		return advice + fmt.Sprintf("; or start or replace %s, without which this region can't be resumed", list(slices.Compact(awaited)))
	}
	return advice + fmt.Sprintf("; or, if %s took nothing over meanwhile, `twinsurge region resume %s`", a.Region.Twin(), a.Region)
}

func (a *assessment) adviseRefused(shards []*apiv1.ShardStatus) string {
	if a.twinLostMore() {
		return a.adviseRebuild(a.Region.Twin())
	}
	if slices.ContainsFunc(shards, (*apiv1.ShardStatus).GetWentBack) {
		return "start the nodes on their latest disks; if those are gone, " + a.adviseRebuild(a.Region)
	}
	return a.adviseRebuild(a.Region)
}

// twinLostMore reports whether this region is the one to keep, should logs of both be refused.
func (a *assessment) twinLostMore() bool {
	ours, _ := a.suspect(a.Region)
	theirs, _ := a.suspect(a.Region.Twin())
	return theirs == forgetful && ours != forgetful
}
