package window

import (
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/state/window/arena"
	"github.com/twinsurge/twinsurge/internal/state/window/piece"
)

// logEntry is an event, its fare or its Moment, that is not yet in a saved piece.
type logEntry struct {
	value uint64 // the actor, the cents, or the piece.Moment
	at    uint32
	tag   uint32 // the slot, the origin, and the place in piece.Counts
}

// momentField marks the entry that follows a ping's own, in the same chunk, if pings have a life.
const momentField = piece.Fare + 1

func makeTag(slot Slot, origin event.Origin, field int) uint32 {
	return uint32(slot)<<5 | uint32(origin&3)<<3 | uint32(field)
}

func (e *logEntry) slot() Slot           { return Slot(e.tag >> 5) }
func (e *logEntry) origin() event.Origin { return event.Origin(e.tag >> 3 & 3) }
func (e *logEntry) field() int           { return int(e.tag & 7) }

// repeatField marks the entry of an event.Repeat, whose value is the times and the kind.
const repeatField = 7

func repeatEntry(slot Slot, origin event.Origin, kind event.Kind, at uint32, times uint64) logEntry {
	return logEntry{value: times*event.Kinds + uint64(kind), at: at, tag: makeTag(slot, origin, repeatField)}
}

// adds says what the entry adds to which of the piece.Counts.
func (e *logEntry) adds() (field int, amount uint64) {
	switch e.field() {
	case piece.Fare:
		return piece.Fare, e.value
	case repeatField:
		return int(e.value % event.Kinds), e.value / event.Kinds
	}
	return e.field(), 1
}

// role says whose sighting the entry is, if it is one.
func (e *logEntry) role() (role int, ok bool) { return e.field() / 2, e.field()&^2 == 0 }

// eventLog holds what was applied since the last saved Cut. An entry never
// changes once written, so an excerpt may be read without the lock.
//
// It swells in a drain or an overload, and so is kept in the arena. On the Go heap it
// would take twice its size, and fault in each new page with the range's lock held.
type eventLog struct {
	volumes []*volume  // oldest first
	open    []logEntry // the last volume's last chunk; nil once that volume is sealed
}

// volume is the entries between two Cuts.
type volume struct {
	chunks  [][]logEntry // one in each page
	pages   *arena.Pad[logEntry]
	users   atomic.Int32    // the log, and the excerpts
	cleanup runtime.Cleanup // frees the pages if one of them never lets go
}

func newVolume() *volume {
	v := &volume{pages: new(arena.Pad[logEntry])}
	v.users.Store(1)
	v.cleanup = runtime.AddCleanup(v, (*arena.Pad[logEntry]).Free, v.pages)
	return v
}

func (v *volume) release() {
	if v.users.Add(-1) == 0 {
		v.cleanup.Stop()
		v.pages.Free()
	}
}

// reserve returns the open chunk with room for a batch's n entries. Pass it to commit.
func (l *eventLog) reserve(n int) []logEntry {
	if cap(l.open)-len(l.open) >= n {
		arena.PrefetchAll(l.open[len(l.open):][:n])
		return l.open
	}
	if l.open == nil {
		l.volumes = append(l.volumes, newVolume())
	}
	v := l.volumes[len(l.volumes)-1]
	v.chunks = append(v.chunks, nil)
	page := v.pages.AddPage()
	arena.PrefetchAll(page[:n])
	return page[:0]
}

func (l *eventLog) commit(open []logEntry) {
	chunks := l.volumes[len(l.volumes)-1].chunks
	l.open, chunks[len(chunks)-1] = open, open
}

// seal has later entries go to a new volume.
func (l *eventLog) seal() { l.open = nil }

// drop forgets the first n volumes, which are sealed.
func (l *eventLog) drop(n int) {
	for _, v := range l.volumes[:n] {
		v.release()
	}
	l.volumes = slices.Delete(l.volumes, 0, n)
}

func (l *eventLog) bytes() (total int64) {
	for _, v := range l.volumes {
		total += v.pages.Bytes()
	}
	return total
}

// excerpt is all of a log's entries at one moment. They stay until it is
// released, even if the log has dropped them.
type excerpt struct {
	chunks  [][]logEntry
	volumes []*volume
}

func (l *eventLog) excerpt() excerpt {
	e := excerpt{volumes: slices.Clone(l.volumes)}
	for _, v := range e.volumes {
		v.users.Add(1)
		e.chunks = append(e.chunks, v.chunks...)
	}
	return e
}

func (e *excerpt) release() {
	for _, v := range e.volumes {
		v.release()
	}
	*e = excerpt{}
}
