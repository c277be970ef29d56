package feed

import (
	"github.com/twinsurge/twinsurge/internal/event"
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
	// Unconfirmed holds from an override until the twin has said what it has.
	Unconfirmed bool
	// Unheard does from a restart of the whole log, before which a disk that knew of an override or a rebuild may have gone.
	Unheard bool
	// Outlived says that this restart was longer ago than prices are kept.
	Outlived bool
	// Attested is an operator's word that it was on the latest disks.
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
	// Some of what the twin committed after OwedAfter was passed over, and comes with its entries up to OwedUntil.
	OwedAfter, OwedUntil event.Millis
}

// TwinWatermark returns how far a range has all that the twin committed, if it has read that far in the twin's log.
func (i Integrity) TwinWatermark(read event.Millis) event.Millis {
	if read < i.OwedUntil {
		return min(read, i.OwedAfter)
	}
	return read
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
func (i Integrity) MayLackKeptPrices() bool {
	return i.Unconfirmed || i.mayBeOnOldDisks() && !i.Outlived || i.LacksPrices
}

// forReaderAt keeps the hole open for a range that has yet to read the entries that fill it.
func (i Integrity) forReaderAt(at event.Millis) Integrity {
	i.LacksPrices, i.MendedAt = i.LacksPrices || at < i.MendedAt, 0
	return i
}

func (i Integrity) proto() *feedpb.Integrity {
	return &feedpb.Integrity{IntactThrough: int64(i.IntactThrough), TwinIntactThrough: int64(i.TwinIntactThrough), Unconfirmed: i.Unconfirmed,
		Unheard: i.Unheard, Outlived: i.Outlived, Attested: i.Attested, OwedAfter: int64(i.OwedAfter), OwedUntil: int64(i.OwedUntil),
		LacksEvents: i.LacksEvents, LacksPrices: i.LacksPrices, Abstains: i.Abstains, Agreed: int64(i.Agreed), Vouched: int64(i.Vouched)}
}

func integrityOf(pb *feedpb.Integrity) Integrity {
	return Integrity{IntactThrough: event.Millis(pb.GetIntactThrough()), TwinIntactThrough: event.Millis(pb.GetTwinIntactThrough()), Unconfirmed: pb.GetUnconfirmed(),
		Unheard: pb.GetUnheard(), Outlived: pb.GetOutlived(), Attested: pb.GetAttested(),
		LacksEvents: pb.GetLacksEvents(), LacksPrices: pb.GetLacksPrices(), Abstains: pb.GetAbstains(), Agreed: event.Millis(pb.GetAgreed()),
		Vouched: event.Millis(pb.GetVouched()), OwedAfter: event.Millis(pb.GetOwedAfter()), OwedUntil: event.Millis(pb.GetOwedUntil())}
}

// contests reports whether a position may be in another history, even if this log has an entry at its commit time.
func (e *Extent) contests(at Position) bool {
	bothRan := e.ContestedFrom <= at.Closed && at.Closed <= e.ContestedThrough
	neverHad := at.Closed <= e.Head.Closed && at.Overridden > e.Head.Overridden // astray can't see that at the last entry that was trimmed
	return at.Closed != 0 && at.Incarnation == e.Head.Incarnation && (bothRan || neverHad)
}

// astray reports whether a position in this log is at an entry that it has gone on without.
func (s *Server) astray(at Position) bool {
	next, ok := s.log.Next(at.Closed - 1)
	return ok && at.Incarnation == next.Incarnation && (next.Closed != at.Closed || at.Overridden != 0 && next.Overridden != at.Overridden)
}
