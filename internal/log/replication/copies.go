package replication

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/log/dedupe"
	"github.com/twinsurge/twinsurge/internal/log/ledger"
	"github.com/twinsurge/twinsurge/internal/log/wal"
)

const (
	copyOverhead = 256 // of a span in the map, with its source
	eventBytes   = 32
	// loneCopyBytes is about what an event takes in the cache if it came in a span by itself.
	loneCopyBytes = copyOverhead + 3*eventBytes

	// What it takes of Config.StepWork to fetch an entry, perhaps from the disk, and to cache each span of it.
	entryWork, copyWork = 1 << 13, 16
	bytesPerWork        = 16
)

// copies caches spans of this log while the twin's new ones are compared with them. A resend
// may be cut into 50,000 spans, and many of the twin's entries may need the same one of ours.
type copies struct {
	spans map[copyID]*ownCopy
	bytes int
}

type copyID struct {
	stamp    event.Millis
	source   string
	firstSeq uint64
	count    int
	digest   uint32
}

type ownCopy struct {
	block  []byte
	events []event.Event // once unpacked
}

func (c *copies) keep(id copyID, block []byte) {
	if c.spans == nil {
		c.spans = map[copyID]*ownCopy{}
	}
	c.spans[id] = &ownCopy{block: block}
	c.bytes = c.bytes + len(block) + copyOverhead
}

func idOf(s *event.Span, stamp event.Millis) copyID {
	return copyID{stamp, s.Source, s.FirstSeq, s.Count, s.Digest}
}

// copyOf names the span that a record describes, given another of the same page.
func copyOf(s *event.Span, r dedupe.Record) copyID {
	return copyID{r.Stamp, s.Source, s.FirstSeq>>event.PageBits<<event.PageBits | uint64(r.First), r.Size(), r.Digest}
}

// compare raises the verdicts of the twin's events that one of this log's records covers.
func (rc *reconciler) compare(s *twinSpan, r dedupe.Record, verdicts []dedupe.Verdict) error {
	theirs := s.events
	id := copyOf(&s.Span, r)
	from, to := r.Within(s.FirstSeq, len(theirs))
	rc.work -= to - from
	ours, err := rc.ownEvents(id, r.Region)
	if errors.Is(err, wal.ErrTrimmed) {
		before := rc.Applied.Dedupe().Work()
		r, _ = rc.Applied.Dedupe().Resolve(r, s.FirstSeq, theirs) // the twin's entry can't be refused, so the record may have to do
		rc.work -= rc.Applied.Dedupe().Work() - before
		s.compareWithRecord(r, verdicts)
		return nil
	}
	if err != nil {
		return fmt.Errorf("read our copy of the twin's events: %w", err)
	}
	for i := from; i < to; i++ {
		if theirs[i] == ours[s.FirstSeq+uint64(i)-id.firstSeq] {
			verdicts[i] = dedupe.Duplicate
		} else {
			verdicts[i] = max(verdicts[i], dedupe.Reused)
		}
	}
	return nil
}

// compareWithRecord is for events that the twin had, and lost with an abandoned replica, after this log trimmed its copy.
// A digest doesn't say which events of a batch were changed, and those that were not must count once.
// So only those count again that are sure to be others, and the clash is reported in any case.
func (s *twinSpan) compareWithRecord(r dedupe.Record, verdicts []dedupe.Verdict) {
	from, to := r.Within(s.FirstSeq, s.Count)
	differs := r.Differs(s.FirstSeq, s.events)
	for i := from; i < to; i++ {
		verdict := r.JudgeTime(s.events[i].Time)
		if r.Digests != "" {
			verdict = r.JudgeEvent(s.FirstSeq, s.events, i)
		} else if differs && r.Size() == 1 {
			verdict = dedupe.Reused
		}
		verdicts[i] = max(verdicts[i], verdict)
	}
	s.unclear = s.unclear || differs && !slices.Contains(verdicts[from:to], dedupe.Reused)
}

// ownEvents reads a span of this log that a region accepted.
func (rc *reconciler) ownEvents(id copyID, accepted event.Region) (_ []event.Event, err error) {
	if rc.own.bytes > rc.CopiesBytes {
		rc.makeRoom()
		rc.dropTrimmedOutlines()
	}
	if rc.own.spans[id] == nil && !rc.readPart(id, rc.outlines[outlineID{id.stamp, accepted}]) {
		if err := rc.readCopies(id.stamp, accepted); err != nil {
			return nil, err
		}
	}
	c := rc.own.spans[id]
	if c == nil {
		return nil, fmt.Errorf("the entry at %d lacks seq %d of source %q", id.stamp, id.firstSeq, id.source)
	}
	if c.events == nil {
		c.events, err = event.DecodeBlock(nil, c.block)
		rc.own.bytes = rc.own.bytes + len(c.events)*eventBytes
		rc.work -= len(c.events)
		for i := range c.events {
			c.events[i].Origin = 0 // see settle
		}
	}
	return c.events, err
}

// makeRoom empties the cache of all but what the twin's next entries will need, if that leaves half of it free.
// That is many times cheaper than to fetch each copy by itself later: see outline.
func (rc *reconciler) makeRoom() {
	coming := rc.coming(rc.CopiesBytes / 2 / loneCopyBytes)
	kept := copies{}
	for id, c := range rc.own.spans {
		if coming.HasAny(id.source, id.firstSeq, id.count) {
			id.source = strings.Clone(id.source) // or it would keep its whole entry in memory, as would the block
			kept.keep(id, bytes.Clone(c.block))
		}
	}
	rc.work -= len(rc.own.spans) + len(coming)
	rc.own = kept
	if kept.bytes > rc.CopiesBytes/2 {
		rc.own = copies{}
	}
}

// coming returns the identities of up to so many events, of the entries that wait behind the one under comparison.
func (rc *reconciler) coming(events int) ledger.SeqSet {
	set := ledger.SeqSet{}
	add := func(s *event.Span) error {
		events -= s.Count
		if events < 0 {
			return io.EOF
		}
		set.Add(s)
		return nil
	}
	for _, e := range rc.inbox.queue[min(1, len(rc.inbox.queue)):] {
		if ledger.EachSpan(e.Spans, add) != nil {
			break
		}
	}
	return set
}

// readCopies caches the spans that a region accepted, of this log's entry at a commit time.
func (rc *reconciler) readCopies(stamp event.Millis, accepted event.Region) error {
	rc.entriesRead++
	e, err := rc.EntryAt(stamp)
	if err != nil {
		return err
	}
	lists := [][]byte{e.Accepted}
	work := entryWork
	if accepted != rc.Region {
		lists = nil
		for _, m := range e.Merged {
			lists = append(lists, m.Fresh, m.Echoes)
		}
	}
	for _, list := range lists {
		err = errors.Join(err, ledger.EachSpan(list, func(s *event.Span) error {
			rc.own.keep(idOf(s, stamp), s.Block)
			work += copyWork + len(s.Block)/bytesPerWork
			return nil
		}))
	}
	rc.work -= work
	rc.noteRead(outlineID{stamp, accepted}, lists, work)
	return err
}
