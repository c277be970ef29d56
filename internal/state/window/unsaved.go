package window

import (
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/state/window/arena"
	"github.com/twinsurge/twinsurge/internal/state/window/layer"
	"github.com/twinsurge/twinsurge/internal/state/window/piece"
)

// logEntry is something that is not yet in a saved piece. The log has a list for each of a piece's sets of items, and an entry is as such an
// item: value is the actor or the amount, at the second, and the tag ends with the length or the piece.Label. But a ping takes two entries, in one
// chunk: the actor, and then its piece.Moment.
type logEntry struct {
	value uint64
	at    uint32
	tag   uint32 // the slot, and tagBits more
}

const tagBits = 32 - slotBits

func amountTag(slot Slot, origin event.Origin, f field) uint32 {
	return uint32(slot)<<tagBits | uint32(piece.LabelOf(origin, int(f)))
}

func (e *logEntry) slot() Slot           { return Slot(e.tag >> tagBits) }
func (e *logEntry) length() uint32       { return e.tag % (1 << tagBits) }
func (e *logEntry) origin() event.Origin { return piece.Label(e.length()).Origin() }
func (e *logEntry) field() field         { return field(piece.Label(e.length()).Field()) }

// logCounts logs the sums of a second's eventWords.
func (l *live) logCounts(at event.Second, tallies []layer.Tally) {
	for part := range slices.Chunk(tallies, batchEvents) {
		log := l.unsaved.reserve(piece.Sums, len(part))
		added := log[len(log):][:len(part)]
		for i, t := range part {
			e := &added[i]
			e.value, e.at, e.tag = uint64(t.Amount), uint32(at), wordTag(t.Place)
			l.cells.touched.add(e.slot())
		}
		l.unsaved.commit(piece.Sums, log[:len(log)+len(part)])
	}
}

// logEvents logs a second's events one by one.
func (l *live) logEvents(at event.Second) {
	events := l.events(at)
	skip := events.logged
	for some := range events.All {
		if skip -= len(some); skip >= 0 {
			continue
		}
		log := l.unsaved.reserve(piece.Singles, -skip)
		for _, word := range some[len(some)+skip:] {
			log = append(log, logEntry{value: 1, at: uint32(at), tag: wordTag(word)})
			l.cells.touched.add(Slot(word >> 3))
		}
		l.unsaved.commit(piece.Singles, log)
		skip = 0
	}
	events.logged = events.Len()
}

func (l *live) logSightings(role int, sightings []sighting) {
	log := l.unsaved.reserve(role, len(sightings))
	for _, s := range sightings {
		log = append(log, logEntry{value: s.Actor, at: s.At, tag: uint32(s.Slot) << tagBits})
	}
	l.unsaved.commit(role, log)
}

func (l *live) logPings(slots []Slot, events []event.Event) {
	for from := 0; from < len(events); from += batchEvents {
		log := l.unsaved.reserve(piece.Pings, 2*min(batchEvents, len(events)-from))
		for i := from; i < min(from+batchEvents, len(events)); i++ {
			if e := &events[i]; isPing(e) {
				log = appendPing(log, slots[i], ping{Actor: e.Actor, Moment: momentOf(e)})
			}
		}
		l.unsaved.commit(piece.Pings, log)
	}
}

func appendPing(log []logEntry, slot Slot, p ping) []logEntry {
	at, tag := uint32(p.Second()), uint32(slot)<<tagBits
	return append(log, logEntry{value: p.Actor, at: at, tag: tag}, logEntry{value: uint64(p.Moment), at: at, tag: tag})
}

// eventLog holds what was applied since the last saved Cut. Nothing in it
// changes once written, so an excerpt may be read without the lock.
//
// Its entries swell in a drain or an overload, and so are kept in the arena. On the Go heap they
// would take twice their size, and fault in each new page with the range's lock held.
type eventLog struct {
	volumes []*volume              // oldest first
	open    *volume                // the last, unless that is sealed
	chunks  [piece.Sets][]logEntry // the open volume's last
}

// contents is some of a log: each list's chunks, one in each page.
type contents [piece.Sets][][]logEntry

// volume is what came between two Cuts.
type volume struct {
	chunks  contents
	pages   *arena.Pad[logEntry]
	users   atomic.Int32    // the log, and the excerpts
	cleanup runtime.Cleanup // frees the pages if one of them never lets go
}

func (v *volume) release() {
	if v.users.Add(-1) == 0 {
		v.cleanup.Stop()
		v.pages.Free()
	}
}

func (l *eventLog) volume() *volume {
	if l.open == nil {
		v := &volume{pages: new(arena.Pad[logEntry])}
		v.users.Store(1)
		v.cleanup = runtime.AddCleanup(v, (*arena.Pad[logEntry]).Free, v.pages)
		l.volumes, l.open = append(l.volumes, v), v
	}
	return l.open
}

// reserve returns a list's open chunk, with room for a batch's n entries. Pass it to commit.
func (l *eventLog) reserve(list, n int) []logEntry {
	if open := l.chunks[list]; cap(open)-len(open) >= max(n, 1) {
		return open
	}
	v := l.volume()
	v.chunks[list] = append(v.chunks[list], nil)
	return v.pages.AddPage()[:0]
}

func (l *eventLog) commit(list int, open []logEntry) {
	chunks := l.open.chunks[list]
	l.chunks[list], chunks[len(chunks)-1] = open, open
}

func (l *eventLog) add(list int, entries []logEntry) {
	l.commit(list, append(l.reserve(list, len(entries)), entries...))
}

// seal has all that comes later go to a new volume.
func (l *eventLog) seal() { l.open, l.chunks = nil, [piece.Sets][]logEntry{} }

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

// excerpt is all of a log at one moment. It stays until it is released, even if the log has dropped it.
type excerpt struct {
	chunks  contents
	volumes []*volume
}

func (l *eventLog) excerpt() excerpt {
	e := excerpt{volumes: slices.Clone(l.volumes)}
	for _, v := range e.volumes {
		v.users.Add(1)
		for list, chunks := range v.chunks {
			all := &e.chunks[list]
			*all = append(*all, chunks...)
		}
	}
	return e
}

func (e *excerpt) release() {
	for _, v := range e.volumes {
		v.release()
	}
	*e = excerpt{}
}
