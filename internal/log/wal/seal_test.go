package wal

import (
	"bufio"
	"bytes"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func spell(salt uint32, write func(*tail)) []byte {
	var records bytes.Buffer
	writer := &tail{segment: &segment{salt: salt}, out: bufio.NewWriter(&records)}
	write(writer)
	writer.out.Flush()
	return records.Bytes()
}

func overwrite(disk vfs.FS, path string, data []byte) {
	file := must(disk.Create(path, category))
	must(file.Write(data))
	file.Close()
}

// A sender chooses the bytes of a column of actors. Here they spell records, even with the right salt, and the write of their entry is torn.
func TestATornEntryIsNotSearchedForRecords(t *testing.T) {
	const secret = 1<<40 + 1
	forged := spell(seal{secret: secret}.saltOf(0), func(w *tail) {
		w.record(kindState, State{}, nil)
		w.record(kindState, sealedState{Secret: 1}, nil)
		w.record(kindEntry, []uint64{1 << 63, 1}, nil)
		w.record(kindState, State{Commit: 1 << 60}, nil)
	})
	tears := map[string]func(whole []byte) []byte{
		"its end is lost": func(whole []byte) []byte { return whole[:len(whole)-500] },
		"its start is lost": func(whole []byte) []byte {
			at := bytes.Index(whole, forged)
			clear(whole[at-recordOverhead : at])
			return whole
		},
	}
	for name, tear := range tears {
		t.Run(name, func(t *testing.T) {
			disk := vfs.NewMem()
			disk.MkdirAll(dir, 0o755)
			overwrite(disk, disk.PathJoin(dir, seal{secret: secret}.name()), nil)
			l, _, err := Open(disk, dir, Limits{SegmentBytes: 1 << 20})
			if err != nil {
				t.Fatal(err)
			}
			for i, data := range [][]byte{[]byte("committed"), slices.Concat(forged, make([]byte, 1000))} {
				l.Append(0, Entry{ID: ID{1, uint64(i + 1)}, Data: data})
				l.SetState(State{Term: 1, Commit: 1})
				if err := l.Flush()(); err != nil {
					t.Fatal(err)
				}
			}
			whole := must(l.readFile(l.segmentPath(0)))[:l.tail.size.Load()]
			l.Close()
			overwrite(disk, l.segmentPath(0), tear(whole))

			if l, _ = open(t, disk); l.Damaged() || l.Last().Before(l.State().Floor) {
				t.Errorf("the log ends at %v, and only that was committed, but it claims that %v was", l.Last(), l.State().Floor)
			}
		})
	}
}

// It is damaged either before this program first opens it, or just after.
func TestDamageIsFoundInALogThatHadNoSecret(t *testing.T) {
	for opens := range 2 {
		disk := vfs.NewMem()
		l, _ := open(t, disk)
		path := l.segmentPath(0)
		disk.Remove(disk.PathJoin(dir, l.seal.name()))
		overwrite(disk, path, append([]byte(unsaltedMagic), spell(0, func(w *tail) {
			for index := range uint64(5) {
				w.record(kindEntry, []uint64{3, index + 1}, []byte("events"))
				w.record(kindState, State{Term: 3, Commit: index}, nil)
			}
		})...))
		for range opens {
			l, _ = open(t, disk)
			l.Close()
		}
		data := must(l.readFile(path))
		data[len(data)/3]++
		overwrite(disk, path, data)
		if l, _ = open(t, disk); !l.Damaged() || l.State().Floor != (ID{3, 4}) {
			t.Errorf("after %d opens the log ends at %v, and its floor is %v", opens, l.Last(), l.State().Floor)
		}
	}
}
