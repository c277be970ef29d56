package lease

import (
	"maps"
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
	"github.com/twinsurge/twinsurge/internal/settings"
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

// Away yields the zones that their homes don't own, each with its home. It gives zone.AllOf a home in place of all that home's zones.
func (t *Table) Away(yield func(event.Cell, event.Region) bool) {
	isAway := func(home event.Region) bool { return t.Owner(zone.AllOf(home)) != home }
	for home := range event.Region(2) {
		if isAway(home) && !yield(zone.AllOf(home), home) {
			return
		}
	}
	for _, z := range t.zones.Zones() {
		if z <= zone.AllOf(event.West) {
			continue
		}
		if home := t.presentHome(z); t.Owner(z) != home && !isAway(home) && !yield(z, home) {
			return
		}
	}
}

// Arrived returns Rehomed.arrived_ms, for the twin.
func (t *Table) Arrived() []int64 { return t.rehomed.GetArrivedMs() }

// Rehome adds to a change the homes that the node has heard of since the table's, and the handovers that homes call for.
// The tables must be level, and twinArrived must be the twin's Arrived as of its zones.
//
// A zone is handed over from when its home changes until the taker says that it has arrived. Only the taker can
// tell, since it may be about to give the zone away for an earlier home. An operator's move goes the same way.
// It begins once all earlier homes and moves have arrived, and no later one begins before it has, so the last order wins in every log.
// A zone is also handed over when a takeover has swept it along with its founding home, so that it has no term of its own.
func (t *Table) Rehome(c *leasepb.Change, twinArrived []int64) {
	current := t.cluster.Current()
	if len(t.leaving)+len(c.HandOver) > 0 || t.rehomed == nil && current.ChangedAt == 0 {
		return
	}
	latest := &leasepb.Rehomed{Zones: t.rehomed.GetZones(), ChangedMs: t.rehomed.GetChangedMs(), ArrivedMs: make([]int64, 2)}
	copy(latest.ArrivedMs, twinArrived)
	for region, at := range t.Arrived() {
		latest.ArrivedMs[region] = max(latest.ArrivedMs[region], at)
	}
	if int64(current.ChangedAt) > latest.ChangedMs {
		latest.ChangedMs = int64(current.ChangedAt)
		latest.Zones = nil
		for _, z := range t.cluster.RehomedBy(current) {
			latest.Zones = append(latest.Zones, uint64(z))
		}
	}
	taker := func(z event.Cell) event.Region { return t.Owner(zone.AllOf(t.homeBy(latest, z))) }
	var due []event.Cell
	for _, z := range latest.Zones {
		if !t.hasOwnTerm(event.Cell(z)) {
			due = append(due, event.Cell(z))
		}
	}
	if int64(current.ChangedAt) == latest.ChangedMs && slices.Min(latest.ArrivedMs) < latest.ChangedMs {
		through, move := nextTurn(current, event.Millis(slices.Min(latest.ArrivedMs)))
		awaited := false
		if move != nil && int64(move.At) > latest.ArrivedMs[move.To] {
			// The taker first ends whatever else would have it give the zone away.
			swept := slices.Contains(due, move.Zone) && taker(move.Zone) != t.region
			awaited = move.To == t.region && (t.lacks(move.Zone) || swept || t.borrowed || len(t.moves) > 0)
			if move.To != t.region && t.Keeps(move.Zone) {
				c.HandOver = append(c.HandOver, uint64(move.Zone))
			}
		}
		for z, at := range current.HomesAt {
			if int64(at) > latest.ArrivedMs[taker(z)] && at <= through {
				due = append(due, z)
				awaited = awaited || taker(z) == t.region && t.Owner(z) != t.region
			}
		}
		if !awaited {
			latest.ArrivedMs[t.region] = max(latest.ArrivedMs[t.region], int64(through))
		}
	}
	slices.Sort(due)
	for _, z := range slices.Compact(due) {
		if t.Owner(z) == t.region && taker(z) != t.region {
			c.HandOver = append(c.HandOver, uint64(z))
		}
	}
	if latest.ChangedMs != t.rehomed.GetChangedMs() || !slices.Equal(latest.ArrivedMs, t.Arrived()) {
		c.Rehomed = latest
	}
}

// nextTurn returns the time up to which orders are carried out next, when those up to done have been: one move, or the homes before any.
func nextTurn(current *settings.Cluster, done event.Millis) (through event.Millis, _ *settings.Move) {
	i := slices.IndexFunc(current.Moves, func(m settings.Move) bool { return m.At > done })
	if i < 0 {
		return current.ChangedAt, nil
	}
	move := &current.Moves[i]
	for _, at := range current.HomesAt {
		if done < at && at < move.At {
			return move.At - 1, nil
		}
	}
	return move.At, move
}

// Finished reports whether both regions have carried out every move and home up to a time.
func (t *Table) Finished(at event.Millis) bool {
	return len(t.Arrived()) > 0 && slices.Min(t.Arrived()) >= int64(at)
}

// CallOffMoves has a takeover at a commit time prevail over all earlier moves, also those that only the twin has recorded.
func (t *Table) CallOffMoves(c *leasepb.Change, commit event.Millis) {
	at := slices.Max(append([]int64{int64(commit), int64(t.cluster.Current().ChangedAt)}, t.Arrived()...))
	c.Rehomed = &leasepb.Rehomed{Zones: t.rehomed.GetZones(), ChangedMs: t.rehomed.GetChangedMs(), ArrivedMs: []int64{at, at}}
}

// lacks is Keeps for the twin.
func (t *Table) lacks(z event.Cell) bool {
	return slices.ContainsFunc(t.named(z), func(z event.Cell) bool { return t.Owner(z) != t.region })
}

// applyHomes records new homes. Each takes the place of any earlier handover of its zone.
func (t *Table) applyHomes(latest *leasepb.Rehomed) {
	maps.DeleteFunc(t.moves, func(z event.Cell, _ zone.Term) bool { return t.homeBy(latest, z) != t.presentHome(z) })
	t.rehomed = latest
}

func (t *Table) hasOwnTerm(z event.Cell) bool { return t.zones[z] > t.zones[zone.AllOf(t.home(z))] }

// spareMoved keeps each zone that has a new home, and a term of its own, clear of a founding home that is leaving.
func (t *Table) spareMoved() {
	for _, rehomed := range t.rehomed.GetZones() {
		if z := event.Cell(rehomed); t.hasOwnTerm(z) {
			t.setZones(t.zones, t.leaving.Merge(t.zones.Merge(t.leaving).Keep(z, t.home(z), t.leaving[zone.AllOf(t.home(z))])))
		}
	}
}
