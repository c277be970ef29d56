package replica

import (
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/harness/known"
)

func TestAClockThatWasALittleAheadLeavesThePresentWhereTheLogHasIt(t *testing.T) {
	bug, g := known.Bug(t, "STATE-11"), newRig(t)
	g.Run(2 * time.Minute)
	g.start().ready(10 * time.Second)
	g.Skew = 2500 * time.Millisecond
	g.Run(5 * time.Second)
	g.Skew = 0
	g.Run(200 * time.Millisecond)
	want, _ := g.read()
	r := g.host.lockServing(stadium.Range(cluster.Ranges))
	defer r.mu.Unlock()
	if priced, _ := r.windows.Distinct(stadium); uint64(priced.Riders[0]) != want.Windows[0].Riders {
		bug.Errorf("a price would be made of %d riders, and the last minute has %d", priced.Riders[0], want.Windows[0].Riders)
	}
}
