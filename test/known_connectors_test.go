package test

import (
	"fmt"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/harness/known"
)

func TestAFileThatGainsAnEventInACutCountsOnce(t *testing.T) {
	long(t)
	c := newCluster(t)
	bug := known.Bug(t, "CONN-207")
	file := fileWith(t, "rides.csv", fmt.Sprintf("at,cell,id\n%d,%s,1\n%[1]d,%[2]s,2\n", time.Now().UnixMilli(), cells[0]))
	c.Cut()
	c.waitUntilCutShows()
	c.run("send", file, "--region", east, "--mapping", fileWith(t, "m.yaml", copiedMapping+"events: {a: {}}"))
	execute("", "send", file, "--dir", c.dir, "--region", west, "--mapping", fileWith(t, "m.yaml", copiedMapping+"events: {a: {}, b: {where: [{from: id, min: 9}]}}"))
	c.Heal()
	c.waitUntilHealthy()
	if got := c.totalsSoFar(cells[0]).RideRequest; got != 2 {
		bug.Errorf("2 requests count as %d", got)
	}
}
