package health

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/event/gaps"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// suspicion is how strong a reason there is to rebuild a region, if the two differ.
type suspicion int

const (
	blameless suspicion = iota
	overridden
	// The events of its own are counted differently, as when it lost some before the twin had them.
	miscounting
	// Its ranges had read entries that it lost. Those may have held the twin's events too, which then count twice.
	straying
	strayingAndMiscounting
	// The twin has events that it has lost, and a rebuild of the twin would destroy them.
	forgetful
)

func (a *assessment) suspect(r event.Region) (most suspicion, overriddenMs int64) {
	var forgot, ownDiffer, strayed bool
	for _, s := range a.status.Shards {
		at, lacking := s.OverriddenMs, s.Pairing == "stranded"
		if r != a.Region {
			at, lacking = s.TwinOverriddenMs, s.Pairing == "twin_lost"
		}
		overriddenMs, forgot = max(overriddenMs, at), forgot || lacking || slices.Contains(s.Forgetful, r.String())
		ownDiffer = ownDiffer || slices.Contains(s.DifferingOrigins, r.String())
		strayed = strayed || slices.Contains(s.StrayedRegions, r.String())
	}
	switch {
	case forgot:
		return forgetful, overriddenMs
	case strayed && ownDiffer:
		return strayingAndMiscounting, overriddenMs
	case strayed:
		return straying, overriddenMs
	case overriddenMs == 0:
		return blameless, 0
	case ownDiffer:
		return miscounting, overriddenMs
	}
	return overridden, overriddenMs
}

// checkRebuild finds a rebuild that can't end. A log opens only once every range runs. If another
// starts over about then, the ranges need checkpoints of the twin's again, which an open log can't go on from.
func (a *assessment) checkRebuild() {
	open, named := a.shardsWhere(func(s *apiv1.ShardStatus) bool { return s.Pairing == "paired" })
	refilled, _ := a.shardsWhere(func(s *apiv1.ShardStatus) bool { return s.Pairing == "rebuilding" })
	// One range's reports may be older than a log's, but not those of every range.
	noneRuns := !slices.ContainsFunc(a.status.Ranges, runs) && slices.ContainsFunc(a.status.Ranges, a.lacksCheckpoint)
	// A log that was added about then is no copy of its twin, though ranges whose checkpoints are from before it can run.
	first := a.status.Shards[0]
	leftOut := led(first) && first.Pairing == "rebuilding" &&
		slices.ContainsFunc(open, func(s *apiv1.ShardStatus) bool { return s.Added && led(s) && !s.Refilled })
	if open == nil || refilled == nil || !noneRuns && !leftOut {
		return
	}
	a.status.NeedsRebuild = true
	a.add(unavailable, named+": opened before the other logs started over, so the rebuild can't end",
		fmt.Sprintf("begin it again with `twinsurge region rebuild %s`", a.Region))
}

// checkLostRanges finds the ranges that only the twin can give back, as their checkpoints are gone and the logs are trimmed.
func (a *assessment) checkLostRanges() {
	if unready, _ := a.shardsWhere(func(s *apiv1.ShardStatus) bool { return !led(s) || s.Pairing != "paired" }); unready != nil {
		return
	}
	var lost []uint32
	for _, r := range a.status.Ranges {
		// The planner is about to try such a copy.
		stray := slices.ContainsFunc(r.Copies, func(c *apiv1.RangeCopy) bool { return c.State == "leaving" && c.CheckpointMs != 0 })
		if !runs(r) && !stray && a.everyReplica(r, func(c *apiv1.RangeCopy) bool { return c.State == "fetching" && c.CheckpointLost }) {
			lost = append(lost, r.Range)
		}
	}
	if lost != nil {
		a.status.NeedsRebuild = true
		a.add(unavailable, counted("range", lost)+": no node has a checkpoint that the logs go on from",
			fmt.Sprintf("bring back a disk that has one, or refill this region from %s with `twinsurge region rebuild %s`", a.Region.Twin(), a.Region))
	}
}

// checkHandback says why a rebuild that has been ordered doesn't begin.
func (a *assessment) checkHandback() {
	for _, s := range a.status.Shards {
		if s.RebuildAwaits != "" {
			a.add(degraded, fmt.Sprintf("log shard %d: the rebuild waits, as %s", s.Shard, s.RebuildAwaits),
				"start any node that is down, or `twinsurge node remove` one that is gone or can't use its disk; the rebuild then goes on")
		}
	}
}

func runs(r *apiv1.RangeStatus) bool {
	return slices.ContainsFunc(r.Copies, func(c *apiv1.RangeCopy) bool { return c.State == "serving" || c.State == "catching_up" })
}

// lacksCheckpoint reports whether each of a range's replicas says that it has nothing to load.
func (a *assessment) lacksCheckpoint(r *apiv1.RangeStatus) bool {
	return a.everyReplica(r, func(c *apiv1.RangeCopy) bool { return c.State == "fetching" })
}

// everyReplica reports whether some replica says so, and every other that is not being removed.
func (a *assessment) everyReplica(r *apiv1.RangeStatus, says func(*apiv1.RangeCopy) bool) (said bool) {
	for _, node := range a.Plan.Ranges[r.Range].Replicas {
		if slices.ContainsFunc(r.Copies, func(c *apiv1.RangeCopy) bool { return c.Node == node && says(c) }) {
			said = true
		} else if member, _ := a.Plan.Member(node); !member.Draining {
			return false
		}
	}
	return said
}

// checkAgreement says what the logs and the digests have shown, and which region to rebuild if the two differ.
func (a *assessment) checkAgreement() {
	s, differ := a.status, ""
	s.ComparedMs = math.MaxInt64
	for i, shard := range s.Shards {
		s.Gaps = gaps.Union(s.Gaps, shard.Gaps)
		s.DifferingRanges = append(s.DifferingRanges, shard.DifferingRanges...)
		s.NeedsRebuild = s.NeedsRebuild || shard.Pairing == "refused" || shard.Pairing == "stranded" || refused(shard) && !a.twinLostMore()
		if i < len(s.Ranges) && !shard.Added { // else it has none to compare
			s.ComparedMs = min(s.ComparedMs, shard.ComparedMs)
		}
	}
	if slices.Sort(s.DifferingRanges); s.DifferingRanges != nil {
		differ = counted("range", s.DifferingRanges)
	}
	if shards, named := a.shardsWhere(func(s *apiv1.ShardStatus) bool { return len(s.Forgetful) > 0 }); shards != nil {
		differ = cmp.Or(differ, named)
	}
	ours, oursAt := a.suspect(a.Region)
	theirs, theirsAt := a.suspect(a.Region.Twin())
	if differ == "" {
		if a.lacksPrices(a.Region) && slices.ContainsFunc(s.Shards, refused) || slices.ContainsFunc(s.Shards, (*apiv1.ShardStatus).GetTwinRefused) {
			a.checkPrices("") // the regions are not compared while a log is refused
		} else if s.ComparedMs < max(oursAt, theirsAt) {
			a.add(degraded, "the regions have not been compared since a log went on without some of its replicas",
				"that takes ten seconds once both are level, with two replicas of every range")
		} else if max(ours, theirs) < forgetful {
			a.checkPrices("; their counts agree")
			a.checkStrayed(ours)
		}
		return
	}
	s.NeedsRebuild = s.NeedsRebuild || ours >= theirs
	differ += ": the regions differ"
	a.checkLeftOut()
	switch lost := a.Region; {
	case ours != theirs:
		if theirs > ours {
			lost = lost.Twin()
		}
		advice := a.adviseRebuild(lost) + fmt.Sprintf(", and once that has begun, `twinsurge region takeover --by %s` prices its zones", lost.Twin())
		a.add(degraded, fmt.Sprintf("%s, as a log of %s has lost entries", differ, lost), advice)
	case ours == forgetful:
		a.add(degraded, differ+", and each has lost events that the other holds",
			"have senders resend what they sent before the loss, then `twinsurge region rebuild` either region; without that, what only it holds of the other's events is gone")
	default:
		a.add(degraded, differ+", and nothing shows which is wrong",
			"`twinsurge compare` names the cells, and `twinsurge region rebuild` refills the region that is wrong from the other; unless both were overridden, please report this")
	}
}

// checkLeftOut is for regions that differ. Where they agree, the twin had those events already.
func (a *assessment) checkLeftOut() {
	var events uint64
	shards, named := a.shardsWhere(func(s *apiv1.ShardStatus) bool { return s.EventsLeftOut > 0 })
	for _, s := range shards {
		events += s.EventsLeftOut
	}
	if events > 0 {
		a.add(degraded, fmt.Sprintf("%s: up to %d acknowledged events can't be shipped to %s, as they are older than --max-age, and it can't tell whether it has them", named, events, a.Region.Twin()),
			fmt.Sprintf("a rebuild of %s keeps their logs as `log/*/*.astray`; status then gives the command that takes them back", a.Region))
	}
}

// checkPrices asks for the rebuild of a region that has lost only prices. It is for regions whose
// counts are known to agree, since otherwise the counts must decide which of them is copied.
func (a *assessment) checkPrices(counts string) {
	for _, r := range []event.Region{a.Region, a.Region.Twin()} {
		if shards, named := a.shardsWhere(func(s *apiv1.ShardStatus) bool { return slices.Contains(s.LackingPrices, r.String()) }); shards != nil {
			a.status.NeedsRebuild = a.status.NeedsRebuild || r == a.Region
			a.add(degraded, fmt.Sprintf("%s: the regions differ, as the history of %s lacks prices that %s holds, or has some that its log lost%s", named, r, r.Twin(), counts), a.adviseRebuild(r))
		}
	}
}

// clearedWithin is how many milliseconds of comparisons it takes to clear a copy, if they can.
const clearedWithin = int64(3 * timing.Compare)

// checkStrayed finds the copies that refuse their counts, in regions that are not known to differ. Comparisons
// prove nothing while senders give events to both regions, so the one that was overridden may be rebuilt instead.
func (a *assessment) checkStrayed(ours suspicion) {
	var strayed []uint32
	var overdue bool
	for _, r := range a.status.Ranges {
		for _, c := range r.Copies {
			if c.StrayedMs != 0 {
				strayed, overdue = append(strayed, r.Range), overdue || a.status.ComparedMs > c.StrayedMs+clearedWithin
			}
		}
	}
	if strayed == nil {
		return
	}
	advice := "that ends once the regions are found equal, which takes ten seconds in which no sender gives events to both"
	if slices.ContainsFunc(a.status.Shards, (*apiv1.ShardStatus).GetOnlyStrayed) {
		advice = fmt.Sprintf("neither region has another copy, so events of the gap that were resent may count twice; restore a backup, or accept that with `twinsurge region abandon --lost-entries --region %s`", a.Region)
	} else if overdue && ours != blameless && !a.lacksPrices(a.Region.Twin()) {
		a.status.NeedsRebuild, advice = true, advice+"; or "+a.adviseRebuild(a.Region)
	}
	a.add(degraded, counted("range", slices.Compact(strayed))+": a copy had read entries that a log has lost, and refuses its counts", advice)
}

func (a *assessment) lacksPrices(r event.Region) bool {
	return slices.ContainsFunc(a.status.Shards, func(s *apiv1.ShardStatus) bool { return slices.Contains(s.LackingPrices, r.String()) })
}

func (a *assessment) adviseRebuild(r event.Region) string {
	return fmt.Sprintf("`twinsurge region rebuild %s` gives %s what only %[1]s's logs hold, then refills %[1]s from it; %[1]s serves nothing meanwhile", r, r.Twin())
}
