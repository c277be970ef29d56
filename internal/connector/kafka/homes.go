package kafka

import "github.com/twmb/franz-go/pkg/kgo"

// homes has the partition of each key of a sink's topic. A key stays there when partitions are added,
// since Kafka orders and compacts each by itself. Once a client has it as its partitioner, only that may use it.
type homes map[string]int32

// partitioner tells placed where each record goes.
func (h homes) partitioner(placed func(*kgo.Record, int32)) kgo.Partitioner {
	return kgo.BasicConsistentPartitioner(func(topic string) func(*kgo.Record, int) int {
		byHash := kgo.StickyKeyPartitioner(nil).ForTopic(topic)
		return func(record *kgo.Record, partitions int) int {
			home, known := h[string(record.Key)]
			if !known || int(home) >= partitions {
				home = int32(byHash.Partition(record, partitions))
				h[string(record.Key)] = home
			}
			placed(record, home)
			return int(home)
		}
	})
}
