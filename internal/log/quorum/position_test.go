package quorum

import (
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// backers counts the replicas that show no change since the leader was at a place.
func (w *trio) backers(term, index uint64) (n int) {
	for _, d := range w.running() {
		if p := d.Position(); p.ID == d.id && p.Term == term && p.Changed <= index {
			n++
		}
	}
	return n
}

func TestAMajorityShowsAChangeBeforeItIsCommitted(t *testing.T) {
	eachSeed(t, func(w *trio) {
		for _, d := range w.running() {
			d.host.Inspect = func(data []byte) (event.Millis, Scope) {
				if string(data) == "change" {
					return 2, OwnRegion
				}
				return 1, Routine
			}
		}
		w.Run(time.Second)
		term, index := w.leader().Applied()
		if w.write("routine"); w.backers(term, index) != 3 {
			w.t.Errorf("a routine entry left %d backers", w.backers(term, index))
		}
		if w.write("change"); w.backers(term, index) > 1 {
			w.t.Errorf("a committed change left %d backers", w.backers(term, index))
		}
		if p := w.leader().Position(); p.Closed != 2 || p.ChangedForBoth > index {
			w.t.Errorf("the leader is at %+v", p)
		}
	})
}

// Its position is read by another goroutine, which may wake first.
func TestAReplicaThatWasFrozenForALapseHasNoPosition(t *testing.T) {
	w := newTrio(t, 1)
	w.Run(time.Second)
	w.a.frozen = true
	if w.Run(timing.Lapse - time.Second); w.a.Position().ID != w.a.id {
		t.Errorf("before the lapse it is at %+v", w.a.Position())
	}
	if w.Run(2 * time.Second); w.a.Position() != (Position{}) {
		t.Errorf("after the lapse it is at %+v", w.a.Position())
	}
}
