package health

import (
	"fmt"
	"math"
	"slices"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
)

// checkAgreement says what the digests have shown, and which region to rebuild if they differ.
// That is the one that was overridden last: it may have lost what its twin holds, whereas its
// twin is given all that its logs hold before the rebuild begins.
func (a *assessment) checkAgreement() {
	s, twin := a.status, a.Region.Twin()
	var ours, theirs int64 // the latest overrides
	s.ComparedMs = math.MaxInt64
	for i, shard := range s.Shards {
		ours, theirs = max(ours, shard.OverriddenMs), max(theirs, shard.TwinOverriddenMs)
		s.DifferingRanges = append(s.DifferingRanges, shard.DifferingRanges...)
		if i < len(s.Ranges) { // else it has none to compare
			s.ComparedMs = min(s.ComparedMs, shard.ComparedMs)
		}
	}
	slices.Sort(s.DifferingRanges)
	some := func(pairing string) bool {
		return slices.ContainsFunc(s.Shards, func(shard *apiv1.ShardStatus) bool { return shard.Pairing == pairing })
	}
	s.NeedsRebuild = some("refused") || some("stranded")
	if s.DifferingRanges == nil {
		if s.ComparedMs < max(ours, theirs) {
			a.add(degraded, "the regions have not been compared since a log went on without some of its replicas",
				"that takes ten seconds once both are level, with two replicas of every range")
		}
		return
	}
	differ := counted("range", s.DifferingRanges) + ": the regions differ"
	s.NeedsRebuild = s.NeedsRebuild || ours >= theirs
	if max(ours, theirs) == 0 {
		a.add(degraded, differ+", and no override explains it",
			"`twinsurge compare` names the cells; `twinsurge region rebuild` refills the region that is wrong from the other; unless it was restored from a backup, please report this")
		return
	}
	lost, other := a.Region, twin
	if theirs > ours {
		lost, other = twin, a.Region
	}
	next := fmt.Sprintf("`twinsurge region rebuild %s` gives %s what only %[1]s's logs hold, then refills %[1]s from it; %[1]s serves nothing meanwhile", lost, other)
	if min(ours, theirs) > 0 {
		next += fmt.Sprintf("; %s was overridden too, so first have senders resend anything that it lost", other)
	}
	a.add(degraded, fmt.Sprintf("%s, since a log of %s went on without some of its replicas", differ, lost), next)
}
