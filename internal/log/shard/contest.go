package shard

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/dedupe"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
)

// contest is a span of the twin's with seqs that we had accepted too.
type contest struct {
	event.Span
	ours []dedupe.Record
}

// settleContests merges the contests of one of the twin's entries. It takes them in
// the order of our own log: in a sender's order, each could miss the cache of copies.
func (l *leader) settleContests(p *proposal, merged *shardpb.Merged) error {
	contests := l.contests
	l.contests = nil
	slices.SortFunc(contests, func(a, b contest) int {
		return cmp.Or(cmp.Compare(a.ours[0].Stamp, b.ours[0].Stamp), cmp.Compare(a.Source, b.Source), cmp.Compare(a.FirstSeq, b.FirstSeq))
	})
	for i := range contests {
		if err := l.settle(p, merged, &contests[i].Span, contests[i].ours); err != nil {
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
func (l *leader) settle(p *proposal, merged *shardpb.Merged, s *event.Span, ours []dedupe.Record) error {
	events, _ := event.DecodeBlock(nil, s.Block)
	verdicts := make([]dedupe.Verdict, len(events))
	for _, r := range ours {
		if err := l.compare(s, events, r, verdicts); err != nil {
			return err
		}
	}
	twin := l.ledger.region.Twin()
	l.ledger.add(dedupe.KeyOf(s.Source, s.FirstSeq), s, twin, event.Millis(p.Closed))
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
