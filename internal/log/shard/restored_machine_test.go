package shard

import (
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
)

// REC-7. The guarantees assume that a machine's memory never goes back. Here a and b acknowledge,
// a goes down, and b's machine is restored from an earlier copy, which no clock shows.
func TestARestoredMachineLosesNoEventUnlessItsMemoryGoesBackToo(t *testing.T) {
	t.Parallel()
	for _, withMemory := range []bool{false, true} {
		w := newTwins(t, 1)
		a, b, c := w.nodes[east][0], w.nodes[east][1], w.nodes[east][2]
		w.cut = true
		w.crash(c)
		w.Run(3 * time.Second)
		disk, mark := w.copyOf(b.disk), b.mark
		w.send(east, []event.Span{span("s", 0, 10)})
		w.kill(a)
		w.kill(b)
		if b.disk = disk; withMemory {
			b.mark = mark
		}
		w.start(b)
		w.start(c)
		w.Run(10 * time.Second)
		// With its memory, b is exactly what it would be after a plain crash at the time of the copy, when the log must go on.
		if goesOn := b.Status().Leader != ""; goesOn != withMemory {
			t.Fatalf("restored with its memory: %t, but the log goes on: %t", withMemory, goesOn)
		}
		if !withMemory {
			w.start(a)
			w.cut = false
			w.wantInWest(10)
		}
	}
}
