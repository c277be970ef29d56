package replica

import (
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/admission/budget"
)

func TestCountingYieldsOnlyInADrainAndWhileItKeepsUp(t *testing.T) {
	g := newRig(t).start().ready(5 * time.Second)
	merge := func(steps int) {
		for range steps {
			g.twinAt += 500
			g.Run(100 * time.Millisecond)
		}
	}
	g.yields = 0
	g.twinAt = g.TrueTime()
	if g.Run(20 * time.Second); g.yields > 0 || g.host.Draining() {
		t.Fatalf("a cut was taken for a drain, with %d yields", g.yields)
	}
	if merge(5); g.yields == 0 || !g.host.Draining() {
		t.Fatalf("a drain was not noticed, or had %d yields", g.yields)
	}
	g.speed = 0
	g.Run(time.Second)
	g.speed = 1
	g.yields = 0
	if merge(5); g.yields > 0 || !g.host.Draining() {
		t.Fatalf("ranges that are a second late yielded %d times, or missed the drain", g.yields)
	}
	g.speed = 1000
	g.twinAt = 0
	if g.Run(2 * time.Second); g.host.Draining() {
		t.Fatal("the drain has not ended")
	}
}

// The disk is quick, and the unsaved events reach their limit in about two seconds.
func TestRangesDoNotStopBetweenHurriedCheckpoints(t *testing.T) {
	g := newRig(t)
	g.maxUnsaved = 1 << 20
	g.start().ready(2 * time.Second)
	g.perEntry = 1000
	r := g.host.slots[cluster.RangeOf(stadium)].Load()
	if g.RunUntil(10*time.Second, func() bool { return r.paused }) {
		t.Fatalf("the range stopped with %d bytes unsaved", r.unsavedBytes())
	}
	g.checkLevel()
}

func TestFreedMemoryIsKeptOnlyInACutAndWhileThereIsPlenty(t *testing.T) {
	g, memory := newRig(t).start().ready(5*time.Second), budget.Memory{Limit: 8 << 30, Available: 5 << 30}
	g.host.cfg.Memory = func() budget.Memory { return memory }
	if g.host.expectsBacklog() {
		t.Error("it is kept with no cut")
	}
	g.twinAt = g.TrueTime()
	if g.Run(5 * time.Second); !g.host.expectsBacklog() {
		t.Error("it is not kept in a cut")
	}
	if memory.Available = 1 << 30; g.host.expectsBacklog() {
		t.Error("it is kept on a node that may run short")
	}
}
