package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A record is: length (4), checksum (4), kind (1), body.
const (
	recordHead     = 9
	recordOverhead = recordHead + 16 // with an entry's term and index

	kindEntry  = 1
	kindRoster = 2
	kindState  = 3
	kindEnd    = 4 // the log goes on in the next segment
	kindHead   = 5 // a segmentHead

	segmentSuffix = ".wal"
	segmentMagic  = "TSWAL\x00\x00\x02"
	unsaltedMagic = "TSWAL\x00\x00\x01" // such a segment has no segmentHead, and its salt is zero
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
	salt   uint32
	size   atomic.Int64 // of its records; the file may be longer
	// reusable is true if this Log began the segment, and has given its file no second name. Log.mu guards it.
	reusable bool
	start    int64 // where the records after its head begin
	// Log.mu guards these too.
	durable int64 // where its synced records end, but for the end mark
	ended   bool  // that mark follows
	flawed  bool  // see Check
	// begun is the time that Append was given for its first entry, or 0 if Open found that entry.
	begun time.Duration

	mu   sync.RWMutex
	file vfs.File // for reading; nil once closed
}

// segmentHead is a segment's first record, and the only one whose checksum has no salt.
type segmentHead struct {
	Number uint64
	Salt   uint32
}

// parseHead returns a segment's salt, and where its other records start. It reports
// false if the head is damaged or torn, or is still that of the file's last use.
func parseHead(file []byte, number uint64) (salt uint32, start int64, ok bool) {
	if bytes.HasPrefix(file, []byte(unsaltedMagic)) {
		return 0, int64(len(unsaltedMagic)), true
	}
	records, ok := bytes.CutPrefix(file, []byte(segmentMagic))
	kind, body, rest := parseRecord(records, 0)
	var head segmentHead
	if _, err := binary.Decode(body, le, &head); err != nil || !ok || kind != kindHead || head.Number != number {
		return 0, 0, false
	}
	return head.Salt, int64(len(file) - len(rest)), true
}

func segmentName(number uint64) string { return fmt.Sprintf("%016x%s", number, segmentSuffix) }

func (l *Log) segmentPath(number uint64) string { return l.fs.PathJoin(l.dir, segmentName(number)) }

func (s *segment) close() { s.replaceFile(nil) }

func (s *segment) replaceFile(file vfs.File) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.file != nil {
		s.file.Close()
	}
	s.file = file
}

func (s *segment) closed() bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.file == nil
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
	kind, body, _ := parseRecord(buf, s.salt)
	if e, ok := parseEntry(kind, body); ok && e.ID == id {
		return e, nil
	}
	return Entry{}, fmt.Errorf("entry %d: %w", id.Index, ErrDamaged)
}

// parseRecord returns the first record of buf; kind is 0 if it isn't whole, or has another salt.
func parseRecord(buf []byte, salt uint32) (kind byte, body, rest []byte) {
	if len(buf) < recordHead {
		return 0, nil, buf
	}
	end := recordHead + int64(le.Uint32(buf))
	if end > int64(len(buf)) || crc32.Update(salt, castagnoli, buf[8:end]) != le.Uint32(buf[4:]) {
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

func (l *Log) addSegment(seg *segment) error {
	file, err := l.fs.Open(l.segmentPath(seg.number))
	if err != nil {
		return err
	}
	seg.file = file
	l.mu.Lock()
	defer l.mu.Unlock()
	l.segments = append(l.segments, seg)
	return nil
}
