package kafka

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
	"golang.org/x/sync/errgroup"

	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/connector/mapping"
	"github.com/twinsurge/twinsurge/internal/event"
)

const (
	maxPollRecords = 50_000
	maxRunsAtOnce  = 4096 // a skipped record ends a run, and each waits for a beat
	stalledAfter   = 10 * time.Second
	sessionTimeout = 10 * time.Second // how long a dead connector's partitions wait for another
)

// Source sends a topic's records to a cluster as events.
//
// A record's identity is its topic, partition and offset, so it may be sent any
// number of times, by any number of connectors. That leaves one rule: an offset
// is committed only after every record before it is acknowledged, by the cluster
// or as a dead letter. No transaction or care at a rebalance is needed.
type Source struct {
	Kafka       []kgo.Opt
	Cluster     *client.Client
	Topic       string
	DeadLetters string // a topic
	Group       string
	Prefix      string // of the events' sources
	Format      Format
	Mapping     *mapping.Mapping // nil if the records are the API's events
	Logger      *slog.Logger
	Metrics     prometheus.Registerer

	eventOf func(value []byte) (event.Event, error)
	meters  *sourceMeters
}

// run is records of one partition with consecutive offsets, and their events.
type run struct {
	records []*kgo.Record
	events  []event.Event
}

// Run returns when ctx ends, or on a failure that needs an operator.
func (s *Source) Run(ctx context.Context) (err error) {
	if len(s.sourceOf(1<<31-1)) > event.MaxSourceBytes {
		return fmt.Errorf("the prefix and the topic's name are too long for a source of %d bytes", event.MaxSourceBytes)
	}
	if s.eventOf, err = s.Format.decoder(s.Mapping, s.Cluster.Grid()); err != nil {
		return err
	}
	kafka, err := kgo.NewClient(append(slices.Clone(s.Kafka), kgo.ConsumeTopics(s.Topic), kgo.ConsumerGroup(s.Group),
		kgo.FetchIsolationLevel(kgo.ReadCommitted()), kgo.SessionTimeout(sessionTimeout),
		kgo.AutoCommitMarks(), kgo.AutoCommitInterval(time.Second))...)
	if err != nil {
		return err
	}
	defer kafka.Close()
	s.meters = newSourceMeters(s.Metrics, lagMeter{kafka, s.Topic})
	var id kadm.TopicID
	err = whenReady(ctx, s.Logger, func() (err error) {
		if err = checkTopics(ctx, kafka, s.Topic, s.DeadLetters); err == nil {
			id, err = topicID(ctx, kafka, s.Topic)
		}
		return err
	})
	if err != nil {
		return err
	}
	s.Logger.Info("reading", "topic", s.Topic, "group", s.Group, "region", s.Cluster.Region())
	for {
		fetches := kafka.PollRecords(ctx, maxPollRecords)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		fetches.EachError(func(_ string, partition int32, err error) {
			s.Logger.Warn("fetching", "partition", partition, "error", err)
		})
		if fetches.Err() != nil && madeAnew(ctx, kafka, s.Topic, id) {
			return fmt.Errorf("the topic %s was deleted and made anew, so its offsets start again: give it a --source-prefix of its own", s.Topic)
		}
		records := fetches.Records()
		if err := s.deliver(ctx, kafka, records); err != nil {
			return err
		}
		kafka.MarkCommitRecords(records...)
	}
}

func (s *Source) sourceOf(partition int32) string {
	return fmt.Sprintf("%s%s/%d", s.Prefix, s.Topic, partition)
}

// deliver returns nil once each record is stored, as an event or as a dead letter.
func (s *Source) deliver(ctx context.Context, kafka *kgo.Client, records []*kgo.Record) error {
	stalled := time.AfterFunc(stalledAfter, func() {
		s.Logger.Warn("still waiting for acknowledgements, and retrying; see 'twinsurge status'", "records", len(records))
	})
	defer stalled.Stop()
	s.meters.since.Store(new(time.Now()))
	defer s.meters.since.Store(nil)
	runs, dead := s.decode(records)
	refused := make([][]*kgo.Record, len(runs))
	sends, sending := errgroup.WithContext(ctx)
	sends.SetLimit(maxRunsAtOnce)
	for i, r := range runs {
		sends.Go(func() (err error) {
			refused[i], err = s.store(sending, r)
			return err
		})
	}
	if err := sends.Wait(); client.ReasonOf(err) == client.IdentityReused {
		return fmt.Errorf("%w; if the topic was made anew, or is another Kafka cluster's, give it a --source-prefix of its own", err)
	} else if err != nil {
		return err
	}
	if dead = append(dead, slices.Concat(refused...)...); len(dead) > 0 {
		s.Logger.Warn("dead letters", "count", len(dead), "topic", s.DeadLetters)
	}
	return kafka.ProduceSync(ctx, dead...).FirstErr()
}

func (s *Source) decode(records []*kgo.Record) (runs []run, dead []*kgo.Record) {
	var last *kgo.Record
	grid := s.Cluster.Grid()
	for _, record := range records {
		if size := len(record.Value); size > maxValueBytes {
			dead = append(dead, s.deadLetter(record, client.Invalid, fmt.Sprintf("the value has %d bytes, and the most is %d", size, maxValueBytes)))
			continue
		}
		e, err := s.eventOf(record.Value)
		if err == nil { // or it would fail its whole run before it is sent
			err = e.Check(grid)
		}
		if err == mapping.ErrSkipped {
			s.meters.count(skipped, 1)
			continue
		} else if err != nil {
			dead = append(dead, s.deadLetter(record, client.Invalid, err.Error()))
			continue
		}
		if last == nil || record.Partition != last.Partition || record.Offset != last.Offset+1 {
			runs = append(runs, run{})
		}
		r := &runs[len(runs)-1]
		r.records, r.events, last = append(r.records, record), append(r.events, e), record
	}
	return runs, dead
}

// store sends a run, and returns the dead letters of the events that the cluster refuses.
func (s *Source) store(ctx context.Context, r run) (dead []*kgo.Record, _ error) {
	first := r.records[0]
	ack, err := s.Cluster.SendEach(ctx, client.Batch{Source: s.sourceOf(first.Partition), FirstSeq: uint64(first.Offset), Events: r.events})
	s.meters.count(accepted, ack.Accepted)
	s.meters.count(duplicate, ack.Duplicates)
	refused, ok := errors.AsType[*client.Refused](err)
	if !ok {
		return nil, err
	}
	for _, e := range refused.Events {
		_, problem, _ := strings.Cut(e.Message, ".") // its place in the run says nothing to a reader
		dead = append(dead, s.deadLetter(r.records[e.BadEvent.Index], e.Reason, problem))
	}
	return dead, nil
}

// deadLetter clips what it copies, so that the broker can't refuse it for its size and stop the topic.
func (s *Source) deadLetter(of *kgo.Record, reason client.Reason, message string) *kgo.Record {
	s.meters.count(reason, 1)
	clip := func(b []byte) []byte { return b[:min(len(b), maxValueBytes)] }
	return &kgo.Record{Topic: s.DeadLetters, Key: clip(of.Key), Value: clip(of.Value), Headers: []kgo.RecordHeader{
		{Key: "reason", Value: []byte(reason)},
		{Key: "message", Value: clip([]byte(message))},
		{Key: "topic", Value: []byte(of.Topic)},
		{Key: "partition", Value: strconv.AppendInt(nil, int64(of.Partition), 10)},
		{Key: "offset", Value: strconv.AppendInt(nil, of.Offset, 10)},
	}}
}
