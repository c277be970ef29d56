package kafka

import (
	"context"
	"log/slog"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/twmb/franz-go/pkg/kgo"
	"golang.org/x/sync/errgroup"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/client"
)

// Sink writes every publication to a topic, keyed by cell and product.
//
// It pages through each range's history, and goes on to a page only once Kafka has the last.
// Every record names the cursor that its page was read with, so all before any cursor in the
// topic is there too. A Sink that starts again goes on from those, and leaves out what it
// finds that it has written. With one to a topic, a cell's (epoch, version) only rises.
type Sink struct {
	Kafka   []kgo.Opt
	Cluster *client.Client
	Topic   string
	Zone    client.Cell // or 0 for all
	Format  Format
	Every   time.Duration // between two questions to a range that has nothing more
	Logger  *slog.Logger
	Metrics prometheus.Registerer

	kafka  *kgo.Client
	life   life
	writer *writer
	meters sinkMeters
	ranges []position
	gaps   gapReporter
}

// position is how far one range has been written.
type position struct {
	cursor      string
	publishedMs int64 // of the record that cursor was found in
	written     map[client.Cell]stamp
}

type stamp struct {
	epoch, version uint64
	surging        bool
}

// Run returns when ctx ends, or on a failure that needs an operator.
func (s *Sink) Run(ctx context.Context) error {
	s.meters = newSinkMeters(s.Metrics)
	s.gaps = gapReporter{logger: s.Logger, lastEnd: s.meters.declared}
	return startingOver(ctx, s.Logger, s.fill)
}

// fill writes to one life of the topic.
func (s *Sink) fill(ctx context.Context) (err error) {
	if s.kafka, err = newClient(s.Kafka); err != nil {
		return err
	}
	defer s.kafka.Close()
	s.writer = newWriter(s.Kafka, s.Topic, s.Logger)
	defer s.writer.close()
	s.ranges = nil
	s.meters.cells.Set(0)
	for range s.Cluster.Ranges() {
		s.ranges = append(s.ranges, position{written: map[client.Cell]stamp{}})
	}
	if err := whenReady(ctx, s.Logger, func() error { return s.recallAll(ctx) }); err != nil {
		return err
	}
	s.Logger.Info("writing", "topic", s.Topic)
	followers, ctx := errgroup.WithContext(ctx)
	for r := range s.ranges {
		followers.Go(func() error { return s.follow(ctx, r) })
	}
	followers.Go(func() error {
		for pause(ctx, metadataMaxAge) == nil {
			if madeAnew(ctx, s.kafka, s.Topic, s.life) {
				return errMadeAnew
			}
		}
		return ctx.Err()
	})
	return followers.Wait()
}

// recallAll reads what the topic has. It may be repeated, as a record that it has seen is no news.
func (s *Sink) recallAll(ctx context.Context) error {
	metadata, err := checkTopics(ctx, s.kafka, s.Topic)
	if err != nil {
		return err
	}
	s.life = lifeOf(metadata, s.Topic)
	return replay(ctx, s.kafka, s.Topic, s.recall)
}

func (s *Sink) recall(record *kgo.Record) {
	var m apiv1.Multiplier
	if s.Format.unmarshal(record.Value, &m, true) != nil { // a later release may have written it
		return
	}
	p := s.advance(&m)
	for _, h := range record.Headers {
		if p != nil && h.Key == "cursor" && m.PublishedMs >= p.publishedMs {
			p.cursor, p.publishedMs = string(h.Value), m.PublishedMs
		}
	}
}

// advance notes a publication, and returns its range's position if it is news.
func (s *Sink) advance(m *apiv1.Multiplier) *position {
	cell, err := s.Cluster.CellOf(m)
	p := &s.ranges[s.Cluster.RangeOf(cell)]
	last, known := p.written[cell]
	if err != nil || s.Zone != 0 && cell.Zone() != s.Zone || m.Epoch < last.epoch || m.Epoch == last.epoch && m.Version <= last.version {
		return nil
	}
	if p.written[cell] = (stamp{m.Epoch, m.Version, m.Multiplier > 1}); !known {
		s.meters.cells.Inc()
	}
	return p
}

func (s *Sink) follow(ctx context.Context, r int) error {
	var zone string
	if s.Zone != 0 {
		zone = s.Zone.String()
	}
	p, skipping, review := &s.ranges[r], false, new(review)
	for wait := s.Every * time.Duration(r) / time.Duration(len(s.ranges)); ; {
		if err := pause(ctx, wait); err != nil {
			return err
		}
		page, err := s.Cluster.ScanHistory(ctx, &apiv1.ScanHistoryRequest{Range: uint32(r), Cursor: p.cursor, Zone: zone})
		if err == nil {
			err = s.write(ctx, page.Records, p.cursor)
		}
		if err == nil && !page.More {
			err = s.write(ctx, review.endedSurges(ctx, s.Cluster, p, page.FromMs), page.Cursor)
		}
		if err != nil {
			return err
		}
		s.gaps.report(page.Gaps)
		if page.Skipped && !skipping {
			s.meters.gaps.Inc()
			s.Logger.Warn("publications expired before they were written; going on from the prices that were in force then", "range", r, "until_ms", page.FromMs)
		}
		if p.cursor, skipping, wait = page.Cursor, page.Skipped, s.Every; page.More {
			wait = 0
		}
	}
}

// keyOf tells a cell's products apart, so that compaction keeps the latest of each.
func keyOf(m *apiv1.Multiplier) []byte {
	if m.Product == "" {
		return []byte(m.Cell)
	}
	return []byte(m.Cell + "/" + m.Product)
}

func (s *Sink) write(ctx context.Context, page []*apiv1.ScanHistoryResponse_Record, cursor string) error {
	var records []draft
	var published []int64
	for _, r := range page {
		m := r.Multiplier
		if s.advance(m) == nil {
			continue
		}
		value, err := s.Format.marshal(m)
		if err != nil {
			return err
		}
		headers := []kgo.RecordHeader{
			{Key: "epoch", Value: strconv.AppendUint(nil, m.Epoch, 10)},
			{Key: "version", Value: strconv.AppendUint(nil, m.Version, 10)},
			{Key: "cursor", Value: []byte(cursor)},
		}
		records = append(records, func(limits) *kgo.Record { return &kgo.Record{Key: keyOf(m), Value: value, Headers: headers} })
		published = append(published, m.PublishedMs)
	}
	if err := s.writer.write(ctx, records); err != nil {
		return err
	}
	s.meters.written.Add(float64(len(records)))
	for _, ms := range published {
		if ms != 0 {
			s.meters.delay.Observe(time.Since(time.UnixMilli(ms)).Seconds())
		}
	}
	return nil
}
