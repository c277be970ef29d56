package kafka

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"golang.org/x/sync/errgroup"

	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/connector/mapping"
	"github.com/twinsurge/twinsurge/internal/event"
)

const (
	maxRunsAtOnce = 4096 // a skipped record ends a run, and each waits for a beat
	stalledAfter  = 10 * time.Second
)

// errGuessedOtherwise keeps one identity from holding two events.
var errGuessedOtherwise = errors.New("its local time came twice, and an earlier release may have stored it under the other of the two: write times with their offset from UTC")

// run is records of one source with consecutive offsets, and their events.
type run struct {
	source string
	stretch
}

// deliver returns nil once each record is stored, as an event or as a dead letter.
func (s *session) deliver(ctx context.Context, records []*kgo.Record) error {
	if len(records) == 0 {
		return nil
	}
	stalled := time.AfterFunc(stalledAfter, func() {
		s.Logger.Warn("still waiting for acknowledgements, and retrying; see 'twinsurge status'", "records", len(records))
	})
	defer stalled.Stop()
	s.meters.since.Store(new(time.Now()))
	defer s.meters.since.Store(nil)
	runs, dead, err := s.runsOf(ctx, records)
	for err == nil && len(runs) > 0 {
		var refused []letter
		runs, refused, err = s.storeAll(ctx, runs)
		dead = append(dead, refused...)
	}
	if err != nil || len(dead) == 0 {
		return err
	}
	s.Logger.Warn("dead letters", "count", len(dead), "topic", s.DeadLetters)
	drafts := make([]draft, len(dead))
	for i, l := range dead {
		s.meters.count(l.reason, 1)
		drafts[i] = l.record(s.names.full(l.of.Partition, l.of.LeaderEpoch))
	}
	return s.letters.write(ctx, drafts)
}

func (s *session) runsOf(ctx context.Context, records []*kgo.Record) (runs []run, dead []letter, _ error) {
	var b boundary
	var last *kgo.Record // of the last run, if the next record may join that
	for i, record := range records {
		if i == 0 || record.Partition != records[i-1].Partition || record.LeaderEpoch != records[i-1].LeaderEpoch {
			last = nil
			if err := whenReady(ctx, s.Logger, func() (err error) {
				b, err = s.names.boundaryFor(ctx, record)
				return err
			}); err != nil {
				return nil, nil, err
			}
		}
		if record.Attrs.IsControl() {
			continue
		}
		e, err := s.eventUnder(b, record)
		if err == mapping.ErrSkipped {
			s.meters.count(skipped, 1)
			continue
		} else if err != nil {
			dead = append(dead, letter{record, client.Invalid, err.Error()})
			continue
		}
		if last == nil || record.Offset != last.Offset+1 || b.isShort(record) != b.isShort(last) {
			runs = append(runs, run{source: s.names.of(b, record)})
		}
		r := &runs[len(runs)-1]
		r.records = append(r.records, record)
		r.events = append(r.events, e)
		last = record
	}
	return runs, dead, nil
}

// eventUnder returns a record's event. In the hour that repeats, the record's timestamp decides its time.
func (s *session) eventUnder(b boundary, record *kgo.Record) (event.Event, error) {
	guess, err := s.eventOf(record.Value, time.Time{})
	if !errors.Is(err, mapping.ErrRepeatedHour) {
		return guess, err
	}
	e, err := s.eventOf(record.Value, record.Timestamp)
	if err == nil && e.Time != guess.Time && b.isShort(record) {
		return e, errGuessedOtherwise
	}
	return e, err
}

func (s *session) storeAll(ctx context.Context, runs []run) ([]run, []letter, error) {
	again := make([][]run, len(runs))
	dead := make([][]letter, len(runs))
	sends, ctx := errgroup.WithContext(ctx)
	sends.SetLimit(maxRunsAtOnce)
	for i, r := range runs {
		sends.Go(func() (err error) {
			again[i], dead[i], err = s.store(ctx, r)
			return err
		})
	}
	err := sends.Wait()
	return slices.Concat(again...), slices.Concat(dead...), err
}

// store sends a run. It returns what is to be sent in another way, and the dead letters of the events that the cluster refuses.
func (s *session) store(ctx context.Context, r run) (again []run, dead []letter, _ error) {
	first := r.records[0]
	short := r.source == s.names.short(first.Partition)
	ack, err := s.Cluster.SendEach(ctx, client.Batch{Source: r.source, FirstSeq: uint64(first.Offset), Events: r.events})
	s.meters.count(accepted, ack.Accepted)
	if client.ReasonOf(err) == client.IdentityReused {
		again, dead = afterReuse(r, short)
		return again, dead, nil
	}
	if refused, ok := errors.AsType[*client.Refused](err); ok {
		for _, e := range refused.Events {
			_, problem, _ := strings.Cut(e.Message, ".") // its place in the run says nothing to a reader
			dead = append(dead, letter{r.records[e.BadEvent.Index], e.Reason, problem})
		}
	} else if err != nil {
		return nil, nil, err
	}
	if !short || ack.Duplicates == 0 {
		s.meters.count(duplicate, ack.Duplicates)
		return nil, dead, nil
	}
	again, dropped, err := s.checkDuplicates(ctx, r, dead)
	s.meters.count(duplicate, max(0, ack.Duplicates-len(dropped)))
	if err == nil && len(again) > 0 {
		err = pause(ctx, startRetryEvery)
	}
	return again, append(dead, dropped...), err
}

// afterReuse deals with a run in which some identity belongs to another event.
// The cluster may have stored the rest, so each record is sent alone to learn which.
func afterReuse(r run, short bool) (again []run, dead []letter) {
	switch {
	case len(r.records) > 1:
		for i := range r.records {
			again = append(again, run{r.source, stretch{r.records[i : i+1], r.events[i : i+1]}})
		}
		return again, nil
	case short:
		return nil, []letter{{r.records[0], client.IdentityReused, shortNameShared}}
	}
	return nil, []letter{{r.records[0], client.IdentityReused, "the cluster has another event for this offset; do all connectors of the topic have the same --mapping?"}}
}
