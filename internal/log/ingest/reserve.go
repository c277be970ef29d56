package ingest

import (
	"cmp"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/dedupe"
	"github.com/twinsurge/twinsurge/internal/log/ledger"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

// A page that is reserved takes new events only from spans that say so. That keeps the `twinsurge send` of version 2,
// which numbers some files otherwise and asks nothing first, from storing their events again on the seqs that are free.
//
// A reservation is logged as a span of one blank event, which no range is fed. So it is shipped, saved, charged for
// and forgotten as any span is. It is dated as late as an event can be, and so outlasts all that its sender may
// send in the next 20 s. Its seq is that time in slots, so two that share an identity are equal.

const reservationSlot = dedupe.SlotMillis

func reservationSource(page dedupe.Key) string { return ledger.ReservationPrefix + string(page[:]) }

// slots returns those of the first and the last time that an event can have, if it is to be committed now.
func (st *Stage) slots(now event.Millis) (first, last uint64) {
	oldest := max(now-ledger.Millis(st.Cluster.MaxAge)-ledger.AgeSlack, 0)
	latest := now + ledger.Millis(st.Cluster.MaxAhead) + ledger.AgeSlack
	return uint64(oldest / reservationSlot), uint64(latest / reservationSlot)
}

func (st *Stage) reserve(e *shardpb.Entry, q *quota, page dedupe.Key) {
	_, slot := st.slots(event.Millis(e.Closed))
	s := event.NewSpan(reservationSource(page), slot, []event.Event{{Time: event.Millis(slot) * reservationSlot}})
	st.storeReservation(e, q, &s)
}

func (st *Stage) storeReservation(e *shardpb.Entry, q *quota, s *event.Span) {
	switch key := dedupe.KeyOf(s.Source, s.FirstSeq); {
	case st.Applied.Dedupe().Overlaps(key, s) != nil:
	case st.isContended(s):
		q.refused = cmp.Or(q.refused, ErrBeingMerged)
	case q.allowsSpan():
		e.Accepted = st.budgets.record(e.Accepted, q, key, s, event.Millis(e.Closed))
	}
}

func (st *Stage) reserved(page dedupe.Key, now event.Millis) bool {
	for slot, last := st.slots(now); slot <= last && st.Applied.Dedupe().MayHaveReservations(slot); {
		rest := event.Span{FirstSeq: slot, Summary: event.Summary{Count: 1<<event.PageBits - int(uint16(slot))}}
		if st.Applied.Dedupe().Overlaps(dedupe.KeyOf(reservationSource(page), slot), &rest) != nil {
			return true
		}
		slot += uint64(rest.Count)
	}
	return false
}

func errReserved(source string) error {
	return refusal.New(refusal.IdentityReused, "source %q is reserved for a file that the 'twinsurge send' of version 3 has numbered by its records; "+
		"send the file with that program, or use a new source", source)
}
