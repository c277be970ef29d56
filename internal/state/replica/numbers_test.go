package replica

import (
	"testing"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/settings"
)

// REC-10. After each restart the node hears of no declaration, as when log 0 has lost it.
func TestACheckpointKeepsTheNamesOfItsEvents(t *testing.T) {
	declared, err := cluster.Amended(settings.Changes{At: 7, Values: settings.Values{"price-history": "1h"},
		Signals: event.Signals{{Name: "eta", Keep: event.KeepCount}}, SignalsAt: []event.Millis{7}})
	if err != nil {
		t.Fatal(err)
	}
	g := newRig(t)
	g.cluster = declared
	g.start().ready(5 * time.Second)
	g.Run(time.Millisecond)
	g.log[0] = append(g.log[0], entry{g.TrueTime(), []event.Event{{Time: g.TrueTime(), Cell: stadium, Kind: event.Signal(1).Kind()}}})
	g.cluster = cluster
	for range 2 {
		g.Run(time.Minute)
		g.start().ready(5 * time.Second)
		if got := (*sink)(g.host).Numbers(); len(got.Signals) != 1 || got.Signals[0].Name != "eta" || got.SignalsMs["eta"] != 7 {
			t.Fatalf("the node reports %v", got)
		}
	}
}
