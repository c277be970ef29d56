package trace

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"sync"
	"time"

	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/connector/mapping"
	"github.com/twinsurge/twinsurge/internal/event"
)

const (
	batchEvents = 4096
	// A replay sends what falls due within this time together.
	replayStep = 50 * time.Millisecond
)

// Survey describes a file that has been checked.
type Survey struct {
	Events   int
	Misfits  int
	Bytes    int64
	Digest   []byte
	Earliest event.Millis
	Places   uint64 // up to that of the last event
	// Unfinished is the length of a last line that is left out of Bytes, for a later run.
	Unfinished int
}

// Check reads a whole file. It stops at the first misfit, unless there is a place for DeadLetters.
func (l Load) Check(file io.ReadSeeker) (s Survey, err error) {
	if err := l.Mapping.CheckProducts(l.Grid.Products); err != nil {
		return s, err
	}
	var whole io.Reader = file
	if l.Source != "" { // the file may be growing, and what is stored can't be corrected
		if s.Bytes, s.Unfinished, err = finished(file); err != nil {
			return s, err
		}
		whole = io.LimitReader(file, s.Bytes)
	}
	digest := sha256.New()
	for record, err := range Read(io.TeeReader(whole, digest), l.Mapping, l.Grid) {
		if misfit, ok := err.(*Misfit); ok && l.DeadLetters != nil {
			s.Misfits, err = s.Misfits+1, json.NewEncoder(l.DeadLetters).Encode(misfit)
		} else if err == nil {
			s.Places = record.Place + 1
			if s.Events++; s.Events == 1 || record.Time < s.Earliest {
				s.Earliest = record.Time
			}
		}
		if err != nil {
			return s, err
		}
	}
	s.Digest = digest.Sum(nil)
	s.Bytes, err = file.Seek(0, io.SeekCurrent)
	return s, err
}

// Load says how to send a file. An event's seq is its record's Place, so sending
// the same file again adds only what a mended mapping makes of the other records.
// A file that an earlier release has begun keeps that one's numbering: see chooseNumbering.
type Load struct {
	Source      string // if empty, a digest of the file, the resolution, Start and Speed
	Mapping     *mapping.Mapping
	DeadLetters io.Writer // if set, it takes each Misfit as a line of JSON, and the rest are sent
	Grid        event.Grid
	Start       time.Time // if set, replay: the earliest event is moved to this time
	Speed       float64   // and the others follow this many times faster than they did
	Progress    func(stored int)
}

// Result says what is known to be stored.
type Result struct {
	Source      string `json:"source"`
	Events      int    `json:"events"`
	DeadLetters int    `json:"dead_letters"`
	// The length of a last line that was not sent, as it has no newline yet.
	UnfinishedBytes int `json:"unfinished_bytes,omitempty"`
	// Read with this as min_watermark_ms to see them all.
	Commit event.Millis `json:"commit_ms,string"`
}

// Send stores the events of a file that has been checked, and stops at the first refusal.
// With a Source it goes on past mistimed events, and fails for them at the end: the start
// of a growing file becomes too old, and must not keep its new records out.
func (l Load) Send(ctx context.Context, c *client.Client, file io.ReaderAt, survey Survey) (Result, error) {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	u := &upload{client: c, fail: fail, goesOn: l.Source != "",
		result: Result{Source: cmp.Or(l.Source, l.identity(survey)), DeadLetters: survey.Misfits, UnfinishedBytes: survey.Unfinished}}
	numbering, err := l.chooseNumbering(ctx, u, file, survey)
	if err != nil {
		return u.result, err
	}
	var reports sync.WaitGroup
	reports.Go(func() { u.report(ctx, l.Progress) })

	if err := l.queueAll(ctx, u, l.records(file, survey, numbering)); err != nil {
		fail(err)
	}
	u.pending.Wait()
	err = cmp.Or(context.Cause(ctx), u.mistimed)
	fail(nil)
	reports.Wait()
	return u.result, err
}

func (l Load) identity(survey Survey) string {
	digest := sha256.Sum256(fmt.Appendln(nil, survey.Digest, l.Grid.Resolution, l.Start.UnixMilli(), l.Speed))
	return fmt.Sprintf("file-%x", digest[:12])
}

// records yields the events as they are to be sent, each with its seq as its Place.
func (l Load) records(file io.ReaderAt, survey Survey, n numbering) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		var events uint64
		for record, err := range Read(io.NewSectionReader(file, 0, survey.Bytes), l.Mapping, l.Grid) {
			if _, misfit := err.(*Misfit); misfit && l.DeadLetters != nil {
				continue
			}
			if n == byEvent {
				record.Place = events
			}
			if !l.Start.IsZero() {
				record.Time = event.Millis(l.Start.UnixMilli()) + event.Millis(float64(record.Time-survey.Earliest)/l.Speed)
			}
			if events++; !yield(record, err) {
				return
			}
		}
	}
}

func (l Load) queueAll(ctx context.Context, u *upload, records iter.Seq2[Record, error]) error {
	var batch []Record
	for record, err := range records {
		if err != nil {
			return err
		}
		var wait time.Duration
		if !l.Start.IsZero() {
			wait = time.Until(time.UnixMilli(int64(record.Time)))
		}
		if n := len(batch); wait > replayStep || n == batchEvents || n > 0 && record.Place != batch[n-1].Place+1 {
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

// upload is the batches of one Send that are on their way.
type upload struct {
	client  *client.Client
	fail    context.CancelCauseFunc
	goesOn  bool // past mistimed events
	pending sync.WaitGroup

	toReserve  uint64 // so many seqs from the first
	reservedAt time.Time

	mu       sync.Mutex
	result   Result
	mistimed error // the first to be refused
}

func (u *upload) queue(ctx context.Context, records []Record) error {
	if len(records) == 0 {
		return nil
	}
	if err := u.reserve(ctx); err != nil {
		return err
	}
	// A run with another mapping may have left a reservation, even if this run makes none.
	batch := client.Batch{Source: u.result.Source, FirstSeq: records[0].Place, Events: make([]event.Event, len(records)), Reserved: true}
	for i, r := range records {
		batch.Events[i] = r.Event
	}
	u.pending.Add(1)
	send := u.client.SendAsync
	if u.goesOn {
		send = u.client.SendEachAsync
	}
	err := send(ctx, batch, func(ack client.Ack, err error) {
		defer u.pending.Done()
		u.settle(records, ack, err)
	})
	if err != nil {
		u.pending.Done()
		return blame(records, err)
	}
	return nil
}

func (u *upload) settle(records []Record, ack client.Ack, err error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	stored := len(records)
	if refused, ok := errors.AsType[*client.Refused](err); ok {
		stored, u.mistimed = stored-len(refused.Events), cmp.Or(u.mistimed, blame(records, refused.Events[0]))
	} else if err != nil {
		u.fail(blame(records, err))
		return
	}
	u.result.Events += stored
	u.result.Commit = max(u.result.Commit, ack.Commit)
}

func (u *upload) report(ctx context.Context, progress func(int)) {
	for ticks := time.Tick(time.Second); progress != nil; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
		u.mu.Lock()
		stored := u.result.Events
		u.mu.Unlock()
		progress(stored)
	}
}

// blame names the line behind a refused batch, or failing that its lines.
func blame(records []Record, err error) error {
	if e, ok := errors.AsType[*client.Error](err); ok && e.BadEvent != nil {
		switch line := records[e.BadEvent.Index].Line; e.Reason {
		case client.TooOld:
			return fmt.Errorf("line %d is too old, though it could be replayed (%w)", line, err)
		case client.TooNew:
			return fmt.Errorf("line %d is too far in the future (%w)", line, err)
		default:
			return fmt.Errorf("line %d: %w", line, err)
		}
	}
	return fmt.Errorf("lines %d to %d: %w", records[0].Line, records[len(records)-1].Line, err)
}
