package test

import "testing"

// The leases from before the restart must run out first, and a long one outlasts a read's patience.
func TestARegionThatRestartsIsHealthyOnlyOnceItsRangesHavePublishers(t *testing.T) {
	long(t)
	t.Parallel()
	c := startCluster(t, "--lease", "8s")
	c.waitUntilHealthy()
	c.kill(c.names(east)...)
	c.start(c.names(east)...)
	c.waitForStatus(east, "healthy", func(s status) bool { return s.Verdict == "healthy" })
	must(t, get(c.any(east)+"/v1/cells/"+cells[0]+"/multiplier", new(struct{})))
}
