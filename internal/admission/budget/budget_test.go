package budget

import (
	"fmt"
	"testing"

	"github.com/twinsurge/twinsurge/internal/admission"
	"github.com/twinsurge/twinsurge/internal/event"
)

func TestGreedyClientsInTurnNeverFillAStore(t *testing.T) {
	room := Room{Free: 3_000_000}
	for client := range 10 {
		var held int64
		allowance := Identities.Allowance(room, 0)
		for ; held < Identities.Allowance(room, held); held++ {
			room.Free--
		}
		if held < allowance-1 || held > allowance+1 || client == 0 && held != 1_000_000 {
			t.Fatalf("client %d got %d, with an allowance of %d", client, held, allowance)
		}
	}
	if Identities.Allowance(room, 10_000) <= 10_000 {
		t.Fatalf("only %d are left", room.Free)
	}
}

func TestHoldingsFollowWhatTheStoreStillKeeps(t *testing.T) {
	for _, kept := range []event.Millis{30_000, 3_600_000} {
		var h Holdings
		h.Charge("burst", 1<<40, 1)
		for now := event.Millis(100); now < 3*kept; now += 100 {
			h.Charge("steady", 100, now)
			h.Forget(now - kept)
			if held := event.Millis(h.Held("steady")); held < min(now, kept) || held > kept+kept/5 {
				t.Fatalf("at %d, %d ms of charges are held, of a store that keeps %d", now, held, kept)
			}
			if largest, _ := h.Largest(); now < kept && largest != "burst" || now > kept+kept/5 && largest != "steady" {
				t.Fatalf("at %d the largest holder is %q", now, largest)
			}
		}
	}
}

func TestACrowdOfSmallClientsNeitherGrowsHoldingsNorHidesALargeOne(t *testing.T) {
	var h Holdings
	for i := range 100_000 {
		h.Charge(admission.Client(fmt.Sprint("address ", i)), 10, event.Millis(i))
		h.Charge("large", 11, event.Millis(i))
	}
	if largest, held := h.Largest(); largest != "large" || held != 1_100_000 || h.All() != 2_100_000 || len(h.total) > 2*maxClients*maxPeriods {
		t.Fatalf("%q holds %d, among %d clients", largest, held, len(h.total))
	}
}

// The figures are those of docs/guides/sizing.md, for one client that sends the standard load to 3 nodes in each region.
func TestTheStandardLoadFits(t *testing.T) {
	const gib, shards = 1 << 30, 4
	const identities, cells, windows = 200 * 20 * 3600 * 13 / shards, 2_000_000, 7 * gib
	for name, m := range map[string]Memory{
		"a machine of 16 GiB for each node": {16 * gib, 8 * gib},
		"six nodes on a machine of 48 GiB":  {48 * gib, 2 * gib},
	} {
		// Each region charges it for the half that it sends there.
		fits := func(s Store, r Room) bool { return r.Used/2 < s.Allowance(r, r.Used/2) }
		if !fits(Identities, m.ForIdentities(identities, shards)) || !fits(Windows, m.ForWindows(windows)) || !fits(Cells, m.ForCells(cells)) {
			t.Errorf("it doesn't fit %s", name)
		}
	}
}

func TestACellSetTellsNeighboursApart(t *testing.T) {
	const cells = 200_000
	set := NewCellSet(cells, 1)
	nth := func(i int) event.Cell { return 0x89280000003ffff | event.Cell(i)<<18 }
	for i := range cells {
		set.Add(nth(2 * i))
	}
	for i := range 2 * cells {
		if set.Has(nth(i)) != (i%2 == 0) {
			t.Fatalf("the set is wrong about %v", nth(i))
		}
	}
}
