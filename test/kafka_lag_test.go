package test

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// expire moves the start of a partition, as retention does.
func (r *rides) expire(partition int32, before int64) {
	deleted, err := r.broker.admin.DeleteRecords(r.t.Context(), kadm.Offsets{r.topic: {partition: {At: before}}})
	must(r.t, err)
	must(r.t, deleted.Error())
}

func (r *rides) grow() {
	grown, err := r.broker.admin.CreatePartitions(r.t.Context(), 1, r.topic)
	must(r.t, err)
	must(r.t, grown.Error())
}

// transact writes n rides, and returns the function that ends their transaction.
func (r *rides) transact(n int) func(kgo.TransactionEndTry) {
	producer := r.broker.client(kgo.TransactionalID(r.topic))
	must(r.t, producer.BeginTransaction())
	must(r.t, producer.ProduceSync(r.t.Context(), r.records(0, n)...).FirstErr())
	return func(how kgo.TransactionEndTry) { must(r.t, producer.EndTransaction(r.t.Context(), how)) }
}

func TestTheKafkaSourceReportsWhatItPassesOverAndWhatIsLeft(t *testing.T) {
	p := plainPipeline(t)
	together(t, map[string]func(*testing.T){
		"records expire while it is down": func(t *testing.T) {
			r := newRides(t, p.cluster, p.broker, 2)
			r.produce(0, 8)
			r.expire(0, 3) // before the group's time, so no loss
			source := r.source()
			r.readBy(5, source)
			source.reports("expired_offsets_total", 0)
			source.stop()
			r.produce(0, 105)
			r.expire(0, 108)
			r.produce(1, 20) // it had read nothing here, and no record follows
			r.expire(1, 20)
			source = r.source()
			r.readBy(10, source)
			source.reports("expired_offsets_total", 120)
		},
		"records expire while it can't fetch": func(t *testing.T) {
			b, fake := fakeBroker(t)
			r := newRides(t, p.cluster, b, 2)
			fault := fake.Fault(kfake.Fault{Keys: []kmsg.Key{kmsg.Fetch}, Err: kerr.KafkaStorageError, Count: -1})
			r.produce(0, 30)
			source := r.source()
			source.lagsReach(map[int]int{0: 30, 1: 0})
			r.expire(0, 25)
			source.lagsReach(map[int]int{0: 5, 1: 0})
			fault.Remove()
			r.readBy(5, source)
			source.reports("expired_offsets_total", 25)
		},
		"it can't join its group": func(t *testing.T) {
			b, fake := fakeBroker(t)
			r := newRides(t, p.cluster, b, 2)
			fault := fake.Fault(kfake.Fault{Keys: []kmsg.Key{kmsg.JoinGroup}, Err: kerr.CoordinatorLoadInProgress, Count: -1})
			r.produce(1, 30)
			first := r.source()
			first.lagsReach(map[int]int{0: 0, 1: 30})
			fault.Remove()
			second := r.source()
			eventually(t, "each gives the lag of its own partition", func() error {
				return unless(len(first.lags()) == 1 && len(second.lags()) == 1, "got %v and %v", first.lags(), second.lags())
			})
			r.readBy(30, first, second)
		},
		"the broker hears late of a new topic": func(t *testing.T) {
			b, fake := fakeBroker(t)
			r := newRides(t, p.cluster, b, 1)
			r.produce(0, 3)
			fake.Fault(kfake.Fault{Keys: []kmsg.Key{kmsg.Metadata}, Topic: r.topic + ".dead", Err: kerr.UnknownTopicOrPartition, Count: 2})
			r.readBy(3, r.source())
		},
		"a partition has no leader": func(t *testing.T) {
			b, fake := fakeBroker(t)
			r := newRides(t, p.cluster, b, 2)
			r.produce(0, 3)
			r.produce(1, 4)
			fault := fake.Fault(kfake.Fault{Keys: []kmsg.Key{kmsg.ListOffsets, kmsg.Fetch}, Partitions: []int32{1}, Err: kerr.NotLeaderForPartition, Count: -1})
			source := r.source()
			source.lagsReach(map[int]int{0: 0}) // and no figure for the other, rather than a false one
			source.reports("lag_known", 0)
			r.counted(3)
			fault.Remove()
			source.lagsReach(map[int]int{0: 0, 1: 0})
			source.reports("lag_known", 1)
			r.counted(7)
		},
		"a partition is added": func(t *testing.T) {
			r := newRides(t, p.cluster, p.broker, 1)
			r.produce(0, 1)
			source := r.source()
			r.readBy(1, source)
			r.grow()
			eventually(t, "the partition takes records", func() error {
				return r.broker.client(kgo.RecordPartitioner(kgo.ManualPartitioner())).ProduceSync(t.Context(), r.records(1, 1)...).FirstErr()
			})
			within(t, 30*time.Second, "it is read", func() error {
				stored := source.value(`records_total\{outcome="accepted"`) + source.value(`records_total\{outcome="duplicate"`)
				return unless(stored == 2, "%d records are stored", stored)
			})
			source.lagsReach(map[int]int{0: 0, 1: 0})
		},
		"transactions": func(t *testing.T) {
			r := newRides(t, p.cluster, p.broker, 1)
			source := r.source()
			r.transact(5)(kgo.TryCommit)
			r.readBy(5, source)
			end := r.transact(500)
			r.produce(0, 3) // which the open transaction holds back
			source.lagsReach(map[int]int{0: 503})
			end(kgo.TryAbort)
			r.readBy(8, source)
			source.reports("expired_offsets_total", 0)
		},
		"compaction has removed the first and the last records": func(t *testing.T) {
			b, fake := fakeBroker(t)
			r := newRides(t, p.cluster, b, 1)
			b.set(r.topic, "cleanup.policy", "compact")
			for _, record := range r.records(0, 5) {
				record.Key = []byte("one rider")
				r.write([]*kgo.Record{record})
			}
			r.write([]*kgo.Record{{Topic: r.topic, Key: []byte("gone")}, {Topic: r.topic, Key: []byte("gone too")}})
			fake.Compact()
			// The fake spares the last batch. A broker whose cleaner has taken that too answers with no batch at all.
			fake.ControlKey(kmsg.Fetch.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
				fake.KeepControl()
				req := request.(*kmsg.FetchRequest)
				req.SessionID, req.SessionEpoch = 0, -1 // so that every request names its offset
				if len(req.Topics) == 0 || req.Topics[0].Partitions[0].FetchOffset < 5 {
					req.MaxBytes = 1
					return nil, nil, false
				}
				fake.SleepControl(func() { time.Sleep(100 * time.Millisecond) })
				answer := kmsg.NewFetchResponseTopicPartition()
				answer.HighWatermark, answer.LastStableOffset = 7, 7
				res := req.ResponseKind().(*kmsg.FetchResponse)
				res.Topics = []kmsg.FetchResponseTopic{{TopicID: req.Topics[0].TopicID, Partitions: []kmsg.FetchResponseTopicPartition{answer}}}
				return res, nil, true
			})
			source := r.source("--allow-compacted")
			r.readBy(1, source)
			source.reports("expired_offsets_total", 0)
			source.reports(`records_total\{outcome="invalid"`, 0)
		},
	})
}
