package test

import (
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// fromAppliesOnce stops a source until the cluster has forgotten it, and expire has had Kafka do what it does after a week.
func fromAppliesOnce(t *testing.T, b *broker, expire func()) {
	found := func() *cluster {
		c := &cluster{t: t, dir: clusterDir(t), named: 0xa000000000000105}
		c.launch("--ranges", "8")
		return c
	}
	r := newRides(t, found(), b, 1)
	r.produce(0, 1)
	source := r.source()
	r.readBy(1, source)
	source.stop()
	r.cluster.Down()
	r.produce(0, 7)
	expire()
	r.cluster = found()
	r.readBy(8, r.source("--from", "0s"))
}

func TestFromDoesNotApplyAgainAfterAWeeksStop(t *testing.T) {
	long(t)
	t.Parallel()
	const year = 365 * 24 * time.Hour
	b, fake := fakeBroker(t)
	var lasting sync.Map
	fake.ControlKey(kmsg.OffsetCommit.Int16(), func(req kmsg.Request) (kmsg.Response, error, bool) {
		commit := req.(*kmsg.OffsetCommitRequest)
		lasting.Store(commit.Group, commit.RetentionTimeMillis > year.Milliseconds())
		return nil, nil, false
	})
	fromAppliesOnce(t, b, func() {
		for group, lasts := range lasting.Range {
			if !lasts.(bool) {
				_, err := b.admin.DeleteGroup(t.Context(), group.(string))
				must(t, err)
			}
		}
	})
}

func TestKafkaKeepsATopicsTraceBeyondItsOffsetsRetention(t *testing.T) {
	if os.Getenv("TWINSURGE_SLOW") == "" {
		t.Skip("set TWINSURGE_SLOW to run it")
	}
	t.Parallel()
	b := startBroker(t, "offsets.retention.minutes=1", "offsets.retention.check.interval.ms=1000")
	fromAppliesOnce(t, b, func() {
		must(t, b.process.Process.Signal(syscall.SIGTERM))
		b.process.Wait()
		b.start()
		time.Sleep(70 * time.Second)
		eventually(t, "the other groups have expired", func() error {
			listed, err := b.admin.ListGroups(t.Context())
			others := slices.DeleteFunc(listed.Groups(), func(group string) bool { return strings.Contains(group, "-read-") })
			return unless(err == nil && len(others) == 0, "got %v, %v", others, err)
		})
	})
}
