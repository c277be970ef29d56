package recovery

import (
	"slices"
	"testing"

	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/ledger"
)

func TestATwinOfVersionFourIsListedByItsPlan(t *testing.T) {
	east, west := admitted(t, event.East), admitted(t, event.West)
	east.Plan.Twin = &plan.Plan{Members: []plan.Member{{Name: "a", PeerAddr: "old"}}}
	old := west.Greeting(0, ledger.Latest{})
	old.Recovery.TwinNodesDigest = 0
	east.Hear("a", old, 0)

	east.Plan.Twin = &plan.Plan{Members: []plan.Member{{Name: "d", PeerAddr: "new"}}}
	if got := east.commit(t, ledger.Elections{}).Recovery.GetTwinNodes().GetPlaces(); !slices.Equal(got, []string{"a@old"}) {
		t.Fatalf("the twin's nodes are %v", got)
	}
}

func TestANodesWordIsAsOldAsTheQuestion(t *testing.T) {
	east := admitted(t, event.East)
	east.Stage = NewStage(east.View, Origin{Life: 50}, ledger.Elections{})
	east.life.suspect([]string{"b", "c", "d"})
	asked := east.Uptime()
	east.log.World.Run(clearFor)
	east.HearClear("b", asked)
	east.HearClear("c", east.Uptime())
	east.HearClear("c", asked)
	east.HearClear("d", east.Uptime()+clearFor) // an earlier process asked
	if got := east.unheard(); !slices.Equal(got, []string{"b", "d"}) {
		t.Fatalf("%v are unheard", got)
	}
}
