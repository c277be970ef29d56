package window

import (
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
)

// A gateway whose clock is a little ahead reads the second that is about to begin, just as a publisher gets a new term.
// That second's census then has fewer slots than the one which the publisher saw last.
func TestFreeDriversAreReportedThoughTheNextSecondWasReadFirst(t *testing.T) {
	for _, silence := range []event.Second{5, 9, 10, 11, 90} {
		r, now := mustLoadWith(t, nil, newMemoryDisk(), 10), testStart
		free := map[event.Cell]uint32{}
		tick := func() {
			r.Changed(func(changes []Change) {
				for _, c := range changes {
					free[c.Cell] = r.FreeDrivers(c.Slot)
				}
			})
		}
		pass := func(seconds event.Second) {
			for range seconds {
				now++
				r.Advance(now, now)
				tick()
			}
		}
		r.Advance(now, now)
		r.WatchFreeDrivers(true)
		for n := range 5 {
			r.Apply([]event.Event{{Time: now.Millis(), Cell: testCell(n), Kind: event.DriverAvailable, Actor: 1}})
		}
		pass(silence)

		r.Unwatch()
		mustRead(t, r, testCell(0), now+2)
		r.WatchFreeDrivers(true)
		tick()
		pass(6)
		if got, seen := free[testCell(4)]; got != 0 || !seen {
			t.Errorf("after %d s of silence, free drivers were last reported as %v", silence, free)
		}
	}
}
