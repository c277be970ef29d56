package shard

import (
	"testing"
	"time"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/ledger"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

var reservation = event.Span{Source: "s", Reserved: true}

func reservedSpan(from, to int) event.Span {
	s := span("s", from, to)
	s.Reserved = true
	return s
}

func TestAReservedPageTakesNewEventsOnlyFromSpansThatSaySo(t *testing.T) {
	w := newTwins(t, 1)
	w.send(east, []event.Span{reservation}, []event.Span{reservedSpan(2, 6)})
	w.settle()
	w.restart(east)
	for region := range event.Region(2) {
		if _, err := w.try(region, "", span("s", 0, 10)); refusal.ReasonOf(err) != refusal.IdentityReused {
			t.Errorf("%v answers new events with %v", region, err)
		}
		if ack, err := w.try(region, "", span("s", 2, 6)); err != nil || ack.Duplicates != 4 {
			t.Errorf("%v answers a resend with %d duplicates, %v", region, ack.Duplicates, err)
		}
	}
	w.settle()
	if counts := w.recount(west, 0); len(counts) != 4 {
		t.Errorf("four events are stored, and the ranges are fed %v", counts)
	}
	w.send(west, []event.Span{reservedSpan(0, 10)})
	w.settle()
	w.wantEachOnce(10)
	w.wantTaken(east, "", span("s", 1<<event.PageBits, 1<<event.PageBits+1))
}

func TestBothRegionsMayReserveAPageInACut(t *testing.T) {
	w := newTwins(t, 1)
	w.settle()
	w.cut = true
	for range 3 {
		w.send(east, []event.Span{reservation})
		w.send(west, []event.Span{reservation})
		w.Run(5 * time.Second)
	}
	w.cut = false
	w.settle()
	for region := range event.Region(2) {
		if l := w.leader(region).ledger; l.Clashes()+l.Accepted()+l.Merged() != 0 || len(w.recount(region, 0)) != 0 {
			t.Errorf("%v has %d clashes, %d events of its own and %d of its twin's", region, l.Clashes(), l.Accepted(), l.Merged())
		}
	}
}

// Status would tell of a lost event, and every replica would set its files aside.
func TestAReservationThatIsTooOldToShipIsNoEventLeftOut(t *testing.T) {
	t.Parallel()
	w := newTwins(t, 1, briefMemory)
	w.cut = true
	backup := w.backUp(east)
	w.send(east, []event.Span{reservation})
	w.Run(time.Second)
	own := w.restartEast(backup)
	w.cut = false
	w.Run(90*time.Second + w.leader(east).Cluster.MaxAhead + time.Duration(ledger.AgeSlack)*time.Millisecond)
	w.putBack(east, own)
	w.wantDormant(east, apiv1.DormantRefused)
	if w.Run(5 * time.Second); w.leader(east).Status().EventsLeftOut != 0 {
		t.Errorf("no event was sent, and status has %d that can't be shipped", w.leader(east).Status().EventsLeftOut)
	}
}

func TestAListSaysThatTheTwinHasAReservationOnlyWithTheBatchesThatItTookBefore(t *testing.T) {
	w := newTwins(t, 1)
	w.settle()
	w.cut = true
	w.send(east, []event.Span{reservation})
	reserved := w.leader(east).ledger.Closed()
	w.Run(time.Second)
	w.send(west, []event.Span{span("s", 0, 4)})
	w.cut = false
	for range 1000 {
		if list, err := w.list(w.leader(east)); err == nil && list.TwinSaw >= reserved {
			if len(list.Records) != 1 {
				t.Errorf("the list has %v", list.Records)
			}
			return
		}
		w.Run(5 * time.Millisecond)
	}
	t.Error("the list never said that the twin had the reservation")
}
