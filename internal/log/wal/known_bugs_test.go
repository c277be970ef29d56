package wal

import (
	"bufio"
	"bytes"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinsurge/twinsurge/internal/harness/known"
)

// A sender chooses the bytes of a column of actors. Here they spell records, and the write of their entry is torn.
func TestATornEntryIsNotSearchedForRecords(t *testing.T) {
	bug := known.Bug(t, "LOG-6")
	var forged bytes.Buffer
	writer := &tail{segment: new(segment), out: bufio.NewWriter(&forged)}
	writer.record(kindState, State{}, nil)
	writer.record(kindEntry, []uint64{1 << 63, 1}, nil)
	writer.record(kindState, State{Commit: 1 << 60}, nil)
	writer.out.Flush()

	disk := vfs.NewMem()
	l, _, err := Open(disk, dir, Limits{SegmentBytes: 1 << 20})
	if err != nil {
		t.Fatal(err)
	}
	for i, data := range [][]byte{[]byte("committed"), slices.Concat(forged.Bytes(), make([]byte, 1000))} {
		l.Append(0, Entry{ID: ID{1, uint64(i + 1)}, Data: data})
		l.SetState(State{Term: 1, Commit: 1})
		if err := l.Flush()(); err != nil {
			t.Fatal(err)
		}
	}
	whole, path := must(l.readFile(l.segmentPath(0))), l.segmentPath(0)
	l.Close()
	file := must(disk.Create(path, category))
	must(file.Write(whole[:len(whole)-500]))
	file.Close()

	if l, _ = open(t, disk); l.Damaged() || l.Last().Before(l.State().Floor) {
		bug.Errorf("the log ends at %v, and only that was committed, but it claims that %v was", l.Last(), l.State().Floor)
	}
}
