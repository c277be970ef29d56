package trace

import (
	"context"
	"crypto/sha256"
	"io"
	"slices"
	"time"

	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/connector/mapping"
	"github.com/twinsurge/twinsurge/internal/connector/stored"
	"github.com/twinsurge/twinsurge/internal/event"
)

// KeepNames sets the mapping under which the file's records have the identities that version 4 has given to it, or to any copies. It comes before Check.
func (l *Load) KeepNames(ctx context.Context, c *client.Client, file *io.SectionReader) error {
	if !l.byFields() {
		return nil
	}
	digest := sha256.New()
	respelt := l.respelt(file, digest)
	if l.twoSpellings = len(respelt) > 0; !l.twoSpellings && !l.Mapping.ReadOtherwiseBy4() {
		return nil
	}
	kept, err := l.keepsVersion4(ctx, c, l.source(Survey{Digest: digest.Sum(nil)}))
	if err != nil {
		return err
	}
	former, err := stored.FormerPages(ctx, c, l.Mapping.Shapes, respelt, kept)
	if l.kept = kept; kept {
		l.Mapping = l.Mapping.AsVersion4()
	}
	l.Mapping = l.Mapping.Keeping(func(source []byte, seq uint64) bool { return former[stored.PageOf(string(source), seq)] })
	return err
}

// mendedClaim comes before the fileClaim of a file that has the mended reading.
func mendedClaim(source string) stored.Claim {
	return stored.Claim{Source: source, Content: "reading 5"}
}

// keepsVersion4 is for a file whose records carry their identities.
func (l Load) keepsVersion4(ctx context.Context, c *client.Client, source string) (bool, error) {
	if err := stored.CheckUpgraded(ctx, c, source, l.WithoutTwin); err != nil {
		return false, err
	} else if err := stored.AwaitBacklog(ctx, c, source); err != nil {
		return false, err
	} else if _, err := (&stored.Lister{Client: c}).Page(ctx, source, 0); err != nil {
		return false, err
	}
	if begun, err := fileClaim(source).Made(ctx, c); err != nil {
		return false, err
	} else if begun {
		if mended, err := mendedClaim(source).Made(ctx, c); !mended {
			return true, err
		}
	}
	return stored.KeepsVersion4(ctx, c, l.Mapping, stored.KafkaPrefix)
}

// respelt returns the pages of the records that version 4 names otherwise. It leaves any error for Check to report.
func (l Load) respelt(file *io.SectionReader, digest io.Writer) map[stored.Respelt]bool {
	pages := map[stored.Respelt]bool{}
	text, err := l.text(file, digest)
	if err != nil {
		return nil
	}
	former := l.Mapping.AsVersion4().Identity
	var old, now []byte
	for next := splitter(text, l.Mapping); ; {
		raw, err := next()
		if err != nil {
			return pages
		}
		var seq uint64
		old, seq, err = former.Of(raw.values, old)
		if now, _, _ = l.Mapping.Identity.Of(raw.values, now); err == nil && string(old) != string(now) {
			pages[stored.Respelt{Former: stored.PageOf(string(old), seq), Mended: stored.PageOf(string(now), seq)}] = true
		}
	}
}

// resendOtherwise finds the records that were refused only because they are stored under the other reading, with another fare or value.
func (l Load) resendOtherwise(ctx context.Context, u *upload, survey Survey) error {
	if !l.byFields() || !l.Mapping.ReadOtherwiseBy4() || len(u.reused) == 0 {
		return nil
	}
	defer u.pending.Wait()
	refused := u.reused
	u.reused, l.Mapping = map[rival]bool{}, l.Mapping.WithOtherContents()
	for e, err := range l.inFile(survey) {
		if e.Place = e.Seq; err == nil && refused[rival{e.Key(), e.Line}] {
			err = u.queue(ctx, []Record{e.Record})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// excuseClashes withdraws the upload's clash if each batch clashed only with copies that are stored under the other reading.
// resendOtherwise can't find those under an unchecked identity, where the cluster compares only whole batches.
func (l Load) excuseClashes(ctx context.Context, u *upload, survey Survey) error {
	if len(u.clashing) == 0 {
		return nil
	}
	others := map[rival]event.Event{}
	for _, r := range slices.Concat(u.clashing...) {
		others[rival{r.Key(), r.Line}] = r.Event
	}
	l.Mapping = l.Mapping.WithOtherContents()
	for e, err := range l.inFile(survey) {
		if err != nil {
			return err
		}
		e.Place = e.Seq
		if _, clashed := others[rival{e.Key(), e.Line}]; clashed {
			others[rival{e.Key(), e.Line}] = e.Event
		}
	}
	for _, records := range u.clashing {
		if excused, err := storedOtherwise(ctx, u.client, records, others); !excused {
			return err
		}
	}
	u.clash = nil
	return nil
}

// storedOtherwise reports whether every stored batch within some consecutive records has their events
// under one of the readings, and at least one has the others.
func storedOtherwise(ctx context.Context, c *client.Client, records []Record, others map[rival]event.Event) (found bool, _ error) {
	for first, page := range event.Pages(records[0].Place, records) {
		listed, err := c.ListBatchesAt(ctx, records[0].Source, first, len(page))
		if err != nil {
			return false, err
		}
		for _, b := range listed.Batches {
			if b.FirstSeq < first || b.FirstSeq-first+uint64(b.Count) > uint64(len(page)) {
				continue
			}
			var ours, theirs []event.Event
			for _, r := range page[b.FirstSeq-first:][:b.Count] {
				ours, theirs = append(ours, r.Event), append(theirs, others[rival{r.Key(), r.Line}])
			}
			switch batch := (storedBatch{b.FirstSeq, b.Count, b.Digest}); {
			case batch.holds(ours):
			case batch.holds(theirs):
				found = true
			default:
				return false, nil
			}
		}
	}
	return found, nil
}

// hasTwoContents reports whether the two readings make different events of some record.
func (l Load) hasTwoContents(survey Survey) bool {
	if !l.Mapping.ReadOtherwiseBy4() {
		return false
	}
	text, err := l.text(survey.file, io.Discard)
	if err != nil {
		return true
	}
	m := l.Mapping.Checking()
	other := m.WithOtherContents()
	for next := splitter(text, m); ; {
		raw, err := next()
		if err != nil {
			return err != io.EOF
		}
		for i, shape := range m.Shapes {
			ours, err := shape.Event(raw.values, &l.Grid, time.Time{})
			theirs, theirErr := other.Shapes[i].Event(raw.values, &l.Grid, time.Time{})
			if err == nil && theirErr == nil && ours != theirs {
				return true
			}
		}
	}
}

// followEarlierRuns learns how a file that is sent by its records' places has been read.
func (l *Load) followEarlierRuns(ctx context.Context, c *client.Client, source string, survey Survey) error {
	if l.Mapping.Columns != nil && !survey.firstUnplaced {
		held, err := stored.WhichHeld(ctx, c, firstRowClaim(source, true), firstRowClaim(source, false))
		if err != nil {
			return err
		}
		l.firstMended = held[0] && !held[1]
	}
	chosen, err := l.chooseReading(ctx, c, source, survey)
	l.Mapping, l.kept = chosen, chosen != l.Mapping
	return err
}

// chooseReading returns version 4's mapping if only that gives what the cluster has of a file that is sent by its records' places.
func (l Load) chooseReading(ctx context.Context, c *client.Client, source string, survey Survey) (*mapping.Mapping, error) {
	if !l.Mapping.ReadOtherwiseBy4() {
		return l.Mapping, nil
	}
	mended := l.Mapping
	if err := stored.AwaitBacklog(ctx, c, source); err != nil {
		return mended, err
	}
	found, err := storedBatches(ctx, &stored.Lister{Client: c}, source, survey.Places)
	if err != nil || len(found) == 0 {
		return mended, err
	}
	for _, l.Mapping = range []*mapping.Mapping{mended, mended.AsVersion4()} {
		if l.Replay {
			if survey.origin, err = l.storedOrigin(found, l.inFile(survey), survey.Earliest.Time); err != nil {
				return mended, err
			}
		}
		for _, n := range l.numberings() {
			if matching, _, err := found.compare(l.records(l.inFile(survey), n, survey.origin)); err != nil || matching == len(found) {
				return l.Mapping, err
			}
		}
	}
	return mended, nil
}
