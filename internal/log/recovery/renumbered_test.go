package recovery

import (
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/ledger"
	"github.com/twinsurge/twinsurge/internal/log/ledger/ledgertest"
	"github.com/twinsurge/twinsurge/internal/log/recovery/recoverypb"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/settings"
)

// salvageAcrossARestore has a tail with an event of the first signal, and a page of prices, reach a log that calls that signal and
// the first product "rating". The tail's clocks were ahead, so its entry is later than that declaration. It returns what the log took.
func salvageAcrossARestore(t *testing.T, nameAtSender string) (taken, pages int) {
	east := admitted(t, event.East)
	west := admitted(t, event.West)
	for l, name := range map[*Stage]string{east.Stage: nameAtSender, west.Stage: "rating"} {
		if name == "" {
			continue
		}
		amended, err := l.Cluster.Amended(settings.Changes{At: 1, Signals: event.Signals{{Name: name}}, Products: event.Products{name},
			SignalsAt: []event.Millis{1}, ProductsAt: []event.Millis{1}})
		if err != nil {
			t.Fatal(err)
		}
		l.Cluster = l.Cluster.ForNode()
		l.Cluster.Hear(amended)
	}
	span := ledgertest.Span("s", 0, 1)
	events, _ := event.DecodeBlock(nil, span.Block)
	events[0].Kind = event.Signal(1).Kind()
	span.Summary = event.Summarize(0, events)
	span.Block = event.AppendBlock(nil, events)
	east.log.Accept(t, span)
	east.commit(t, ledger.Elections{})
	east.Cluster = west.Cluster // the disks return to a node that has heard the new catalog
	east.Stage = NewStage(east.View, Origin{Life: 50}, ledger.Elections{})
	west.greet(east)
	east.life.Refuse(new(recoverypb.Refusal))
	east.commit(t, ledger.Elections{})
	read := east.NextTailRead()
	east.History.Fill(read.Shipment, event.Millis(read.Shipment.After))
	east.FinishTailRead(read)
	_, tail := east.TailOffer()
	tail.Greeting = east.Greeting(0, ledger.Latest{})
	tail.Entries[0].Steps = []*leasepb.Step{{Returned: []byte("a page")}}

	entries, _ := west.TakeTail(east.Self(), tail, 7)
	entry := entries[0]
	taken = ledgertest.Count(entry.Spans)
	if declared := west.life.State().Gaps; (taken == 0) != (len(declared) > 0) {
		t.Errorf("the log took %d events, and declares %v", taken, declared)
	}
	return taken, len(entry.Steps)
}

func TestATailsEventsCountOnlyUnderTheirOwnName(t *testing.T) {
	for name, want := range map[string]int{"rating": 1, "eta": 0} {
		if taken, pages := salvageAcrossARestore(t, name); taken != want || pages != want {
			t.Errorf("%d events and %d pages of %s count as rating's", taken, pages, name)
		}
	}
}
