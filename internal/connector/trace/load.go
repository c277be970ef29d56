package trace

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/connector/mapping"
	"github.com/twinsurge/twinsurge/internal/connector/stored"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/platform/textfile"
)

const (
	batchEvents = 4096
	// The client bounds the events that await an answer, but a trace that is out of order has a batch for nearly each.
	maxPendingBatches = 1 << 15
	// A replay sends what falls due within this time together.
	replayStep = 50 * time.Millisecond
	// DigestSource starts a source that is a digest of its file.
	DigestSource = "file-"
)

// Survey describes a file that has been checked. It must be closed.
type Survey struct {
	Events  int
	Misfits int
	Skipped int // by the mapping
	Copies  int // that a replay drops
	Digest  []byte
	Places  uint64 // up to that of the last event
	// Unfinished is the length of a last line that is left for a later run.
	Unfinished int
	// The trace begins and ends with these, whose Cell may be unset.
	// A record with no position counts, so that a replay's times don't depend on whether it is sent.
	Earliest, Latest Record

	file          *io.SectionReader
	origin        event.Millis // the time that a replay moves to its Start
	unsorted      bool
	twoContents   bool           // see hasTwoContents
	firstUnplaced bool           // its first record takes no Place
	makers        map[maker]bool // if the records carry their identities
	begun         bool           // the cluster has batches of the file
	footprint     *footprint
	rivals        map[rival]bool
	firsts        []Record  // of each shape, if the records carry their identities
	schedule      *schedule // for the replay of a file that is unsorted
}

func (s *Survey) add(record Record) {
	if !record.Doubted {
		s.Events++
		s.footprint.add(record.Event)
		s.Places = record.Place + 1
		if record.Source != "" {
			s.makers[maker{record.Kind, record.shapeName()}] = true
		}
		if record.Source != "" && !slices.ContainsFunc(s.firsts, func(first Record) bool { return first.shapeName() == record.shapeName() }) {
			s.firsts = append(s.firsts, record)
		}
	}
	if s.Earliest.Line == 0 || record.Time < s.Earliest.Time {
		s.Earliest = record
		s.origin = record.Time
	}
	if record.Time >= s.Latest.Time {
		s.Latest = record
	} else {
		s.unsorted = true
	}
}

// Close frees the space that sorting took.
func (s Survey) Close() {
	if s.schedule != nil {
		s.schedule.spool.Close()
	}
}

// Check reads a whole file. It stops at the first misfit, unless there is a place for DeadLetters.
// For a replay it also sorts the events, so that the time which that takes makes none late.
func (l Load) Check(ctx context.Context, file *io.SectionReader) (s Survey, err error) {
	if err := l.Mapping.CheckGrid(l.Grid); err != nil {
		return s, err
	}
	s.file, s.makers, s.footprint = pin(file), map[maker]bool{}, newFootprint(l.Replay)
	digest := sha256.New()
	text, err := l.text(s.file, digest)
	if err != nil {
		return s, err
	}
	var fingerprints []fingerprint
	var named int // the line of the last dead letter
	for record, err := range l.read(text) {
		if err == mapping.ErrSkipped {
			s.Skipped++
			continue
		} else if err == errCopy {
			s.Copies++
			continue
		}
		if err == nil && l.byFields() {
			fingerprints = append(fingerprints, record.fingerprint())
		}
		if err == nil || record.Doubted && mapping.Credible(record.Time) {
			s.add(record)
		}
		if misfit, ok := err.(*Misfit); ok && l.DeadLetters != nil {
			if err = nil; misfit.Line != named {
				s.Misfits, named = s.Misfits+1, misfit.Line
				err = json.NewEncoder(l.DeadLetters).Encode(misfit)
			}
		}
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return s, err
		}
	}
	if s.rivals, err = l.findRivals(fingerprints); err != nil {
		return s, err
	}
	s.Digest, s.twoContents, s.firstUnplaced = digest.Sum(nil), l.hasTwoContents(s), l.isFirstUnplaced(s)
	if lines, ok := text.(*finishedLines); ok {
		s.Unfinished = lines.unfinished
	}
	if l.Replay && s.unsorted {
		s.schedule, err = newSchedule(ctx, l.inFile(s))
	}
	return s, err
}

// text reads a file from its start. The content goes to digest as well, so a file has one identity with gzip and without.
func (l Load) text(file *io.SectionReader, digest io.Writer) (io.Reader, error) {
	content, err := textfile.Unpack(io.NewSectionReader(file, 0, file.Size()))
	if err != nil {
		return nil, err
	}
	text := textfile.Decode(io.TeeReader(content, digest))
	if l.Source != "" && !l.Whole || l.BeingWritten { // the file may be growing, and what is stored can't be corrected
		return newFinishedLines(text), nil
	}
	return text, nil
}

// Load says how to send a file. An event's seq is its record's Place, so sending
// the same file again adds only what a mended mapping makes of the other records.
// The records' own identities, if the mapping names those, take the place of the file's, except in a replay.
// A file that an earlier release has begun keeps that one's numbering: see chooseNumbering.
type Load struct {
	Source        string // if empty, a digest of the file, the resolution, Start and Speed
	Whole         bool   // the last line needs no newline, even with a Source: see IsWhole
	BeingWritten  bool   // another program may yet add to the file
	Mapping       *mapping.Mapping
	DeadLetters   io.Writer // if set, it takes each Misfit as a line of JSON, and the rest are sent
	Grid          event.Grid
	Replay        bool
	Start         time.Time // only of a replay, and Check doesn't need it: the trace's beginning is moved to this time
	Speed         float64   // and the others follow this many times faster than they did
	StartGiven    bool      // by the user, so another run may have had the same Start
	WithoutTwin   bool      // the user says that the other region gets the file in no other way, and its records in no other file
	AllowRepeats  bool      // the user says that records which another file had are separate events
	CopiesNoTopic bool      // the user says that no topic which is read by offset has its records
	Progress      func(stored int)
	Dial          func(context.Context, event.Region) (*client.Client, error) // for a client that keeps to one region; it may be nil

	// KeepNames sets these, if version 4 may read the file otherwise.
	kept         bool // it keeps that reading
	twoSpellings bool // the two readings would name some record otherwise

	firstMended bool // the file was begun while its first row took no place
}

// Result says what is known to be stored.
type Result struct {
	Source      string `json:"source"`
	Events      int    `json:"events"`
	DeadLetters int    `json:"dead_letters"`
	Skipped     int    `json:"skipped"` // by the mapping
	Copies      int    `json:"copies"`  // of other records of the file, which were not sent
	// The length of a last line that was not sent, as it has no newline yet.
	UnfinishedBytes int `json:"unfinished_bytes,omitempty"`
	// Read with this as min_watermark_ms to see them all.
	Commit event.Millis `json:"commit_ms,string"`
	// Began is false if Send failed before it had sent any event.
	Began bool `json:"-"`
}

// Send stores the events of a file that has been checked. A record that the cluster refuses costs only itself: it is a dead letter,
// or fails Send once the others are stored. Mending a file gives it another source, so a mistimed one is refused before it is begun.
func (l Load) Send(ctx context.Context, c *client.Client, survey Survey) (Result, error) {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	u := &upload{client: c, fail: fail, reused: map[rival]bool{}, room: make(chan struct{}, maxPendingBatches),
		result: Result{Source: l.source(survey), DeadLetters: survey.Misfits, Skipped: survey.Skipped, Copies: survey.Copies,
			UnfinishedBytes: survey.Unfinished}}
	// A source that is a digest of the file can't be another file's. One that the user has named can.
	u.neverReused = l.byFields() && l.Mapping.Identity.Vouches()
	u.keepsClashes = l.byFields() && survey.twoContents
	if err := stored.CheckUpgraded(ctx, c, u.result.Source, l.WithoutTwin); err != nil {
		return u.result, err
	}
	var numbering numbering
	var err error
	if l.byFields() {
		err = checkUnsent(ctx, c, u.result.Source, survey)
	} else if err = l.followEarlierRuns(ctx, c, u.result.Source, survey); err == nil {
		numbering, err = l.chooseNumbering(ctx, u, &survey)
	}
	if err == nil && !l.Replay && l.Source == "" && l.DeadLetters == nil && !survey.begun {
		err = checkTimes(ctx, c, u.result.Source, survey)
	}
	if err == nil { // by now the other region's earlier claims have crossed, unless it is cut off
		err = l.unlessRepeated(ctx, c, u.result.Source, survey, func() error { return way{l, u.result.Source, survey, numbering}.agree(ctx, c) })
	}
	if l.byFields() {
		u.result.Source = l.Mapping.Identity.Name + "/…"
	}
	if err != nil {
		return u.result, err
	}
	u.result.Began = true
	entries := l.inFile(survey)
	if survey.schedule != nil {
		entries = survey.schedule.entries(func() event.Millis { return l.dueBy(time.Now().Add(replayStep/2), survey.origin) })
	}
	var reports sync.WaitGroup
	reports.Go(func() { u.report(ctx, l.Progress) })

	records := l.records(entries, numbering, survey.origin)
	if l.byFields() {
		records = inIdentityOrder(records, survey.rivals)
	}
	if err := l.queueAll(ctx, u, records); err != nil {
		fail(err)
	}
	u.pending.Wait()
	if err := l.resendOtherwise(ctx, u, survey); err != nil {
		fail(err)
	}
	if err := l.excuseClashes(ctx, u, survey); err != nil {
		fail(err)
	}
	maps.Copy(u.reused, survey.rivals)
	for r := range u.reused {
		u.refused = append(u.refused, refusal{r.line, client.IdentityReused})
	}
	err = context.Cause(ctx)
	fail(nil)
	reports.Wait()
	if err != nil {
		return u.result, err
	}
	if l.byFields() {
		u.result.Copies = survey.Events - u.result.Events - len(u.refused)
	}
	letters, err := l.nameRefused(survey, u.refused)
	u.result.DeadLetters += letters
	return u.result, cmp.Or(u.clash, err)
}

func (l Load) source(survey Survey) string { return cmp.Or(l.Source, l.identity(survey)) }

func (l Load) identity(survey Survey) string {
	digest := sha256.Sum256(fmt.Appendln(nil, survey.Digest, l.Grid.Resolution, l.Start.UnixMilli(), l.Speed))
	return fmt.Sprintf("%s%x", DigestSource, digest[:12])
}

// entry is a record with its seq under either numbering.
type entry struct {
	Record
	ordinal uint64 // counts the entries before it
}

// inFile yields the events, and the misfits that are Doubted, in the file's order.
func (l Load) inFile(survey Survey) iter.Seq2[entry, error] {
	return func(yield func(entry, error) bool) {
		text, err := l.text(survey.file, io.Discard)
		if err != nil {
			yield(entry{}, err)
			return
		}
		var ordinal uint64
		for record, err := range l.read(text) {
			if err == mapping.ErrSkipped || err == errCopy {
				continue
			}
			if _, misfit := err.(*Misfit); misfit && l.DeadLetters != nil {
				if !record.Doubted {
					continue
				}
				err = nil
			}
			if !yield(entry{record, ordinal}, err) {
				return
			}
			ordinal++
		}
	}
}

// records yields entries as the cluster is to have them, each with its seq as its Place.
func (l Load) records(entries iter.Seq2[entry, error], n numbering, origin event.Millis) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		for e, err := range entries {
			switch shapes := uint64(len(l.Mapping.Shapes)); {
			case n == byEvent:
				e.Place = e.ordinal
			case n == firstApart && e.Place < shapes:
				e.Place += apart
			case n == firstApart:
				e.Place -= shapes
			}
			if l.Replay {
				e.Time = l.shifted(e.Time, origin)
			}
			if !yield(e.Record, err) {
				return
			}
		}
	}
}

// shifted returns the time that a replay gives an event. Events' contents depend on this arithmetic: it may never change.
func (l Load) shifted(t, origin event.Millis) event.Millis {
	return event.Millis(l.Start.UnixMilli()) + event.Millis(float64(t-origin)/l.Speed)
}

// dueBy returns the time in the trace that a replay has reached at some moment.
func (l Load) dueBy(moment time.Time, origin event.Millis) event.Millis {
	const forever = 1 << 60
	return origin + event.Millis(max(-forever, min(forever, float64(moment.Sub(l.Start).Milliseconds())*l.Speed)))
}

func (l Load) queueAll(ctx context.Context, u *upload, records iter.Seq2[Record, error]) error {
	var batch []Record
	for record, err := range records {
		if err != nil {
			return err
		} else if record.Doubted {
			continue
		}
		var wait time.Duration
		if l.Replay {
			wait = time.Until(time.UnixMilli(int64(record.Time)))
		}
		if n := len(batch); wait > replayStep || n == batchEvents || n > 0 && !record.follows(&batch[n-1]) {
			if err := u.queue(ctx, batch); err != nil {
				return err
			}
			batch = nil
		}
		if wait > replayStep {
			select {
			case <-time.After(wait):
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		batch = append(batch, record)
	}
	return u.queue(ctx, batch)
}
