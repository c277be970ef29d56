package kafka

import (
	"cmp"
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// priceTopic is a topic of one partition, whose sinks have no bookmark.
type priceTopic struct {
	t       *testing.T
	options []kgo.Opt
	admin   *kadm.Client
}

// newPriceTopic has one record, which was written at some time.
func newPriceTopic(t *testing.T, writtenAt time.Time) priceTopic {
	fake := kfake.MustCluster(kfake.NumBrokers(1), kfake.SeedTopics(1, "prices"))
	t.Cleanup(fake.Close)
	p := priceTopic{t: t, options: []kgo.Opt{kgo.SeedBrokers(fake.ListenAddrs()...)}}
	kafka := p.client()
	p.admin = kadm.NewClient(kafka)
	p.check(kafka.ProduceSync(t.Context(), &kgo.Record{Topic: "prices", Timestamp: writtenAt}).FirstErr())
	return p
}

func (p priceTopic) check(errs ...error) {
	p.t.Helper()
	if err := cmp.Or(errs...); err != nil {
		p.t.Fatal(err)
	}
}

func (p priceTopic) client() *kgo.Client {
	kafka, err := newClient(p.options)
	p.check(err)
	p.t.Cleanup(kafka.Close)
	return kafka
}

// start returns a sink that has read the topic.
func (p priceTopic) start() *Sink {
	s := &Sink{Kafka: p.options, Topic: "prices", Logger: slog.New(slog.DiscardHandler), kafka: p.client()}
	s.openWriter(1)
	p.t.Cleanup(s.writer.close)
	metadata, err := checkTopics(p.t.Context(), s.kafka, s.Topic)
	s.life = lifeOf(metadata, s.Topic)
	p.check(err, replay(p.t.Context(), s.kafka, s.Topic, s.extent.read), s.extent.findExpiry(p.t.Context(), s.kafka, s.Topic))
	return s
}

func (p priceTopic) writeOne(s *Sink) error {
	return s.writer.write(p.t.Context(), []draft{func(limits) *kgo.Record {
		return &kgo.Record{Key: []byte("cell"), Headers: []kgo.RecordHeader{linkHeader()}}
	}})
}

// One such record would keep its cell's earlier publications out of the new topic for good.
func TestASinkWritesNothingToANewTopicBeforeItHasStartedOver(t *testing.T) {
	p := newPriceTopic(t, time.Now())
	s := p.start()
	_, deleted := p.admin.DeleteTopic(t.Context(), "prices")
	_, made := p.admin.CreateTopic(t.Context(), 1, 1, nil, "prices")
	p.check(deleted, made)
	err := p.writeOne(s)
	if records := p.start().extent.ends[0]; records != 0 || !errors.Is(err, errStartOver) {
		t.Errorf("the new topic has %d records, and the write gave %v", records, err)
	}
}

func TestASinkWritesNothingPastALostEnd(t *testing.T) {
	p := newPriceTopic(t, time.Now())
	s := p.start()
	s.extent.ends[0] = 2 // the broker has lost the second record
	err := p.writeOne(s)
	if records := p.start().extent.ends[0]; records != 1 || !errors.Is(err, errCutShort) {
		t.Errorf("the topic has %d records, and the write gave %v", records, err)
	}
}

// A sink is away for an hour, and is killed after the first record of its backlog. Retention then removes what came before that.
func TestASinkWithNoBookmarkKeepsItsBacklogUnderRetention(t *testing.T) {
	stopped := time.Now().Add(-time.Hour)
	p := newPriceTopic(t, stopped)
	p.check(p.writeOne(p.start()))
	_, err := p.admin.DeleteRecords(t.Context(), kadm.Offsets{"prices": {0: {At: 1}}})
	p.check(err)
	if got, want := p.start().extent.expiredBeforeMs[0], stopped.UnixMilli()+timing.Skew.Milliseconds(); got != want {
		t.Errorf("the next sink passes over what was published in the %d ms after the stop", got-want)
	}
}

// A compacted topic keeps a key's last record, which would then be the older price. See docs/guides/kafka.md.
func TestASinkWritesNoLostPriceAfterALaterOne(t *testing.T) {
	s, p := &Sink{meters: newSinkMeters(nil)}, &position{written: map[string]stamp{}}
	if !s.advance(p, &apiv1.Multiplier{Cell: "892a100d2c3ffff", Epoch: 7000, Version: 1}) {
		t.Error("the resumed region's price is left out")
	}
	if s.advance(p, &apiv1.Multiplier{Cell: "892a100d2c3ffff", Epoch: 1, Version: 1}) {
		t.Error("the topic is given an older price after a later one")
	}
}
