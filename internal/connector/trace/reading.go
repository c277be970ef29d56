package trace

import (
	"context"
	"io"

	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/connector/mapping"
	"github.com/twinsurge/twinsurge/internal/connector/stored"
)

// KeepNames returns the mapping under which the file's records have the identities that version 4 has given to any copies. It comes before Check.
func (l Load) KeepNames(ctx context.Context, c *client.Client, file *io.SectionReader) (*mapping.Mapping, error) {
	if !l.byFields() {
		return l.Mapping, nil
	}
	kept, err := stored.KeepsVersion4(ctx, c, l.Mapping, stored.KafkaPrefix)
	if err != nil {
		return nil, err
	}
	former, err := stored.FormerPages(ctx, c, l.Mapping.Shapes, l.respelt(file), kept)
	if kept {
		l.Mapping = l.Mapping.AsVersion4()
	}
	return l.Mapping.Keeping(func(source []byte, seq uint64) bool { return former[stored.PageOf(string(source), seq)] }), err
}

// respelt returns the pages of the records that version 4 names otherwise. It leaves any error for Check to report.
func (l Load) respelt(file *io.SectionReader) map[stored.Respelt]bool {
	pages := map[stored.Respelt]bool{}
	text, err := l.text(file, io.Discard)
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

// chooseReading returns version 4's mapping if only that gives what the cluster has of a file that is sent by its records' places.
func (l Load) chooseReading(ctx context.Context, c *client.Client, source string, survey Survey) (*mapping.Mapping, error) {
	if !l.Mapping.ReadOtherwiseBy4() {
		return l.Mapping, nil
	}
	mended := l.Mapping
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
