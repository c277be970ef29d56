package shard

import (
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
)

func (w *twins) list(l *leader) (found Batches, err error) {
	answered := false
	w.Tell(l.env.Self(), &ListBatches{Source: "s", Count: 1 << event.PageBits, Done: func(b Batches, e error) { found, err, answered = b, e, true }})
	w.await("the listing", time.Minute, func() bool { return answered })
	return found, err
}

func TestAListingHasOnlyCommittedBatches(t *testing.T) {
	w := newTwins(t, 1)
	w.send(east, []event.Span{span("s", 0, 10)})
	l := w.leader(east)
	if found, err := w.list(l); err != nil || len(found.Records) != 1 || found.Through[east] > l.ledger.Closed() {
		t.Fatalf("the listing is %+v, %v", found, err)
	}
	for _, n := range w.nodes[east] {
		if n.leader == nil {
			w.crash(n)
		}
	}
	w.Tell(l.env.Self(), &Append{Spans: []event.Span{span("s", 10, 20)}, Done: func(Ack, error) {}})
	w.Run(100 * time.Millisecond)
	if found, err := w.list(l); err == nil {
		t.Fatalf("a leader with no followers lists %+v", found)
	}
}

func TestAListingsWatermarkPassesNoLostBatch(t *testing.T) {
	w := newTwins(t, 1)
	var acked Ack
	w.goOnFromBehind(0, func() {
		acked, _ = w.try(east, "", span("s", 0, 10))
		w.settle()
	})
	w.resume(east)
	if found, err := w.list(w.leader(east)); err != nil || len(found.Records) != 0 || found.Through[east] >= acked.Commit {
		t.Fatalf("a batch of %d is lost, and the listing is %+v, %v", acked.Commit, found, err)
	}
}
