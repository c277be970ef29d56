package kafka

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
)

// errUnsafeTopic marks a topic in which records could be missed without any sign.
var errUnsafeTopic = errors.New("records could be lost unnoticed")

func (l life) lacksTopicID() bool { return l.topic == kadm.TopicID{} }

// checkTopicID fails if the brokers can't show that the topic was deleted and made again.
func (s *session) checkTopicID() error {
	if !s.life.lacksTopicID() || s.AllowNoTopicID {
		return nil
	}
	return fmt.Errorf("%w: these brokers give no topic IDs, as before Kafka 2.8, so a topic that is deleted and made again looks like the old one. "+
		"Upgrade them, or give --allow-no-topic-id, and use a new name whenever you make the topic again", errUnsafeTopic)
}

// checkCleanupPolicy fails if Kafka compacts the topic. If the brokers won't tell this user,
// checkSkippedOffsets takes its place.
func (s *session) checkCleanupPolicy(ctx context.Context) error {
	if s.AllowCompacted {
		return nil
	}
	described, err := s.admin.DescribeTopicConfigs(ctx, s.Topic)
	var topic kadm.ResourceConfig
	if err == nil {
		topic, err = described.On(s.Topic, func(c *kadm.ResourceConfig) error { return c.Err })
	}
	if verdict, answered := errors.AsType[*kerr.Error](err); err != nil && (!answered || verdict.Retriable) {
		return fmt.Errorf("asking Kafka for the topic's cleanup.policy: %w", err)
	}
	i := slices.IndexFunc(topic.Configs, func(c kadm.Config) bool { return c.Key == "cleanup.policy" })
	s.policyHidden.Store(i < 0)
	if i >= 0 && strings.Contains(topic.Configs[i].MaybeValue(), "compact") {
		return fmt.Errorf("%w: Kafka compacts the topic %s, which can remove events before they are read. "+
			"Set its cleanup.policy to delete, or accept the loss with --allow-compacted", errUnsafeTopic, s.Topic)
	}
	return nil
}

// checkSkippedOffsets fails if compaction has removed records before or among those of a poll.
// A poll also skips the records of aborted transactions, but the broker still has those.
func (s *session) checkSkippedOffsets(ctx context.Context, fetches kgo.Fetches) (err error) {
	if !s.policyHidden.Load() {
		return nil
	}
	at := s.positions.all()
	fetches.EachPartition(func(p kgo.FetchTopicPartition) {
		from, owned := at[p.Partition]
		next := max(from.Offset, p.LogStartOffset)
		for _, record := range p.Records {
			if owned && err == nil && record.Offset > next {
				kept, after, failure := fetchOnce(ctx, s.kafka, s.Topic, p.Partition, next, readUncommitted)
				if failure == nil && (len(kept) > 0 && kept[0].Offset > next || len(kept) == 0 && after > next) {
					err = fmt.Errorf("%w: Kafka has compacted the topic %s, and removed offset %d of partition %d before it was read. "+
						"Go on with --allow-compacted, and set the topic's cleanup.policy to delete", errUnsafeTopic, s.Topic, next, p.Partition)
				}
			}
			next = record.Offset + 1
			at[p.Partition] = kgo.EpochOffset{Offset: next}
		}
		if !owned {
			delete(at, p.Partition)
		}
	})
	return err
}
