package health

import "fmt"

// EmptyAdvice says what an operator can do for a node on an empty directory, which has found no node with data.
func EmptyAdvice(cluster, url string) string {
	return fmt.Sprintf("if the cluster is new, start both regions and run `twinsurge init --cluster %s --addr %s` once; "+
		"if it has run before, don't: mount the volumes, or start a node that has its data, in either region", cluster, url)
}

// explainNoPlan leaves the advice to the planner if that has found the cluster's data in the twin.
func (a *assessment) explainNoPlan() {
	a.severity = unavailable
	a.status.NeedsRebuild = a.AwaitsRefill
	if !a.AwaitsRefill {
		a.add(unavailable, "this node has no plan yet, and takes no events: no node with this region's data has answered", EmptyAdvice(a.Cluster, a.URL))
	}
}
