package shard

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/known"
	"github.com/twinsurge/twinsurge/internal/log/dedupe"
)

// A record doesn't say whether it took part in a clash, so after any clash the older ones might have.
func TestAReuseAfterAnEchoIsRefusedThoughOtherEventsHaveClashed(t *testing.T) {
	bug := known.Bug(t, "LOG-7")
	w := newTwins(t, 1)
	changed := w.echoInOtherBatches()
	w.clash()
	if ack, err := w.answer(east, changed); err == nil {
		bug.Errorf("other content, with the same bounds as the first batch, is acknowledged: %+v", ack)
	}
}

// Both regions are restored as the guide says. A machine that was given up then returns, with its disk from after the backup.
func TestADiskFromBeforeARestoreIsNotTakenForTheLog(t *testing.T) {
	bug := known.Bug(t, "PROM-2")
	w := newTwins(t, 1)
	// restart stops the east, starts it on those disks or else its own, and returns copies of what it had.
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
		for _, n := range w.nodes[east] {
			w.start(n)
		}
		return had
	}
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
	w.kill(stray)
	stray.disk = later[i]
	w.start(stray)
	w.Run(10 * time.Second)
	if stray.ledger.closed > w.leader(east).ledger.closed-1000 && stray.ledger.dedupe.Overlaps(dedupe.KeyOf("given up", 0), &givenUp) != nil {
		bug.Errorf("a replica follows the log, and holds events that the others don't")
	}
}

// Its events leave the log for the checkpoints, on the same disk, where they take more room than they did.
func TestAClientIsChargedForItsEventsInTheCheckpoints(t *testing.T) {
	bug := known.Bug(t, "SEC-5")
	const room, eventBytes, each = 2 << 20, 9, 2000
	w := newTwins(t, 1, func(w *twins) { w.tuning.DiskReserve, w.tuning.TrimSlack, w.tuning.Log.SegmentBytes = 1<<20, 0, 4<<10 })
	size := w.tuning.DiskReserve + room
	for _, n := range w.nodes[east] {
		n.FS = sizedDisk{n.FS, &size}
	}
	var taken int64
	for round := 0; round < 200 && taken < room*2/3; round++ {
		if _, err := w.try(east, "greedy", span(fmt.Sprint(round), 0, each)); err == nil {
			taken, size = taken+each*eventBytes, size-each*eventBytes
		}
		w.reportCheckpoints(east)
		w.Run(500 * time.Millisecond)
	}
	if taken >= room*2/3 {
		bug.Errorf("one client has filled %d of the %d bytes that there is room for", taken, room)
	}
}
