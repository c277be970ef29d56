//go:build !race

package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// JUDGE-1. The leader's pause puts the time that the twin agreed with into the past, but the other replicas have kept it.
func TestOneOfTheTwinsTwoClocksDoesNotHoldAPausedLeaderBack(t *testing.T) {
	scenario(t, 3, func(s *shape) { calmRegions(3, 3)(s); s.pauses = true }, func(r *run, east, west *region) {
		cells, release := east.holdStill()
		defer release()
		slow, dead := west.nodes[0], west.nodes[1]
		for range 25 {
			slow.ClockError -= 100 * ms
			r.pass(100 * ms)
		}
		r.pass(6 * time.Second)
		dead.Kill()
		east.leaderOf(0).pauseWithClocks(8 * time.Second)
		r.pass(25 * time.Second)
		r.crowd(east, cells[0], event.RideRequest)
		r.pass(10 * time.Second)
		if got, _ := east.priceNow(cells[0]); got.Published == 0 || r.Now()-east.closed() > timing.Partial {
			r.fail(fmt.Errorf("the price is %+v, and the log is %d ms behind", got, r.Now()-east.closed()))
		}
		slow.ClockError = 0
		dead.start()
	})
}
