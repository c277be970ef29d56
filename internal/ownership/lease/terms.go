package lease

import (
	"cmp"
	"maps"
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/ownership/lease/leasepb"
	"github.com/twinsurge/twinsurge/internal/ownership/zone"
)

// Zone terms rise by fixed strides above Table.Top. Each stride clears every term that the twin can have used unheard:
//
//	a handover, only while the tables are level   +1
//	a renewal's spread, or a spared zone's        +3
//	a takeover by the witness's leave             +8, clears a handover or a renewal
//	an operator's takeover                       +16, clears those and a takeover by the witness's leave
//	the floor of a new life, or of a rebuild     +32, clears those and an operator's takeover
//
// No stride clears itself, so two takeovers in turn are ordered by a number that the operator carries.
const (
	// RenewalSpread is how far above a floor a renewal puts zones.
	RenewalSpread zone.Term = 3
	borrowStride  zone.Term = 8
	// BorrowRoom is how far above a floor a renewal and then a takeover by the witness's leave can come.
	BorrowRoom = RenewalSpread + borrowStride
	// TakeoverStride is how far an operator's takeover lies above the table.
	TakeoverStride zone.Term = 16
	// LifeStride is how far a floor lies above the terms and proposals of both logs.
	LifeStride zone.Term = 32
)

// counters is the replicated state that keeps the strides sufficient. The fields are described in leasepb.Counters.
// floor is at least life and twinLife.
type counters struct {
	proposed, floor, life, twinLife, forced zone.Term

	newLife, outage, mustRenew, unpaced bool
	downtime                            time.Duration

	ordered    *leasepb.Takeover
	restoredAt event.Millis
	obeyed     []*leasepb.Obeyed
}

func decodeCounters(pb *leasepb.Counters) counters {
	return counters{proposed: zone.Term(pb.GetProposed()), floor: zone.Term(pb.GetFloor()), life: zone.Term(pb.GetLife()),
		twinLife: zone.Term(pb.GetTwinLife()), forced: zone.Term(pb.GetForced()), newLife: pb.GetNewLife(), outage: pb.GetOutage(),
		mustRenew: pb.GetMustRenew(), unpaced: pb.GetUnpaced(), downtime: time.Duration(pb.GetDowntimeMs()) * time.Millisecond,
		obeyed: pb.GetObeyed(), ordered: pb.GetOrdered(), restoredAt: event.Millis(pb.GetRestoredMs())}
}

func (c *counters) encode() *leasepb.Counters {
	return &leasepb.Counters{Proposed: uint32(c.proposed), Floor: uint32(c.floor), Life: uint32(c.life), TwinLife: uint32(c.twinLife),
		Forced: uint32(c.forced), NewLife: c.newLife, Outage: c.outage, MustRenew: c.mustRenew, Unpaced: c.unpaced, DowntimeMs: c.downtime.Milliseconds(),
		Obeyed: c.obeyed, Ordered: c.ordered, RestoredMs: int64(c.restoredAt)}
}

// Floor returns the highest floor of either log that the other has recorded.
func (c *counters) Floor() zone.Term { return c.floor }

// Proposed returns the last floor that this log has asked for.
func (c *counters) Proposed() zone.Term { return c.proposed }

// Forced returns the term of an operator's last takeover here, or zero if the tables have been level since.
func (c *counters) Forced() zone.Term { return c.forced }

// Ordered returns the order of that takeover, or nil.
func (c *counters) Ordered() *leasepb.Takeover { return c.ordered }

// RestoredAt returns the commit time of the last restore, or zero.
func (c *counters) RestoredAt() event.Millis { return c.restoredAt }

// Lives returns the floors of this log's last admitted life and of the twin's. A later life has a higher floor.
func (c *counters) Lives() (own, twin zone.Term) { return c.life, c.twinLife }

// AfterOutage reports whether this log has been dormant since the tables were last level.
func (c *counters) AfterOutage() bool { return c.outage }

// MustRenew reports whether this log's next admission has to raise the zones.
func (c *counters) MustRenew() bool { return c.mustRenew }

// Unpaced reports whether an operator has carried the terms past the clock.
func (c *counters) Unpaced() bool { return c.unpaced }

// MayBorrow is false from the recording of a new life until the tables are level. Until then the twin
// may not know the floor, and an operator's takeover there would not clear a term that is counted from it.
func (c *counters) MayBorrow() bool { return !c.newLife }

// Top returns the term that strides are counted from. A proposal is left out, as the twin may never have heard of it.
func (t *Table) Top() zone.Term { return max(t.zones.Top(), t.leaving.Top(), t.floor) }

// AwaitsLevel reports whether a Change with Level would change anything.
func (t *Table) AwaitsLevel() bool {
	return t.forced != 0 || t.newLife || t.outage || t.handedBack() || t.movedAway()
}

// applyCounters follows the merge of the twin's zones, so that raises start from those.
func (t *Table) applyCounters(c *leasepb.Change) {
	const longestDowntime = 10 * 365 * 24 * time.Hour // keeps the sum from overflowing under a wild clock
	if c.Level {
		t.forced = 0
		t.ordered = nil
		t.newLife = false
		t.outage = false
	}
	t.downtime = time.Duration(min(t.downtime.Milliseconds()+c.DowntimeMs, longestDowntime.Milliseconds())) * time.Millisecond
	t.ordered = cmp.Or(c.Ordered, t.ordered)
	t.restoredAt = max(t.restoredAt, event.Millis(c.RestoredMs))
	t.proposed = max(t.proposed, zone.Term(c.Proposed))
	t.life = max(t.life, zone.Term(c.Life))
	t.twinLife = max(t.twinLife, zone.Term(c.TwinLife))
	t.floor = max(t.floor, zone.Term(c.Floor), t.life, t.twinLife)
	t.newLife = t.newLife || c.Life != 0 || c.TwinLife != 0
	t.outage = t.outage || c.Opens
	t.mustRenew = (t.mustRenew || c.MustRenew) && !c.Renew
	if c.Unpaced != nil {
		t.unpaced = *c.Unpaced
	}
	if c.TwinRebuilt {
		t.twinLife = 0
	}
	if c.Renew {
		t.renew()
		// A restore can repeat a floor that is a few strides ahead of the clock. Passing over whole nights would use the range terms up.
		t.downtime = min(t.downtime, time.Hour)
	}
	if c.Opens || c.Renew {
		t.passOverTerms()
	}
}

// renew raises every zone to this life's floor. A zone that goes with its founding home gets no term of its own, which Rehome would take for an operator's move.
func (t *Table) renew() {
	current := maps.Clone(t.zones)
	maps.DeleteFunc(current, func(z event.Cell, _ zone.Term) bool { return z > zone.AllOf(event.West) && !t.hasOwnTerm(z) })
	t.setZones(t.zones.Merge(current.Renew(t.home, t.life)), t.leaving)
}

// passOverTerms skips every range term that can have been used during the downtime, in case the log is on an old copy of its disks.
// No range changes hands once a second for long.
func (t *Table) passOverTerms() {
	const burst = 2
	used := uint64(t.cluster.Ranges/t.cluster.Shards+1) * uint64(t.downtime/time.Second+burst)
	t.renumber(t.lastTerm + min(used, termsPerOverride))
	t.downtime = 0
}

// applyTakeover gives the region every zone. An operator's takeover adds nothing when it is repeated, or repeats would outgrow LifeStride.
func (t *Table) applyTakeover(c *leasepb.Change) {
	after := max(t.Top(), min(zone.Term(c.After), zone.MaxCarried))
	switch {
	case c.NowMs != 0:
		t.applyDatedRaise(c)
	case c.TakeOver && after != t.forced:
		t.seize(after + TakeoverStride)
		t.forced = t.Top()
	case c.Borrow:
		t.seize(t.Top() + borrowStride)
	}
}

// applyDatedRaise replays an entry of format 3 or earlier, whose terms were the time of day.
func (t *Table) applyDatedRaise(c *leasepb.Change) {
	now := zone.SecondsAt(event.Millis(c.NowMs))
	if c.TakeOver || c.Borrow {
		t.seize(max(now, t.Top()))
	}
	if c.TwinRebuilt {
		t.setZones(t.zones.Renew(t.home, max(now, t.zones.Top())+1), nil)
	}
}

func (t *Table) seize(from zone.Term) {
	clear(t.moves)
	t.setZones(t.zones.Merge(t.leaving).Seize(t.region, from), nil)
}

// Withhold returns the twin's zones without those that it has handed over, each of which is put back by one, to a term of the twin's.
// That stops this region wherever the whole table would, and gives it no zone that it doesn't own already.
func (t *Table) Withhold(zones *leasepb.Zones) *leasepb.Zones {
	table := DecodeZones(zones)
	for z, term := range table {
		if term > 0 && term.Owner() == t.region && t.Owner(z) != t.region {
			table[z]--
		}
	}
	return EncodeZones(table)
}
