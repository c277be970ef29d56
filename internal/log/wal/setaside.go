package wal

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinsurge/twinsurge/internal/platform/durable"
)

// noteName is the file in which the reader of an Aside keeps its progress.
const noteName = "debt"

// Aside is a log whose files were set aside. Its methods block on the disk.
type Aside struct {
	Last ID
	fs   vfs.FS
	dir  string
}

func asideSuffix(last ID) string { return fmt.Sprintf(".%d-%d%s", last.Term, last.Index, astraySuffix) }

// Unopened returns a Log that is good only for Asides and AsideCounts.
func Unopened(disk vfs.FS, dir string) *Log { return &Log{fs: disk, dir: dir} }

// Asides lists the logs that are set aside in this one's directory. It blocks on the disk.
func (l *Log) Asides() (found []Aside, _ error) {
	l.files.Lock()
	defer l.files.Unlock()
	names, err := l.fs.List(l.dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	slices.Sort(names)
	for _, name := range names {
		rest, ok := strings.CutSuffix(name, astraySuffix)
		a := Aside{fs: l.fs, dir: l.dir}
		n, _ := fmt.Sscanf(rest[strings.LastIndex(rest, ".")+1:], "%d-%d", &a.Last.Term, &a.Last.Index)
		if ok && n == 2 && !strings.HasPrefix(name, noteName) && !slices.ContainsFunc(found, func(b Aside) bool { return b.Last == a.Last }) {
			found = append(found, a)
		}
	}
	return found, err
}

// AsideCounts returns how often SetAside has been called since Open, and how many of those calls are flushed.
func (l *Log) AsideCounts() (asked, done uint32) { return l.asidesAsked.Load(), l.asidesDone.Load() }

// Pattern matches the paths of the files.
func (a Aside) Pattern() string { return a.path("*") }

func (a Aside) path(name string) string { return a.fs.PathJoin(a.dir, name+asideSuffix(a.Last)) }

// Inspect opens the log for reading, as the function Inspect does.
func (a Aside) Inspect() (_ *Log, snapshot []byte, _ error) {
	return Inspect(suffixed{a.fs, asideSuffix(a.Last)}, a.dir)
}

type suffixed struct {
	vfs.FS
	suffix string
}

func (s suffixed) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return s.FS.Open(name+s.suffix, options...)
}

// Note returns what SetNote has saved, or nil.
func (a Aside) Note() []byte {
	file, err := a.fs.Open(a.path(noteName))
	if err != nil {
		return nil
	}
	defer file.Close()
	data, _ := io.ReadAll(file)
	if len(data) < 4 || le.Uint32(data) != crc32.Checksum(data[4:], castagnoli) {
		return nil
	}
	return data[4:]
}

// SetNote saves a note beside the files.
func (a Aside) SetNote(note []byte) error {
	_, err := durable.Publish(a.fs, a.path(noteName), func(w io.Writer) error {
		_, err := w.Write(append(le.AppendUint32(nil, crc32.Checksum(note, castagnoli)), note...))
		return err
	})
	return errors.Join(err, durable.SyncDir(a.fs, a.dir))
}
