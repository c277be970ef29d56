package trace

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"

	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/connector/mapping"
	"github.com/twinsurge/twinsurge/internal/connector/stored"
	"github.com/twinsurge/twinsurge/internal/event"
)

// numbering says what an event's seq is. They differ after a record that makes no event.
type numbering int

const (
	byRecord   numbering = iota // its record's Place
	byEvent                     // its place among the events, which depends on the mapping; as in releases up to version 2
	firstApart                  // as byRecord was while a CSV's first row took no place; that row has since been mended, and its seqs begin at apart
)

const apart = 1 << 62

// chooseNumbering returns the one under which the file has the very batches that the cluster
// remembers of the source. Under any other, an event that is stored could land on a free seq.
// For a replay it also sets the survey's origin: see storedOrigin.
func (l Load) chooseNumbering(ctx context.Context, u *upload, survey *Survey) (numbering, error) {
	source, hasGaps := u.result.Source, survey.Places > uint64(survey.Events)
	_, err := u.client.ListBatches(ctx, source, 0)
	switch cannotSay := client.ReasonOf(err) == client.Conflict; {
	case cannotSay && hasGaps:
		return 0, fmt.Errorf("the file has dead letters or skipped records, so some events would count twice if an earlier release has sent it; "+
			"send it once both regions are upgraded (%w)", err)
	case cannotSay && l.StartGiven:
		return 0, fmt.Errorf("an earlier release may have begun this replay with other times; repeat it once both regions are upgraded (%w)", err)
	case cannotSay:
		return byRecord, nil
	case err != nil:
		return 0, err
	}
	return l.askNumbering(ctx, &stored.Lister{Client: u.client}, source, survey)
}

var errMayHaveBegunElsewhere = errors.New("the other region is cut off, and an earlier release may have begun this replay there with other times: " +
	"finish it in the region where it began, or once the regions hear each other; if it is a new replay, leave --start out")

var errMayBeNumberedOtherwise = errors.New("the file has dead letters or skipped records, and the other region is cut off, " +
	"where an earlier release may number its events otherwise: run this again once the regions hear each other")

var errFirstRowChanged = errors.New("the file's first row has changed, and only the other region, which is cut off, can tell how its rows were numbered: " +
	"finish it there, or once the regions hear each other")

func (l Load) askNumbering(ctx context.Context, lister *stored.Lister, source string, survey *Survey) (numbering, error) {
	found, err := storedBatches(ctx, lister, source, survey.Places)
	if err == nil && len(found) == 0 { // a mapping with more shapes spreads the same records over more seqs
		found, err = storedBatches(ctx, lister, source, survey.Places*mapping.MaxShapes)
	}
	if err == nil && len(found) == 0 && l.StartGiven && lister.CutOff && stored.Upgraded(lister.Client) {
		err = errMayHaveBegunElsewhere
	}
	if err == nil && len(found) == 0 && survey.Places > uint64(survey.Events) && !l.Replay && lister.CutOff && stored.Upgraded(lister.Client) {
		err = errMayBeNumberedOtherwise
	}
	switch {
	case err == nil && len(found) == 0 && l.firstMended && lister.CutOff:
		return 0, errFirstRowChanged
	case len(found) == 0 && l.firstMended:
		return firstApart, err
	case err != nil || len(found) == 0:
		return byRecord, err
	}
	survey.begun = true
	if l.Replay {
		if survey.origin, err = l.storedOrigin(found, l.inFile(*survey), survey.Earliest.Time); err != nil {
			return 0, err
		}
	}
	return found.numbering(source, l.numberings(), func(n numbering) iter.Seq2[Record, error] { return l.records(l.inFile(*survey), n, survey.origin) })
}

// isFirstUnplaced reports whether the file's first row takes no place, though it has no headings.
func (l Load) isFirstUnplaced(survey Survey) bool {
	text, err := l.text(survey.file, io.Discard)
	if err != nil {
		return false
	}
	first, _ := splitter(text, l.Mapping)()
	return first.unplaced && l.Mapping.Columns != nil
}

// numberings returns those that the file may have been begun under, the likeliest first.
func (l Load) numberings() []numbering {
	if l.Mapping.Columns != nil {
		return []numbering{byRecord, byEvent, firstApart}
	}
	return []numbering{byRecord, byEvent}
}

// batches is what the cluster remembers of a source, in order of first seq.
type batches []storedBatch

type storedBatch struct {
	FirstSeq      uint64
	Count, Digest uint32
}

func (b storedBatch) holds(events []event.Event) bool {
	return event.Summarize(b.FirstSeq, events).Digest == b.Digest
}

func storedBatches(ctx context.Context, lister *stored.Lister, source string, seqs uint64) (found batches, _ error) {
	for page := uint64(0); page<<event.PageBits < seqs; page++ {
		listed, err := lister.Page(ctx, source, page)
		if err != nil {
			return nil, err
		}
		for _, b := range listed {
			found = append(found, storedBatch{b.FirstSeq, b.Count, b.Digest})
		}
	}
	slices.SortFunc(found, func(a, b storedBatch) int { return cmp.Compare(a.FirstSeq, b.FirstSeq) })
	return found, nil
}

// numbering returns the first under which the records make up every stored batch.
func (stored batches) numbering(source string, among []numbering, records func(numbering) iter.Seq2[Record, error]) (numbering, error) {
	for _, n := range among {
		if matching, _, err := stored.compare(records(n)); err != nil || matching == len(stored) {
			return n, err
		}
	}
	if _, free, err := stored.compare(records(byRecord)); err != nil || free == 0 { // nothing can be added, and the cluster judges the rest
		return byRecord, err
	}
	return 0, &client.Error{Reason: client.IdentityReused, Message: fmt.Sprintf("the source %q has other events than this file and mapping give, "+
		"and sending it could count some twice; send it with the mapping that it had, or give other content a --source of its own", source)}
}

// compare counts the batches that the records make up exactly, and the events to be sent whose seq is in none.
func (stored batches) compare(records iter.Seq2[Record, error]) (matching, free int, err error) {
	free, err = stored.cover(records, func(b storedBatch, events []event.Event) {
		if b.holds(events) {
			matching++
		}
	})
	return matching, free, err
}

// cover calls visit for each batch that has a record for every seq, with their events. It counts the events to be sent whose seq is in no batch.
func (stored batches) cover(records iter.Seq2[Record, error], visit func(storedBatch, []event.Event)) (free int, _ error) {
	var open batches      // those that have begun, and not ended
	var run []event.Event // of consecutive seqs up to the last, from where any of those may begin
	var next uint64
	for record, err := range records {
		if err != nil {
			return 0, err
		}
		if record.Place >= apart { // beyond those that are listed
			continue
		}
		if record.Place != next || len(open) == 0 {
			run = run[:0]
		}
		run, next = append(run, record.Event), record.Place+1
		for ; len(stored) > 0 && stored[0].FirstSeq < next; stored = stored[1:] {
			open = append(open, stored[0])
		}
		taken := false
		open = slices.DeleteFunc(open, func(b storedBatch) bool {
			end, from := b.FirstSeq+uint64(b.Count), len(run)-int(b.Count)
			if taken = taken || end >= next; end == next && from >= 0 {
				visit(b, run[from:])
			}
			return end <= next
		})
		if !taken && !record.Doubted {
			free++
		}
	}
	return free, nil
}
