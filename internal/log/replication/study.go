package replication

import (
	"cmp"
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/dedupe"
	"github.com/twinsurge/twinsurge/internal/log/ledger"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
)

// study holds one of the twin's entries against this log. First it looks up every span, and then it
// compares them with the copies that it found, in the order of our log, which is thus read once.
//
// Our own events go on being accepted meanwhile. A study holds only for as long as none of those
// shares a seq with a span that has been looked up: see Merger.Contended and noteProposed.
type study struct {
	theirs *shardpb.Shipped
	spans  []twinSpan
	looked int     // so many of spans have been looked up
	sorted bool    // the others are in order of page
	todo   []match // in order of our log, once all have been

	index   ledger.SeqSet // of the first spans, made only if it is asked for
	indexed int
}

// twinSpan is a span of the twin's. Its events and verdicts are nil if it meets nothing here.
type twinSpan struct {
	event.Span
	key dedupe.Key

	events []event.Event
	// The verdicts by what the twin has shipped before, or nil. A refused log's
	// salvage repeats the events that crossed unconfirmed, and any resends that it took for new.
	repeated []dedupe.Verdict
	// The verdicts by what we accepted.
	contested []dedupe.Verdict
	// unclear says that some of its events clash, and that nothing shows which.
	unclear bool
	// latest is the commit time of the last entry of ours that it meets.
	latest event.Millis
}

// match is a record of ours that shares seqs with a span of the twin's.
type match struct {
	dedupe.Record
	span *twinSpan
}

func newStudy(theirs *shardpb.Shipped) (*study, error) {
	st := &study{theirs: theirs}
	err := ledger.EachSpan(theirs.Spans, func(s *event.Span) error {
		st.spans = append(st.spans, twinSpan{Span: *s, key: dedupe.KeyOf(s.Source, s.FirstSeq)})
		return nil
	})
	return st, err
}

// prepare studies the twin's next entry for as long as this step allows, and reports whether it can be merged.
// Only those of our own records that are later than known can be copies of its events.
func (rc *reconciler) prepare(theirs *shardpb.Shipped, known event.Millis) (ready bool, err error) {
	if rc.study == nil || rc.study.theirs != theirs {
		if rc.study, err = newStudy(theirs); err != nil {
			return false, err
		}
	}
	st := rc.study
	for ; st.looked < len(st.spans) && rc.work > 0; st.looked++ {
		rc.lookUp(&st.spans[st.looked], known)
		if st.looked == len(st.spans)-1 {
			slices.SortStableFunc(st.todo, compareMatches)
		}
	}
	if st.looked < len(st.spans) && !st.sorted {
		slices.SortStableFunc(st.spans[st.looked:], func(a, b twinSpan) int { return ledger.ComparePages(&a.Span, &b.Span) })
		st.sorted = true
	}
	for ; len(st.todo) > 0 && rc.work > 0; st.todo = st.todo[1:] {
		m := st.todo[0]
		verdicts := m.span.contested
		if rc.fromTwin(m.Record) {
			verdicts = m.span.repeated
		}
		if err := rc.compare(m.span, m.Record, verdicts); err != nil {
			return false, err
		}
	}
	rc.busy = st.looked < len(st.spans) || len(st.todo) > 0
	return !rc.busy, nil
}

// compareMatches brings together those that need the same entry of ours, and the same span in it.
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
	s.events, _ = event.DecodeBlock(nil, s.Block)
	s.contested = make([]dedupe.Verdict, s.Count)
	rc.work -= s.Count
	if slices.ContainsFunc(overlaps, rc.fromTwin) {
		s.repeated = make([]dedupe.Verdict, s.Count)
	}
	for _, r := range overlaps {
		rc.study.todo = append(rc.study.todo, match{r, s})
		s.latest = max(s.latest, r.Stamp)
	}
}

// lookedUp returns the identities of the spans that have been looked up.
func (st *study) lookedUp() ledger.SeqSet {
	if st.index == nil {
		st.index = ledger.SeqSet{}
	}
	for ; st.indexed < st.looked; st.indexed++ {
		st.index.Add(&st.spans[st.indexed].Span)
	}
	return st.index
}

// noteProposed drops the study if an entry's own spans have spoiled it.
func (rc *reconciler) noteProposed(e *shardpb.Entry) {
	if rc.study == nil {
		return
	}
	studied := rc.study.lookedUp()
	_ = ledger.EachSpan(e.Accepted, func(s *event.Span) error {
		if studied.Meets(s) {
			rc.study = nil
		}
		return nil
	})
}
