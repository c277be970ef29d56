package window

import (
	"runtime"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/state/window/layer"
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

func (l *live) noteRideEvents(slots []Slot, events []event.Event) {
	for i := range events {
		l.cells.changed.addIf(slots[i], isRide(field(events[i].Kind%event.Kinds)))
	}
}

func (l *live) noteRideLayer(counts []layer.Tally) {
	for _, t := range counts {
		l.cells.changed.addIf(Slot(t.Place/event.Kinds), isRide(field(t.Place%event.Kinds)))
	}
}
