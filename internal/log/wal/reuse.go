package wal

import (
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A write over blocks that a file already has allocates nothing, and its sync costs less than that of an
// append (journal/log-syncs.md). So a new segment takes over the file of one that a snapshot has replaced.
//
// Invariants:
//   - What a reused file still holds never reads as a record: see seal.saltOf and parseHead.
//   - A file is reused only once the snapshot that replaces its segment is durable.
//   - No file with a second name is reused.

// maxReusable is about what one trim frees at the full load.
const maxReusable = 16

// Reusable returns how many of the Obsolete segments are worth keeping for new ones, on a disk with so many bytes free.
func (l *Log) Reusable(free int64) (n int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if free < l.limits.TightBytes {
		return 0
	}
	for n < min(len(l.segments), maxReusable) && l.canReuse(len(l.obsolete)-1-n) {
		n++
	}
	return n
}

// canReuse is false in a log that was emptied, where salvage takes a long file for proof that entries were lost.
func (l *Log) canReuse(obsolete int) bool {
	return obsolete >= 0 && l.obsolete[obsolete].reusable && l.snapshot.Base.Index > 0
}

// createOrReuse returns the file for a new segment. The caller syncs the directory before it writes.
func (l *Log) createOrReuse(path string) (vfs.File, error) {
	old, ok := l.takeReusable()
	if !ok {
		return l.fs.Create(path, category)
	}
	if !l.hasOneName(old) {
		l.fs.Remove(old)
		return l.fs.Create(path, category)
	}
	if err := l.fs.Rename(old, path); err != nil {
		return nil, err
	}
	return l.fs.OpenReadWrite(path, category)
}

// takeReusable takes the newest, whose pages are the most likely to be cached.
func (l *Log) takeReusable() (path string, ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	last := len(l.obsolete) - 1
	if !l.canReuse(last) {
		return "", false
	}
	path = l.segmentPath(l.obsolete[last].number)
	l.obsolete = l.obsolete[:last]
	return path, true
}

// hasOneName is false for a file that is gone, or that an operator's backup shares by a hard link.
func (l *Log) hasOneName(path string) bool {
	info, err := l.fs.Stat(path)
	if err != nil {
		return false
	}
	stat, real := info.Sys().(*syscall.Stat_t)
	return !real || stat.Nlink == 1
}

// Obsolete returns how many segments a snapshot has replaced, and are yet to be deleted or reused.
func (l *Log) Obsolete() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.obsolete)
}

// Sweep returns the work that deletes the oldest n of the Obsolete segments. It may run beside any
// other. What it fails to delete, or is never asked to, the next Open does.
func (l *Log) Sweep(n int) func() {
	l.mu.Lock()
	defer l.mu.Unlock()
	n = min(n, len(l.obsolete)) // a Flush may have reused some since they were counted
	old := l.obsolete[:n]
	l.obsolete = l.obsolete[n:]
	return func() {
		for _, seg := range old {
			l.fs.Remove(l.segmentPath(seg.number))
		}
	}
}
