package wal

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinsurge/twinsurge/internal/platform/durable"
)

// DigestsSuffix ends the names of the files that package dedupe keeps in a log's directory. Open leaves them alone.
const DigestsSuffix = ".digests"

// Open reads and verifies the whole log in dir, and returns it with its
// snapshot. The log ends at the first damage: see damage.go for what follows it.
func Open(disk vfs.FS, dir string, limits Limits) (_ *Log, snapshot []byte, err error) {
	l := &Log{fs: disk, dir: dir, limits: limits}
	defer func() {
		if err != nil {
			l.Close()
		}
	}()
	if err := l.makeDir(); err != nil {
		return nil, nil, err
	}
	var keep []string
	l.snapshot, snapshot, err = l.readSnapshot()
	snapshotLost := errors.Is(err, ErrDamaged)
	switch {
	case err == nil:
		keep = append(keep, snapshotName)
	case !errors.Is(err, fs.ErrNotExist) && !snapshotLost:
		return nil, nil, err
	}
	l.base, l.state = l.snapshot.Base, l.snapshot.State
	if err := l.replay(); err != nil {
		return nil, nil, err
	}
	segmentLost := len(l.segments) == 0 && l.snapshot.Offset > 0
	if err := l.assessDamage(snapshotLost, segmentLost); err != nil {
		return nil, nil, err
	}
	if segmentLost { // the snapshot points into it, so a new one can't take its number
		if err := l.repoint(); err != nil {
			return nil, nil, err
		}
	}
	l.state.Commit = max(min(l.state.Commit, l.Last().Index), l.base.Index)
	for _, seg := range l.segments {
		keep = append(keep, disk.PathBase(l.segmentPath(seg.number)))
	}
	if err := l.removeAllBut(keep); err != nil {
		return nil, nil, err
	}
	if err := l.rewriteLast(); err != nil {
		return nil, nil, err
	}
	return l, snapshot, l.needSeal()
}

func (l *Log) makeDir() error {
	if err := l.fs.MkdirAll(l.dir, 0o755); err != nil {
		return err
	}
	parent := l.fs.PathDir(l.dir)
	// The snapshot may have been renamed and not synced, and what it replaces is about to be deleted.
	return errors.Join(durable.SyncDir(l.fs, l.dir), durable.SyncDir(l.fs, parent), durable.SyncDir(l.fs, l.fs.PathDir(parent)))
}

// replay reads segments in order, until one is missing or damaged.
func (l *Log) replay() error {
	from := l.snapshot.Offset
	for number := l.snapshot.Segment; ; number, from = number+1, 0 {
		buf, err := l.readFile(l.segmentPath(number))
		missing := errors.Is(err, fs.ErrNotExist)
		if err != nil && !missing {
			return err
		}
		salt, start, ok := parseHead(buf, number)
		seg := &segment{number: number, salt: salt, start: start}
		start = max(start, from)
		if !ok || start > int64(len(buf)) {
			return nil
		}
		seg.size.Store(start)
		if err := l.addSegment(seg); err != nil {
			return err
		}
		seg.ended = l.replaySegment(seg, buf[start:])
		if seg.durable = seg.size.Load(); !seg.ended {
			return nil
		}
	}
}

// replaySegment reports whether it reached the mark that ends a whole segment.
// The mark isn't counted in the size, so that a last segment can be reopened.
func (l *Log) replaySegment(seg *segment, records []byte) bool {
	for {
		kind, body, rest := parseRecord(records, seg.salt)
		if kind == kindEnd || !l.replayRecord(seg, kind, body) {
			return kind == kindEnd
		}
		seg.size.Add(int64(len(records) - len(rest)))
		records = rest
	}
}

func (l *Log) replayRecord(seg *segment, kind byte, body []byte) bool {
	if s, ok := parseState(kind, body); ok {
		if s.Term >= l.state.Term { // a snapshot's state is newer than the records just after it
			l.state = s
		}
		return true
	}
	e, ok := parseEntry(kind, body)
	size := len(e.Data)
	e.Data = nil
	return ok && l.place(&slot{Entry: e, size: size, in: seg, at: seg.size.Load()})
}

// repoint rewrites the snapshot to go on at the start of its segment.
func (l *Log) repoint() error {
	file, data, err := l.readSnapshot()
	if err != nil {
		return err
	}
	if err := l.removeAllBut([]string{snapshotName}); err != nil {
		return err
	}
	return l.writeRestart(file.Base, data, file.State)
}

func (l *Log) removeAllBut(keep []string) error {
	names, err := l.fs.List(l.dir)
	if err != nil {
		return err
	}
	slices.Sort(names)
	keep = append(keep, l.seal.name())
	for _, name := range names {
		if !slices.Contains(keep, name) && !strings.HasSuffix(name, damagedSuffix) && !strings.HasSuffix(name, astraySuffix) && !strings.HasSuffix(name, DigestsSuffix) {
			if err := l.fs.Remove(l.fs.PathJoin(l.dir, name)); err != nil {
				return err
			}
		}
	}
	return durable.SyncDir(l.fs, l.dir)
}

// rewriteLast copies the good part of the last segment to a new file, which
// becomes the tail. That cuts off a torn write, and makes durable what may so
// far be only in the page cache: after a failed fsync, a second one proves nothing.
func (l *Log) rewriteLast() error {
	if len(l.segments) == 0 {
		return nil
	}
	seg := l.segments[len(l.segments)-1]
	path := l.segmentPath(seg.number)
	old, err := l.readFile(path)
	if err != nil {
		return err
	}
	file, err := l.fs.Create(path+".new", category)
	if err != nil {
		return err
	}
	l.tail, seg.ended = l.newTail(seg, file), false
	_, err = io.CopyN(l.tail.out, bytes.NewReader(old), seg.size.Load())
	if err = errors.Join(err, l.tail.out.Flush(), file.Sync()); err != nil {
		l.fs.Remove(path + ".new") // or each try would keep whatever room there was
		return err
	}
	seg.close()
	if err := l.fs.Rename(path+".new", path); err != nil {
		return err
	}
	if seg.file, err = l.fs.Open(path); err != nil {
		return err
	}
	return durable.SyncDir(l.fs, l.dir)
}
