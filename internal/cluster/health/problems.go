package health

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/cluster/planner"
	"github.com/twinsurge/twinsurge/internal/policy/register"
)

type severity int

const (
	notice severity = iota
	degraded
	unavailable
)

const (
	staleCheckpointMs = 60_000
	// A disk is low when less than this is free, or less than a tenth of what is used.
	lowDiskBytes = 1 << 30
	// maxListed is how many names a problem spells out.
	maxListed = 6
)

// findProblems puts first what most needs an operator.
func (a *assessment) findProblems() {
	a.checkOtherVersions()
	a.checkStrangers()
	a.checkDetours()
	a.checkDisputes()
	a.checkUnreachable()
	if a.Plan == nil {
		a.explainNoPlan()
	} else {
		a.checkClocks()
		a.checkNodeClocks()
		a.checkHistories()
		a.checkLogs()
		a.checkDormant()
		a.checkReplicas()
		a.checkRebuild()
		a.checkHandback()
		a.checkLostRanges()
		a.checkPairing()
		a.checkGrowth()
		a.checkConfirmed()
		a.checkLeapInDoubt()
		a.checkAgreement()
		a.checkWitness()
		a.checkZoneMoves()
		a.checkRanges()
		a.checkNodes()
		a.checkAilments()
		a.checkSlow()
		a.checkExposure()
		a.checkSaved()
		a.checkLag()
		a.checkFeeds()
		a.checkBudgets()
		a.checkClashes()
		a.checkPolicy()
		a.checkVersion()
		a.checkClients()
		a.checkDomains()
		a.checkPublishers()
	}
	if a.Planner == "" {
		a.add(degraded, "the region has no planner, so nothing can be moved or replaced: "+cmp.Or(a.NoPlannerBecause, "it did not answer"),
			"events and reads don't need one; it returns by itself once most nodes, and any etcd of your own, are up")
	}
	for _, p := range a.Problems {
		a.add(degraded, p.What, p.NextStep)
	}
	a.checkRecords()
	a.checkCredentials()
	a.checkDials()
	a.checkFailures()
	a.checkOutdatedFlags()
	a.checkZonesAway()
}

func (a *assessment) add(s severity, what, nextStep string) {
	a.severity = max(a.severity, s)
	a.status.Problems = append(a.status.Problems, &apiv1.Problem{What: what, NextStep: nextStep})
}

// shardsWhere returns the matching shards, and their numbers in words.
func (a *assessment) shardsWhere(match func(*apiv1.ShardStatus) bool) (shards []*apiv1.ShardStatus, named string) {
	var numbers []uint32
	for _, s := range a.status.Shards {
		if match(s) {
			shards, numbers = append(shards, s), append(numbers, s.Shard)
		}
	}
	return shards, counted("shard", numbers)
}

// checkHistories comes before the advice to rebuild or abandon, which would give up the earlier one.
func (a *assessment) checkHistories() {
	split, named := a.shardsWhere(func(s *apiv1.ShardStatus) bool { return len(s.LaterHistoryOn) > 0 })
	if split == nil {
		return
	}
	severity := degraded
	if slices.ContainsFunc(split, func(s *apiv1.ShardStatus) bool { return !led(s) }) {
		severity = unavailable
	}
	a.add(severity, fmt.Sprintf("%s: the disks hold two histories of the log, and both are kept: one on %s, and one that was restored, founded or overridden later on %s%s",
		named, list(split[0].EarlierHistoryOn), list(split[0].LaterHistoryOn), a.withoutEntries(split[0])),
		"before anything else, give each node its own, latest disk: look for a volume that isn't mounted, or one that was once replaced; "+
			"to go on without one side, have senders resend what it acknowledged, or let it hand that to the other region (\"Two histories\" in the runbook); "+
			"then stop its nodes and start them on empty directories, and keep the old ones")
}

// withoutEntries names the nodes that only know of the later history, so that nobody gives up the one log that there is for theirs.
func (a *assessment) withoutEntries(split *apiv1.ShardStatus) string {
	empty := slices.DeleteFunc(slices.Clone(split.LaterHistoryOn), func(node string) bool {
		return !slices.ContainsFunc(a.Reports[node].GetShards(), func(s *apiv1.ShardStatus) bool { return s.Shard == split.Shard && HoldsNothing(s) })
	})
	if len(empty) == 0 {
		return ""
	}
	return ", with none of its entries on " + list(empty)
}

// HoldsNothing reports whether a replica runs, and has yet to apply its log's first entry.
func HoldsNothing(replica *apiv1.ShardStatus) bool {
	return replica.Pairing == "pairing" && len(replica.Voters) == 0
}

func (a *assessment) checkLogs() {
	defer a.checkSetAside()
	if damaged, named := a.shardsWhere(func(s *apiv1.ShardStatus) bool { return !led(s) && len(s.DamagedOn) > 0 }); damaged != nil {
		a.add(unavailable, fmt.Sprintf("%s: the log is damaged on %s, and waits for a replica that has the lost entries", named, list(damaged[0].DamagedOn)),
			"start any node that is down, or restore a sound copy of a disk; meanwhile the damaged files are kept, as *.damaged")
	}
	if damaged, named := a.shardsWhere(func(s *apiv1.ShardStatus) bool { return led(s) && len(s.DamagedOn) > 0 }); damaged != nil {
		a.add(degraded, fmt.Sprintf("%s: the log is damaged on %s, and is being mended from the other replicas", named, list(damaged[0].DamagedOn)),
			"start any node that is down, and stop no other; if this lasts or comes back, replace that disk")
	}
	if lacking, named := a.shardsWhere(func(s *apiv1.ShardStatus) bool { return s.LackingDigestBytes > 0 }); lacking != nil {
		a.add(degraded, named+": a replica is still fetching the digests of recent events, so a resend in other batches may have to wait",
			"this passes once it has reached the log's other replicas, or the other region's; until then, remove no node")
	}
	if waiting, named := a.shardsWhere(func(s *apiv1.ShardStatus) bool { return !led(s) && len(s.WaitingFor) > 0 }); waiting != nil {
		var nodes []string
		for _, s := range waiting {
			nodes = append(nodes, s.WaitingFor...)
		}
		nodes = slices.Compact(slices.Sorted(slices.Values(nodes)))
		if down := slices.DeleteFunc(slices.Clone(nodes), func(n string) bool { return a.Reports[n] != nil }); len(down) > 0 {
			a.add(unavailable, fmt.Sprintf("%s: waiting for %s, which may hold acknowledged events that no other node has", named, list(down)),
				a.adviseOnMissing(down, waiting))
		} else if slices.ContainsFunc(waiting, func(s *apiv1.ShardStatus) bool { return len(s.LaterHistoryOn) == 0 }) { // else see checkHistories
			a.add(unavailable, fmt.Sprintf("%s: no leader yet, though the nodes that it needs are up (%s)", named, list(nodes)),
				"an election is under way, or they are too busy to answer; if this lasts, look at their load, disks and logs")
		}
	}
	if bereft, named := a.shardsWhere(func(s *apiv1.ShardStatus) bool { return !led(s) && s.LostEntries }); bereft != nil {
		a.add(unavailable, named+": entries were committed that no replica holds any more",
			"start any node that is down, or bring back a later copy of a disk"+
				a.afterTheStart(fmt.Sprintf("; failing that, `twinsurge region abandon --lost-entries --region %s` goes on without them, and loses their events", a.Region)))
	}
	if alone, named := a.shardsWhere(func(s *apiv1.ShardStatus) bool { return !led(s) && s.AheadAlone != "" }); alone != nil {
		a.add(unavailable, fmt.Sprintf("%s: the disk of %s is ahead of every checkpoint of some ranges that it has heard of", named, alone[0].AheadAlone),
			"after a restart this passes once the nodes have found their checkpoints, so start any that is down; keep that disk, which may be the only one with acknowledged events"+
				a.afterTheStart(fmt.Sprintf("; only if the whole region was meant to go back to a backup, give %s its backup too, and any other node that missed it; "+
					"failing that, `twinsurge region abandon --lost-entries --region %s` goes on from that disk, and the region may then need a rebuild", alone[0].AheadAlone, a.Region)))
	}
	unexplained := func(s *apiv1.ShardStatus) bool {
		return len(s.WaitingFor) == 0 && !s.LostEntries && s.AheadAlone == "" && !a.handingOver(s)
	}
	if leaderless, named := a.shardsWhere(func(s *apiv1.ShardStatus) bool { return !led(s) && unexplained(s) }); leaderless != nil {
		a.add(unavailable, named+": no leader", a.adviseOnLeaderless(leaderless))
	}
	if full, named := a.shardsWhere((*apiv1.ShardStatus).GetNoRoomToMerge); full != nil {
		a.add(degraded, fmt.Sprintf("%s: %s has no room for the backlog from %s, so reads stay partial", named, full[0].Node, a.Region.Twin()),
			fmt.Sprintf("the logs make room as the other region merges them; if this lasts, grow this region's disks, by at most three times the backlog that %s reports, in all", a.Region.Twin()))
	}
	if refusing, named := a.shardsWhere(func(s *apiv1.ShardStatus) bool {
		return s.Refusing != "" && s.Pairing == "paired" && s.TimeAheadMs == 0 && !dormant(s) && int(s.Shard) < a.Plan.OpenShards() // else see checkGrowth
	}); refusing != nil {
		a.add(unavailable, named+": refusing events: "+refusing[0].Refusing, "senders will resend once the cause is gone; see docs/guides/runbook.md")
	}
}

// handingOver reports whether a shard only seems to have no leader, because the
// old one reported after a transfer and the new one before.
func (a *assessment) handingOver(s *apiv1.ShardStatus) bool {
	return a.Reports[s.Leader] != nil && a.age(s.Node, s.ClosedMs) < partialAfterMs
}

func (a *assessment) checkPairing() {
	twin := a.Region.Twin()
	for _, state := range []struct {
		pairing        string
		severity       severity
		what, nextStep string
	}{
		{"refused", unavailable, fmt.Sprintf("%s remembers data that this region has lost", twin), fmt.Sprintf("refill this region from it with `twinsurge region rebuild %s`", a.Region)},
		{"stranded", degraded, fmt.Sprintf("the regions differ: this one has lost events that %s no longer has in its log", twin), fmt.Sprintf("refill this region from it with `twinsurge region rebuild %s`", a.Region)},
		{"rebuilding", unavailable, fmt.Sprintf("being refilled from %s", twin), "wait: events are taken again once that is done"},
		{"pairing", unavailable, fmt.Sprintf("not yet paired with %s, so no events are taken", twin), fmt.Sprintf("start %s, and check --twin", twin)},
		{"both_empty", unavailable, "neither region has its data: both logs have started from nothing",
			"give a region its own disks back: look for a volume that isn't mounted; if there are none, stop both regions, and restore a backup or start them all on empty disks and run `twinsurge init`"},
		{"twin_lost", degraded, fmt.Sprintf("%s has lost data that it once had", twin), fmt.Sprintf("refill it from this region with `twinsurge region rebuild %s`", twin)},
	} {
		if shards, named := a.shardsWhere(func(s *apiv1.ShardStatus) bool { return s.Pairing == state.pairing }); shards != nil {
			a.add(state.severity, named+": "+state.what, state.nextStep)
		}
	}
	if muted, named := a.shardsWhere(func(s *apiv1.ShardStatus) bool { return led(s) && s.PricingMuted }); muted != nil && !a.status.Dormant {
		a.add(degraded, fmt.Sprintf("%s: no multipliers are published, as this region was wholly down and has not heard from %s since", named, twin),
			fmt.Sprintf("that takes the link, and a running log in %s: see its status", twin)+
				a.orResume(fmt.Sprintf("; or, if %s took nothing over meanwhile, `twinsurge region resume %s`", twin, a.Region)))
	}
	if early, named := a.shardsWhere(func(s *apiv1.ShardStatus) bool { return led(s) && s.EpochWaitMs > 0 }); early != nil {
		a.add(degraded, fmt.Sprintf("%s: no multipliers are published, as their epochs have risen faster than the clock", named),
			fmt.Sprintf("wait about %d s", early[0].EpochWaitMs/1000))
	}
}

// checkConfirmed explains why scans are refused. With the link up that lasts a moment, and a muted region has nothing new to scan.
func (a *assessment) checkConfirmed() {
	if held, named := a.shardsWhere(func(s *apiv1.ShardStatus) bool { return led(s) && s.Unconfirmed && !s.PricingMuted && !dormant(s) }); held != nil {
		a.add(degraded, fmt.Sprintf("%s: scans of the history wait, and so does the Kafka sink, as only %s can tell whether this region came back with all its prices", named, a.Region.Twin()),
			fmt.Sprintf("that ends once %s is heard or rebuilt", a.Region.Twin())+
				a.orResume(fmt.Sprintf("; if every node restarted on its latest disk and none was abandoned, `twinsurge region resume %s --latest-disks` ends it now, "+
					"or else it lasts for --price-history", a.Region))+"; reads and streams have the prices meanwhile")
	}
}

// checkLeapInDoubt explains answers that are partial while the regions are connected.
func (a *assessment) checkLeapInDoubt() {
	if leapt, named := a.shardsWhere(func(s *apiv1.ShardStatus) bool { return led(s) && s.LeapInDoubtMs > 0 && !dormant(s) }); leapt != nil {
		a.add(degraded, fmt.Sprintf("%s: multipliers are partial, as no running clock saw the last leap of %v pass, and most events don't bear the new time yet", named, seconds(leapt[0].LeapInDoubtMs)),
			"after an outage of both regions, this ends once senders send events of the present time; if they already do, the clocks are ahead: "+runbook)
	}
}

func (a *assessment) checkRanges() {
	var unserved, single, stale []uint32
	for _, r := range a.status.Ranges {
		serving := 0
		for _, c := range r.Copies {
			if c.State == "serving" {
				serving++
			}
		}
		switch {
		case serving == 0:
			unserved = append(unserved, r.Range)
		case serving == 1 && !slices.ContainsFunc(r.Copies, func(c *apiv1.RangeCopy) bool { return c.State == "passive" }):
			single = append(single, r.Range)
		}
		if slices.ContainsFunc(r.Copies, a.staleCheckpoint) {
			stale = append(stale, r.Range)
		}
	}
	if unserved != nil {
		a.add(unavailable, counted("range", unserved)+": no replica is serving",
			"replicas serve once they have loaded and caught up; start any nodes that are down, or `twinsurge node remove` those that are gone for good")
	}
	if single != nil {
		a.add(degraded, counted("range", single)+": no standby", "a standby serves once it has loaded and caught up; start any nodes that are down")
	}
	dormant := slices.ContainsFunc(a.status.Shards, func(s *apiv1.ShardStatus) bool { return s.Dormant != "" })
	if stale != nil && !dormant { // ranges make no routine checkpoints of a dormant log
		a.add(degraded, counted("range", stale)+": a checkpoint is over a minute old, so logs can't be trimmed unless two others are recent", "look for a slow or full disk on its nodes")
	}
}

// checkPublishers comes last, and speaks only if nothing else is wrong: most faults leave ranges without one, and are the cause.
func (a *assessment) checkPublishers() {
	var unpublished []uint32
	for _, r := range a.status.Ranges {
		if !slices.ContainsFunc(r.Copies, func(c *apiv1.RangeCopy) bool { return c.State == "serving" && !c.OnStandby }) {
			unpublished = append(unpublished, r.Range)
		}
	}
	if unpublished != nil && a.severity == notice {
		a.add(degraded, counted("range", unpublished)+": no node holds the lease, so no multiplier is given", "wait: after a restart, the old leases must run out first")
	}
}

func (a *assessment) staleCheckpoint(c *apiv1.RangeCopy) bool {
	return (c.State == "serving" || c.State == "passive" || c.State == "keeping") && c.CheckpointMs != 0 && a.age(c.Node, c.CheckpointMs) > staleCheckpointMs
}

// checkScrubs covers the time in which damage that has been found is mended, and more may be yet to find.
func (a *assessment) checkScrubs() {
	var suspect []string
	for _, n := range a.status.Nodes {
		if n.Up && n.DiskSuspect {
			suspect = append(suspect, n.Name)
		}
	}
	if suspect != nil {
		a.add(degraded, "damage was found on the disk of "+list(suspect)+", whose other files are being checked",
			"stop no other node until this has passed; if it comes back, replace that disk")
	}
}

func (a *assessment) checkNodes() {
	defer a.checkScrubs()
	var down, full, noInodes []string
	for _, n := range a.status.Nodes {
		if !n.Up {
			down = append(down, n.Name)
		} else if n.LowOnInodes {
			noInodes = append(noInodes, n.Name)
		} else if n.DiskUsedBytes > 0 && n.DiskFreeBytes < max(lowDiskBytes, n.DiskUsedBytes/10, lowDiskBytes/2+a.kept(n.Name)) {
			full = append(full, fmt.Sprintf("%s (%s free)", n.Name, humanize.IBytes(n.DiskFreeBytes)))
		}
	}
	if down != nil {
		a.add(degraded, "down: "+list(down),
			fmt.Sprintf("start again, or remove for good; after %v a silent node's share goes to the others, unless too few are left", a.ReplaceAfter))
	}
	if full != nil {
		a.add(degraded, "low on disk: "+list(full), "free some space, as by moving any log/*/*.astray elsewhere, or add nodes: a full disk refuses new events, and copies wait for room"+a.adviseGivingUp())
	}
	if noInodes != nil {
		a.add(degraded, "the disk is low on inodes: "+list(noInodes), "delete other programs' files from it, and see `df -i`; until then it counts as full, and refuses new events")
	}
	if givenUp, named := a.shardsWhere((*apiv1.ShardStatus).GetTwinGivenUp); givenUp != nil {
		a.add(notice, fmt.Sprintf("%s: %s has been given up, so no log is kept for it", named, a.Region.Twin()), "start its nodes on their disks, and rebuild it when status asks for that")
	}
}

func (a *assessment) adviseGivingUp() string {
	keeps := func(s *apiv1.ShardStatus) bool {
		return s.KeepsTwinZones && !s.TwinGivenUp && s.DrainLeftMs == 0 && a.age(s.Node, s.TwinClosedMs) >= partialAfterMs
	}
	if !slices.ContainsFunc(a.status.Shards, keeps) {
		return ""
	}
	return fmt.Sprintf("; if %s is dead and no room can be found, `twinsurge region give-up %[1]s` frees the logs that are kept for it", a.Region.Twin())
}

// kept returns the size of the checkpoints that a node copies from others. If those die, it needs as much again for a while.
func (a *assessment) kept(node string) (bytes uint64) {
	for _, c := range a.Reports[node].GetRanges() {
		if c.State == "keeping" {
			bytes += c.CheckpointBytes
		}
	}
	return bytes
}

// checkLag names what holds the watermark back: the twin, a log or a range.
func (a *assessment) checkLag() {
	if a.status.Dormant || slices.ContainsFunc(a.status.Shards, (*apiv1.ShardStatus).GetTwinRefused) {
		return
	}
	behind := func(s *apiv1.ShardStatus, ms int64) bool {
		return led(s) && ms > 0 && a.age(s.Node, ms) >= partialAfterMs
	}
	cut, _ := a.shardsWhere(func(s *apiv1.ShardStatus) bool { return behind(s, s.TwinClosedMs) && s.TwinAheadMs == 0 })
	stuck, named := a.shardsWhere(func(s *apiv1.ShardStatus) bool { return behind(s, s.ClosedMs) && s.ClocksAheadMs == 0 })
	wrongTime, _ := a.shardsWhere(func(s *apiv1.ShardStatus) bool { return s.TwinAheadMs > 0 || s.ClocksAheadMs > 0 })
	switch twin := a.Region.Twin(); {
	case stuck != nil:
		a.add(degraded, named+": commits have stalled, which holds the watermark back", "look at the disk, load and clock of "+stuck[0].Node)
	case cut != nil:
		worst := slices.MinFunc(cut, func(s, t *apiv1.ShardStatus) int { return cmp.Compare(s.TwinClosedMs, t.TwinClosedMs) })
		if worst.DrainLeftMs > 0 {
			a.add(degraded, fmt.Sprintf("events from %s are %v behind, so reads are partial: the backlog is draining, with about %v to go",
				twin, seconds(a.age(worst.Node, worst.TwinClosedMs)), seconds(a.status.DrainLeftMs)), "wait; it takes the cores that live traffic leaves")
			return
		}
		advice := fmt.Sprintf("restore the link, and both regions catch up by themselves; if the link is up, see whether a log in %s is waiting or dormant", twin)
		if left, _ := a.shardsWhere(func(s *apiv1.ShardStatus) bool { return !s.KeepsTwinZones && !s.Added }); left != nil && a.twinSeemsGone() {
			advice += fmt.Sprintf("; if %s is dead, `twinsurge region takeover` prices its zones here", twin)
		}
		a.add(degraded, fmt.Sprintf("events from %s are %v behind, so reads are partial: the link is cut or still draining; %s are waiting to go there",
			twin, seconds(a.age(worst.Node, worst.TwinClosedMs)), humanize.IBytes(a.status.BacklogBytes)), advice)
	case a.status.LagMs >= partialAfterMs && wrongTime == nil: // which holds every range back, and checkClocks names
		a.add(degraded, fmt.Sprintf("range %d on %s is %v behind, which holds the watermark back", a.slowest.Range, a.slowest.Node, seconds(a.status.LagMs)),
			"if it does not catch up, add nodes")
	}
}

// checkDetours names two nodes that can't reach each other. Nothing is late for it.
func (a *assessment) checkDetours() {
	if shards, named := a.shardsWhere(func(s *apiv1.ShardStatus) bool { return s.DetourTo != "" }); shards != nil {
		a.add(notice, fmt.Sprintf("%s: %s and %s can't reach each other, so other nodes carry their events", named, shards[0].Node, shards[0].DetourTo),
			"mend the route or the firewall between their ports for the other region")
	}
}

// checkDisputes leaves the verdict to what is missing without those nodes.
func (a *assessment) checkDisputes() {
	if names := slices.Sorted(maps.Keys(a.Disputes)); names != nil {
		a.add(notice, fmt.Sprintf("refused for having other settings: %s (%s)", list(names), a.Disputes[names[0]]),
			"start the nodes that are wrong without those flags; see Settings in docs/guides/runbook.md")
	}
}

// checkOutdatedFlags leaves the verdict alone, since such a node runs by its cluster's settings.
func (a *assessment) checkOutdatedFlags() {
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(a.Reports)), func(name string) bool { return a.Reports[name].GetOutdatedFlags() == "" })
	if len(names) > 0 {
		a.add(notice, fmt.Sprintf("following the cluster's settings, and not their flags: %s (%s)", list(names), a.Reports[names[0]].OutdatedFlags),
			"leave those flags out at the next start; `twinsurge settings` and `twinsurge product` change a running cluster")
	}
}

// checkStrangers leaves the verdict to what is missing without those nodes.
func (a *assessment) checkStrangers() {
	if len(a.Strangers) > 0 {
		a.add(notice, "a stranger was refused: "+slices.Min(a.Strangers),
			"give that node its own data directory, or check --join and --twin on both sides; see Another cluster in docs/guides/runbook.md")
	}
}

// checkClashes leaves the verdict alone: the fault is a sender's, and the count never falls.
func (a *assessment) checkClashes() {
	if clashed, _ := a.shardsWhere(func(s *apiv1.ShardStatus) bool { return s.IdentityClashes > 0 }); clashed != nil {
		a.add(notice, fmt.Sprintf("%d identities were used for different events in the two regions, and both were counted unless `region abandon` came between them: %s", a.status.IdentityClashes, clashed[0].LastClash),
			"fix the sender: a source must never use a seq for two events")
	}
}

// checkDomains warns of a large region whose racks the planner can only guess from names. It leaves the verdict alone.
func (a *assessment) checkDomains() {
	if len(a.Plan.Members) < planner.LargeRegion {
		return
	}
	var unnamed []string
	domains := map[string]bool{}
	for _, m := range a.Plan.Members {
		if domains[m.Domain] = true; m.Domain == "" {
			unnamed = append(unnamed, m.Name)
		}
	}
	const nextStep = "give each node the --domain of its rack or zone, with at least three in all: losing a majority of one log makes every read partial"
	if unnamed != nil {
		a.add(notice, "no failure domain is named for "+list(unnamed)+", so a log's replicas may share a rack", nextStep)
	} else if len(domains) < plan.Copies {
		a.add(notice, "there are fewer than three failure domains, so each log has a majority in one of them", nextStep)
	}
}

// checkPolicy leaves the verdict alone, since both regions price by the same one.
func (a *assessment) checkPolicy() {
	if conflict := a.status.Shards[register.Shard].PolicyConflict; conflict != "" {
		a.add(notice, "conflict: "+conflict, "compare them with `twinsurge policy log`, and put the one that you want; that ends this notice")
	}
}

func seconds(ms int64) time.Duration { return time.Duration(ms/1000) * time.Second }

// counted returns "shard 2", or "shards 0, 1, 3".
func counted(noun string, numbers []uint32) string {
	if len(numbers) > 1 {
		noun += "s"
	}
	return noun + " " + list(numbers)
}

func list[T any](items []T) string {
	var words []string
	for _, item := range items[:min(len(items), maxListed)] {
		words = append(words, fmt.Sprint(item))
	}
	if len(items) > maxListed {
		return fmt.Sprintf("%s and %d more", strings.Join(words, ", "), len(items)-maxListed)
	}
	return strings.Join(words, ", ")
}
