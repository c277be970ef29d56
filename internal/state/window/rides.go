package window

import (
	"runtime"

	"github.com/twinsurge/twinsurge/internal/event"
)

// WatchRides says whether Changed also reports the cells whose Rides may differ, until Unwatch.
// That takes passes of its own over events and sheets, so that it costs nothing while it is off.
func (r *Range) WatchRides(on bool) { r.live.ridesWatched = on }

// Rides returns a cell's requests and trips in the windows that end with
// the present second. It goes with the last call to Changed or Distinct.
func (r *Range) Rides(slot Slot) (requests, trips [len(Lengths)]uint64) {
	defer runtime.KeepAlive(r)
	if slot != 0 {
		for w, sums := range r.live.wholeSums(slot) {
			requests[w], trips[w] = sums[event.RideRequest], sums[event.TripCompleted]
		}
	}
	return requests, trips
}

func isRide(f field) bool { return f == field(event.RideRequest) || f == field(event.TripCompleted) }

func (l *live) noteRideEvents(b *batch, events []event.Event) {
	for i := range events {
		l.cells.changed.addIf(b.slots[i], isRide(field(events[i].Kind%event.Kinds)))
	}
}

func (l *live) noteRideTallies(tallies []tally) {
	for _, t := range tallies {
		l.cells.changed.addIf(t.slot(), isRide(t.field()))
	}
}

// noteRideSheets takes the sheets that the step to the present has added to a window, or taken off one.
func (l *live) noteRideSheets() {
	for _, age := range [...]event.Second{0, Lengths[0], Lengths[1], Lengths[2]} {
		s := l.sheet(l.present - age)
		for tallies := range s.loose.All {
			l.noteRideTallies(tallies)
		}
		l.eachRun(s, 0, func(r *rows, from, to int) {
			for i := from; i < to; i++ {
				l.cells.changed.addIf(r.slots[i], r.sums[i][event.RideRequest]|r.sums[i][event.TripCompleted] != 0)
			}
		})
	}
}
