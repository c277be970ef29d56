// Package wal stores one Raft log: a snapshot, and the entries after it in
// checksummed segment files. docs/formats/log.md has the layout.
//
// A running log is checked, and mended with other replicas' entries (scrub.go). Open keeps the longest undamaged prefix,
// which is what an older copy of the disk would hold, and the restart rule in package quorum already trusts no disk
// to be up to date. It also notes how much was lost (damage.go), and keeps the sound entries beyond (remnants.go).
package wal

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrTrimmed means that an entry is no longer, or not yet, in the log.
var ErrTrimmed = errors.New("entry is not in the log")

// ID names an entry.
type ID struct{ Term, Index uint64 }

// Before reports whether a log that ends at a is less advanced than one that ends at b.
func (a ID) Before(b ID) bool { return a.Term < b.Term || a.Term == b.Term && a.Index < b.Index }

func (a ID) compare(b ID) int {
	return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(a.Index, b.Index))
}

// Entry is one record of the log. Its Data is never changed.
type Entry struct {
	ID
	Roster bool // a change of membership
	Data   []byte
}

// State is what a replica remembers besides its entries.
type State struct {
	Term    uint64
	Commit  uint64 // a hint: it may be behind
	Lineage Lineage
	Floor   ID // a committed entry that this replica knew of before it was retired, or damaged
}

// Lineage describes the latest election that may have broken with the past: the
// one that founded the log, or one that an operator let do without a replica.
type Lineage struct {
	Term      uint64
	Parent    uint64 // the Term of the one before
	Fork      ID     // where the winner's log ended
	Overrides uint64 // so far
}

// Limits sizes a Log.
type Limits struct {
	SegmentBytes int64
	CacheBytes   int // of written entries kept in memory
	// SpareBytes of the disk are not filled with entries, once there are segments that a snapshot could free.
	// It takes room to open a log and to write that snapshot, so a log that filled its disk could never shrink.
	SpareBytes int64
	// With less than TightBytes free, a short log's segments are shorter than SegmentBytes.
	TightBytes int64
}

// Log is changed in memory by its owner, which then runs Flush in the
// background; nothing is durable before that returns. Entry may be called
// from any goroutine.
type Log struct {
	fs     vfs.FS
	dir    string
	limits Limits
	seal   seal

	damaged atomic.Bool // files are set aside: see damage.go

	asidesAsked, asidesDone atomic.Uint32 // see AsideCounts

	mu         sync.Mutex
	base       ID      // the snapshot's last entry
	slots      []*slot // the entries after it
	state      State
	snapshot   snapshotFile
	segments   []*segment
	obsolete   []*segment // closed, but still on the disk
	cached     []*slot    // written, and still holding their data; oldest first
	cacheBytes int
	queue      []write
	queueBytes int
	termDirty  bool
	remains    []*remains
	refilled   bool // see Refilled

	// files orders the work that adds and removes files.
	files sync.Mutex

	// These are used only by the running Flush.
	tail      *tail
	unchecked int64 // bytes of entries that may be written before leaveSpare measures the disk again
}

type slot struct {
	Entry
	size int
	seen time.Duration
	in   *segment // nil until written
	at   int64
}

// write is one queued step: an entry to append, a suffix to set the files aside under, or a snapshot to start again from.
type write struct {
	entry    *slot
	aside    string
	base     ID
	snapshot []byte
}

// Base returns the last entry that the snapshot covers.
func (l *Log) Base() ID {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.base
}

// Last returns the last entry.
func (l *Log) Last() ID {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.last()
}

func (l *Log) last() ID {
	if len(l.slots) == 0 {
		return l.base
	}
	return l.slots[len(l.slots)-1].ID
}

func (l *Log) slot(index uint64) *slot {
	if index <= l.base.Index || index > l.base.Index+uint64(len(l.slots)) {
		return nil
	}
	return l.slots[index-l.base.Index-1]
}

// Header is what is known of an entry without reading it.
type Header struct {
	Term   uint64
	Roster bool
	Seen   time.Duration // as given to Append
}

// Header describes an entry, or the base.
func (l *Log) Header(index uint64) (Header, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if s := l.slot(index); s != nil {
		return Header{s.Term, s.Roster, s.seen}, true
	}
	return Header{Term: l.base.Term}, index == l.base.Index
}

// Entry returns an entry from memory, or verified from the disk.
func (l *Log) Entry(index uint64) (Entry, error) {
	l.mu.Lock()
	s := l.slot(index)
	if s == nil {
		l.mu.Unlock()
		return Entry{}, ErrTrimmed
	}
	found := *s
	l.mu.Unlock()
	if len(found.Data) == found.size {
		return found.Entry, nil
	}
	return found.in.readEntry(found.at, found.size, found.ID)
}

// Peek returns up to size bytes of an entry's data, from an offset. Unlike Entry, it doesn't notice damage.
func (l *Log) Peek(index uint64, offset, size int) ([]byte, error) {
	l.mu.Lock()
	s := l.slot(index)
	if s == nil || offset > s.size {
		l.mu.Unlock()
		return nil, ErrTrimmed
	}
	found := *s
	l.mu.Unlock()
	if size = min(size, found.size-offset); len(found.Data) == found.size {
		return found.Data[offset:][:size], nil
	}
	return found.in.read(found.at+recordOverhead+int64(offset), size)
}

// Append adds entries, replacing any from the first one's index on.
func (l *Log) Append(seen time.Duration, entries ...Entry) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, e := range entries {
		s := &slot{Entry: e, size: len(e.Data), seen: seen}
		if !l.place(s) {
			panic(fmt.Sprintf("wal: entry %d does not follow on from %d+%d", e.Index, l.base.Index, len(l.slots)))
		}
		l.queue = append(l.queue, write{entry: s})
		l.queueBytes += s.size
	}
}

func (l *Log) place(s *slot) bool {
	keep := s.Index - l.base.Index - 1
	if s.Index <= l.base.Index || keep > uint64(len(l.slots)) {
		return false
	}
	l.slots = append(l.slots[:keep], s)
	return true
}

// Restart drops every entry, and goes on from a snapshot.
func (l *Log) Restart(base ID, snapshot []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.base, l.slots, l.state.Commit = base, nil, base.Index
	l.queue = append(l.queue, write{base: base, snapshot: snapshot})
}

// State returns the latest State.
func (l *Log) State() State {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.state
}

// SetState records s. A change of Commit alone waits for the next entry.
func (l *Log) SetState(s State) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.state.Commit = s.Commit
	l.termDirty = l.termDirty || s != l.state
	l.state = s
}

// Unflushed reports whether Flush has work, and the size of the entries in it.
func (l *Log) Unflushed() (dirty bool, bytes int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.termDirty || len(l.queue) > 0, l.queueBytes
}

// Flush returns the work that makes every change so far durable. Only one may
// run at a time. After an error, the Log must be closed.
func (l *Log) Flush() func() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	queue, state, bytes := l.queue, l.state, int64(l.queueBytes)
	long := len(l.segments) > 1 || bytes > l.limits.SegmentBytes
	l.queue, l.queueBytes, l.termDirty = nil, 0, false
	reached := l.last()
	if l.refilled {
		reached = everything
	}
	return func() error {
		if long {
			if err := l.leaveSpare(queue, bytes); err != nil {
				return err
			}
		}
		for _, w := range queue {
			var err error
			switch {
			case w.entry != nil:
				err = l.writeEntry(w.entry)
			case w.aside != "":
				err = l.linkAstray(w.aside)
			default:
				// A leader's snapshot replaces what it covers, and may need the room. A log that is emptied needs nothing.
				if err = l.discardDamaged(cmp.Or(w.base, everything), state.Floor); err == nil {
					err = l.writeRestart(w.base, w.snapshot, state)
				}
			}
			if err != nil {
				return err
			}
		}
		if err := l.sync(state); err != nil || len(queue) == 0 {
			return err
		}
		return l.discardDamaged(reached, state.Floor)
	}
}

// leaveSpare refuses entries that would be written in the last SpareBytes, unless they come with a snapshot.
// They count twice: they all go in the last segment, however long that makes it, and Open copies that.
func (l *Log) leaveSpare(queue []write, bytes int64) error {
	if len(queue) == 0 || slices.ContainsFunc(queue, func(w write) bool { return w.entry == nil }) {
		return nil
	}
	l.unchecked -= bytes + int64(len(queue))*recordOverhead
	if l.unchecked >= 0 {
		return nil
	}
	usage, err := l.fs.GetDiskUsage(l.dir)
	if err != nil {
		return nil
	}
	room := int64(usage.AvailBytes) - l.limits.SpareBytes - 2*bytes
	if room < 0 {
		return fmt.Errorf("%s: the last %d bytes are kept for trimming the log: %w", l.dir, usage.AvailBytes, syscall.ENOSPC)
	}
	// Other logs share the disk, and anything may fill it meanwhile. So only a sliver of the room, and of the spare, goes unmeasured.
	l.unchecked = min(room/1024, l.limits.SpareBytes/64)
	return nil
}

// written notes where entries are, and lets go of the oldest data in memory.
func (l *Log) written(in *segment, entries []placed, size int64, ended bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	in.durable, in.ended = size, ended
	for _, p := range entries {
		p.slot.in, p.slot.at = in, p.at
		in.begun = cmp.Or(in.begun, p.slot.seen)
		l.cached = append(l.cached, p.slot)
		l.cacheBytes += p.slot.size + recordOverhead
	}
	for l.cacheBytes > l.limits.CacheBytes {
		l.cacheBytes -= l.cached[0].size + recordOverhead
		l.cached[0].Data = nil
		l.cached = l.cached[1:]
	}
}

// Bytes returns the size of the segments, of those wholly before index, and of the snapshot.
func (l *Log) Bytes(index uint64) (all, before, snapshot int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	s := l.slot(index)
	for _, seg := range l.segments {
		all += seg.size.Load()
		if s != nil && s.in != nil && seg.number < s.in.number {
			before += seg.size.Load()
		}
	}
	return all, before, l.snapshot.size
}

// Drop forgets the entries that a finished Compact covers.
func (l *Log) Drop() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if base := l.snapshot.Base; l.slot(base.Index) != nil && l.slot(base.Index).ID == base {
		l.slots = slices.Clone(l.slots[base.Index-l.base.Index:])
		l.base = base
	}
}

// Close releases the files. No Flush, Compact or Sweep may be running.
func (l *Log) Close() {
	if l.tail != nil {
		l.tail.file.Close()
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, seg := range l.segments {
		seg.close()
	}
}
