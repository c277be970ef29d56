package wal

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/twinsurge/twinsurge/internal/platform/durable"
)

// A running log's files are read again and again, so that damage is mended while other replicas still have the entries.

// Check is the reading of one file, and then the mending of what that found. Its methods may run beside
// any work of the Log, one at a time.
type Check struct {
	log     *Log
	segment *segment // nil for the snapshot
	Name    string
	Bytes   int64 // that Read has read
	Damaged bool
	copies  map[ID]*Entry // of the damaged entries; nil until one is known
}

// Checks returns one for each file that the log now has.
func (l *Log) Checks() []*Check { return l.ChecksExceptNew(0, math.MaxInt64) }

// ChecksExceptNew is Checks without the new segments, if together they hold more than mostBytes.
// A segment is new if its first entry was appended after since, and no damage is known in it.
func (l *Log) ChecksExceptNew(since time.Duration, mostBytes int64) (checks []*Check) {
	l.mu.Lock()
	defer l.mu.Unlock()
	isNew := func(seg *segment) bool { return seg.begun > max(since, 0) && !seg.flawed }
	var newBytes int64
	for _, seg := range l.segments {
		if isNew(seg) {
			newBytes += seg.durable
		}
	}
	if l.snapshot.size > 0 {
		checks = append(checks, &Check{log: l, Name: snapshotName})
	}
	for _, seg := range l.segments {
		if newBytes <= mostBytes || !isNew(seg) {
			checks = append(checks, &Check{log: l, segment: seg, Name: segmentName(seg.number)})
		}
	}
	return checks
}

// Flawed reports whether a Check has found damage in a file that has been neither mended nor replaced.
func (l *Log) Flawed() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.snapshot.flawed || slices.ContainsFunc(l.segments, func(s *segment) bool { return s.flawed })
}

// OfSnapshot reports whether the file is the snapshot.
func (c *Check) OfSnapshot() bool { return c.segment == nil }

// readBuffers lets all logs read their segments into the same memory. Fresh memory for each segment
// would be most of a node's garbage while it holds a backlog.
var readBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Read blocks on the disk. An error says nothing about the file.
func (c *Check) Read() error {
	if c.segment == nil {
		return c.readSnapshot()
	}
	buf := readBuffers.Get().(*[]byte)
	defer readBuffers.Put(buf)
	im, err := c.log.readImage(*buf, c.segment)
	if im == nil {
		return err
	}
	*buf = im.file
	c.Bytes, c.copies = int64(len(im.file)), map[ID]*Entry{}
	c.Damaged = !im.framed()
	for hole := range im.holes {
		c.Damaged = true
		if s := hole.entry; s != nil && len(s.Data) == s.size {
			c.copies[s.ID] = &s.Entry
		} else if s != nil {
			c.copies[s.ID] = nil
		}
	}
	c.log.setFlawed(c.segment, c.Damaged)
	return nil
}

func (l *Log) setFlawed(seg *segment, flawed bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	seg.flawed = flawed
}

func (c *Check) readSnapshot() error {
	l := c.log
	l.files.Lock()
	defer l.files.Unlock()
	c.Bytes = l.snapshot.size
	sum, stored := crc32.New(castagnoli), uint32(0)
	file, err := l.fs.Open(l.fs.PathJoin(l.dir, snapshotName), durable.PastCache{})
	if err == nil {
		defer file.Close()
		if _, err = io.CopyN(sum, file, c.Bytes-crc32.Size); err == nil {
			err = binary.Read(file, le, &stored)
		}
	}
	if err != nil && !durable.Unreadable(err) && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
		return err
	}
	c.Damaged = err != nil || stored != sum.Sum32()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.snapshot.flawed = c.Damaged
	return nil
}

// Lacks returns the entries that Mend needs from other replicas.
func (c *Check) Lacks() (ids []ID) {
	for id, e := range c.copies {
		if e == nil {
			ids = append(ids, id)
		}
	}
	slices.SortFunc(ids, ID.compare)
	return ids
}

// Supply takes another replica's copy of an entry, if it is wanted.
func (c *Check) Supply(e Entry) {
	if _, wanted := c.copies[e.ID]; wanted {
		c.copies[e.ID] = &e
	}
}

// Ready reports whether Mend may run. If the file is still being written, it has the next Flush end it.
func (c *Check) Ready() bool {
	l := c.log
	l.mu.Lock()
	defer l.mu.Unlock()
	if c.segment == nil || c.segment.ended || !slices.Contains(l.segments, c.segment) {
		return true
	}
	l.termDirty = true
	return false
}

// Mend replaces a segment by a sound one in which every entry lies where it did. It blocks on the disk.
// ErrDamaged means that it can't be done with what is known, which is always so for the snapshot.
func (c *Check) Mend() error {
	l, seg := c.log, c.segment
	if seg == nil {
		return fmt.Errorf("%s: %w", c.Name, ErrDamaged)
	}
	l.files.Lock()
	defer l.files.Unlock()
	im, err := l.readImage(nil, seg)
	if im == nil {
		return err
	}
	if !im.fill(c.copies) {
		return fmt.Errorf("%s: %w", c.Name, ErrDamaged)
	}
	path := l.segmentPath(seg.number)
	if _, err := durable.Publish(l.fs, path, func(w io.Writer) error {
		_, err := w.Write(im.file)
		return err
	}); err != nil {
		return err
	}
	file, err := l.fs.Open(path)
	if err != nil {
		return fmt.Errorf("%w: %w", durable.ErrHalfDone, err) // the Log still reads the damaged one
	}
	seg.replaceFile(file)
	l.setFlawed(seg, false)
	return nil
}

// image is a segment's file, beside what the Log knows that it should hold.
type image struct {
	*segment
	file     []byte // at least as long as its records
	from, to int64  // the durable records that Open would read
	ended    bool
	entries  []slot // in order
}

// readImage returns nil for a segment that the log no longer uses. The image may use buf's memory.
func (l *Log) readImage(buf []byte, seg *segment) (*image, error) {
	l.mu.Lock()
	im := &image{segment: seg, from: seg.start, to: seg.durable, ended: seg.ended}
	if seg.number == l.snapshot.Segment {
		im.from = max(im.from, l.snapshot.Offset)
	}
	first, _ := slices.BinarySearchFunc(l.slots, seg.number, func(s *slot, number uint64) int {
		if s.in == nil {
			return 1
		}
		return cmp.Compare(s.in.number, number)
	})
	for ; first < len(l.slots) && l.slots[first].in == seg; first++ {
		im.entries = append(im.entries, *l.slots[first])
	}
	l.mu.Unlock()
	file, err := l.readFileInto(buf, l.segmentPath(seg.number), durable.PastCache{})
	if seg.closed() || im.to == 0 {
		return nil, nil
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	size := int(im.to) + recordHead
	im.file = append(file, make([]byte, max(size-len(file), 0))...)[:size]
	return im, nil
}

// framed reports whether the segment's head is sound, and its end mark if it has one.
func (im *image) framed() bool {
	salt, start, ok := parseHead(im.file, im.number)
	last, _, _ := parseRecord(im.file[im.to:], im.salt)
	return ok && salt == im.salt && start == im.start && (!im.ended || last == kindEnd)
}

// hole is a damaged entry, or else all from a damaged record to the log's next entry.
type hole struct {
	from, to int64
	entry    *slot
}

func (im *image) holes(yield func(hole) bool) {
	for at, entries := im.from, im.entries; at < im.to; {
		if kind, _, rest := parseRecord(im.file[at:im.to], im.salt); kind != 0 {
			at = im.to - int64(len(rest))
			continue
		}
		for len(entries) > 0 && entries[0].at < at {
			entries = entries[1:]
		}
		h := hole{from: at, to: im.to}
		if len(entries) > 0 && entries[0].at == at {
			h.entry, h.to = &entries[0], at+int64(recordOverhead+entries[0].size)
		} else if len(entries) > 0 {
			h.to = entries[0].at
		}
		if at = h.to; !yield(h) {
			return
		}
	}
}

// fill mends the image of a segment that has ended. Between entries lie only states and entries that later ones
// have replaced. A state of term 0, which changes nothing, takes up their room.
func (im *image) fill(copies map[ID]*Entry) bool {
	put := func(at int64, write func(*tail)) {
		var records bytes.Buffer
		t := &tail{segment: &segment{number: im.number, salt: im.salt}, out: bufio.NewWriter(&records)}
		write(t)
		t.out.Flush()
		copy(im.file[at:], records.Bytes())
	}
	for h := range im.holes {
		switch body := int(h.to-h.from) - recordHead; {
		case h.entry != nil && copies[h.entry.ID] != nil && len(copies[h.entry.ID].Data) == h.entry.size:
			put(h.from, func(t *tail) { t.entry(*copies[h.entry.ID]) })
		case h.entry == nil && body >= binary.Size(State{}):
			put(h.from, func(t *tail) { t.record(kindState, make([]byte, body), nil) })
		default:
			return false
		}
	}
	if im.start == int64(len(unsaltedMagic)) {
		copy(im.file, unsaltedMagic)
	} else {
		put(0, (*tail).head)
	}
	put(im.to, (*tail).end)
	return true
}
