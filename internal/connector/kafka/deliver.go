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

// run is records of one source with consecutive offsets, and their events.
type run struct {
	source  string
	records []*kgo.Record
	events  []event.Event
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
	var last *kgo.Record
	var source string
	for _, record := range records {
		if record.Attrs.IsControl() {
			continue
		}
		e, err := s.eventOf(record.Value)
		if err == mapping.ErrSkipped {
			s.meters.count(skipped, 1)
			continue
		} else if err != nil {
			dead = append(dead, letter{record, client.Invalid, err.Error()})
			continue
		}
		otherSource := last == nil || record.Partition != last.Partition || record.LeaderEpoch != last.LeaderEpoch
		if otherSource {
			if source, err = s.sourceOf(ctx, record); err != nil {
				return nil, nil, err
			}
		}
		if otherSource || record.Offset != last.Offset+1 {
			runs = append(runs, run{source: source})
		}
		r := &runs[len(runs)-1]
		r.records = append(r.records, record)
		r.events = append(r.events, e)
		last = record
	}
	return runs, dead, nil
}

func (s *session) sourceOf(ctx context.Context, record *kgo.Record) (source string, err error) {
	err = whenReady(ctx, s.Logger, func() (err error) {
		source, err = s.names.of(ctx, record.Partition, record.LeaderEpoch)
		return err
	})
	return source, err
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
	ack, err := s.Cluster.SendEach(ctx, client.Batch{Source: r.source, FirstSeq: uint64(r.records[0].Offset), Events: r.events})
	s.meters.count(accepted, ack.Accepted)
	s.meters.count(duplicate, ack.Duplicates)
	if client.ReasonOf(err) == client.IdentityReused {
		again, dead = s.afterReuse(r)
		return again, dead, nil
	}
	refused, ok := errors.AsType[*client.Refused](err)
	if !ok {
		return nil, nil, err
	}
	for _, e := range refused.Events {
		_, problem, _ := strings.Cut(e.Message, ".") // its place in the run says nothing to a reader
		dead = append(dead, letter{r.records[e.BadEvent.Index], e.Reason, problem})
	}
	return nil, dead, nil
}

// afterReuse deals with a run in which some identity belongs to another event. The cluster may have stored the rest,
// so each record is first sent alone under the same name. A short name that is still refused was given to an earlier
// holder of the offset, and the record takes its full name. A full name is refused only if the record was read otherwise before.
func (s *session) afterReuse(r run) (again []run, dead []letter) {
	first := r.records[0]
	switch full := s.names.full(first.Partition, first.LeaderEpoch); {
	case len(r.records) > 1:
		for i := range r.records {
			again = append(again, run{r.source, r.records[i : i+1], r.events[i : i+1]})
		}
		return again, nil
	case r.source != full:
		return []run{{full, r.records, r.events}}, nil
	}
	return nil, []letter{{first, client.IdentityReused, "the cluster has another event for this offset; do all connectors of the topic have the same --mapping?"}}
}
