package wal

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Entries of one size put a reused file's old records exactly where the next new one would begin.
const evenBytes = 100

func appendEven(t *testing.T, l *Log, term uint64, data []byte) {
	t.Helper()
	last := l.Last().Index
	l.Append(0, Entry{ID: ID{term, last + 1}, Data: data})
	l.SetState(State{Term: term, Commit: last})
	if err := l.Flush()(); err != nil {
		t.Fatal(err)
	}
}

func trimAll(t *testing.T, l *Log) {
	t.Helper()
	if err := l.Compact(l.Last().Index, func(io.Writer) error { return nil })(); err != nil {
		t.Fatal(err)
	}
	l.Drop()
}

// trimmedLog has three obsolete segments, and its next write begins a segment. It returns the file which that will reuse.
func trimmedLog(t *testing.T, disk vfs.FS, dir string, beforeTrim func(*Log)) (l *Log, old []byte) {
	l, _, err := Open(disk, dir, Limits{SegmentBytes: 1500, TightBytes: 1})
	if err != nil {
		t.Fatal(err)
	}
	for len(l.segments) < 4 || l.tail != nil {
		appendEven(t, l, 1, make([]byte, evenBytes))
	}
	beforeTrim(l)
	trimAll(t, l)
	return l, must(l.readFile(l.segmentPath(2)))
}

// reusedLog returns its last segment as it was before its reuse, and after each of four writes, less the padding.
func reusedLog(t *testing.T) (disk vfs.FS, l *Log, old []byte, writes [][]byte) {
	disk = vfs.NewMem()
	l, old = trimmedLog(t, disk, dir, func(*Log) {})
	for range 4 {
		appendEven(t, l, 2, bytes.Repeat([]byte{7}, evenBytes))
		writes = append(writes, must(l.readFile(l.segmentPath(4)))[:l.tail.size.Load()])
	}
	l.Close()
	if _, err := disk.Stat(l.segmentPath(2)); err == nil {
		t.Fatal("no file was reused")
	}
	return disk, l, old, writes
}

func TestAWriteOverAnOldSegmentMayBeTornAtAnyByte(t *testing.T) {
	_, _, _, writes := reusedLog(t)
	for cut := range len(writes[3]) + 1 {
		disk, written, old, writes := reusedLog(t)
		overwrite(disk, written.segmentPath(4), slices.Concat(writes[3][:cut], old[cut:]))
		synced := written.Base().Index
		for _, w := range writes {
			if len(w) <= cut {
				synced++
			}
		}
		l, _ := open(t, disk)
		last := l.Last()
		if l.Damaged() || last.Index < synced || last.Index > synced+1 || last != l.Base() && last.Term != 2 {
			t.Fatalf("torn at %d, with entry %d synced, the log ends at %v and its floor is %v", cut, synced, last, l.State().Floor)
		}
	}
}

func TestNothingThatAReusedFileHeldIsARecord(t *testing.T) {
	_, l, old, _ := reusedLog(t)
	if _, _, ok := parseHead(old, 4); ok {
		t.Error("the old head passes for the new one")
	}
	for at := range old {
		if kind, _, _ := parseRecord(old[at:], l.segments[len(l.segments)-1].salt); kind != 0 {
			t.Fatalf("there is a record of kind %d at %d", kind, at)
		}
	}
	if _, found := l.searchSegment(segmentName(4), old); found {
		t.Error("the search after damage believes an old state")
	}
}

func TestDamageInAReusedFileIsNotTakenForATornWrite(t *testing.T) {
	_, _, _, writes := reusedLog(t)
	for name, damage := range map[string]func(data, old []byte, at int){
		"a flipped bit":        func(data, _ []byte, at int) { data[at] ^= 1 << (at % 8) },
		"old bytes up to here": func(data, old []byte, at int) { copy(data, old[:at]) },
	} {
		for at := range writes[2] {
			disk, written, old, writes := reusedLog(t)
			data := slices.Concat(writes[3], old[len(writes[3]):])
			damage(data, old, at)
			overwrite(disk, written.segmentPath(4), data)
			l, _ := open(t, disk)
			if committed := written.State().Commit; max(l.Last().Index, l.State().Floor.Index) < committed || l.State().Floor.Index > committed {
				t.Fatalf("%s, byte %d: entry %d was committed; the log ends at %v, and its floor is %v", name, at, committed, l.Last(), l.State().Floor)
			}
		}
	}
}

func TestAFileWithASecondNameIsNotReused(t *testing.T) {
	for name, c := range map[string]struct {
		disk vfs.FS
		link func(*Log)
	}{
		"set aside": {vfs.NewMem(), func(l *Log) { l.linkAstray(astraySuffix) }},
		"a backup":  {vfs.Default, func(l *Log) { os.Link(l.segmentPath(2), l.segmentPath(2)+astraySuffix) }},
	} {
		l, old := trimmedLog(t, c.disk, filepath.Join(t.TempDir(), dir), c.link)
		appendEven(t, l, 2, nil)
		l.Close()
		if !bytes.Equal(must(l.readFile(l.segmentPath(2)+astraySuffix)), old) {
			t.Errorf("%s: the file was overwritten", name)
		}
	}
}

func TestAnEmptiedLogWhoseFirstWriteIsLostIsNotDamaged(t *testing.T) {
	disk := vfs.NewMem()
	l, _, _ := Open(disk, dir, Limits{SegmentBytes: 2 * foundingBytes})
	appendEven(t, l, 1, make([]byte, 2*foundingBytes))
	l.Restart(ID{}, nil)
	appendEven(t, l, 2, nil)
	l.Close()
	path := l.segmentPath(1)
	overwrite(disk, path, make([]byte, len(must(l.readFile(path)))))
	if l, _ = open(t, disk); l.Damaged() {
		t.Errorf("its floor is %v", l.State().Floor)
	}
}

func TestFewFilesAreKeptForReuseAndNoneOnATightDisk(t *testing.T) {
	disk := vfs.NewMem()
	l, _ := trimmedLog(t, disk, dir, func(*Log) {})
	defer l.Close()
	if roomy, tight := l.Reusable(1), l.Reusable(0); roomy != len(l.segments) || tight != 0 {
		t.Fatalf("a log of %d segments keeps %d more, and %d on a tight disk", len(l.segments), roomy, tight)
	}
	counted := l.Obsolete()
	appendEven(t, l, 2, nil)
	l.Sweep(counted)()
	if names := slices.DeleteFunc(logFiles(disk), func(name string) bool { return !strings.HasSuffix(name, segmentSuffix) }); len(names) != len(l.segments) {
		t.Fatalf("a log of %d segments has the files %q", len(l.segments), names)
	}
}
