package replication

import (
	"cmp"
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/dedupe"
	"github.com/twinsurge/twinsurge/internal/log/ledger"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
)

// comparison holds one of the twin's entries against this log. First it looks up every span, and then it
// compares them with the copies that it found, in the order of this log, which is thus read once.
//
// This region's events go on being accepted meanwhile. A comparison holds only for as long as none of those
// shares a seq with a span that has been looked up: see Merger.Contended and noteProposed.
type comparison struct {
	theirs *shardpb.Shipped
	spans  []twinSpan
	looked int     // so many of spans have been looked up
	sorted bool    // the others are in order of page
	met    bool    // some span shares a seq with this log
	todo   []match // in order of this log, once all have been

	index   ledger.SeqSet // of the first spans, made only if it is asked for
	indexed int
}

// twinSpan is a span of the twin's. Its events and verdicts are nil if it meets nothing here.
type twinSpan struct {
	event.Span
	key dedupe.Key

	events []event.Event
	// The verdicts by what the twin has shipped before, or nil. A refused log's
	// replayed tail repeats the events that crossed unconfirmed, and any resends that it took for new.
	repeated []dedupe.Verdict
	// The verdicts by what this region accepted.
	contested []dedupe.Verdict
	// unclear says that some of its events clash, and that nothing shows which.
	unclear bool
	// latest is the commit time of the last entry of this log that it meets.
	latest event.Millis
}

// match is a record of this log that shares seqs with a span of the twin's.
type match struct {
	dedupe.Record
	span *twinSpan
}

// newComparison lists the entry's spans in the memory of spare.
func newComparison(theirs *shardpb.Shipped, spare []twinSpan) (*comparison, error) {
	c := &comparison{theirs: theirs, spans: spare[:0]}
	err := ledger.EachSpan(theirs.Spans, func(s *event.Span) error {
		c.spans = append(c.spans, twinSpan{Span: *s, key: dedupe.KeyOf(s.Source, s.FirstSeq)})
		return nil
	})
	return c, err
}

// prepare compares the twin's next entry for as long as this step allows, and reports whether it can be merged.
// Only those of this log's records that are later than known can be copies of its events.
func (rc *reconciler) prepare(theirs *shardpb.Shipped, known event.Millis) (ready bool, err error) {
	if rc.comparison == nil || rc.comparison.theirs != theirs {
		rc.comparison, err = newComparison(theirs, rc.spareSpans)
		rc.spareSpans = nil
		if err != nil {
			return false, err
		}
	}
	c := rc.comparison
	for ; c.looked < len(c.spans) && rc.work > 0; c.looked++ {
		rc.lookUp(&c.spans[c.looked], known)
		if c.looked == len(c.spans)-1 {
			slices.SortStableFunc(c.todo, compareMatches)
		}
	}
	if c.looked < len(c.spans) && !c.sorted {
		slices.SortStableFunc(c.spans[c.looked:], func(a, b twinSpan) int { return ledger.ComparePages(&a.Span, &b.Span) })
		c.sorted = true
	}
	for ; len(c.todo) > 0 && rc.work > 0 && c.todo[0].Stamp != rc.filling; c.todo = c.todo[1:] {
		m := c.todo[0]
		verdicts := m.span.contested
		if rc.fromTwin(m.Record) {
			verdicts = m.span.repeated
		}
		if err := rc.compare(m.span, m.Record, verdicts); err != nil {
			return false, err
		}
	}
	rc.busy = c.looked < len(c.spans) || len(c.todo) > 0
	return !rc.busy, nil
}

// compareMatches brings together those that need the same entry of this log, and the same span in it.
func compareMatches(a, b match) int {
	if a.Stamp != b.Stamp {
		return cmp.Compare(a.Stamp, b.Stamp)
	}
	return cmp.Or(ledger.ComparePages(&a.span.Span, &b.span.Span), cmp.Compare(a.First, b.First))
}

func (rc *reconciler) fromTwin(r dedupe.Record) bool { return r.Region != rc.Region }

func (rc *reconciler) lookUp(s *twinSpan, known event.Millis) {
	before := rc.Applied.Dedupe().Work()
	overlaps := rc.Applied.Dedupe().Overlaps(s.key, &s.Span)
	rc.work -= rc.Applied.Dedupe().Work() - before
	overlaps = slices.DeleteFunc(overlaps, func(r dedupe.Record) bool { return !rc.fromTwin(r) && r.Stamp <= known })
	if len(overlaps) == 0 {
		return
	}
	rc.comparison.met = true
	s.events, _ = event.DecodeBlock(nil, s.Block)
	s.contested = make([]dedupe.Verdict, s.Count)
	rc.work -= s.Count
	if slices.ContainsFunc(overlaps, rc.fromTwin) {
		s.repeated = make([]dedupe.Verdict, s.Count)
	}
	for _, r := range overlaps {
		rc.comparison.todo = append(rc.comparison.todo, match{r, s})
		s.latest = max(s.latest, r.Stamp)
	}
}

// lookedUp returns the identities of the spans that have been looked up.
func (c *comparison) lookedUp() ledger.SeqSet {
	if c.index == nil {
		c.index = ledger.SeqSet{}
	}
	for ; c.indexed < c.looked; c.indexed++ {
		c.index.Add(&c.spans[c.indexed].Span)
	}
	return c.index
}

// noteProposed drops the comparison if an entry's own spans have spoiled it.
func (rc *reconciler) noteProposed(e *shardpb.Entry) {
	rc.filling = 0
	if rc.comparison == nil {
		return
	}
	compared := rc.comparison.lookedUp()
	_ = ledger.EachSpan(e.Accepted, func(s *event.Span) error {
		if compared.Meets(s) {
			rc.comparison = nil
		}
		return nil
	})
}
