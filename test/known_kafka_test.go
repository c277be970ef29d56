package test

import (
	"cmp"
	"os"
	"syscall"
	"testing"

	"github.com/twinsurge/twinsurge/internal/harness/known"
)

// loseGroups deletes every group, as Kafka does after a week without members.
func (b *broker) loseGroups() {
	eventually(b.t, "the groups are gone", func() error {
		listed, err := b.admin.ListGroups(b.t.Context())
		if err == nil && len(listed) > 0 {
			_, err = b.admin.DeleteGroups(b.t.Context(), listed.Groups()...)
		}
		return unless(err == nil && len(listed) == 0, "got %v, %v", listed.Groups(), err)
	})
}

// As TestATopicThatIsMadeAgainInALongStopIsReadFromItsStart, but Kafka has forgotten too.
func TestFromDoesNotApplyAgainAfterAWeeksStop(t *testing.T) {
	long(t)
	t.Parallel()
	found := func() *cluster {
		c := &cluster{t: t, dir: clusterDir(t), named: 0xa000000000000105}
		c.launch("--ranges", "8")
		return c
	}
	b, _ := fakeBroker(t)
	bug, r := known.Bug(t, "CONN-105"), newRides(t, found(), b, 1)
	r.produce(0, 1)
	source := r.source()
	r.readBy(1, source)
	source.stop()
	r.cluster.Down()
	r.produce(0, 7)
	b.loseGroups()
	r.cluster = found()
	r.source("--from", "0s").caughtUp()
	r.shouldCount(7, bug)
}

// A copy of the broker's disk has its epoch too, so the later records get the offsets and the epoch of the lost ones.
func TestRecordsCountAfterKafkaIsRestoredFromACopyOfItsDisk(t *testing.T) {
	p := plainPipeline(t, "--ranges", "8")
	bug, r := known.Bug(t, "REC-8"), newRides(t, p.cluster, p.broker, 1)
	whileDown := func(change func() error) {
		must(t, p.broker.process.Process.Signal(syscall.SIGTERM))
		p.broker.process.Wait()
		must(t, change())
		p.broker.start()
	}
	backup := t.TempDir()
	r.produce(0, 1)
	whileDown(func() error { return os.CopyFS(backup, os.DirFS(p.broker.data)) })
	r.produce(0, 5)
	source := r.source()
	r.readBy(6, source)
	source.stop()
	whileDown(func() error { return cmp.Or(os.RemoveAll(p.broker.data), os.CopyFS(p.broker.data, os.DirFS(backup))) })
	r.produce(0, 5)
	r.source().caughtUp()
	r.shouldCount(11, bug)
}
