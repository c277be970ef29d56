package shard

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/dedupe"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
)

// reconciler decides what each of the twin's events is to this log: new, an echo
// of one that it has, or a clash with one. It is why an event that both regions took counts once.
type reconciler struct {
	*Shard
	entryAt  func(commit event.Millis) (*shardpb.Entry, error)
	own      copies
	contests []contest // of the twin's entry that is being merged
}

// reconcile adds the spans of one of the twin's entries to merged.
func (rc *reconciler) reconcile(p *proposal, merged *shardpb.Merged, theirs *shardpb.Shipped, known event.Millis) error {
	err := eachSpan(theirs.Spans, func(s *event.Span) error {
		key := dedupe.KeyOf(s.Source, s.FirstSeq)
		overlaps := rc.ledger.dedupe.Overlaps(key, s)
		if slices.ContainsFunc(overlaps, rc.fromTwin) {
			return rc.mergeRepeated(p, merged, s, overlaps, known)
		}
		return rc.mergeSpan(p, merged, key, s, overlaps, known)
	})
	again := eachSpan(theirs.Reshipped, func(s *event.Span) error { return rc.mergeReshipped(p, merged, s, known) })
	return errors.Join(err, again, rc.settleContests(p, merged))
}

func (rc *reconciler) fromTwin(r dedupe.Record) bool { return r.Region != rc.ledger.region }

// mergeSpan merges events that the twin ships for the first time. Only those of
// our own records that are later than known can be copies of them.
func (rc *reconciler) mergeSpan(p *proposal, merged *shardpb.Merged, key dedupe.Key, s *event.Span, overlaps []dedupe.Record, known event.Millis) error {
	ours := slices.DeleteFunc(overlaps, func(r dedupe.Record) bool { return rc.fromTwin(r) || r.Stamp <= known })
	if len(ours) > 0 {
		rc.contests = append(rc.contests, contest{*s, ours})
		return nil
	}
	merged.Fresh = appendSpan(merged.Fresh, s)
	rc.ledger.add(key, s, rc.ledger.region.Twin(), event.Millis(p.Closed))
	return nil
}

// mergeRepeated leaves out the events that the twin has shipped before. It ships
// one again if it lost the end of its log, when a replica was abandoned, and
// then took the resend for new.
func (rc *reconciler) mergeRepeated(p *proposal, merged *shardpb.Merged, s *event.Span, overlaps []dedupe.Record, known event.Millis) error {
	events, _ := event.DecodeBlock(nil, s.Block)
	verdicts := make([]dedupe.Verdict, len(events))
	for _, r := range slices.DeleteFunc(overlaps, func(r dedupe.Record) bool { return !rc.fromTwin(r) }) {
		if err := rc.compare(s, events, r, verdicts); err != nil {
			return err
		}
	}
	p.noteClashes(s, verdicts)
	return rc.mergeAllButDuplicates(p, merged, s, events, verdicts, known)
}

// mergeReshipped leaves out the seqs that the twin has shipped before. It doesn't compare their
// content, since the twin took them for duplicates, and counts the first version alone.
func (rc *reconciler) mergeReshipped(p *proposal, merged *shardpb.Merged, s *event.Span, known event.Millis) error {
	events, _ := event.DecodeBlock(nil, s.Block)
	verdicts := make([]dedupe.Verdict, len(events))
	for _, r := range rc.ledger.dedupe.Overlaps(dedupe.KeyOf(s.Source, s.FirstSeq), s) {
		for i, to := r.Within(s.FirstSeq, len(events)); i < to && rc.fromTwin(r); i++ {
			verdicts[i] = dedupe.Duplicate
		}
	}
	return rc.mergeAllButDuplicates(p, merged, s, events, verdicts, known)
}

func (rc *reconciler) mergeAllButDuplicates(p *proposal, merged *shardpb.Merged, s *event.Span, events []event.Event, verdicts []dedupe.Verdict, known event.Millis) error {
	key := dedupe.KeyOf(s.Source, s.FirstSeq)
	for from, to := range dedupe.Runs(verdicts) {
		if verdicts[from] == dedupe.Duplicate {
			continue
		}
		part := new(event.NewSpan(s.Source, s.FirstSeq+uint64(from), events[from:to]))
		if err := rc.mergeSpan(p, merged, key, part, rc.ledger.dedupe.Overlaps(key, part), known); err != nil {
			return err
		}
	}
	return nil
}

// contest is a span of the twin's with seqs that we had accepted too.
type contest struct {
	event.Span
	ours []dedupe.Record
}

// settleContests merges the contests of one of the twin's entries. It takes them in
// the order of our own log: in a sender's order, each could miss the cache of copies.
func (rc *reconciler) settleContests(p *proposal, merged *shardpb.Merged) error {
	contests := rc.contests
	rc.contests = nil
	slices.SortFunc(contests, func(a, b contest) int {
		return cmp.Or(cmp.Compare(a.ours[0].Stamp, b.ours[0].Stamp), cmp.Compare(a.Source, b.Source), cmp.Compare(a.FirstSeq, b.FirstSeq))
	})
	for i := range contests {
		if err := rc.settle(p, merged, &contests[i].Span, contests[i].ours); err != nil {
			return err
		}
	}
	return nil
}

// settle merges one contest. Each event that equals our own is an echo. One that
// differs was acknowledged like ours, so it counts as well, and the clash is reported.
//
// The span stays whole, and its block says which events are echoes. Cut wherever the
// verdict changes, a request of 3 KB could become 50,000 spans and as many records.
func (rc *reconciler) settle(p *proposal, merged *shardpb.Merged, s *event.Span, ours []dedupe.Record) error {
	events, _ := event.DecodeBlock(nil, s.Block)
	verdicts := make([]dedupe.Verdict, len(events))
	for _, r := range ours {
		if err := rc.compare(s, events, r, verdicts); err != nil {
			return err
		}
	}
	twin := rc.ledger.region.Twin()
	rc.ledger.add(dedupe.KeyOf(s.Source, s.FirstSeq), s, twin, event.Millis(p.Closed))
	p.noteClashes(s, verdicts)
	echoes := 0
	for i, verdict := range verdicts {
		if verdict == dedupe.Duplicate {
			events[i].Origin, echoes = event.EchoFrom(twin), echoes+1
		}
	}
	if echoes == len(events) {
		merged.Echoes = appendSpan(merged.Echoes, s)
		return nil
	}
	if echoes > 0 {
		s.Block = event.AppendBlock(nil, events)
	}
	merged.Fresh = appendSpan(merged.Fresh, s)
	return nil
}

// noteClashes reports the events of a span whose identities were acknowledged with other content too.
func (p *proposal) noteClashes(s *event.Span, verdicts []dedupe.Verdict) {
	last := -1
	for i, verdict := range verdicts {
		if verdict == dedupe.Reused {
			p.Clashes, last = p.Clashes+1, i
		}
	}
	if last >= 0 {
		first := slices.Index(verdicts, dedupe.Reused)
		p.LastClash = fmt.Sprintf("source %q, seq %d to %d", s.Source, s.FirstSeq+uint64(first), s.FirstSeq+uint64(last))
	}
}
