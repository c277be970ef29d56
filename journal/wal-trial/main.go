// The trial behind ../log.md: raft-wal against our own segments. Run it with "go run ." here.
package main

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/hashicorp/raft"
	raftwal "github.com/hashicorp/raft-wal"

	"github.com/twinsurge/twinsurge/internal/log/wal"
)

const appends = 1500

var payload = bytes.Repeat([]byte("x"), 48<<10)

type store struct {
	append func(index uint64)
	read   func(index uint64) ([]byte, error)
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func theirs(dir string) store {
	w := must(raftwal.Open(dir))
	return store{
		func(i uint64) { must(0, w.StoreLog(&raft.Log{Index: i, Term: 1, Data: payload})) },
		func(i uint64) ([]byte, error) {
			var l raft.Log
			err := w.GetLog(i, &l)
			return l.Data, err
		},
	}
}

func ours(dir string) store {
	l, _, err := wal.Open(vfs.Default, dir, wal.Limits{SegmentBytes: 8 << 20})
	must(0, err)
	return store{
		func(i uint64) {
			l.Append(0, wal.Entry{ID: wal.ID{Term: 1, Index: i}, Data: payload})
			must(0, l.Flush()())
		},
		func(i uint64) ([]byte, error) {
			e, err := l.Entry(i)
			return e.Data, err
		},
	}
}

func cpu() time.Duration {
	var u syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

func try(name string, open func(string) store) {
	dir := must(os.MkdirTemp("", "wal-trial"))
	defer os.RemoveAll(dir)
	s, start, before := open(dir), time.Now(), cpu()
	for i := range uint64(appends) {
		s.append(i + 1)
	}
	wall, used := time.Since(start)/appends, (cpu()-before)/appends
	file := must(os.OpenFile(must(filepath.Glob(dir + "/*.wal"))[0], os.O_WRONLY, 0))
	must(file.WriteAt([]byte("y"), 10_000))
	data, err := s.read(1)
	fmt.Printf("%-8s %v and %v of CPU an append; a changed byte is served: %v\n", name, wall, used, err == nil && !bytes.Equal(data, payload))
}

func main() {
	for range 3 {
		try("raft-wal", theirs)
		try("ours", ours)
	}
}
