package replica

import (
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/state/window"
)

// STATE-104.
func TestThePresentIsReadFromMemoryWhileTheLeasesLogStalls(t *testing.T) {
	g := newRig(t).start().ready(time.Minute)
	r := g.host.slots[cluster.RangeOf(stadium)].Load()
	g.stalled[r.leaseShard()] = true
	g.Run(4 * time.Second)
	for range 50 {
		g.Run(130 * time.Millisecond)
		if finish := r.windows.Read(stadium, g.TrueTime().Second()+1, new(window.Reading)); finish != nil {
			t.Fatalf("the read is recounted from disk: %v", finish())
		}
		g.checkLevel()
	}
}

func TestThePresentIsReadFromMemoryWhileEveryLogStalls(t *testing.T) {
	g := newRig(t).start().ready(time.Minute)
	for s := range g.log {
		g.stalled[s] = true
	}
	g.Run(130 * time.Second)
	r := g.host.slots[cluster.RangeOf(stadium)].Load()
	if finish := r.windows.Read(stadium, g.TrueTime().Second()+1, new(window.Reading)); finish != nil {
		t.Errorf("the read is recounted from disk (error: %v)", finish())
	}
}
