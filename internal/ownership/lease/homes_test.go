package lease

import (
	"testing"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
	"github.com/twinsurge/twinsurge/internal/settings"
)

func TestAZoneGoesWithItsNewHome(t *testing.T) {
	const east, west = event.East, event.West
	founding := settings.Default()
	founding.ZoneHomes = map[event.Cell]event.Region{someZone: east}
	cluster := founding.ForNode()
	tables := []*Table{NewTable(east, cluster, nil), NewTable(west, cluster, nil)}
	expect := func(when string, owner event.Region) {
		t.Helper()
		for round := range 6 {
			r := event.Region(round % 2)
			tables[r] = NewTable(r, cluster, tables[r].Snapshot())
			tables[r].Apply(&leasepb.Change{Learned: tables[r.Twin()].Zones()}, 0)
			change := new(leasepb.Change)
			tables[r].Rehome(change, tables[r.Twin()].Arrived())
			if tables[r].Apply(change, 0); round > 3 && (change.HandOver != nil || change.Rehomed != nil) {
				t.Fatalf("%s, the tables never rest: %v", when, change)
			}
		}
		if tables[east].Owner(someZone) != owner || tables[west].Owner(someZone) != owner {
			t.Fatalf("%s, the zone isn't the %v's: %v", when, owner, tables[east].Zones())
		}
	}
	rehome := func(at event.Millis, home event.Region) {
		amended, err := founding.Amended(settings.Changes{At: at, HomesAt: map[event.Cell]event.Millis{someZone: at}, Values: settings.Values{"zone-home": someZone.String() + "=" + home.String()}})
		if err != nil {
			t.Fatal(err)
		}
		cluster.Hear(amended)
	}
	move := func(from event.Region, z event.Cell) {
		tables[from].Apply(&leasepb.Change{HandOver: []uint64{uint64(z)}}, 0)
	}

	rehome(1, west)
	expect("once its home has changed", west)
	move(west, zone.AllOf(east))
	expect("once its founding home has been sent home", west)
	move(west, someZone)
	expect("once an operator has moved it", east)
	move(east, zone.AllOf(west))
	expect("once its new home has been sent home", west)
	for _, survivor := range []event.Region{east, west} {
		tables[survivor].Apply(&leasepb.Change{TakeOver: true}, 0)
		expect("after a takeover", survivor)
		move(survivor, zone.AllOf(survivor.Twin()))
		if expect("after a hand-back", west); tables[survivor].Keeps(zone.AllOf(survivor.Twin())) {
			t.Fatalf("the hand-back by the %v never ends", survivor)
		}
	}
	rehome(2, east)
	expect("once its home has changed back", east)
}

func TestATakeoverCallsOffAMoveThatItHasNotHeardOf(t *testing.T) {
	founding := settings.Default()
	cluster := founding.ForNode()
	table, takeover := NewTable(event.East, cluster, nil), &leasepb.Change{TakeOver: true}
	table.CallOffMoves(takeover, 20)
	table.Apply(takeover, 0)
	for _, at := range []event.Millis{10, 30} {
		amended, _ := founding.Amended(settings.Changes{At: at, Moves: []settings.Move{{Zone: someZone, To: event.West, At: at}}})
		cluster.Hear(amended)
		change := new(leasepb.Change)
		if table.Rehome(change, nil); (change.HandOver != nil) != (at > 20) {
			t.Errorf("a move at %d makes the change %v", at, change)
		}
	}
}
