package wal

import (
	"bufio"
	"encoding/binary"
	"hash/crc32"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinsurge/twinsurge/internal/platform/durable"
)

const (
	pageBytes   = 4096
	bufferBytes = 256 << 10
)

var zeroPage [pageBytes]byte

// tail is the segment being written.
type tail struct {
	*segment
	file    vfs.File
	cursor  *io.OffsetWriter // into file
	out     *bufio.Writer    // to cursor
	pending []placed
	limit   int64 // the size at which it ends
}

func (l *Log) newTail(seg *segment, file vfs.File) *tail {
	t := &tail{segment: seg, file: file, cursor: io.NewOffsetWriter(file, 0), limit: l.segmentLimit()}
	t.out = bufio.NewWriterSize(t.cursor, int(min(t.limit+pageBytes, bufferBytes)))
	return t
}

// segmentLimit gives a short log on a tight disk short segments. Its last is reserved whole and its first is deleted
// only whole, so with long ones it takes twice the room of its entries, and gives that back in leaps.
func (l *Log) segmentLimit() int64 {
	const parts, leastBytes = 8, 1 << 20
	all, _, _ := l.Bytes(0)
	if short := max(all/parts, leastBytes); short < l.limits.SegmentBytes {
		if usage, err := l.fs.GetDiskUsage(l.dir); err == nil && int64(usage.AvailBytes) < l.limits.TightBytes {
			return short
		}
	}
	return l.limits.SegmentBytes
}

type placed struct {
	slot *slot
	at   int64
}

// record buffers one record. A failed write shows at the next sync.
func (t *tail) record(kind byte, fields any, data []byte) {
	salt := t.salt
	if kind == kindHead {
		salt = 0
	}
	head, _ := binary.Append(append(make([]byte, 8, 64), kind), le, fields)
	le.PutUint32(head, uint32(len(head)-recordHead+len(data)))
	le.PutUint32(head[4:], crc32.Update(crc32.Update(salt, castagnoli, head[8:]), castagnoli, data))
	t.out.Write(head)
	writeCopy(t.out, data)
	t.size.Add(int64(len(head) + len(data)))
}

func (t *tail) head() {
	t.out.WriteString(segmentMagic)
	t.size.Store(int64(len(segmentMagic)))
	t.record(kindHead, segmentHead{t.number, t.salt}, nil)
}

func (t *tail) entry(e Entry) {
	kind := byte(kindEntry)
	if e.Roster {
		kind = kindRoster
	}
	t.record(kind, []uint64{e.Term, e.Index}, e.Data)
}

func (t *tail) end() { t.record(kindEnd, []uint64{}, nil) }

// flush writes what is buffered, and then zeros to the end of the page, which the next write replaces.
// So a short write seldom changes the file's length, and no page of a reused file is read only to be overwritten.
func (t *tail) flush() error {
	size := t.size.Load()
	padding := min(-size&(pageBytes-1), max(t.limit-size, 0))
	t.out.Write(zeroPage[:padding])
	if err := t.out.Flush(); err != nil {
		return err
	}
	_, err := t.cursor.Seek(size, io.SeekStart)
	return err
}

// writeCopy writes bytes that others are reading. A vfs.File may change what it
// is given, and a bufio.Writer hands on a long slice as it is.
func writeCopy(out *bufio.Writer, data []byte) {
	for part := range slices.Chunk(data, out.Size()) {
		out.Write(part)
	}
}

func (l *Log) writeEntry(s *slot) error {
	if err := l.needTail(); err != nil {
		return err
	}
	l.tail.pending = append(l.tail.pending, placed{s, l.tail.size.Load()})
	l.tail.entry(s.Entry)
	return nil
}

// sync ends a Flush. The state goes last, so that a commit index on disk never
// covers an entry that was yet to be replaced.
func (l *Log) sync(s State) error {
	if err := l.needTail(); err != nil {
		return err
	}
	t := l.tail
	t.record(kindState, sealedState{s, l.seal.secret}, nil)
	t.record(kindState, s, nil)
	size := t.size.Load()
	l.mu.Lock()
	full := size >= t.limit || t.flawed
	l.mu.Unlock()
	if full {
		t.end()
	}
	if err := t.flush(); err != nil {
		return err
	}
	if err := t.file.SyncData(); err != nil {
		return err
	}
	l.written(t.segment, t.pending, size, full)
	t.pending = t.pending[:0]
	if full {
		l.tail = nil
		return t.file.Close()
	}
	return nil
}

// nextSegment returns the number that a new segment would take.
func (l *Log) nextSegment() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.segments) == 0 {
		return l.snapshot.Segment
	}
	return l.segments[len(l.segments)-1].number + 1
}

func (l *Log) needTail() error {
	if l.tail != nil {
		return nil
	}
	number := l.nextSegment()
	file, err := l.createOrReuse(l.segmentPath(number))
	if err != nil {
		return err
	}
	seg := &segment{number: number, salt: l.seal.saltOf(number), reusable: true, start: int64(len(segmentMagic) + recordHead + binary.Size(segmentHead{}))}
	if err := l.addSegment(seg); err != nil {
		file.Close()
		return err
	}
	l.tail = l.newTail(seg, file)
	_ = file.Preallocate(0, l.tail.limit) // spares each sync a search for blocks; the length stays as it is
	l.tail.head()
	return durable.SyncDir(l.fs, l.dir)
}
