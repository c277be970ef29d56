package lease

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
	"github.com/twinsurge/twinsurge/internal/settings"
)

var movedZone = event.Cell(0x892a100d2c3ffff).Zone()

// after returns a region's copy of a table, with changes made. Each passes through a snapshot.
func after(table *Table, region event.Region, changes ...*leasepb.Change) *Table {
	table = NewTable(region, table.cluster, table.Snapshot())
	for _, c := range changes {
		table.Apply(c, 0)
		table = NewTable(region, table.cluster, table.Snapshot())
	}
	return table
}

// withAMovedZone returns a table in which movedZone is away from its home.
func withAMovedZone() *Table {
	cluster := new(settings.Default())
	home := cluster.Home(movedZone)
	return after(NewTable(home, cluster, nil), home, &leasepb.Change{HandOver: []uint64{uint64(movedZone)}})
}

// The twin makes as many raises as it may without being heard.
func TestEachStrideClearsWhatTheTwinCanHaveUsedUnheard(t *testing.T) {
	borrow, takeOver := &leasepb.Change{Borrow: true}, &leasepb.Change{TakeOver: true}
	for _, us := range []event.Region{event.East, event.West} {
		for _, floor := range []uint32{40, 41} {
			ours := after(withAMovedZone(), us, &leasepb.Change{TwinLife: floor})
			renewed := after(withAMovedZone(), us.Twin(), &leasepb.Change{Life: floor, Renew: true})
			borrowed := after(renewed, us.Twin(), borrow)
			forced := after(borrowed, us.Twin(), takeOver, takeOver, takeOver)
			for name, test := range map[string]struct{ theirs, ours *Table }{
				"a takeover by the witness's leave": {renewed, after(ours, us, borrow)},
				"an operator's takeover":            {borrowed, after(ours, us, takeOver)},
				"a takeover with the twin's term":   {forced, after(ours, us, &leasepb.Change{TakeOver: true, After: uint32(forced.Top())})},
				"a renewal":                         {forced, after(ours, us, &leasepb.Change{Life: uint32(ours.Top() + LifeStride), Renew: true})},
			} {
				for _, z := range []event.Cell{zone.AllOf(event.East), zone.AllOf(event.West), movedZone} {
					if got := test.ours.zones.Term(z, ours.home(z)); got <= test.theirs.Top() {
						t.Errorf("%s in the %v gives term %d, and the twin has used %d", name, us, got, test.theirs.Top())
					}
				}
			}
		}
	}
}

func TestAProposedFloorRaisesNothing(t *testing.T) {
	plain := after(withAMovedZone(), event.East, &leasepb.Change{Borrow: true})
	if got := after(withAMovedZone(), event.East, &leasepb.Change{Proposed: 100}, &leasepb.Change{Borrow: true}); got.Top() != plain.Top() {
		t.Errorf("the term is %d, and without the proposal %d", got.Top(), plain.Top())
	}
}

func TestARenewalMovesNoZoneAndIsNotWithheld(t *testing.T) {
	before := withAMovedZone()
	for _, us := range []event.Region{event.East, event.West} {
		for _, floor := range []uint32{40, 41} {
			theirs, ours := after(before, us.Twin(), &leasepb.Change{Life: floor, Renew: true}), after(before, us)
			ours = after(ours, us, &leasepb.Change{Learned: ours.Withhold(theirs.Zones())})
			for _, z := range []event.Cell{zone.AllOf(event.East), zone.AllOf(event.West), movedZone} {
				if ours.Owner(z) != before.Owner(z) || ours.ZonesDigest() != theirs.ZonesDigest() {
					t.Errorf("%v was renewed to %v, and the %v has %v", before.zones, theirs.zones, us, ours.zones)
				}
			}
		}
	}
}

// The twin is admitted on a table from before the handback.
func TestZonesStayBorrowedUntilTheTwinHasThem(t *testing.T) {
	borrowed := after(withAMovedZone(), event.West, &leasepb.Change{Borrow: true})
	handed := after(borrowed, event.West, &leasepb.Change{HandBack: true})
	renewed := after(borrowed, event.East, &leasepb.Change{Life: 100, Renew: true})
	if after(handed, event.West, &leasepb.Change{Level: true}).Borrowed() {
		t.Error("zones that are home count as borrowed")
	}
	if !after(handed, event.West, &leasepb.Change{Learned: renewed.Zones()}, &leasepb.Change{Level: true}).Borrowed() {
		t.Error("the zones would never go home")
	}
}

// The terms are those that format 3 gave for these entries.
func TestEntriesOfEarlierFormatsKeepTheirTerms(t *testing.T) {
	now := time.Date(2026, 1, 1, 0, 16, 40, 0, time.UTC).UnixMilli()
	table := after(NewTable(event.East, new(settings.Default()), nil), event.East, &leasepb.Change{TakeOver: true, NowMs: now})
	if want := EncodeZones(zone.Table{0: 1001, 1: 1001}); !proto.Equal(table.Zones(), want) {
		t.Errorf("after the takeover: %v", table.zones)
	}
	if table = after(table, event.East, &leasepb.Change{TwinRebuilt: true, NowMs: now}); table.Top() != 1003 {
		t.Errorf("after the rebuild: %v", table.zones)
	}
	if table = after(table, event.West, &leasepb.Change{TakeOver: true}); table.Top() != 1020 {
		t.Errorf("counting on from there: %v", table.zones)
	}
}

func TestAnOutageOfYearsPassesOverNoMoreTermsThanAnOverride(t *testing.T) {
	table := after(withAMovedZone(), event.East, &leasepb.Change{DowntimeMs: 1 << 50}, &leasepb.Change{Opens: true})
	if got := table.LastTerm(); got != termsPerOverride+1 {
		t.Errorf("the last term is %#x", got)
	}
}
