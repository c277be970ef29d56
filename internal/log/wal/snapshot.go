package wal

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"slices"
	"syscall"

	"github.com/twinsurge/twinsurge/internal/platform/durable"
)

const (
	snapshotName  = "snapshot"
	snapshotMagic = "TSSNAP\x00\x01"
)

// snapshotHead says what a snapshot covers, and where the log goes on.
type snapshotHead struct {
	Base    ID
	State   State
	Segment uint64
	Offset  int64
}

type snapshotFile struct {
	snapshotHead
	size   int64
	flawed bool // see Check
}

// Compact returns the work that replaces the entries up to index by a snapshot,
// or nil if that entry isn't durable yet. It may run beside a Flush. Call Drop
// once it is done. After durable.ErrHalfDone the Log must be closed. Any other error leaves it as it was.
func (l *Log) Compact(index uint64, encode func(io.Writer) error) func() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if head := l.snapshot.snapshotHead; l.snapshot.flawed && head.Base == l.base && index == l.base.Index { // the same again
		return func() error { return l.writeSnapshot(head, encode) }
	}
	s := l.slot(index)
	if s == nil || s.in == nil {
		return nil
	}
	head := snapshotHead{s.ID, l.state, s.in.number, s.at + int64(recordOverhead+s.size)}
	head.State.Commit = index
	return func() error { return l.writeSnapshot(head, encode) }
}

func (l *Log) writeRestart(base ID, snapshot []byte, state State) error {
	if l.tail != nil {
		l.tail.file.Close()
		l.tail = nil
	}
	state.Commit = base.Index
	head := snapshotHead{Base: base, State: state, Segment: l.nextSegment()}
	encode := func(w io.Writer) error {
		_, err := w.Write(slices.Clone(snapshot)) // see writeCopy
		return err
	}
	err := l.writeSnapshot(head, encode)
	if errors.Is(err, syscall.ENOSPC) && len(snapshot) > 0 && l.shed() == nil {
		err = l.writeSnapshot(head, encode)
	}
	return err
}

// shed makes room for a leader's snapshot by deleting the entries that it is to replace. A majority
// has committed past them without this replica. The latest go first, so that a crash leaves an older log.
func (l *Log) shed() error {
	l.files.Lock()
	defer l.files.Unlock()
	l.mu.Lock()
	later := slices.Clone(l.segments[min(1, len(l.segments)):])
	l.mu.Unlock()
	for _, seg := range slices.Backward(later) {
		seg.close()
		if err := l.fs.Remove(l.segmentPath(seg.number)); err != nil {
			return err
		}
		if err := durable.SyncDir(l.fs, l.dir); err != nil {
			return err
		}
	}
	return nil
}

func (l *Log) writeSnapshot(head snapshotHead, encode func(io.Writer) error) error {
	l.files.Lock()
	defer l.files.Unlock()
	if head.Segment < l.snapshot.Segment {
		return nil // a Restart overtook this Compact
	}
	size, err := durable.Publish(l.fs, l.fs.PathJoin(l.dir, snapshotName), func(file io.Writer) error {
		sum := crc32.New(castagnoli)
		out := bufio.NewWriterSize(io.MultiWriter(sum, file), 256<<10)
		out.WriteString(snapshotMagic)
		if err := errors.Join(binary.Write(out, le, head), encode(out), out.Flush()); err != nil {
			return err
		}
		return binary.Write(file, le, sum.Sum32())
	})
	if err != nil {
		return err
	}
	l.mu.Lock()
	l.snapshot = snapshotFile{snapshotHead: head, size: size}
	old := slices.DeleteFunc(slices.Clone(l.segments), func(s *segment) bool { return s.number >= head.Segment })
	l.segments, l.obsolete = l.segments[len(old):], append(l.obsolete, old...)
	l.mu.Unlock()
	for _, seg := range old {
		seg.close()
	}
	return nil
}

// Snapshot reads the snapshot from the disk, from any goroutine.
func (l *Log) Snapshot() (ID, []byte, error) {
	file, data, err := l.readSnapshot()
	return file.Base, data, err
}

func (l *Log) readSnapshot() (snapshotFile, []byte, error) {
	buf, err := l.readFile(l.fs.PathJoin(l.dir, snapshotName))
	if err != nil {
		return snapshotFile{}, nil, err
	}
	body, sound := unsealSnapshot(buf)
	if !sound || !bytes.HasPrefix(buf, []byte(snapshotMagic)) {
		return snapshotFile{}, nil, ErrDamaged
	}
	file := snapshotFile{size: int64(len(buf))}
	n, err := binary.Decode(body, le, &file.snapshotHead)
	if err != nil {
		return snapshotFile{}, nil, ErrDamaged
	}
	return file, body[n:], nil
}

// unsealSnapshot returns what lies between a snapshot's magic and its checksum, if that is right.
func unsealSnapshot(file []byte) (body []byte, sound bool) {
	end := len(file) - 4
	if end < len(snapshotMagic) || crc32.Checksum(file[:end], castagnoli) != le.Uint32(file[end:]) {
		return nil, false
	}
	return file[len(snapshotMagic):end], true
}
