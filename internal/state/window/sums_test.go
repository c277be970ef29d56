package window

import (
	"slices"
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
)

// Four billion events would take minutes to apply, so nearly all go in as
// tallies, as repeats do. They lie in one second, so that its sheet passes 2^32 too.
func TestWindowCountsPassFourBillion(t *testing.T) {
	const most, more = 1<<32 - 4, 1000
	const trips, busy = most + more, most + 63
	r, cell := mustLoad(t, nil, newMemoryDisk()), testCell(1)
	r.Advance(testStart, testStart)
	r.catchUp()
	slot := r.Admit(cell)
	r.live.count(testStart, makeTally(slot, field(event.TripCompleted), most))
	r.live.count(testStart, makeTally(slot, field(event.DriverBusy), most))
	// One kind goes over by an event, the other by a tally.
	r.live.count(testStart, makeTally(slot, field(event.DriverBusy), busy-most))
	r.Apply(slices.Repeat([]event.Event{{Time: testStart.Millis(), Cell: cell, Kind: event.TripCompleted}}, more))

	for _, at := range []struct{ present, end event.Second }{{0, 1}, {0, 0}, {59, 61}, {60, 60}, {300, 301}, {900, 901}} {
		r.Advance(testStart+at.present, testStart)
		if at.present == 60 { // the other windows lose it from a layer
			r.catchUp()
			r.live.pack(testStart, true)
		}
		for w, got := range mustRead(t, r, cell, testStart+at.end).Windows {
			var want Counts
			if 0 < at.end && at.end <= Lengths[w] {
				want.ByKind[event.TripCompleted], want.ByKind[event.DriverBusy] = trips, busy
			}
			if got.Counts != want {
				t.Errorf("at %+v the window of %d s has %v, want %v", at, Lengths[w], got.Counts, want)
			}
		}
	}
}
