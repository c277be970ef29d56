//go:build !race

package sim

import (
	"testing"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
)

// The survivor's clock is behind the twin's watermark, so it takes none of the events that are offered. Their senders try again later.
func TestTheTwinsWatermarkPassesNothingThatASlowSurvivorAcknowledges(t *testing.T) {
	scenario(t, 3, func(s *shape) { calmRegions(3, 1)(s); s.sendEvery = 40 * ms }, func(r *run, east, west *region) {
		survivor, cell := east.nodes[0], r.clients.cells[0]
		survivor.Kill()
		r.pass(20 * time.Second)
		end := survivor.goOnInCut(15 * time.Second)
		survivor.start()
		for range 10 {
			r.pass(time.Second)
			r.crowdAt(east, cell, event.RideRequest, r.Now()-16_000)
		}
		r.pass(time.Minute)
		east.expectDormant(apiv1.DormantVoters)
		end()
		for range 300 {
			r.pass(10 * ms)
			for _, n := range west.nodes {
				r.readCell(n, cell, r.Now().Second())
			}
		}
	})
}
