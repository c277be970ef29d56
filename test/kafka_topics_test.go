package test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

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

// junk returns records that are no events, and that don't compress.
func (r *rides) junk(n, bytes int) (records []*kgo.Record) {
	for range n {
		value := make([]byte, bytes)
		rand.Read(value)
		records = append(records, &kgo.Record{Topic: r.topic, Value: value})
	}
	return records
}

// letters waits for a dead letter of each of the first n offsets, in order.
func (r *rides) letters(n int) (letters []*kgo.Record) {
	follow := r.broker.follow(r.topic + ".dead")
	eventually(r.t, "the dead letters are written", func() error {
		letters = follow()
		return unless(len(letters) == n, "%d of %d are", len(letters), n)
	})
	for i, letter := range letters {
		must(r.t, unless(header(letter, "offset") == fmt.Sprint(i), "letter %d is of offset %s", i, header(letter, "offset")))
	}
	return letters
}

func TestTheKafkaConnectorsWriteWhatTheirTopicsTake(t *testing.T) {
	p := plainPipeline(t)
	together(t, map[string]func(*testing.T){
		"dead letters, with a limit that falls": func(t *testing.T) {
			r := newRides(t, p.cluster, p.broker, 1)
			r.broker.set(r.topic+".dead", "max.message.bytes", "262144")
			junk := r.junk(700, 1200)
			r.write(junk)
			source := r.source()
			must(t, unless(bytes.Equal(r.letters(700)[699].Value, junk[699].Value), "a value that fits was changed"))
			r.broker.set(r.topic+".dead", "max.message.bytes", "1000")
			junk = r.junk(3, 5000)
			r.write(append(junk, r.records(0, 1)...))
			last := r.letters(703)[702]
			must(t, unless(len(last.Value) > 500 && bytes.HasPrefix(junk[2].Value, last.Value) && header(last, "value_bytes") == "5000", "got %+v", last))
			r.readBy(1, source)
		},
		"dead letters, with settings that it may not read": func(t *testing.T) {
			b, fake := fakeBroker(t)
			r := newRides(t, p.cluster, b, 1)
			b.set(r.topic+".dead", "max.message.bytes", "20000")
			fake.Fault(kfake.Fault{Keys: []kmsg.Key{kmsg.DescribeConfigs}, Err: kerr.TopicAuthorizationFailed, Count: -1})
			r.write(append(r.junk(200, 1200), r.records(0, 1)...))
			r.readBy(1, r.source())
			r.letters(200)
		},
		"dead letters, compacted and then made anew": func(t *testing.T) {
			r := newRides(t, p.cluster, p.broker, 1)
			r.broker.set(r.topic+".dead", "cleanup.policy", "compact")
			r.write(r.junk(2, 10))
			source := r.source()
			letters := r.letters(2)
			must(t, unless(!bytes.Equal(letters[0].Key, letters[1].Key), "compaction would keep only one letter of the key %q", letters[0].Key))
			r.readBy(0, source)
			r.broker.makeAnew(r.topic + ".dead")
			r.write(append(r.junk(1, 10), r.records(0, 1)...))
			r.readBy(1, source)
			_, written := r.broker.committed("nobody", r.topic+".dead")
			must(t, unless(written == 1, "the new topic has %d letters", written))
		},
		"prices, in small batches and then made anew": func(t *testing.T) {
			b := newRides(t, p.cluster, p.broker, 1).broker
			b.create(1, "prices")
			b.set("prices", "max.message.bytes", "1500")
			p.gather(cells[0], "RIDE_REQUEST", 100)
			p.priceReaches(cells[0], 5)
			daemon(t, binary, "kafka", "sink", "prices", "--brokers", b.address, "--dir", p.dir)
			hasEveryStep := func() {
				records := b.follow("prices")
				eventually(t, "the topic has every step of the surge", func() error {
					written := slices.DeleteFunc(slices.Clone(records()), func(r *kgo.Record) bool { return string(r.Key) != cells[0] })
					last := latestInOrder(t, written)[cells[0]]
					peaked := slices.ContainsFunc(written, func(r *kgo.Record) bool { return latestInOrder(t, []*kgo.Record{r})[cells[0]].Multiplier == 5 })
					return unless(peaked && int(last.Version) == len(written), "it has %d, up to %+v", len(written), last)
				})
			}
			hasEveryStep()
			b.makeAnew("prices")
			p.gather(cells[1], "RIDE_REQUEST", 5)
			hasEveryStep()
		},
	})
}
