package trace

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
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
}

// Check reads a whole file. It stops at the first misfit, unless there is a place for DeadLetters.
func (l Load) Check(file io.ReadSeeker) (s Survey, err error) {
	if err := l.Mapping.CheckProducts(l.Grid.Products); err != nil {
		return s, err
	}
	digest := sha256.New()
	for record, err := range Read(io.TeeReader(file, digest), l.Mapping, l.Grid) {
		if misfit, ok := err.(*Misfit); ok && l.DeadLetters != nil {
			s.Misfits, err = s.Misfits+1, json.NewEncoder(l.DeadLetters).Encode(misfit)
		} else if err == nil {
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

// Load says how to send a file. The i-th event has seq i, so sending the same
// file in the same way again adds nothing.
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
	// Read with this as min_watermark_ms to see them all.
	Commit event.Millis `json:"commit_ms,string"`
}

// Send stores the events of a file that has been checked, and stops at the
// first refusal.
func (l Load) Send(ctx context.Context, c *client.Client, file io.Reader, survey Survey) (Result, error) {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	u := &upload{client: c, fail: fail, result: Result{Source: cmp.Or(l.Source, l.identity(survey)), DeadLetters: survey.Misfits}}
	var reports sync.WaitGroup
	reports.Go(func() { u.report(ctx, l.Progress) })

	if err := l.queueAll(ctx, u, file, survey); err != nil {
		fail(err)
	}
	u.pending.Wait()
	err := context.Cause(ctx)
	fail(nil)
	reports.Wait()
	return u.result, err
}

func (l Load) identity(survey Survey) string {
	digest := sha256.Sum256(fmt.Appendln(nil, survey.Digest, l.Grid.Resolution, l.Start.UnixMilli(), l.Speed))
	return fmt.Sprintf("file-%x", digest[:12])
}

func (l Load) queueAll(ctx context.Context, u *upload, file io.Reader, survey Survey) error {
	var batch []Record
	for record, err := range Read(file, l.Mapping, l.Grid) {
		if _, misfit := err.(*Misfit); misfit && l.DeadLetters != nil {
			continue
		} else if err != nil {
			return err
		}
		var wait time.Duration
		if !l.Start.IsZero() {
			record.Time = event.Millis(l.Start.UnixMilli()) + event.Millis(float64(record.Time-survey.Earliest)/l.Speed)
			wait = time.Until(time.UnixMilli(int64(record.Time)))
		}
		if wait > replayStep || len(batch) == batchEvents {
			if err := u.queue(ctx, batch); err != nil {
				return err
			}
			batch = nil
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
	nextSeq uint64
	pending sync.WaitGroup

	mu     sync.Mutex
	result Result
}

func (u *upload) queue(ctx context.Context, records []Record) error {
	if len(records) == 0 {
		return nil
	}
	batch := client.Batch{Source: u.result.Source, FirstSeq: u.nextSeq, Events: make([]event.Event, len(records))}
	for i, r := range records {
		batch.Events[i] = r.Event
	}
	u.nextSeq += uint64(len(records))
	u.pending.Add(1)
	err := u.client.SendAsync(ctx, batch, func(ack client.Ack, err error) {
		defer u.pending.Done()
		if err != nil {
			u.fail(blame(records, err))
			return
		}
		u.mu.Lock()
		defer u.mu.Unlock()
		u.result.Events += len(records)
		u.result.Commit = max(u.result.Commit, ack.Commit)
	})
	if err != nil {
		u.pending.Done()
		return blame(records, err)
	}
	return nil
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
