package quorum

import (
	"slices"
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/wal"
)

// Two founders gave way to a log that was founded on empty mount points, and that is gone before they have an entry of it.
func TestEmptyFoundersOfAnAddedLogReturnToTheOneThatHasNotedItsTwin(t *testing.T) {
	for seed := range uint64(20) {
		w, _ := foundAndCopy(t, seed%3)
		w.cutPower(w.c)
		later := wal.Lineage{Term: w.a.Lineage() + overrideEras*eraTerms}
		w.a.giveWay(wal.State{Lineage: later})
		w.Run(time.Duration(seed) * 100 * time.Millisecond)
		w.b.giveWay(wal.State{Lineage: later})
		w.start(w.c)
		for _, d := range []*diary{w.a, w.b, w.c} {
			d.host.Adding = func() bool { return true }
			d.host.Uncounted = func() (bool, bool) { return true, false }
			d.host.Inspect = func([]byte) (event.Millis, Scope) { return 0, BothRegions }
		}
		if !w.RunUntil(20*time.Second, func() bool { return slices.Contains(w.a.entries, "before") && slices.Contains(w.b.entries, "before") }) {
			t.Errorf("seed %d: the third founder has %q, and says %+v", seed, w.c.entries, w.c.Status())
		}
	}
}
