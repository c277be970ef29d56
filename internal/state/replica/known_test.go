package replica

import (
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/known"
	"github.com/twinsurge/twinsurge/internal/state/window"
)

func TestACellWithEventsDatedAheadIsReadFromMemoryWhileEveryLogStalls(t *testing.T) {
	bug, g := known.Bug(t, "STATE-104"), newRig(t).start().ready(time.Minute)
	ahead := event.Event{Time: g.TrueTime() + 5000, Cell: stadium, Kind: event.RideRequest, Actor: 1}
	g.log[0] = append(g.log[0], entry{closed: g.TrueTime() + 1, events: []event.Event{ahead}})
	g.Run(200 * time.Millisecond)
	for s := range g.log {
		g.stalled[s] = true
	}
	g.Run(10 * time.Second)
	r := g.host.slots[cluster.RangeOf(stadium)].Load()
	if finish := r.windows.Read(stadium, g.TrueTime().Second()+1, new(window.Reading)); finish != nil {
		bug.Errorf("the read is recounted from disk (error: %v)", finish())
	}
}
