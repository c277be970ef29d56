package shard

import (
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/harness/known"
)

// While both regions change their caps and the link lags, neither knows the other's digest, so shipments carry every cap.
func TestABacklogDrainsThoughBothRegionsKeepChangingManyCaps(t *testing.T) {
	const rate, share, cut = 32 << 10, 0.3, 20 * time.Second
	bug, w := known.Bug(t, "LOG-39"), newTwins(t, 1)
	caps := newCapSetter(w)
	w.Run(5 * time.Second)
	for range 500 {
		caps.set(east)
		w.Run(20 * time.Millisecond)
	}
	w.narrow(rate)
	w.steadyLoad(share * rate)
	ageAfter := func(d time.Duration) event.Millis {
		for range d / (2 * time.Second) {
			caps.set(east)
			w.Run(time.Second)
			caps.set(west)
			w.Run(time.Second)
		}
		return w.Now() - min(w.leader(east).ledger.twinClosed, w.leader(west).ledger.twinClosed)
	}
	if age := ageAfter(10 * time.Second); age > 1000 {
		t.Fatalf("before the cut, the watermark is %d ms old", age)
	}
	w.cut = true
	ageAfter(cut)
	w.cut = false
	if age := ageAfter(time.Minute); age > 1000 {
		bug.Errorf("a minute after the heal, the watermark is %d ms old", age)
	}
}
