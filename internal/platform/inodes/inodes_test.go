package inodes

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// LEAD-103.
func TestADiskWithoutInodesCountsAsFullAndStillHasSomeForTheLogs(t *testing.T) {
	d, room := &Disk{FS: vfs.Default, Dir: t.TempDir(), BytesWhenLow: 7}, 3000
	d.Free = func(string) uint64 {
		held, _ := d.List(d.PathJoin(d.Dir, "inodes"))
		return uint64(room - len(held))
	}
	want := func(free int, low bool) {
		t.Helper()
		err := d.tend()
		if usage, _ := d.GetDiskUsage(d.Dir); err != nil || d.Free("") != uint64(free) || d.Low() != low || (usage.AvailBytes == 7) != low {
			t.Fatalf("%d inodes and %d bytes are free, want %d inodes: %v", d.Free(""), usage.AvailBytes, free, err)
		}
	}
	want(room-ballastFiles, false)
	for room = ballastFiles; room > 0; room -= releasedAtOnce {
		want(releasedAtOnce, true)
		want(releasedAtOnce, true)
	}
	room = lowBelow
	want(room, false)
	room = 3000
	want(room-ballastFiles, false)
}
