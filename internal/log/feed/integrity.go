package feed

import (
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/event/gaps"
	"github.com/twinsurge/twinsurge/internal/log/feed/feedpb"
)

// Integrity is what a log knows of entries that it has lost. Its commit times go on
// over such a hole, so a position is a watermark only as far as this allows.
type Integrity struct {
	// IntactThrough is a commit time up to which nothing is lost, whatever the other fields say.
	IntactThrough event.Millis
	// TwinIntactThrough is the same in the twin's log. After it, the twin may have
	// acknowledged a resend of a lost event, and passed nothing on, taking this region to have it.
	TwinIntactThrough event.Millis
	// Unconfirmed holds while the log is dormant or refused.
	Unconfirmed bool
	// Unheard holds until the twin has admitted the log's life, even if an operator has resumed it.
	Unheard bool
	// Outlived says that the resumed life has lasted as long as prices are kept.
	Outlived bool
	// Attested is an operator's word that the resumed life began on the latest disks.
	Attested bool
	// The twin has events, or prices, that the log has lost. Only a rebuild ends that.
	LacksEvents, LacksPrices bool
	// MendedAt is the commit time by which the twin had handed lost prices back. It stays with the Server: see forReaderAt.
	MendedAt event.Millis
	// Abstains says that the region is to give no price, as its twin could give the right one.
	Abstains bool
	// Agreed is the commit time up to which both regions' copies were found equal, of the
	// ranges whose leases the log keeps. It is zero while some differ.
	Agreed event.Millis
	// Vouched, unless zero, is where the region's watermark may safely stay, since the log's time has leapt and may be wrong.
	Vouched event.Millis
	// Life and TwinLife name the lives that the two regions' commit times are of.
	Life, TwinLife uint32
	// Gaps are the commit times that either region has given up for good. Watermarks pass over them.
	Gaps gaps.List
	// Shards, unless zero, is how many logs a range must read for a position in this one to be a watermark. Only log 0 has it.
	Shards int
	// Floors says where added logs begin. Only log 0 has them, and they are never changed in place.
	Floors []*feedpb.Floor
}

// unknownIntegrity is for a range that is past the replica which answers. The log may have had a hole anywhere, for all that one knows.
var unknownIntegrity = Integrity{Unconfirmed: true, Unheard: true}

// mayBeOnOldDisks holds until the twin or an operator says otherwise.
func (i Integrity) mayBeOnOldDisks() bool { return i.Unheard && !i.Attested }

// MayLackEvents reports whether acknowledged events may be missing after IntactThrough.
func (i Integrity) MayLackEvents() bool { return i.Unconfirmed || i.mayBeOnOldDisks() || i.LacksEvents }

// MayLackPrices is the same for publications.
func (i Integrity) MayLackPrices() bool { return i.Unconfirmed || i.mayBeOnOldDisks() || i.LacksPrices }

// MayLackKeptPrices leaves out those that have expired, which no scan need wait for.
func (i Integrity) MayLackKeptPrices() bool { return i.AwaitsTwin() || i.LacksPrices }

// AwaitsTwin reports whether scans wait for the twin to say what the log has lost.
func (i Integrity) AwaitsTwin() bool { return i.Unconfirmed || i.mayBeOnOldDisks() && !i.Outlived }

// forReaderAt keeps the hole open for a range that has yet to read the entries that fill it.
func (i Integrity) forReaderAt(at event.Millis) Integrity {
	i.LacksPrices, i.MendedAt = i.LacksPrices || at < i.MendedAt, 0
	return i
}

func (i Integrity) proto() *feedpb.Integrity {
	return &feedpb.Integrity{IntactThrough: int64(i.IntactThrough), TwinIntactThrough: int64(i.TwinIntactThrough), Unconfirmed: i.Unconfirmed,
		Unheard: i.Unheard, Outlived: i.Outlived, Attested: i.Attested,
		LacksEvents: i.LacksEvents, LacksPrices: i.LacksPrices, Abstains: i.Abstains, Agreed: int64(i.Agreed), Vouched: int64(i.Vouched),
		Life: i.Life, TwinLife: i.TwinLife, Gaps: i.Gaps, Shards: uint32(i.Shards), Floors: i.Floors}
}

func integrityOf(pb *feedpb.Integrity) Integrity {
	return Integrity{IntactThrough: event.Millis(pb.GetIntactThrough()), TwinIntactThrough: event.Millis(pb.GetTwinIntactThrough()), Unconfirmed: pb.GetUnconfirmed(),
		Unheard: pb.GetUnheard(), Outlived: pb.GetOutlived(), Attested: pb.GetAttested(),
		LacksEvents: pb.GetLacksEvents(), LacksPrices: pb.GetLacksPrices(), Abstains: pb.GetAbstains(), Agreed: event.Millis(pb.GetAgreed()),
		Vouched: event.Millis(pb.GetVouched()), Life: pb.GetLife(), TwinLife: pb.GetTwinLife(), Gaps: pb.GetGaps(),
		Shards: int(min(pb.GetShards(), event.MaxShards)), Floors: pb.GetFloors()}
}

// Disowns reports whether a position is in another incarnation, or at an entry that the log has gone on without.
func (e *Extent) Disowns(log Index, at Position) bool {
	return at.Incarnation != e.Head.Incarnation || wentOnWithout(log, at) || e.contests(at)
}

// Index is the part of a Log that finds its entries.
type Index interface {
	Next(after event.Millis) (Position, bool)
}

// contests reports whether a position may be in another history, even if this log has an entry at its commit time.
func (e *Extent) contests(at Position) bool {
	neverHad := at.Closed <= e.Head.Closed && at.Overridden > e.Head.Overridden // astray can't see that at the last entry that was trimmed
	return at.Closed != 0 && at.Incarnation == e.Head.Incarnation && neverHad
}

// locate reports whether a position is at an entry that the log doesn't have, and whether the log refuses to go on from there.
func (e *Extent) locate(log Log, at Position) (astray, stranded bool) {
	astray = wentOnWithout(log, at) || e.contests(at)
	elsewhere := astray || at.Foreseen != 0 && wentOnWithout(log, Position{Incarnation: at.Incarnation, Closed: at.Foreseen})
	at.Foreseen = 0
	return astray, !e.continues(at) || elsewhere && e.Whole
}

// openedBefore reports whether the log may have served, before a position in another history, under an override which that history lacks.
// Slow clocks allow that. A range goes on from its own commit time, so it never reads those entries.
func (e *Extent) openedBefore(at Position) bool {
	for _, stepless := range e.GivenUp {
		if at.Overridden != 0 && event.Millis(stepless.From) > at.Overridden && event.Millis(stepless.Through) < at.Closed {
			return true
		}
	}
	return false
}

// willStrand reports whether a position is past a leader's last entry, and will be refused once the log's time has passed it.
func (e *Extent) willStrand(at Position) bool {
	return e.Whole && max(at.Closed, at.Foreseen) > e.Head.Closed
}

// needsCheckpoints is false if the ranges can start from the twin's checkpoints, or from the start of the log.
func (e *Extent) needsCheckpoints() bool { return !e.Rebuilding && !e.continues(Position{}) }

// wentOnWithout reports whether a position in a log is at an entry that the log has gone on without.
// Replicas that an override left out may have closed the same commit times, while they were dormant.
func wentOnWithout(log Index, at Position) bool {
	next, ok := log.Next(at.Closed - 1)
	return ok && at.Incarnation == next.Incarnation && (next.Closed != at.Closed || at.Overridden != 0 && next.Overridden != at.Overridden)
}
