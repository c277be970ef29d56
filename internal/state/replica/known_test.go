package replica

import (
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/harness/known"
	"github.com/twinsurge/twinsurge/internal/state/window"
)

func TestThePresentIsReadFromMemoryWhileEveryLogStalls(t *testing.T) {
	bug, g := known.Bug(t, "STATE-104"), newRig(t).start().ready(time.Minute)
	for s := range g.log {
		g.stalled[s] = true
	}
	g.Run(130 * time.Second)
	r := g.host.slots[cluster.RangeOf(stadium)].Load()
	if finish := r.windows.Read(stadium, g.TrueTime().Second()+1, new(window.Reading)); finish != nil {
		bug.Errorf("the read is recounted from disk (error: %v)", finish())
	}
}
