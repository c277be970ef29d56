package shard

import (
	"cmp"
	"strings"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/dedupe"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

// A page that is reserved takes new events only from spans that say so. That keeps the `twinsurge send` of version 2,
// which numbers some files otherwise and asks nothing first, from storing their events again on the seqs that are free.
//
// A reservation is logged as a span of one blank event, which no range is fed. So it is shipped, saved, charged for
// and forgotten as any span is. It is dated as late as an event can be, and so outlasts all that its sender may
// send in the next 20 s. Its seq is that time in slots, so two that share an identity are equal.

const (
	reservationPrefix              = "\xff" // which is not UTF-8, so no client's source has it
	reservationSlot   event.Millis = 8000
)

func reservationSource(page dedupe.Key) string { return reservationPrefix + string(page[:]) }

func isReservation(s *event.Span) bool { return strings.HasPrefix(s.Source, reservationPrefix) }

// slots returns those of the first and the last time that an event can have, if it is to be committed now.
func (l *leader) slots(now event.Millis) (first, last uint64) {
	oldest, latest := max(now-millis(l.Cluster.MaxAge)-ageSlack, 0), now+millis(l.Cluster.MaxAhead)+ageSlack
	return uint64(oldest / reservationSlot), uint64(latest / reservationSlot)
}

func (l *leader) reserve(p *proposal, tab *tab, page dedupe.Key) {
	_, slot := l.slots(event.Millis(p.Closed))
	s := event.NewSpan(reservationSource(page), slot, []event.Event{{Time: event.Millis(slot) * reservationSlot}})
	switch key := dedupe.KeyOf(s.Source, slot); {
	case l.ledger.dedupe.Overlaps(key, &s) != nil:
	case l.reconciler.busyWith(&s):
		tab.refused = cmp.Or(tab.refused, errBeingMerged)
	case tab.allowsSpan():
		p.Accepted = l.budgets.record(p.Accepted, tab, key, &s, event.Millis(p.Closed))
	}
}

func (l *leader) reserved(page dedupe.Key, now event.Millis) bool {
	for slot, last := l.slots(now); slot <= last; {
		rest := event.Span{FirstSeq: slot, Summary: event.Summary{Count: 1<<event.PageBits - int(uint16(slot))}}
		if l.ledger.dedupe.Overlaps(dedupe.KeyOf(reservationSource(page), slot), &rest) != nil {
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
