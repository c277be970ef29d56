package wal

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/twinsurge/twinsurge/internal/platform/format"
)

const dir = "log/0" // Open syncs two directories up; above that is the node's job

var small = Limits{SegmentBytes: 300, CacheBytes: 100}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func open(t testing.TB, disk vfs.FS) (*Log, []byte) {
	t.Helper()
	l, snapshot, err := Open(disk, dir, small)
	if err != nil {
		t.Fatal(err)
	}
	return l, snapshot
}

// An entry's data, and a snapshot's, follow from its ID, so any copy can be checked.
func dataOf(id ID) []byte { return bytes.Repeat(fmt.Append(nil, id), 1+int(id.Index%5)) }

// contents checks a log, and returns its base and entries.
func contents(t testing.TB, l *Log, snapshot []byte) []ID {
	t.Helper()
	ids := []ID{l.Base()}
	if l.Base().Index > 0 && !bytes.Equal(snapshot, dataOf(l.Base())) {
		t.Fatalf("the snapshot at %v holds %q", l.Base(), snapshot)
	}
	for i := l.Base().Index + 1; i <= l.Last().Index; i++ {
		e, err := l.Entry(i)
		if err != nil || e.Index != i || !bytes.Equal(e.Data, dataOf(e.ID)) {
			t.Fatalf("entry %d is %v, with error %v", i, e, err)
		}
		ids = append(ids, e.ID)
	}
	return ids
}

// workload appends, overwrites, compacts and restarts. It calls durable with
// the committed entry that the disk has just promised to keep.
func workload(l *Log, r *rand.Rand, durable func(ID)) error {
	state := l.State()
	for range 40 {
		last := l.Last()
		switch op := r.IntN(10); {
		case op == 0:
			base := ID{state.Term, last.Index + 3}
			l.Restart(base, dataOf(base))
			state.Commit = base.Index
		case op <= 2 && state.Commit > l.Base().Index:
			header, _ := l.Header(state.Commit)
			err := l.Compact(state.Commit, func(w io.Writer) error {
				_, err := w.Write(dataOf(ID{header.Term, state.Commit}))
				return err
			})()
			if err != nil {
				return err
			}
			l.Drop()
			l.Sweep(l.Obsolete() / 2)()
		default:
			if op == 3 {
				state.Term, last.Index = state.Term+1, state.Commit
			}
			for i := range uint64(1 + r.IntN(4)) {
				id := ID{state.Term, last.Index + 1 + i}
				l.Append(0, Entry{ID: id, Data: dataOf(id)})
			}
			state.Commit = last.Index + 1
		}
		l.SetState(state)
		if err := l.Flush()(); err != nil {
			return err
		}
		header, _ := l.Header(state.Commit)
		durable(ID{header.Term, state.Commit})
	}
	return nil
}

func TestACrashAtAnyStepKeepsWhatWasSynced(t *testing.T) {
	for seed := range uint64(10) {
		r, mem := rand.New(rand.NewPCG(seed, 0)), vfs.NewCrashableMem()
		var promised ID
		crashes, reuses := 0, 0
		disk := errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsRead {
				return nil
			}
			crashes++
			if op.Kind == errorfs.OpRename && strings.HasSuffix(op.Path, segmentSuffix) {
				reuses++
			}
			after := mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: r.IntN(101), RNG: r})
			l, snapshot := open(t, after)
			if ids := contents(t, l, snapshot); !slices.Contains(ids, promised) && l.Base().Index <= promised.Index {
				t.Fatalf("seed %d, crash %d: %v was synced, and the log is %v", seed, crashes, promised, ids)
			}
			return nil
		}))
		for range 3 {
			l, _ := open(t, disk)
			if err := workload(l, r, func(id ID) { promised = id }); err != nil {
				t.Fatal(err)
			}
			l.Close()
		}
		if crashes < 300 || reuses < 10 {
			t.Fatalf("only %d crash points, and %d reused files", crashes, reuses)
		}
	}
}

func TestDamageLeavesAnOlderLogThatGoesOn(t *testing.T) {
	shortened := 0
	for seed := range uint64(400) {
		r, disk := rand.New(rand.NewPCG(seed, 1)), vfs.NewMem()
		l, _ := open(t, disk)
		workload(l, r, func(ID) {})
		l.Close()
		names := logFiles(disk)
		path := disk.PathJoin(dir, names[r.IntN(len(names))])
		data := must(l.readFile(path))
		if at := r.IntN(len(data)); seed%3 == 0 {
			data = data[:at]
		} else {
			data[at] ^= 1 << r.IntN(8)
		}
		must(must(disk.Create(path, category)).Write(data))
		if seed%10 == 0 {
			disk.Remove(path)
		}

		again, snapshot := open(t, disk)
		if contents(t, again, snapshot); again.Last() != l.Last() {
			shortened++
		}
		if err := workload(again, r, func(ID) {}); err != nil {
			t.Fatal(err)
		}
		again.Close()
		third, snapshot := open(t, disk)
		if contents(t, third, snapshot); third.Last() != again.Last() || third.State() != again.State() {
			t.Fatalf("seed %d: wrote up to %v after the damage, and read back %v", seed, again.Last(), third.Last())
		}
	}
	if shortened < 100 {
		t.Fatalf("the damage mattered only %d times", shortened)
	}
}

// logFiles leaves out the secret's, which is only a name.
func logFiles(disk vfs.FS) []string {
	return slices.DeleteFunc(slices.Sorted(slices.Values(must(disk.List(dir)))), func(name string) bool { return findSeal([]string{name}) != seal{} })
}

// committedLog has entries up to 12, each committed by the next write, and a snapshot of the first two.
func committedLog(t *testing.T) (vfs.FS, *Log) {
	disk := vfs.NewMem()
	l, _ := open(t, disk)
	for index := uint64(1); index <= 12; index++ {
		l.Append(0, Entry{ID: ID{3, index}, Data: dataOf(ID{3, index})})
		l.SetState(State{Term: 3, Commit: index - 1})
		l.Flush()()
	}
	l.Compact(2, func(w io.Writer) error { return nil })()
	l.Sweep(l.Obsolete())()
	l.Close()
	return disk, l
}

func TestAFlippedBitNeverHidesACommittedEntry(t *testing.T) {
	sound, written := committedLog(t)
	for _, name := range must(sound.List(dir)) {
		path := sound.PathJoin(dir, name)
		for at := range must(written.readFile(path)) {
			disk, l := committedLog(t)
			data := must(l.readFile(path))
			data[at] ^= 1 << (at % 8)
			must(must(disk.Create(path, category)).Write(data))
			for range 2 { // and again, though nothing was flushed
				l, _ = open(t, disk)
				if reach := max(l.Last().Index, l.State().Floor.Index); reach < 11 || (ID{3, 11}).Before(l.State().Floor) {
					t.Fatalf("%s, byte %d: the log ends at %v, and its floor is %v", name, at, l.Last(), l.State().Floor)
				}
				l.Close()
			}
		}
	}
}

func TestUnreadableFilesAreKeptUntilEntriesComeAgain(t *testing.T) {
	for _, filler := range []byte{0, 0xa5} {
		disk, l := committedLog(t)
		names := must(disk.List(dir))
		for _, name := range names {
			path := disk.PathJoin(dir, name)
			data := bytes.Repeat([]byte{filler}, len(must(l.readFile(path))))
			must(must(disk.Create(path, category)).Write(data))
		}
		l, _ = open(t, disk)
		if kept := must(disk.List(dir)); !l.Damaged() || !l.Last().Before(l.State().Floor) || len(kept) != len(names)+1 {
			t.Fatalf("the floor is %v, and of %q it kept %q", l.State().Floor, names, kept)
		}
		l.Append(0, Entry{ID: ID{4, 1}})
		if err := l.Flush()(); err != nil || l.Damaged() || len(logFiles(disk)) != 1 {
			t.Fatalf("after an entry it holds %q, with error %v", must(disk.List(dir)), err)
		}
	}
}

func TestTheShortStateOfEarlyBuildsIsAnUnknownVersion(t *testing.T) {
	disk := vfs.NewMem()
	l, _ := open(t, disk)
	overwrite(disk, l.segmentPath(0), append([]byte(unsaltedMagic), spell(0, func(w *tail) {
		w.record(kindEntry, []uint64{1, 1}, make([]byte, 200))
		w.record(kindState, make([]uint64, 5), nil)
	})...))
	if _, ok := errors.AsType[*format.UnknownError](format.Check(Labels(disk, dir))); !ok {
		t.Fatalf("it is taken for %+v", Labels(disk, dir))
	}
}

func TestAnEntryDamagedLaterIsNotServed(t *testing.T) {
	disk := vfs.NewMem()
	l, _ := open(t, disk)
	l.Append(0, Entry{ID: ID{1, 1}, Data: make([]byte, 200)})
	l.Flush()()
	must(must(disk.OpenReadWrite(l.segmentPath(0), category)).WriteAt([]byte{1}, 100))
	if _, err := l.Entry(1); !errors.Is(err, ErrDamaged) {
		t.Fatalf("got %v", err)
	}
}

func FuzzOpen(f *testing.F) {
	disk := vfs.NewMem()
	l, _ := open(f, disk)
	workload(l, rand.New(rand.NewPCG(1, 1)), func(ID) {})
	f.Add(must(l.readFile(disk.PathJoin(dir, snapshotName))), must(l.readFile(l.segmentPath(l.snapshot.Segment))))
	f.Fuzz(func(t *testing.T, snapshot, segment []byte) {
		disk := vfs.NewMem()
		disk.MkdirAll(dir, 0o755)
		for _, path := range []string{l.segmentPath(0), l.segmentPath(l.snapshot.Segment)} {
			must(disk.Create(path, category)).Write(slices.Clone(segment))
		}
		must(disk.Create(disk.PathJoin(dir, snapshotName), category)).Write(slices.Clone(snapshot))
		opened, _ := open(t, disk)
		for i := opened.Base().Index + 1; i <= opened.Last().Index; i++ {
			must(opened.Entry(i))
		}
	})
}
