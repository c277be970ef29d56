package test

import (
	"cmp"
	"os"
	"syscall"
	"testing"

	"github.com/twinsurge/twinsurge/internal/harness/known"
)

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
