package wal

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinsurge/twinsurge/internal/platform/durable"
)

// A log that gives way to another history, or is rebuilt, may have entries that nobody else has. Its files
// stay in the directory as NAME.TERM-INDEX.astray, by its last entry, and only an operator deletes them.
const astraySuffix = ".astray"

// SetAside has the next Flush keep the log's files, whatever a later Restart or trim does.
func (l *Log) SetAside() { l.SetAsideThrough(l.Last()) }

// SetAsideThrough is SetAside for the log up to an entry. The files may have later ones.
func (l *Log) SetAsideThrough(last ID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.queue = append(l.queue, write{aside: asideSuffix(last)})
	l.asidesAsked.Add(1)
}

// linkAstray gives each file a second name, so that the log is whole until a Restart replaces it in one step.
func (l *Log) linkAstray(suffix string) error {
	l.files.Lock()
	defer l.files.Unlock()
	defer l.asidesDone.Add(1)
	var paths []string
	l.mu.Lock()
	if l.snapshot.size > 0 {
		paths = append(paths, l.fs.PathJoin(l.dir, snapshotName))
	}
	for _, seg := range l.segments {
		paths = append(paths, l.segmentPath(seg.number))
		seg.reusable = false
	}
	for _, file := range l.remains {
		paths = append(paths, l.fs.PathJoin(l.dir, file.name))
	}
	l.mu.Unlock()
	var err error
	for _, path := range paths {
		l.fs.Remove(path + suffix) // what a crash has left of this very log
		err = errors.Join(err, vfs.LinkOrCopy(l.fs, path, path+suffix))
	}
	return errors.Join(err, durable.SyncDir(l.fs, l.dir))
}
