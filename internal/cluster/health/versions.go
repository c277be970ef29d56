package health

import (
	"cmp"
	"fmt"
	"slices"
)

// checkOtherVersions leaves the verdict to what is missing without those peers.
func (a *assessment) checkOtherVersions() {
	if len(a.OtherVersions) > 0 {
		a.add(notice, "two releases refuse each other, as if the link were cut: "+slices.Max(a.OtherVersions),
			"upgrade all nodes of one region, then all of the other, then the witness, and take no region over meanwhile; see docs/guides/upgrading.md")
	}
}

// checkVersion names what holds an upgrade back. That is no fault, so it leaves the verdict alone.
func (a *assessment) checkVersion() {
	var behind []string
	for _, n := range a.status.Nodes {
		if n.MaxVersion <= a.status.ClusterVersion {
			behind = append(behind, n.Name)
		}
	}
	if len(behind) < len(a.status.Nodes) {
		a.add(notice, fmt.Sprintf("an upgrade is under way: the cluster stays at version %d for %s", a.status.ClusterVersion, cmp.Or(list(behind), "a node that is down, or "+a.Region.Twin().String())),
			"it rises once every node of both regions runs the new release without --hold-version")
	}
}
