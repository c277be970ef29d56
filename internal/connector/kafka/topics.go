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

	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/connector/serde"
	"github.com/twinsurge/twinsurge/internal/timing"
)

const (
	startRetryEvery = time.Second
	looksForATopic  = 5
	pollTimeout     = time.Second
	askTimeout      = 5 * time.Second // for a question that will be asked again
	metadataMaxAge  = 5 * time.Second // how long an added partition, or a topic made anew, can go unnoticed
)

// ErrLogin is for a SASL mechanism to wrap if its credentials are refused before they reach a broker.
var ErrLogin = errors.New("the login is refused")

var (
	errNoTopic = errors.New("must exist and be open to this user")
	// errStartOver means that what a connector learned at its start no longer holds.
	errStartOver = errors.New("starting over")
	errMadeAnew  = fmt.Errorf("the topic has another ID: %w", errStartOver)
)

func newClient(connection []kgo.Opt, more ...kgo.Opt) (*kgo.Client, error) {
	own := []kgo.Opt{kgo.ClientID("twinsurge.connector"), kgo.MetadataMaxAge(metadataMaxAge), kgo.MetadataMinAge(250 * time.Millisecond)}
	return kgo.NewClient(slices.Concat(connection, own, more)...)
}

// startingOver runs a connector again whenever it ends in errStartOver.
func startingOver(ctx context.Context, logger *slog.Logger, run func(context.Context) error) error {
	for {
		err := run(ctx)
		if !errors.Is(err, errStartOver) {
			return err
		}
		logger.Warn(err.Error())
		if err := pause(ctx, startRetryEvery); err != nil {
			return err
		}
	}
}

func pause(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func every(ctx context.Context, d time.Duration, do func()) {
	for pause(ctx, d) == nil {
		do()
	}
}

// whenReady repeats a step of a connector's start while brokers are down or without a leader,
// which a running connector waits out too. A missing topic gets a few seconds, as a broker may hear late of a new one.
func whenReady(ctx context.Context, logger *slog.Logger, step func() error) error {
	for missed := 0; ; {
		err := step()
		if errors.Is(err, errNoTopic) {
			missed++
		}
		if err == nil || ctx.Err() != nil || needsOperator(err) || errors.Is(err, errStartOver) || missed == looksForATopic {
			return err
		}
		logger.Warn("waiting for Kafka; if its brokers are up, check --brokers and the --kafka flags", "error", err)
		if err := pause(ctx, startRetryEvery); err != nil {
			return err
		}
	}
}

// needsOperator tells a verdict, a broker's or the cluster's, from silence.
func needsOperator(err error) bool {
	verdict, answered := errors.AsType[*kerr.Error](err)
	_, distrusted := errors.AsType[*tls.CertificateVerificationError](err)
	return answered && !verdict.Retriable || distrusted || errors.Is(err, errOthersGroup) || errors.Is(err, errOthersTopic) || errors.Is(err, errOtherScheme) ||
		errors.Is(err, errUnsafeTopic) || errors.Is(err, errDefaultsOf4) || errors.Is(err, serde.ErrRefused) || errors.Is(err, ErrLogin) || client.ReasonOf(err) != ""
}

// checkTopics fails at the start, rather than at the first record that needs a topic.
func checkTopics(ctx context.Context, kafka *kgo.Client, topics ...string) (kadm.Metadata, error) {
	metadata, err := kadm.NewClient(kafka).Metadata(ctx, topics...)
	if err != nil {
		return metadata, fmt.Errorf("asking Kafka for its topics: %w", err)
	}
	for _, topic := range metadata.Topics.Sorted() {
		if topic.Err != nil && !errors.Is(topic.Err, kerr.LeaderNotAvailable) {
			return metadata, fmt.Errorf("the topic %s %w: %w", topic.Topic, errNoTopic, topic.Err)
		}
	}
	return metadata, nil
}

// madeAnew reports whether the brokers have the topic in another life.
func madeAnew(ctx context.Context, kafka *kgo.Client, topic string, was life) bool {
	metadata, err := checkTopics(ctx, kafka, topic)
	return err == nil && lifeOf(metadata, topic) != was
}

// listOffsets leaves out the partitions whose leaders don't answer, so that they don't hold up the others.
func listOffsets(ctx context.Context, list func(context.Context, ...string) (kadm.ListedOffsets, error), topic string) map[int32]int64 {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	listed, _ := list(ctx, topic)
	offsets := map[int32]int64{}
	for partition, answer := range listed[topic] {
		if answer.Err == nil {
			offsets[partition] = answer.Offset
		}
	}
	return offsets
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
				if records, next, err := fetchOnce(ctx, kafka, topic, partition, offset, readUncommitted); err == nil && len(records) == 0 {
					advance(partition, next)
				}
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
	brief, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	fetches := kafka.PollFetches(brief)
	if err := fetches.Err(); !errors.Is(err, context.DeadlineExceeded) {
		return fetches.Records(), err
	}
	return fetches.Records(), ctx.Err()
}

// Kafka's isolation levels.
const readUncommitted, readCommitted int8 = 0, 1

// fetchOnce returns the records of one fetch, and the offset for the next. If it gives none, there are only transactions' markers
// and what compaction has removed up to there. A poll passes over those without a word, and its silence may as well be a slow broker's.
func fetchOnce(ctx context.Context, kafka *kgo.Client, topic string, partition int32, offset int64, isolation int8) (_ []*kgo.Record, next int64, _ error) {
	details, err := kadm.NewClient(kafka).ListTopics(ctx, topic)
	if err != nil {
		return nil, offset, err
	}
	asked := kmsg.NewFetchRequestTopicPartition()
	asked.Partition = partition
	asked.FetchOffset = offset
	asked.PartitionMaxBytes = 1 << 20
	req := kmsg.NewPtrFetchRequest()
	req.IsolationLevel = isolation
	req.Topics = []kmsg.FetchRequestTopic{{Topic: topic, TopicID: details[topic].ID, Partitions: []kmsg.FetchRequestTopicPartition{asked}}}
	res, err := req.RequestWith(ctx, kafka.Broker(int(details[topic].Partitions[partition].Leader)))
	if err != nil {
		return nil, offset, err
	}
	if len(res.Topics) != 1 || len(res.Topics[0].Partitions) != 1 {
		return nil, offset, fmt.Errorf("the broker said nothing of partition %d", partition)
	}
	answer := &res.Topics[0].Partitions[0]
	level, end := kgo.ReadUncommitted(), answer.HighWatermark
	if isolation == readCommitted {
		level, end = kgo.ReadCommitted(), answer.LastStableOffset
	}
	fetched, next := kgo.ProcessFetchPartition(kgo.ProcessFetchPartitionOpts{Partition: partition, Offset: offset, IsolationLevel: level}, answer, kgo.DefaultDecompressor(), nil)
	if fetched.Err == nil && len(answer.RecordBatches) == 0 && res.ThrottleMillis == 0 { // but for a quota, a broker gives at least one batch if it has any
		next = max(offset, end)
	}
	return fetched.Records, next, fetched.Err
}
