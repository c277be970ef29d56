package lease

import (
	"maps"
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
)

// A zone's terms always go by its founding home, since stored epochs do. A new home says only which
// zones it belongs with: it is handed over, as any zone is, to the region that owns the rest of that home.

// presentHome returns the home that a zone has been given last.
func (t *Table) presentHome(z event.Cell) event.Region { return t.homeBy(t.rehomed, z) }

func (t *Table) homeBy(rehomed *leasepb.Rehomed, z event.Cell) event.Region {
	if _, found := slices.BinarySearch(rehomed.GetZones(), uint64(z)); found {
		return t.home(z).Twin()
	}
	return t.home(z)
}

// Rehome adds to a change the homes that the node has heard of since the table's, and the handovers that homes call for.
//
// A zone is handed over when its home changes, and when a takeover or a move has swept it along with its
// founding home. One that an operator has moved since has a term of its own, and stays.
func (t *Table) Rehome(c *leasepb.Change) {
	if len(t.leaving) > 0 {
		return
	}
	latest, zones := t.rehomed, t.rehomed.GetZones()
	if t.cluster.Current().ChangedAt > event.Millis(t.rehomed.GetChangedMs()) {
		rehomed, changedAt := t.cluster.Rehomed()
		latest = &leasepb.Rehomed{ChangedMs: int64(changedAt)}
		for _, z := range rehomed {
			latest.Zones = append(latest.Zones, uint64(z))
		}
		c.Rehomed = latest
		zones = slices.Concat(zones, latest.Zones)
	}
	for _, raw := range zones {
		z := event.Cell(raw)
		home := t.homeBy(latest, z)
		due := home != t.presentHome(z) || !t.hasOwnTerm(z)
		if due && t.Owner(z) == t.region && t.Owner(zone.AllOf(home)) != t.region {
			c.HandOver = append(c.HandOver, raw)
		}
	}
}

// applyHomes records new homes. Each takes the place of any earlier handover of its zone.
func (t *Table) applyHomes(latest *leasepb.Rehomed) {
	maps.DeleteFunc(t.moves, func(z event.Cell, _ zone.Term) bool { return t.homeBy(latest, z) != t.presentHome(z) })
	t.rehomed = latest
}

func (t *Table) hasOwnTerm(z event.Cell) bool { return t.zones[z] > t.zones[zone.AllOf(t.home(z))] }
