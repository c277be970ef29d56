package wal

import (
	"errors"
	"io"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/twinsurge/twinsurge/internal/platform/durable"
)

func entryAt(index uint64) Entry {
	id := ID{3 + index/7, index}
	return Entry{ID: id, Data: dataOf(id)}
}

// runningLog has entries up to 12, two in each write, and a snapshot of the first two.
func runningLog(t *testing.T, disk vfs.FS) *Log {
	l, _, _ := Open(disk, dir, Limits{SegmentBytes: 800})
	for index := uint64(1); index <= 12; index += 2 {
		l.Append(0, entryAt(index), entryAt(index+1))
		l.SetState(State{Term: entryAt(index + 1).Term, Commit: index + 1})
		l.Flush()()
	}
	if err := compact(l, 2); err != nil {
		t.Fatal(err)
	}
	l.Drop()
	return l
}

func compact(l *Log, index uint64) error {
	return l.Compact(index, func(w io.Writer) error {
		_, err := w.Write(entryAt(index).Data)
		return err
	})()
}

// eachFlip gives try a runningLog for each byte of its files, with a bit of that byte flipped.
func eachFlip(t *testing.T, try func(disk vfs.FS, l *Log, name string, at int)) {
	sound := runningLog(t, vfs.NewMem())
	for _, name := range logFiles(sound.fs) {
		path := sound.fs.PathJoin(dir, name)
		for at := range must(sound.readFile(path)) {
			l := runningLog(t, vfs.NewMem())
			flipped := must(l.readFile(path))[at] ^ 1<<(at%8)
			must(must(l.fs.OpenReadWrite(path, category)).WriteAt([]byte{flipped}, int64(at)))
			try(l.fs, l, name, at)
		}
	}
}

func TestAnyFlippedBitOfARunningLogIsMended(t *testing.T) {
	eachFlip(t, func(disk vfs.FS, l *Log, name string, at int) {
		for _, c := range l.Checks() {
			if err := c.Read(); err != nil || c.Damaged != l.Flawed() || c.Name == snapshotName && c.Damaged != (name == snapshotName) {
				t.Fatalf("%s, byte %d: %s is damaged: %v, with error %v", name, at, c.Name, c.Damaged, err)
			}
			if name == snapshotName {
				return
			}
			for _, id := range c.Lacks() {
				c.Supply(entryAt(id.Index))
			}
			for c.Damaged && !c.Ready() {
				l.Flush()()
			}
			if c.Damaged && (c.Mend() != nil || l.Flawed()) {
				t.Fatalf("%s, byte %d: not mended", name, at)
			}
		}
		l.Append(0, entryAt(13))
		l.Flush()()
		contents(t, l, entryAt(2).Data)
		l.Close()
		if again, snapshot := open(t, disk); len(contents(t, again, snapshot)) != 12 || again.Damaged() || again.State() != l.State() {
			t.Fatalf("%s, byte %d: the log then ends at %v, with %+v", name, at, again.Last(), again.State())
		}
	})
}

func TestDamageCostsNoEntryButTheDamagedOne(t *testing.T) {
	eachFlip(t, func(disk vfs.FS, l *Log, name string, at int) {
		l.Close()
		borrowed := 0
		for l, _ = open(t, disk); l.Last().Index < 12; l, _ = open(t, disk) { // remnants outlast restarts and writes
			last, want := l.Last(), entryAt(l.Last().Index+1)
			found := l.Remnants(last, 1<<20)
			if len(found) == 0 {
				borrowed++
			} else if r := found[0]; r.ID != want.ID || !slices.Equal(r.Data, want.Data) || r.After != last.Term && r.After != r.Term {
				t.Fatalf("%s, byte %d: %+v is offered after %v", name, at, r, last)
			}
			l.Append(0, want)
			l.Flush()()
		}
		if borrowed > 1 || l.Damaged() {
			t.Fatalf("%s, byte %d: %d entries were lost, and %q are left", name, at, borrowed, logFiles(disk))
		}
	})
}

func TestAReadErrorIsDamage(t *testing.T) {
	for _, name := range []string{snapshotName, segmentName(0), segmentName(1)} {
		bad := ""
		disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if (op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt) && strings.HasSuffix(op.Path, "/"+bad) {
				return syscall.EIO
			}
			return nil
		}))
		l := runningLog(t, disk)
		bad = name
		for _, c := range l.Checks() {
			if err := c.Read(); err != nil || c.Damaged != (c.Name == bad) {
				t.Errorf("with %s unreadable, %s is damaged: %v, with error %v", bad, c.Name, c.Damaged, err)
			}
		}
		if l, _ = open(t, disk); l.Last().Index < 12 && (!l.Damaged() || !l.Last().Before(l.State().Floor)) {
			t.Errorf("with %s unreadable, the log ends at %v, and its floor is %v", bad, l.Last(), l.State().Floor)
		}
	}
}

func TestAFailedTrimChangesNothingOrSaysThatItDid(t *testing.T) {
	for _, kind := range []errorfs.OpKind{errorfs.OpOpenDir, errorfs.OpFileSync} {
		broken := false
		l := runningLog(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if broken && op.Kind == kind && op.Path == dir {
				return syscall.EMFILE
			}
			return nil
		})))
		broken = true
		err := compact(l, 4)
		if stored, _, _ := l.Snapshot(); err == nil || errors.Is(err, durable.ErrHalfDone) != (stored != l.Base()) {
			t.Errorf("after %v, the log's base is %v and its snapshot's %v", err, l.Base(), stored)
		}
	}
}
