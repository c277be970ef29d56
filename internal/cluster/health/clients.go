package health

import (
	"fmt"
	"maps"
	"slices"

	pb "github.com/twinsurge/twinsurge/internal/cluster/clusterpb"
)

// refusedLatelyMs is for how long after its last refusal a client counts as being refused.
const refusedLatelyMs = 10_000

// checkClients names whoever is using something up. The others are served, so the verdict stays.
func (a *assessment) checkClients() {
	resources, nodes := map[string][]string{}, map[string][]string{}
	for _, n := range a.status.Nodes {
		for _, r := range n.RefusedClients {
			if a.age(n.Name, r.LastMs) < refusedLatelyMs {
				resources[r.Client], nodes[r.Client] = append(resources[r.Client], r.Resource), append(nodes[r.Client], n.Name)
			}
		}
	}
	distinct := func(names []string) string { return list(slices.Compact(slices.Sorted(slices.Values(names)))) }
	clients := slices.Sorted(maps.Keys(resources))
	advice := "clients that ask for less are still served; slow this one down, or add nodes if its load is wanted"
	if a.requestsMayPileUp() {
		advice = "mend the other problems first: requests pile up while a node or a log is out of reach, so the client may be asking no more than usual"
	}
	for _, c := range clients[:min(len(clients), maxListed)] {
		a.add(notice, fmt.Sprintf("%s has used up its share of %s, and is being refused at %s", c, distinct(resources[c]), distinct(nodes[c])), advice)
	}
}

// requestsMayPileUp reports whether a fault could make a light client look like a heavy one.
func (a *assessment) requestsMayPileUp() bool {
	failing, _, _ := a.dialFailures(func(f *pb.DialFailure) bool { return !f.OnlyLookup })
	return a.severity == unavailable || len(failing) > 0
}
