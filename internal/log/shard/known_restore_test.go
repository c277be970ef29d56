package shard

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/known"
	"github.com/twinsurge/twinsurge/internal/log/dedupe"
)

// As TestADiskFromBeforeARestoreIsNotTakenForTheLog, but the east once had an election with its clocks hours ahead.
// The log's time didn't follow them, but its era did, so the time of day no longer keeps later eras apart.
func TestADiskFromBeforeARestoreIsToldApartThoughClocksWereOnceAhead(t *testing.T) {
	bug, w := known.Bug(t, "PROM-2"), newTwins(t, 1)
	restart := func(on []vfs.FS) (had []vfs.FS) {
		for i, n := range w.nodes[east] {
			w.kill(n)
			had = append(had, vfs.NewMem())
			if _, err := vfs.Clone(n.disk, had[i], "/", "/"); err != nil {
				t.Fatal(err)
			}
			if on != nil {
				n.disk = on[i]
			}
		}
		w.startAll(east)
		return had
	}
	for _, n := range w.nodes[west] {
		w.kill(n)
	}
	w.Skew = 8 * time.Hour
	restart(nil)
	w.Run(2 * time.Second)
	w.Skew = 0
	w.startAll(west)
	w.settle()

	backup := restart(nil)
	givenUp := span("given up", 0, 10)
	w.send(east, []event.Span{givenUp})
	w.settle()
	w.wipe(west)
	later := restart(backup)
	w.send(east, []event.Span{span("s", 0, 10)})
	w.Run(30 * time.Second)

	i := slices.IndexFunc(w.nodes[east], func(n *testNode) bool { return n.leader == nil })
	stray := w.nodes[east][i]
	w.swap(stray, later[i])
	w.Run(10 * time.Second)
	if stray.ledger.closed > w.leader(east).ledger.closed-1000 && stray.ledger.dedupe.Overlaps(dedupe.KeyOf("given up", 0), &givenUp) != nil {
		bug.Errorf("a replica follows the log, and holds events that the others don't")
	}
}
