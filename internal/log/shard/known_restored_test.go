package shard

import (
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/known"
)

// a and b acknowledge. Then a is lost, and b goes back with its disk and its mark, which no clock shows.
func TestAMachineThatIsRestoredUnseenVouchesForNoOldDisk(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1)
	a, b, c := w.nodes[east][0], w.nodes[east][1], w.nodes[east][2]
	w.cut = true
	w.crash(c)
	w.Run(3 * time.Second)
	disk, mark := w.copyOf(b.disk), b.mark
	w.send(east, []event.Span{span("s", 0, 10)})
	w.kill(a)
	w.crash(b)
	b.disk, b.mark = disk, mark
	w.start(b)
	w.start(c)
	w.Run(10 * time.Second)
	if bug := known.Bug(t, "REC-7"); b.Status().Leader != "" && !b.holds(span("s", 0, 10)) {
		bug.Errorf("the log has gone on without acknowledged events")
	}
}
