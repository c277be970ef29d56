package wal

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestANewSegmentWithKnownDamageIsAlwaysChecked(t *testing.T) {
	l, _, _ := Open(vfs.NewMem(), dir, Limits{SegmentBytes: 1})
	for index := uint64(1); index <= 3; index++ {
		l.Append(time.Duration(index), entryAt(index))
		l.Flush()()
	}
	if all, old := l.ChecksExceptNew(1, 1<<20), l.ChecksExceptNew(1, 0); len(all) != 3 || len(old) != 1 {
		t.Fatalf("%d segments are checked in a small log and %d in a busy one, want 3 and 1", len(all), len(old))
	}
	last := l.Checks()[2]
	l.fs.Remove(l.fs.PathJoin(dir, last.Name))
	if err := last.Read(); err != nil || !last.Damaged {
		t.Fatalf("a missing file is damaged: %v, with error %v", last.Damaged, err)
	}
	if checks := l.ChecksExceptNew(1, 0); len(checks) != 2 || checks[1].Name != last.Name {
		t.Errorf("%s is not checked again", last.Name)
	}
}
