package kafka

import (
	"cmp"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
)

func TestARestartBlamesRetentionOnlyIfThatHasRemovedMore(t *testing.T) {
	fake := kfake.MustCluster(kfake.NumBrokers(1), kfake.SeedTopics(1, "prices"))
	defer fake.Close()
	kafka, _ := kgo.NewClient(kgo.SeedBrokers(fake.ListenAddrs()...), kgo.DefaultProduceTopic("prices"))
	defer kafka.Close()
	err := kafka.ProduceSync(t.Context(), kgo.StringRecord("a"), kgo.StringRecord("b"), kgo.StringRecord("c")).FirstErr()
	left := bookmark{ThroughMs: 100, BeforeMs: byOwner{100, 100}, ends: map[int32]int64{0: 3}}
	for i, start := range []struct{ offset, wantMs int64 }{{1, 100}, {1, 100}, {2, 500}} {
		_, deleted := kadm.NewClient(kafka).DeleteRecords(t.Context(), kadm.Offsets{"prices": {0: {At: start.offset}}})
		e := newExtent(1)
		e.found, e.firstMs[0], e.ends[0] = left, 900, 3
		if err := cmp.Or(err, deleted, e.findExpiry(t.Context(), kafka, "prices")); err != nil || e.expiredBeforeMs[0] != start.wantMs {
			t.Errorf("start %d passes over all before %d: %v", i, e.expiredBeforeMs[0], err)
		}
		e.resume()
		e.beforeMs = byOwner{500, 500} // one range has caught up
		left = e.bookmark()
	}
}
