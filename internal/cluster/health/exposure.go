package health

import (
	"fmt"
	"maps"
	"slices"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/cluster/plan"
)

// checkSlow names the nodes that the planner has found slow. While one is, the loss of another may stop a log.
// A slow disk shows by the node's own word too, as every node may have one.
func (a *assessment) checkSlow() {
	var slow, recovering []string
	for _, n := range a.status.Nodes {
		switch why := plan.Slowness(n.Slow); {
		case !n.Up || n.DiskStalledMs > 0: // named already
		case n.SlowSyncMs > 0:
			slow = append(slow, fmt.Sprintf("%s (each sync of its disk takes %v or more)", n.Name, (time.Duration(n.SlowSyncMs)*time.Millisecond).Truncate(100*time.Millisecond)))
		case why == plan.SlowDisk:
			slow = append(slow, n.Name+" (its disk is slow to sync)")
		case why == plan.Stalls:
			slow = append(slow, n.Name+" (it is kept from running)")
		case why == plan.Lags:
			slow = append(slow, n.Name+" (its replicas don't keep up)")
		case why == plan.Probation:
			recovering = append(recovering, n.Name)
		}
	}
	if slow != nil {
		a.add(degraded, "slow: "+list(slow),
			fmt.Sprintf("look at its disk, its CPU limit and its neighbours, and stop no other node meanwhile; the others lead and price in its place, and after %v take its share, unless too few are left", a.ReplaceAfter))
	}
	if recovering != nil {
		a.add(notice, "on probation, for having been slow: "+list(recovering), "wait: it leads and prices again once it has kept up for a while")
	}
}

// checkExposure finds what the loss of one failure domain would stop, though the region has the domains to prevent that.
func (a *assessment) checkExposure() {
	domainOf, sizes := map[string]string{}, map[string]int{}
	var unnamed int // each is a domain by itself
	for _, m := range a.Plan.Members {
		switch domainOf[m.Name] = m.Domain; {
		case m.Draining:
		case m.Domain == "":
			unnamed++
		default:
			sizes[m.Domain]++
		}
	}
	// crowded returns a domain that has more than most of the nodes, or "".
	crowded := func(nodes []string, most int) string {
		held := map[string]int{}
		for _, name := range nodes {
			if d := domainOf[name]; d != "" {
				if held[d]++; held[d] > most {
					return d
				}
			}
		}
		return ""
	}
	// spreads reports whether so many nodes can be chosen with no more than most in any domain.
	spreads := func(nodes, most int) bool {
		room := unnamed
		for _, size := range sizes {
			room += min(size, most)
		}
		return room >= nodes
	}
	const nextStep = "take no domain down until the copies have moved apart, which they do by themselves once every domain is up"

	domains := map[string]bool{}
	exposed, named := a.shardsWhere(func(s *apiv1.ShardStatus) bool {
		voters, wanted := slices.Compact(slices.Sorted(slices.Values(s.Voters))), len(a.Plan.Shards[s.Shard].Nodes)
		d := crowded(voters, (len(voters)-1)/2)
		if d == "" || len(voters) < wanted || !spreads(wanted, (wanted-1)/2) {
			return false
		}
		domains[d] = true
		return true
	})
	if exposed != nil {
		a.add(degraded, fmt.Sprintf("%s: the loss of one failure domain (%s) would stop the log", named, list(slices.Sorted(maps.Keys(domains)))), nextStep)
	}

	clear(domains)
	var ranges []uint32
	for _, r := range a.status.Ranges {
		var serving []string
		for _, c := range r.Copies {
			if c.State == "serving" || c.State == "passive" {
				serving = append(serving, c.Node)
			}
		}
		if d := crowded(serving, len(serving)-1); d != "" && len(serving) > 1 && spreads(2, 1) {
			ranges = append(ranges, r.Range)
			domains[d] = true
		}
	}
	if ranges != nil {
		a.add(degraded, fmt.Sprintf("%s: served from one failure domain alone (%s)", counted("range", ranges), list(slices.Sorted(maps.Keys(domains)))), nextStep)
	}
}
