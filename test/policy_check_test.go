package test

import (
	"fmt"
	"testing"
	"time"
)

func TestAPolicyThatReadsASignalIsCheckedOnAnArea(t *testing.T) {
	long(t)
	c := newCluster(t)
	c.run("signal", "add", "eta", "--keep", "count,sum")
	c.run("send", fileWith(t, "ride.csv", fmt.Sprintf("time_ms,cell,kind,actor\n%d,%s,RIDE_REQUEST,1\n", time.Now().UnixMilli(), cells[0])))
	c.totalsSoFar(cells[0])
	contains(t, c.run("policy", "check", fileWith(t, "policy.json", `{"rules": [{"target": "eta_sum_300 / 180.0"}]}`), "--area", cells[0]), "Of 1 cells")
}
