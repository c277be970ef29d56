package replication

import (
	"fmt"
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/dedupe"
	"github.com/twinsurge/twinsurge/internal/log/ledger"
	"github.com/twinsurge/twinsurge/internal/log/shard/shardpb"
)

// reconciler decides what each of the twin's events is to this log: new, an echo
// of one that it has, or a clash with one. It is why an event that both regions took counts once.
//
// The twin's entry is merged whole, in one entry of this log. But it can't be refused, and judging it may take
// seconds, so that is done first, by a comparison that goes on over as many of the leader's steps as it needs.
type reconciler struct {
	*ledger.View
	Config
	inbox      *inbox // only read, to see which copies will be needed
	own        copies
	outlines   map[outlineID]*outline // of the entries that have been read
	comparison *comparison            // of the twin's next entry
	spareSpans []twinSpan             // memory for the next comparison
	work       int                    // what is left of Config.StepWork
	busy       bool                   // the work ran out in this step
	filling    event.Millis           // the commit time of the entry that is being filled, whose spans can't be read yet; else zero

	entriesRead int
}

func (rc *reconciler) beginStep() {
	rc.work = rc.StepWork
	rc.busy = false
}

// forget drops all that was read from the log.
func (rc *reconciler) forget() {
	rc.own = copies{}
	rc.outlines = nil
	rc.spareSpans = nil
	rc.comparison = nil
}

// reconcile adds the spans of the twin's entry to merged, once its comparison is complete.
func (rc *reconciler) reconcile(e *shardpb.Entry, merged *shardpb.Merged) {
	c := rc.comparison
	rc.comparison = nil
	if !c.met { // every span is new, so the twin's bytes serve as they are
		for i := range c.spans {
			rc.Applied.Add(c.spans[i].key, &c.spans[i].Span, rc.Region.Twin(), event.Millis(e.Closed))
		}
		merged.Fresh = c.theirs.Spans
		clear(c.spans)
		rc.spareSpans = c.spans
		return
	}
	merged.Fresh = make([]byte, 0, len(c.theirs.Spans))
	for i := range c.spans {
		s := &c.spans[i]
		clashes := e.Clashes
		rc.reconcileSpan(e, merged, s)
		if e.Clashes > clashes {
			merged.ClashesWith = max(merged.ClashesWith, int64(s.latest))
		}
	}
}

func (rc *reconciler) reconcileSpan(e *shardpb.Entry, merged *shardpb.Merged, s *twinSpan) {
	if s.unclear {
		noteClash(e, &s.Span, 1, 0, s.Count-1)
	}
	if s.repeated == nil {
		rc.settle(e, merged, s.key, &s.Span, s.events, s.contested)
		return
	}
	noteClashes(e, &s.Span, s.repeated)
	for from, to := range dedupe.Runs(s.repeated) {
		if s.repeated[from] != dedupe.Duplicate {
			part := s.Part(s.events, from, to)
			rc.settle(e, merged, s.key, &part, s.events[from:to], s.contested[from:to])
		}
	}
}

// settle merges a span of the twin's, given a verdict for each event if this region may have accepted any too. Each event that
// equals our own is an echo. One that differs was acknowledged like ours, so it counts as well, and the clash is reported.
//
// The span stays whole, and its block says which events are echoes. Cut wherever the
// verdict changes, a request of 3 KB could become 50,000 spans and as many records.
func (rc *reconciler) settle(e *shardpb.Entry, merged *shardpb.Merged, key dedupe.Key, s *event.Span, events []event.Event, verdicts []dedupe.Verdict) {
	twin := rc.Region.Twin()
	rc.Applied.Add(key, s, twin, event.Millis(e.Closed))
	noteClashes(e, s, verdicts)
	echoes := 0
	for i, verdict := range verdicts {
		if verdict == dedupe.Duplicate {
			events[i].Origin = event.EchoFrom(twin)
			echoes++
		}
	}
	if echoes == s.Count {
		merged.Echoes = ledger.AppendSpan(merged.Echoes, s)
		return
	}
	if echoes > 0 {
		s.Block = event.AppendBlock(nil, events)
	}
	merged.Fresh = ledger.AppendSpan(merged.Fresh, s)
}

// noteClashes reports the events of a span whose identities were acknowledged with other content too.
func noteClashes(e *shardpb.Entry, s *event.Span, verdicts []dedupe.Verdict) {
	clashes := uint64(0)
	last := -1
	for i, verdict := range verdicts {
		if verdict == dedupe.Reused {
			clashes++
			last = i
		}
	}
	if clashes > 0 {
		noteClash(e, s, clashes, slices.Index(verdicts, dedupe.Reused), last)
	}
}

func noteClash(e *shardpb.Entry, s *event.Span, events uint64, first, last int) {
	e.Clashes += events
	e.LastClash = fmt.Sprintf("source %q, seq %d to %d", s.Source, s.FirstSeq+uint64(first), s.FirstSeq+uint64(last))
}
