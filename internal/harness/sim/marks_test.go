//go:build !race

package sim

import (
	"testing"
	"time"
)

// The replica that has restarted proves its disk by its mark.
func TestARegionGoesOnWithTwoOfItsThreeNodes(t *testing.T) {
	scenario(t, 3, calmRegions(3, 1), func(r *run, east, _ *region) {
		returns, stays := east.nodes[0], east.nodes[1]
		returns.Kill()
		stays.Kill()
		defer stays.start()
		r.pass(3 * time.Second)
		returns.start()
		r.pass(3 * time.Second)
		r.fail(east.leaderless())
	})
}
