//go:build !race

package sim

import (
	"testing"
	"time"
)

// A restore goes on without one node, which then returns on its disk from after the backup. Its checkpoints hold events
// that the log has lost, and senders resend those. The twin is empty, so no comparison can show which copy is right.
func TestARestoreWithAnOverrideCountsNoResendTwice(t *testing.T) {
	scenario(t, 2, func(s *shape) {
		calmRegions(3, 3)(s)
		s.sendEvery, s.resend, s.checkpointEvery = 150*ms, 0.5, time.Second
	}, func(r *run, east, _ *region) {
		later := east.restoreAfter(8 * time.Second)
		n := east.nodes[0]
		release := n.hold()
		n.restore(diskCopy{image: later[n].image})
		for _, other := range east.present() {
			other.Reboot()
		}
		n.givenUp = true
		r.pass(2 * time.Second)
		r.await(east.leaderless)
		n.givenUp = false
		release()
		for _, s := range r.clients.sources {
			r.send(s, 0, len(s.facts), east.id)
		}
	})
}
