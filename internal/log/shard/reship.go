package shard

import (
	"cmp"
	"errors"
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/dedupe"
	"github.com/twinsurge/twinsurge/internal/log/wal"
	"github.com/twinsurge/twinsurge/internal/refusal"
)

// The ack of a resend rests on a record only if the twin has its events, or will be sent them before that ack's entry.
// Otherwise they are shipped again in that entry, and the twin drops those that it has.
//
// What is shipped is the whole of the stored batch, as this log counts it. A digest shows that the resend is that, or
// else it is read from the log. Its new record keeps it from being sent a third time, so however a client cuts its
// resends, they cost no more than its batches did, and are never refused for room.

var errUnreadable error = refusal.New(refusal.Unavailable, "the log can't read its copy of these events just now; resend them")

// twinMayLack reports whether this region accepted a span that the twin may have passed over, and that is yet to be logged again.
func (l *leader) twinMayLack(r dedupe.Record) bool {
	var since event.Millis
	if p := l.tip.pairing; l.newlyOverridden() && !l.inDoubt(p) {
		since = l.tip.closed + 1
	} else if p.GetWentOnFrom() == 0 {
		since = event.Millis(p.GetOverriddenAt())
	}
	after, until := l.doubt()
	after = max(after, l.history.Extent().Trimmed) // the twin has merged what it released
	return r.Region == l.ledger.region && (r.Stamp < since || after < r.Stamp && r.Stamp < until)
}

// owed allows a batch that is logged again whole.
func owed() bool { return true }

// shipAgain adds to an entry the stored events that a span resends, and that the twin may lack.
func (l *leader) shipAgain(p *proposal, tab *tab, s *event.Span, events []event.Event, overlaps []dedupe.Record) {
	key, allowed := dedupe.KeyOf(s.Source, s.FirstSeq), owed
	for _, r := range overlaps {
		if from, to := r.Within(s.FirstSeq, s.Count); to-from == r.Size() || !l.twinMayLack(r) {
			continue
		} else if !slices.Contains(l.unvouched(key, s, events)[from:to], dedupe.Duplicate) {
			continue
		}
		id := copyOf(s, r)
		switch stored, err := l.reconciler.ownEvents(id, r.Region); {
		case errors.Is(err, wal.ErrTrimmed): // only the resend's word is left, in whatever pieces it comes
			allowed = tab.allowsSpan
		case err != nil:
			tab.refused = cmp.Or(tab.refused, errUnreadable)
			return
		default:
			l.shipUnvouched(p, tab, key, new(event.NewSpan(s.Source, id.firstSeq, stored)), stored, owed)
		}
	}
	if tab.refused == nil {
		l.shipUnvouched(p, tab, key, s, events, allowed)
	}
}

func (l *leader) shipUnvouched(p *proposal, tab *tab, key dedupe.Key, s *event.Span, events []event.Event, allowed func() bool) {
	verdicts := l.unvouched(key, s, events)
	for from, to := range dedupe.Runs(verdicts) {
		if verdicts[from] == dedupe.Duplicate && allowed() {
			l.budgets.reship(p, tab, key, new(event.NewSpan(s.Source, s.FirstSeq+uint64(from), events[from:to])))
		}
	}
}

// unvouched judges a span by the records that the twin may lack. It calls an event new if any other record has its identity.
func (l *leader) unvouched(key dedupe.Key, s *event.Span, events []event.Event) []dedupe.Verdict {
	overlaps := l.ledger.dedupe.Overlaps(key, s)
	vouching := slices.DeleteFunc(slices.Clone(overlaps), l.twinMayLack)
	verdicts := dedupe.Sift(s.FirstSeq, events, slices.DeleteFunc(overlaps, func(r dedupe.Record) bool { return !l.twinMayLack(r) }))
	for _, r := range vouching {
		from, to := r.Within(s.FirstSeq, s.Count)
		clear(verdicts[from:to])
	}
	return verdicts
}
