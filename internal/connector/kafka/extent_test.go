package kafka

import (
	"cmp"
	"fmt"
	"maps"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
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

func TestRetentionOfWhatCameBeforeABacklogCostsNoneOfThat(t *testing.T) {
	fake := kfake.MustCluster(kfake.NumBrokers(1), kfake.SeedTopics(1, "prices"))
	defer fake.Close()
	kafka, _ := kgo.NewClient(kgo.SeedBrokers(fake.ListenAddrs()...), kgo.DefaultProduceTopic("prices"))
	defer kafka.Close()
	start := func() *extent {
		e := newExtent(2)
		e.found = loadBookmark(t.Context(), kafka, "prices", "subject")
		maps.Copy(e.ends, e.found.ends)
		e.firstMs[0] = 990_000
		if err := e.findExpiry(t.Context(), kafka, "prices"); err != nil {
			t.Fatal(err)
		}
		e.resume()
		return e
	}
	run := func(nowMs int64, caughtUp ...int) error {
		e := start()
		e.include(new(apiv1.Multiplier), nowMs)
		record, err := kafka.ProduceSync(t.Context(), kgo.StringRecord("a")).First()
		err = cmp.Or(err, e.wrote(record))
		for _, r := range caughtUp {
			e.reached(r, nowMs)
		}
		return cmp.Or(err, e.bookmark().save(t.Context(), kafka, "prices", "subject"))
	}
	err := cmp.Or(run(100_000, 0, 1), run(500_000, 0))
	_, deleted := kadm.NewClient(kafka).DeleteRecords(t.Context(), kadm.Offsets{"prices": {0: {At: 1}}})
	if got := start().expiredBeforeMs[0]; cmp.Or(err, deleted) != nil || got != 100_001 {
		t.Errorf("the third start passes over all before %d: %v, %v", got, err, deleted)
	}
}

func TestASinkThatStopsGoesOnFromWhatItHeldBack(t *testing.T) {
	e := expiry{beforeMs: byOwner{100, 100}, last: map[string]*apiv1.ScanHistoryResponse_Record{}}
	var marks []string
	for n, m := range []*apiv1.Multiplier{{Cell: "held", PublishedMs: 50}, {Cell: "written", PublishedMs: 150}} {
		at := e.resumeAt(fmt.Sprint("page ", n))
		records, _ := e.sift(&apiv1.ScanHistoryResponse{Records: []*apiv1.ScanHistoryResponse_Record{{Multiplier: m}}, More: true}, new(position))
		for range records {
			marks = append(marks, at)
		}
	}
	if fmt.Sprint(marks) != "[page 0]" {
		t.Errorf("the next sink would go on from %q", marks)
	}
}
