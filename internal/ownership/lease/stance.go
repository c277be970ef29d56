package lease

import (
	"cmp"
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
)

// This file is what a Table keeps for package witness, which makes the decisions.

// Stance returns the log's own. It is nil, which is exempt, until it has had a witness.
func (t *Table) Stance() *leasepb.Stance { return t.stance }

// Exempt reports whether the region needs no support, as only an operator can have it taken over.
func (t *Table) Exempt() bool { return t.stance.GetMode() == leasepb.Mode_MODE_EXEMPT }

// TwinStance returns the latest that the twin has told.
func (t *Table) TwinStance() *leasepb.Stance { return t.twinStance }

// Borrowed reports whether the twin's zones were taken by the witness's leave, and have yet to be handed back.
func (t *Table) Borrowed() bool { return t.borrowed }

// handedBack is not final before the tables are level: a twin that is admitted meanwhile renews the zones as it last knew them.
func (t *Table) handedBack() bool { return t.borrowed && !t.Keeps(zone.AllOf(t.region.Twin())) }

// TwinOwnsAny reports whether a takeover would gain anything.
func (t *Table) TwinOwnsAny() bool {
	zones := append(t.zones.Zones(), zone.AllOf(event.East), zone.AllOf(event.West))
	return slices.ContainsFunc(zones, func(z event.Cell) bool { return t.Owner(z) != t.region })
}

// WouldLearn reports whether merging those zones would change the table.
func (t *Table) WouldLearn(zones *leasepb.Zones) bool {
	return zone.Digest(t.zones.Merge(DecodeZones(zones))) != t.zonesDigest
}

func (t *Table) applyStances(c *leasepb.Change) {
	t.stance, t.twinStance = cmp.Or(c.Stance, t.stance), cmp.Or(c.TwinStance, t.twinStance)
	if c.TwinRebuilt {
		t.twinStance = nil
	}
	if c.Level && t.handedBack() {
		t.borrowed = false
	}
	// What an operator takes over stays until the operator moves it.
	if c.TakeOver || c.Borrow || slices.Contains(c.HandOver, uint64(zone.AllOf(t.region.Twin()))) {
		t.borrowed = c.Borrow && !c.TakeOver
	}
}
