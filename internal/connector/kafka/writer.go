package kafka

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"strconv"
	"sync"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
)

// The bounds of a batch: Kafka's default, and the least that the client takes.
const usualBatchBytes, leastBatchBytes = 1_000_012, 512

// limits is what a topic's settings ask of its records.
type limits struct {
	batchBytes int
	needsKey   bool // it is compacted
}

// draft makes a record, within the limits if it can.
type draft func(limits) *kgo.Record

// writer writes to one topic, and learns its limits from its refusals: settings
// may change at any time, and a user who may write needn't be allowed to read them.
//
// Writes that wait together share one flush, and nothing is produced during a flush. Kafka then refuses
// only the tail of a partition's records, so writing the refused ones again keeps their order.
// After an error the writer writes nothing more, so no record overtakes one that failed.
type writer struct {
	options []kgo.Opt
	topic   string
	logger  *slog.Logger
	wrote   func(*kgo.Record) error     // if set, it is given each record that the topic has taken, and may end the writing
	ready   func(context.Context) error // if set, it comes before each flush, and may end the writing too

	mu      sync.Mutex
	waiting []draft

	flushing sync.Mutex // guards the rest
	kafka    *kgo.Client
	limits   limits
	err      error
}

func newWriter(options []kgo.Opt, topic string, logger *slog.Logger) *writer {
	return &writer{options: options, topic: topic, logger: logger, limits: limits{batchBytes: usualBatchBytes}}
}

// write returns nil once the topic has the records. All calls must share a ctx.
func (w *writer) write(ctx context.Context, drafts []draft) error {
	if len(drafts) == 0 {
		return nil
	}
	w.mu.Lock()
	w.waiting = append(w.waiting, drafts...)
	w.mu.Unlock()

	w.flushing.Lock()
	defer w.flushing.Unlock()
	w.mu.Lock()
	drafts, w.waiting = w.waiting, nil
	w.mu.Unlock()
	for w.err == nil && len(drafts) > 0 {
		if w.ready != nil {
			if w.err = w.ready(ctx); w.err != nil {
				break
			}
		}
		var refusal error
		if drafts, refusal = w.flush(ctx, drafts); refusal != nil {
			w.err = w.heed(ctx, refusal)
		}
	}
	if w.err != nil {
		return fmt.Errorf("writing to the topic %s: %w", w.topic, w.err)
	}
	return nil
}

// flush returns the drafts that were not written, and why the first of them wasn't.
func (w *writer) flush(ctx context.Context, drafts []draft) (refused []draft, err error) {
	if w.kafka == nil {
		w.kafka, err = newClient(w.options, kgo.DefaultProduceTopic(w.topic), kgo.ProducerBatchMaxBytes(int32(w.limits.batchBytes)),
			kgo.ManualFlushing(), kgo.MaxBufferedRecords(math.MaxInt32)) // the callers wait, which bounds the buffer
		if err != nil {
			return drafts, err
		}
	}
	records := make([]*kgo.Record, len(drafts))
	for i, draft := range drafts {
		records[i] = draft(w.limits)
		if size := batchBytesOf(records[i]); size > w.limits.batchBytes {
			return drafts, fmt.Errorf("a record needs %d bytes: raise the topic's max.message.bytes", size)
		}
	}
	var answers sync.WaitGroup
	answers.Add(len(records))
	errs := make([]error, len(records))
	for i, record := range records {
		w.kafka.Produce(ctx, record, func(_ *kgo.Record, err error) {
			errs[i] = err
			answers.Done()
		})
	}
	if err := w.kafka.Flush(ctx); err != nil {
		return drafts, err
	}
	answers.Wait()
	for i, err := range errs {
		if err != nil {
			refused = append(refused, drafts[i])
		} else if w.wrote != nil {
			if err := w.wrote(records[i]); err != nil {
				return nil, err
			}
		}
	}
	return refused, cmp.Or(errs...)
}

// heed returns nil if the records are worth writing again.
func (w *writer) heed(ctx context.Context, refusal error) error {
	switch {
	case errors.Is(refusal, kerr.MessageTooLarge), errors.Is(refusal, kerr.RecordListTooLarge):
		if w.limits.batchBytes == leastBatchBytes {
			return fmt.Errorf("its max.message.bytes must be at least %d: %w", leastBatchBytes, refusal)
		}
		w.limits.batchBytes = max(w.smallerBatch(ctx), leastBatchBytes)
		w.logger.Info("the topic takes only smaller batches", "topic", w.topic, "bytes", w.limits.batchBytes)
	case errors.Is(refusal, kerr.InvalidRecord) && !w.limits.needsKey:
		w.limits.needsKey = true
	case errors.Is(refusal, kerr.InvalidTimestamp): // the records waited for a broker, and are dated anew
		w.logger.Warn("the topic refuses the records' timestamps; if this goes on, check this machine's clock", "topic", w.topic)
		if err := pause(ctx, startRetryEvery); err != nil {
			return err
		}
	case errors.Is(refusal, kerr.UnknownTopicID), errors.Is(refusal, kerr.UnknownTopicOrPartition):
		return fmt.Errorf("it was deleted: %w", errStartOver)
	default:
		return refusal
	}
	w.close() // a client keeps the batch size that it began with
	return nil
}

// smallerBatch returns the topic's limit if that explains the refusal, and otherwise half of what was tried.
func (w *writer) smallerBatch(ctx context.Context) int {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	described, _ := kadm.NewClient(w.kafka).DescribeTopicConfigs(ctx, w.topic)
	for _, topic := range described {
		for _, config := range topic.Configs {
			if most, err := strconv.Atoi(config.MaybeValue()); config.Key == "max.message.bytes" && err == nil && most < w.limits.batchBytes {
				return most
			}
		}
	}
	return w.limits.batchBytes / 2
}

// close must not overlap a write by another goroutine.
func (w *writer) close() {
	if w.kafka != nil {
		w.kafka.Close()
		w.kafka = nil
	}
}

// batchBytesOf bounds the size of a batch that holds only this record.
func batchBytesOf(record *kgo.Record) int {
	const batchHeader, recordFraming, headerFraming = 66, 16, 4
	size := batchHeader + recordFraming + len(record.Key) + len(record.Value)
	for _, h := range record.Headers {
		size += headerFraming + len(h.Key) + len(h.Value)
	}
	return size
}
