package kafka

import (
	"log/slog"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
)

// reader is a session that polls a partition by hand, and stores nothing.
type reader struct {
	*session
	t    *testing.T
	fake *kfake.Cluster
}

func newReader(t *testing.T, records int) reader {
	fake := kfake.MustCluster(kfake.NumBrokers(1), kfake.SeedTopics(1, "rides"))
	t.Cleanup(fake.Close)
	producer, err := kgo.NewClient(kgo.SeedBrokers(fake.ListenAddrs()...))
	if err != nil {
		t.Fatal(err)
	}
	defer producer.Close()
	for range records {
		if err := producer.ProduceSync(t.Context(), &kgo.Record{Topic: "rides"}).FirstErr(); err != nil {
			t.Fatal(err)
		}
	}
	kafka, err := newClient([]kgo.Opt{kgo.SeedBrokers(fake.ListenAddrs()...)}, kgo.ConsumeTopics("rides"),
		kgo.ConsumeResetOffset(kgo.NewOffset().AtStart()), kgo.FetchMaxWait(50*time.Millisecond))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(kafka.Close)
	source := &Source{Topic: "rides", Logger: slog.New(slog.DiscardHandler)}
	source.Register(prometheus.NewRegistry())
	r := reader{&session{Source: source, kafka: kafka, positions: newPositions()}, t, fake}
	r.positions.take(0, kgo.EpochOffset{Epoch: noEpoch}, 0)
	return r
}

func (r reader) poll() *poll {
	p := &poll{fetches: r.kafka.PollFetches(r.t.Context()), fetchedAt: time.Now(), stored: make(chan struct{})}
	close(p.stored)
	return p
}

func (r reader) finishesAt(p *poll, want int64) {
	r.t.Helper()
	err := r.finish(r.t.Context(), p)
	if got := r.positions.all()[0].Offset; err != nil || got != want {
		r.t.Fatalf("the position is %d (%v), want %d", got, err, want)
	}
}

func TestAResetAndTheRecordsAfterItComeInOnePoll(t *testing.T) {
	r := newReader(t, 14)
	r.finishesAt(r.poll(), 14)
	r.fake.ShufflePartitionLeaders() // until the new epoch has a record, this broker can't say where the last one ended
	for r.kafka.BufferedFetchRecords() == 0 {
		time.Sleep(time.Millisecond)
	}
	p := r.poll()
	if len(p.fetches.Errors()) != 1 || p.fetches.NumRecords() != 14 {
		t.Fatalf("the poll has %d records and the errors %v", p.fetches.NumRecords(), p.fetches.Errors())
	}
	r.finishesAt(p, 14)
}

func TestAPollFromBeforeARebalanceMovesNoPosition(t *testing.T) {
	r := newReader(t, 14)
	p := r.poll()
	r.positions.release([]int32{0})
	r.positions.take(0, kgo.EpochOffset{Offset: 20}, 0) // another connector has read on meanwhile
	r.finishesAt(p, 20)
}
