package wal

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Inspect is Open for a caller that only reads, and changes nothing on the disk.
// The log ends at the first damage, but a damaged snapshot gives ErrDamaged.
func Inspect(disk vfs.FS, dir string) (_ *Log, snapshot []byte, err error) {
	l := &Log{fs: disk, dir: dir}
	l.snapshot, snapshot, err = l.readSnapshot()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, nil, err
	}
	l.base = l.snapshot.Base
	l.state = l.snapshot.State
	if err := l.replay(); err != nil {
		l.Close()
		return nil, nil, err
	}
	return l, snapshot, nil
}
