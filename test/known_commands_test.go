package test

import (
	"testing"

	"github.com/twinsurge/twinsurge/internal/harness/known"
)

func TestPolicySetTurnsToTheTwinOfARegionWithNoMajority(t *testing.T) {
	long(t)
	c := newCluster(t)
	bug, survivor := known.Bug(t, "OP-901"), c.URLs(east)[0]
	c.waitUntilHealthy() // so that its routes name the twin
	c.kill(c.names(east)[1:]...)
	if got := execute("", "policy", "set", "--max", "3", "--addr", survivor, "--timeout", "15s"); got.err != nil {
		bug.Errorf("%s", got.stderr)
	}
	run(t, "policy", "set", "--max", "2", "--addr", survivor, "--region", west)
}
