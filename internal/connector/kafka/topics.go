package kafka

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/twinsurge/twinsurge/internal/timing"
)

const startRetryEvery = time.Second

var errNoTopic = errors.New("must exist and be open to this user")

// whenReady repeats a step of a connector's start while brokers are down or without a leader,
// which a running connector waits out too.
func whenReady(ctx context.Context, logger *slog.Logger, step func() error) error {
	for {
		err := step()
		if err == nil || ctx.Err() != nil || needsOperator(err) {
			return err
		}
		logger.Warn("waiting for Kafka; if its brokers are up, check --brokers and the --kafka flags", "error", err)
		select {
		case <-time.After(startRetryEvery):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// needsOperator tells a broker's verdict from its silence.
func needsOperator(err error) bool {
	verdict, answered := errors.AsType[*kerr.Error](err)
	_, distrusted := errors.AsType[*tls.CertificateVerificationError](err)
	return answered && !verdict.Retriable || distrusted || errors.Is(err, errNoTopic)
}

// checkTopics fails at the start, rather than at the first record that needs a topic.
func checkTopics(ctx context.Context, kafka *kgo.Client, topics ...string) error {
	details, err := kadm.NewClient(kafka).ListTopics(ctx, topics...)
	if err != nil {
		return fmt.Errorf("asking Kafka for its topics: %w", err)
	}
	for _, topic := range details.Sorted() {
		if topic.Err != nil && !errors.Is(topic.Err, kerr.LeaderNotAvailable) {
			return fmt.Errorf("the topic %s %w: %w", topic.Topic, errNoTopic, topic.Err)
		}
	}
	return nil
}

func topicID(ctx context.Context, kafka *kgo.Client, topic string) (kadm.TopicID, error) {
	details, err := kadm.NewClient(kafka).ListTopics(ctx, topic)
	return details[topic].ID, cmp.Or(err, details[topic].Err)
}

// madeAnew tells a topic that will never be fetched from again from one whose broker is only behind the news.
func madeAnew(ctx context.Context, kafka *kgo.Client, topic string, was kadm.TopicID) bool {
	id, err := topicID(ctx, kafka, topic)
	return err == nil && id != was && id != kadm.TopicID{} && was != kadm.TopicID{}
}

// replay visits the records that a topic holds now.
func replay(ctx context.Context, kafka *kgo.Client, topic string, visit func(*kgo.Record)) error {
	admin := kadm.NewClient(kafka)
	starts, err := admin.ListStartOffsets(ctx, topic)
	if err = cmp.Or(err, starts.Error()); err != nil {
		return err
	}
	ends, err := settledEnds(ctx, kafka, topic, slices.Collect(maps.Keys(starts[topic])))
	if err != nil {
		return err
	}
	next := map[int32]int64{} // of each partition that isn't read to its end
	advance := func(partition int32, to int64) {
		if next[partition] = to; to >= ends[topic][partition].Offset {
			delete(next, partition)
		}
	}
	for partition, start := range starts[topic] {
		advance(partition, start.Offset)
	}
	kafka.AddConsumeTopics(topic)
	defer kafka.PurgeTopicsFromConsuming(topic)
	for len(next) > 0 {
		records, err := pollBriefly(ctx, kafka)
		if err != nil {
			return err
		}
		for _, record := range records {
			visit(record)
			advance(record.Partition, record.Offset+1)
		}
		if len(records) == 0 {
			for partition, offset := range next {
				advance(partition, pastEmpty(ctx, kafka, topic, partition, offset))
			}
		}
	}
	return nil
}

// settledEnds fails while a leader has records that it shows to no reader yet, as when it waits
// for a follower that has died. An earlier sink's last records may be among them.
func settledEnds(ctx context.Context, kafka *kgo.Client, topic string, partitions []int32) (kadm.ListedOffsets, error) {
	const debuggingReplica, latest = -2, -1 // such a replica is told where the log itself ends
	req := kmsg.NewPtrListOffsetsRequest()
	req.ReplicaID, req.Topics = debuggingReplica, []kmsg.ListOffsetsRequestTopic{{Topic: topic}}
	for _, partition := range partitions {
		asked := kmsg.NewListOffsetsRequestTopicPartition()
		asked.Partition, asked.Timestamp = partition, latest
		req.Topics[0].Partitions = append(req.Topics[0].Partitions, asked)
	}
	logs, err := req.RequestWith(ctx, kafka)
	if err != nil {
		return nil, err
	}
	// The logs' ends are not asked for again meanwhile, or another sink's writes could keep them ahead for good.
	for began := time.Now(); ; time.Sleep(timing.Poll) {
		ends, err := kadm.NewClient(kafka).ListEndOffsets(ctx, topic)
		if err = cmp.Or(err, ends.Error()); err != nil {
			return nil, err
		}
		if err = shortOf(logs, ends); err == nil || time.Since(began) > timing.Fresh {
			return ends, err
		}
	}
}

func shortOf(logs *kmsg.ListOffsetsResponse, ends kadm.ListedOffsets) error {
	for _, answer := range logs.Topics {
		for _, log := range answer.Partitions {
			if err := kerr.ErrorForCode(log.ErrorCode); err != nil {
				return err
			} else if log.Offset > ends[answer.Topic][log.Partition].Offset {
				return fmt.Errorf("the last records of partition %d have not reached its replicas yet", log.Partition)
			}
		}
	}
	return nil
}

func pollBriefly(ctx context.Context, kafka *kgo.Client) ([]*kgo.Record, error) {
	brief, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	fetches := kafka.PollFetches(brief)
	if err := fetches.Err(); !errors.Is(err, context.DeadlineExceeded) {
		return fetches.Records(), err
	}
	return fetches.Records(), ctx.Err()
}

// pastEmpty moves an offset past transactions' markers and what compaction has removed, as far as one fetch shows
// that there is no record. A poll passes over those without a word, and its silence may as well be a slow broker's.
func pastEmpty(ctx context.Context, kafka *kgo.Client, topic string, partition int32, offset int64) int64 {
	details, err := kadm.NewClient(kafka).ListTopics(ctx, topic)
	if err != nil {
		return offset
	}
	asked, req := kmsg.NewFetchRequestTopicPartition(), kmsg.NewPtrFetchRequest()
	asked.Partition, asked.FetchOffset, asked.PartitionMaxBytes = partition, offset, 1<<20
	req.Topics = []kmsg.FetchRequestTopic{{Topic: topic, TopicID: details[topic].ID, Partitions: []kmsg.FetchRequestTopicPartition{asked}}}
	res, err := req.RequestWith(ctx, kafka.Broker(int(details[topic].Partitions[partition].Leader)))
	if err != nil || len(res.Topics) != 1 || len(res.Topics[0].Partitions) != 1 {
		return offset
	}
	answer := &res.Topics[0].Partitions[0]
	fetched, next := kgo.ProcessFetchPartition(kgo.ProcessFetchPartitionOpts{Offset: offset}, answer, kgo.DefaultDecompressor(), nil)
	switch {
	case fetched.Err != nil || len(fetched.Records) > 0:
		return offset
	case len(answer.RecordBatches) == 0: // a broker gives at least one batch, if it has any from there on
		return max(offset, answer.HighWatermark)
	}
	return next
}
