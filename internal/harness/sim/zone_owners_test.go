//go:build !race

package sim

import (
	"fmt"
	"testing"
	"time"
)

// GATE-2551. Streams go by these terms to say whether a cut keeps a zone's prices from them.
func TestADormantRegionsReplicasSayWhoOwnsAMovedZone(t *testing.T) {
	scenario(t, 1, calmRegions(3, 6), func(r *run, _, _ *region) {
		z := crowded.Zone()
		giver := r.regions[r.shape.cluster.Home(z)]
		giver.recordMove(z, false)
		giver.twin().awaitPrice(crowded)
		r.pass(3 * time.Second)
		defer cutRegions(giver, 0)()
		giver.restartWithClocksMoved(0)
		r.pass(10 * time.Second)
		told := false
		for _, n := range giver.nodes {
			progress, err := n.Prices.Progress(0)
			if err == nil {
				r.fail(fmt.Errorf("%v holds a lease, so its region is not dormant", n))
			}
			told = told || progress.Zones.Term(z, giver.id).Owner() != giver.id
		}
		if !told {
			r.fail(fmt.Errorf("no replica says that %v has moved", z))
		}
	})
}
