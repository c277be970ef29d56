package kafka

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/twmb/franz-go/pkg/kgo"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/client"
)

const (
	cellsPerRefresh = 1000
	flushTimeout    = 5 * time.Second
)

// Sink writes publications to a topic, keyed by cell.
//
// A stream misses what was published while it was closed, and a price that
// then holds still is never published again. So the sink learns from the topic
// what it has written, and now and then reads those cells' prices. With one
// sink to a topic, a cell's (epoch, version) only rises, also across restarts.
type Sink struct {
	Kafka   []kgo.Opt
	Cluster *client.Client
	Topic   string
	Zone    client.Cell // or 0 for all
	Format  Format
	Refresh time.Duration
	Logger  *slog.Logger
	Metrics prometheus.Registerer

	kafka   *kgo.Client
	meters  sinkMeters
	fail    context.CancelCauseFunc
	mu      sync.Mutex // held while producing, which keeps a cell's records in order
	written map[client.Cell]stamp
}

type stamp struct{ epoch, version uint64 }

// Run returns when ctx ends, or on a failure that needs an operator.
func (s *Sink) Run(ctx context.Context) (err error) {
	s.meters = newSinkMeters(s.Metrics)
	if s.kafka, err = kgo.NewClient(append(slices.Clone(s.Kafka), kgo.DefaultProduceTopic(s.Topic))...); err != nil {
		return err
	}
	defer s.close()
	if err := checkTopics(ctx, s.kafka, s.Topic); err != nil {
		return err
	}
	s.written = make(map[client.Cell]stamp)
	if err := replay(ctx, s.kafka, s.Topic, s.recall); err != nil {
		return err
	}
	s.Logger.Info("writing", "topic", s.Topic, "cells_known", len(s.written))

	ctx, s.fail = context.WithCancelCause(ctx)
	var refresher sync.WaitGroup
	defer refresher.Wait()
	refresher.Go(func() { s.keepFresh(ctx) })
	for m, err := range s.Cluster.Watch(ctx, s.Zone) {
		if err != nil {
			s.fail(err)
			break
		}
		s.write(ctx, m)
	}
	return context.Cause(ctx)
}

func (s *Sink) close() {
	ctx, cancel := context.WithTimeout(context.Background(), flushTimeout)
	defer cancel()
	s.kafka.Flush(ctx) // the next start makes up for what is lost
	s.kafka.Close()
}

func (s *Sink) recall(record *kgo.Record) {
	var m apiv1.Multiplier
	if s.Format.unmarshal(record.Value, &m, true) == nil { // a later release may have written it
		s.advance(&m)
	}
}

// advance notes a publication, and reports whether it is news.
func (s *Sink) advance(m *apiv1.Multiplier) bool {
	cell, err := client.ParseCell(m.Cell)
	last := s.written[cell]
	if err != nil || cell.Resolution() != s.Cluster.Resolution() || s.Zone != 0 && cell.Zone() != s.Zone || m.Epoch < last.epoch || m.Epoch == last.epoch && m.Version <= last.version {
		return false
	}
	s.written[cell] = stamp{m.Epoch, m.Version}
	s.meters.cells.Set(float64(len(s.written)))
	return true
}

// write blocks while Kafka's buffer is full. The stream then skips to each cell's newest.
func (s *Sink) write(ctx context.Context, m *apiv1.Multiplier) {
	value, err := s.Format.marshal(m)
	if err != nil {
		s.fail(err)
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.advance(m) {
		return
	}
	s.kafka.Produce(ctx, &kgo.Record{Key: []byte(m.Cell), Value: value, Headers: []kgo.RecordHeader{
		{Key: "epoch", Value: strconv.AppendUint(nil, m.Epoch, 10)},
		{Key: "version", Value: strconv.AppendUint(nil, m.Version, 10)},
	}}, func(_ *kgo.Record, err error) {
		if err != nil {
			s.fail(err)
			return
		}
		s.meters.written.Inc()
		s.meters.delay.Observe(time.Since(time.UnixMilli(m.PublishedMs)).Seconds())
	})
}

func (s *Sink) keepFresh(ctx context.Context) {
	for ticks := time.Tick(s.Refresh); ; {
		s.mu.Lock()
		known := slices.Collect(maps.Keys(s.written))
		s.mu.Unlock()
		for cells := range slices.Chunk(known, cellsPerRefresh) {
			prices, _ := s.Cluster.Multipliers(ctx, cells) // what can't be had now waits for the next round
			for _, price := range prices {
				if price.Multiplier != nil {
					s.write(ctx, price.Multiplier)
				}
			}
		}
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
	}
}
