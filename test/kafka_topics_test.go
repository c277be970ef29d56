package test

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

func TestASourceWhoseTopicIsMadeAnewStops(t *testing.T) {
	p := plainPipeline(t)
	p.broker.create(1, "rides", "rides.dead")
	stopped := make(chan outcome, 1)
	go func() {
		stopped <- execute("", "kafka", "source", "rides", "--region", east, "--brokers", p.broker.address, "--dir", p.dir)
	}()
	p.ledger.record(ack{}, p.produceSound(randomBatch(100, cells...)))
	p.settle("rides", 0, "twinsurge-east")
	_, err := p.broker.admin.DeleteTopics(t.Context(), "rides")
	must(t, err)
	eventually(t, "the topic is gone", func() error {
		topics, err := p.broker.admin.ListTopics(t.Context())
		return unless(err == nil && !topics.Has("rides"), "got %v, %v", topics.Names(), err)
	})
	p.broker.create(1, "rides")
	select {
	case o := <-stopped:
		must(t, unless(o.err != nil, "it gave %s", o))
		contains(t, o.stderr, "made anew", "--source-prefix")
	case <-time.After(patience):
		t.Error("the source is still running")
	}
}

// The partitions' last offsets hold no record: here a transaction's marker, after a key was deleted by hand.
func TestTheSinkStartsThoughAPartitionEndsInAMarker(t *testing.T) {
	p := plainPipeline(t)
	p.broker.create(2, "prices")
	tool := p.broker.client(kgo.TransactionalID("tool"), kgo.RecordPartitioner(kgo.ManualPartitioner()))
	for partition, end := range []kgo.TransactionEndTry{kgo.TryCommit, kgo.TryAbort} {
		must(t, tool.BeginTransaction())
		must(t, tool.ProduceSync(t.Context(), &kgo.Record{Topic: "prices", Partition: int32(partition), Key: []byte(cells[1])}).FirstErr())
		must(t, tool.EndTransaction(t.Context(), end))
	}
	written := func(least int64) func() error {
		return func() error {
			_, ends := p.broker.committed("nobody", "prices")
			return unless(ends >= least, "the topic ends at %d", ends)
		}
	}
	eventually(t, "the markers are written", written(4))
	p.connector("sink", "prices")
	p.gather(cells[0], "RIDE_REQUEST", 5)
	eventually(t, "the sink writes", written(5))
}
