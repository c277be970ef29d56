package wal

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinsurge/twinsurge/internal/platform/durable"
)

// A record is: length (4), checksum (4), kind (1), body.
const (
	recordHead     = 9
	recordOverhead = recordHead + 16 // with an entry's term and index

	kindEntry  = 1
	kindRoster = 2
	kindState  = 3
	kindEnd    = 4 // the log goes on in the next segment

	segmentSuffix = ".wal"
	segmentMagic  = "TSWAL\x00\x00\x01"
	category      = vfs.WriteCategoryUnspecified
)

// ErrDamaged means that stored bytes fail their checksum.
var ErrDamaged = errors.New("log is damaged on disk")

var (
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

type segment struct {
	number uint64
	size   atomic.Int64

	mu   sync.RWMutex
	file vfs.File // for reading; nil once closed
}

func segmentName(number uint64) string { return fmt.Sprintf("%016x%s", number, segmentSuffix) }

func (l *Log) segmentPath(number uint64) string { return l.fs.PathJoin(l.dir, segmentName(number)) }

func (s *segment) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.file != nil {
		s.file.Close()
		s.file = nil
	}
}

func (s *segment) read(at int64, size int) ([]byte, error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.file == nil {
		return nil, ErrTrimmed
	}
	buf := make([]byte, size)
	if n, err := s.file.ReadAt(buf, at); n < len(buf) {
		return nil, fmt.Errorf("read %s: %w", segmentName(s.number), err)
	}
	return buf, nil
}

func (s *segment) readEntry(at int64, size int, id ID) (Entry, error) {
	buf, err := s.read(at, recordOverhead+size)
	if err != nil {
		return Entry{}, err
	}
	kind, body, _ := parseRecord(buf)
	if e, ok := parseEntry(kind, body); ok && e.ID == id {
		return e, nil
	}
	return Entry{}, fmt.Errorf("entry %d: %w", id.Index, ErrDamaged)
}

// parseRecord returns the first record of buf; kind is 0 if it isn't whole.
func parseRecord(buf []byte) (kind byte, body, rest []byte) {
	if len(buf) < recordHead {
		return 0, nil, buf
	}
	end := recordHead + int64(le.Uint32(buf))
	if end > int64(len(buf)) || crc32.Checksum(buf[8:end], castagnoli) != le.Uint32(buf[4:]) {
		return 0, nil, buf
	}
	return buf[8], buf[recordHead:end], buf[end:]
}

func parseEntry(kind byte, body []byte) (Entry, bool) {
	if kind != kindEntry && kind != kindRoster || len(body) < 16 {
		return Entry{}, false
	}
	return Entry{ID{le.Uint64(body), le.Uint64(body[8:])}, kind == kindRoster, body[16:]}, true
}

func parseState(kind byte, body []byte) (s State, ok bool) {
	if kind != kindState {
		return s, false
	}
	_, err := binary.Decode(body, le, &s)
	return s, err == nil
}

// tail is the segment being written.
type tail struct {
	*segment
	file    vfs.File
	out     *bufio.Writer
	pending []placed
	limit   int64 // the size at which it ends
}

func (l *Log) newTail(seg *segment, file vfs.File) *tail {
	return &tail{segment: seg, file: file, out: bufio.NewWriterSize(file, 64<<10), limit: l.segmentLimit()}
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
	head, _ := binary.Append(append(make([]byte, 8, 64), kind), le, fields)
	le.PutUint32(head, uint32(len(head)-recordHead+len(data)))
	le.PutUint32(head[4:], crc32.Update(crc32.Checksum(head[8:], castagnoli), castagnoli, data))
	t.out.Write(head)
	writeCopy(t.out, data)
	t.size.Add(int64(len(head) + len(data)))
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
	kind := byte(kindEntry)
	if s.Roster {
		kind = kindRoster
	}
	l.tail.pending = append(l.tail.pending, placed{s, l.tail.size.Load()})
	l.tail.record(kind, []uint64{s.Term, s.Index}, s.Data)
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
	full := t.size.Load() >= t.limit
	if full {
		t.record(kindEnd, []uint64{}, nil)
	}
	if err := t.out.Flush(); err != nil {
		return err
	}
	if err := t.file.SyncData(); err != nil {
		return err
	}
	l.written(t.segment, t.pending)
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
	file, err := l.fs.Create(l.segmentPath(number), category)
	if err != nil {
		return err
	}
	seg, err := l.addSegment(number, int64(len(segmentMagic)))
	if err != nil {
		file.Close()
		return err
	}
	l.tail = l.newTail(seg, file)
	_ = file.Preallocate(0, l.tail.limit) // spares each sync a search for blocks; the length stays as it is
	l.tail.out.WriteString(segmentMagic)
	return durable.SyncDir(l.fs, l.dir)
}

func (l *Log) addSegment(number uint64, size int64) (*segment, error) {
	file, err := l.fs.Open(l.segmentPath(number))
	if err != nil {
		return nil, err
	}
	seg := &segment{number: number, file: file}
	seg.size.Store(size)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.segments = append(l.segments, seg)
	return seg, nil
}
