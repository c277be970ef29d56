package wal

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinsurge/twinsurge/internal/platform/durable"
)

// A log that gives way to another history may have entries that nobody else has. Its files
// stay in the directory as NAME.LINEAGE.astray, until the next such log's take their place.
const astraySuffix = ".astray"

// SetAside has the next Flush keep the log's files. Call it before a Restart, and before the State changes.
func (l *Log) SetAside() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.queue = append(l.queue, write{aside: fmt.Sprintf(".%d%s", l.state.Lineage.Term, astraySuffix)})
}

// linkAstray gives each file a second name, so that the log is whole until a Restart replaces it in one step.
func (l *Log) linkAstray(suffix string) error {
	l.DropAstray()
	l.files.Lock()
	defer l.files.Unlock()
	var paths []string
	l.mu.Lock()
	if l.snapshot.size > 0 {
		paths = append(paths, l.fs.PathJoin(l.dir, snapshotName))
	}
	for _, seg := range l.segments {
		paths = append(paths, l.segmentPath(seg.number))
	}
	l.mu.Unlock()
	l.astray.Store(true)
	var err error
	for _, path := range paths {
		err = errors.Join(err, vfs.LinkOrCopy(l.fs, path, path+suffix))
	}
	return errors.Join(err, durable.SyncDir(l.fs, l.dir))
}

// HasAstray reports whether files are kept of a log that was set aside.
func (l *Log) HasAstray() bool { return l.astray.Load() }

// DropAstray deletes those files. It blocks on the disk, and may run beside any other work.
func (l *Log) DropAstray() {
	l.files.Lock()
	defer l.files.Unlock()
	l.astray.Store(false)
	names, _ := l.fs.List(l.dir)
	slices.Sort(names)
	for _, name := range names {
		if strings.HasSuffix(name, astraySuffix) {
			l.fs.Remove(l.fs.PathJoin(l.dir, name))
		}
	}
}
