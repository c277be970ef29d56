//go:build !race

package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
)

// undoDormantLife has an override go on from a replica that is behind, and a second one from the two that had everything.
func undoDormantLife(start func(holder *server, cell event.Cell)) func(r *run, east, _ *region) {
	return func(r *run, east, _ *region) {
		cells, release := east.holdStill()
		defer release()
		cell, holders, log := east.apartFromTheLog(cells)
		east.spared, r.clients.closing = true, true
		holders[1].Kill()
		r.newCrowd([]event.Cell{cell})(east)
		r.pass(time.Second)
		log[0].Kill()
		r.crowd(east, cell, event.RideRequest)
		r.pass(7 * time.Second)
		east.goOnFrom(log, log[0])
		start(holders[1], cell)
		r.pass(5 * time.Second)
		east.goOnFrom(log, log[1:]...)
		east.awaitVerdict(func() {})
		if r.pass(15 * time.Second); east.status().NeedsRebuild {
			r.fail(errors.New("status asks for a rebuild"))
		}
		log[0].givenUp, east.spared = false, false
		log[0].start()
	}
}

func TestADormantLifeThatIsUndoneNeedsNoRebuild(t *testing.T) {
	t.Run("with memory to spare", func(t *testing.T) {
		scenario(t, 1, calmRegions(7, 32), undoDormantLife(func(holder *server, _ event.Cell) { holder.start() }))
	})
	t.Run("short of memory", func(t *testing.T) {
		showBug(t, "STATE-1701", "status asks for a rebuild", calmRegions(7, 32), undoDormantLife((*server).saveDormantLife))
	})
}
