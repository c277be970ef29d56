package kafka

import (
	"cmp"
	"context"
	"fmt"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
)

// checkTopics fails at the start, rather than at the first record that needs a topic.
func checkTopics(ctx context.Context, kafka *kgo.Client, topics ...string) error {
	details, err := kadm.NewClient(kafka).ListTopics(ctx, topics...)
	if err != nil {
		return fmt.Errorf("asking Kafka for its topics: %w", err)
	}
	for _, topic := range details.Sorted() {
		if topic.Err != nil {
			return fmt.Errorf("the topic %s must exist and be open to this user: %w", topic.Topic, topic.Err)
		}
	}
	return nil
}

// replay visits the records that a topic holds now.
func replay(ctx context.Context, kafka *kgo.Client, topic string, visit func(*kgo.Record)) error {
	admin := kadm.NewClient(kafka)
	starts, startErr := admin.ListStartOffsets(ctx, topic)
	ends, endErr := admin.ListEndOffsets(ctx, topic)
	if err := cmp.Or(startErr, endErr, starts.Error(), ends.Error()); err != nil {
		return err
	}
	unread := ends[topic]
	for partition, start := range starts[topic] {
		if start.Offset >= unread[partition].Offset {
			delete(unread, partition)
		}
	}
	kafka.AddConsumeTopics(topic)
	defer kafka.PurgeTopicsFromConsuming(topic)
	for len(unread) > 0 {
		fetches := kafka.PollFetches(ctx)
		if err := fetches.Err(); err != nil {
			return err
		}
		for record := range fetches.RecordsAll() {
			if visit(record); record.Offset+1 >= unread[record.Partition].Offset {
				delete(unread, record.Partition)
			}
		}
	}
	return nil
}
