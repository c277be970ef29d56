package window

import (
	"slices"
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
)

// Four billion events would take minutes to apply, so nearly all go in as full
// tallies, as Load puts them. They lie in one second, so that its sheet passes 2^32 too.
func TestWindowCountsPassFourBillion(t *testing.T) {
	if testing.Short() {
		t.Skip("it holds half a gigabyte")
	}
	const tallies, more = 1 << 32 / fieldMask, 1000
	const trips, busy = tallies*fieldMask + more, tallies*fieldMask + fieldMask
	r, cell := mustLoad(t, nil, newMemoryDisk()), testCell(1)
	r.Advance(testStart, testStart)
	r.catchUp()
	slot := r.Admit(cell)
	for range tallies {
		r.live.count(testStart, emptyTally(slot)|countField(event.TripCompleted, fieldMask)|countField(event.DriverBusy, fieldMask))
	}
	// One kind goes over by an event, the other by a tally.
	r.live.count(testStart, emptyTally(slot)|countField(event.DriverBusy, fieldMask))
	r.live.loose = nil // it would be combined once for each block
	r.Apply(slices.Repeat([]event.Event{{Time: testStart.Millis(), Cell: cell, Kind: event.TripCompleted}}, more))

	for _, at := range []struct{ present, end event.Second }{{0, 1}, {0, 0}, {59, 61}, {60, 60}, {300, 301}, {900, 901}} {
		r.Advance(testStart+at.present, testStart)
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
