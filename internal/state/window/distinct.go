package window

import (
	"unsafe"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/state/window/arena"
)

// A sighting in second s puts an actor in a window of length L while the
// window's last second is in [s, s+L). Between sightings p and n it adds only
//
//	[max(s, p+L), min(s+L, n))
//
// so distinct counts are sums too, of +1 where such a stretch starts and -1
// where it ends. An end at s+L, or a start at p+L, is a tally on the sheet of s
// or p, which serves all three windows. The other kind lies at a sighting, so
// no later than present+near, and is an edge. Edges that are no longer near are
// not needed, and nor are any sightings but those around the latest.

// sighting says that an actor was in a cell.
type sighting struct {
	actor uint64
	slot  Slot
	at    uint32
}

// edge changes a cell's distinct counts as the present reaches some second.
type edge struct {
	slot   Slot
	role   uint8
	change [len(Lengths)]int8
}

// stamp holds the low bits of the second of an actor's latest sighting, and one more than
// the distance back from there to the start of its run: sightings with no gap longer than
// the shortest window. That stops at maxRun, where the start can't be near any more.
type stamp uint16

const (
	runBits = 3
	maxRun  = 1<<runBits - 2
	// stampSeconds is more than an entry can stay in a table: kept + near + sweepEvery + 1<<maxPartDepth.
	stampSeconds = 1 << (16 - runBits)
)

func makeStamp(last, run event.Second) stamp { return stamp(last<<runBits | (min(run, maxRun) + 1)) }

func (s stamp) run() event.Second { return event.Second(s%(1<<runBits)) - 1 }

func (s stamp) last(present event.Second) event.Second {
	return present + near - (present+near-event.Second(s>>runBits))&(stampSeconds-1)
}

// visitor is an actor in a cell.
type visitor struct {
	actor uint64
	slot  Slot
	role  uint32
}

// earlierSighting is a visitor's last before its latest run, which began no later than runStart.
type earlierSighting struct{ at, runStart event.Second }

func (l *live) noteEarlier(role int, s *sighting, e earlierSighting) {
	if e.runStart <= l.present-near || e.at <= l.present-kept {
		return
	}
	if l.actors.earlier == nil {
		l.actors.earlier = map[visitor]earlierSighting{}
	}
	l.actors.earlier[visitor{s.actor, s.slot, uint32(role)}] = e
}

// never stands for a sighting too long ago to matter.
const never event.Second = -2 * kept

func (l *live) edgesAt(at event.Second) *[]edge { return &l.edges[uint64(at)%edgeSeconds] }

// cross applies an edge to the running sums.
func (l *live) cross(e edge) {
	windows := &l.cells.state(e.slot).windows
	for w, n := range e.change {
		windows[w].distinct[e.role&1] += uint32(n)
	}
	l.cells.changed.add(e.slot)
}

// note keeps an edge for reads near the present, and for the steps to come.
func (l *live) note(at event.Second, e edge) {
	if at > l.present-near {
		*l.edgesAt(at) = append(*l.edgesAt(at), e)
	}
}

// sightBatch is sightings on their way through aim, sightRegulars and
// sightOthers. Each has been tallied as its actor's latest, and a tally is taken
// back where that isn't so. Nothing else may use the role's table meanwhile.
type sightBatch struct {
	n         int
	sightings [batchEvents]sighting
	homes     [batchEvents]unsafe.Pointer
}

func (b *sightBatch) add(s sighting) {
	b.sightings[uint(b.n)%batchEvents] = s
	b.n++
}

// sightBatches is a sightBatch for each width of id.
type sightBatches [2]sightBatch

func (b *sightBatches) add(s sighting) { b[widthOf(s.actor)].add(s) }
func (b *sightBatches) empty()         { b[0].n, b[1].n = 0, 0 }

// sight takes in a batch of sightings, of any age, and empties it.
func (l *live) sight(role int, b *sightBatches) {
	l.aim(role, b)
	l.sightRegulars(role, b)
	l.sightOthers(role, b)
}

func (l *live) aim(role int, b *sightBatches) {
	l.actors.narrow[role].aim(l, &b[0])
	l.actors.wide[role].aim(l, &b[1])
}

func (l *live) sightRegulars(role int, b *sightBatches) {
	sightRegulars[narrow](l, role, &b[0])
	sightRegulars[wide](l, role, &b[1])
}

func (l *live) sightOthers(role int, b *sightBatches) {
	l.actors.narrow[role].sightOthers(l, role, &b[0])
	l.actors.wide[role].sightOthers(l, role, &b[1])
}

// aim starts loading the place where the search for each actor begins.
func (ts *actorTables[ID]) aim(l *live, b *sightBatch) {
	if b.n == 0 {
		return
	}
	ts.prepare(len(l.cells.ids), l.present)
	for i, s := range b.sightings[:b.n] {
		hash := actorHash(uint16(s.slot), s.actor)
		entries := &(*ts)[s.slot/tableSlots].part(hash).entries
		b.homes[i] = unsafe.Pointer(entries.At(place(hash, entries.Len())))
	}
	arena.Prefetch(b.homes[:b.n])
}

// sightRegulars takes in the actors who are found right there, as drivers who
// keep pinging are. For the others it starts loading the rest of the search.
func sightRegulars[ID actorID](l *live, role int, b *sightBatch) {
	all := b.sightings[:b.n]
	b.n = 0
	for i := range all {
		s, p := &all[i], (*presence[ID])(b.homes[i])
		switch at := event.Second(s.at); {
		case !l.onWheel(at):
			if at > l.present {
				w := l.waitingFor(at)
				w.sightings[role] = append(w.sightings[role], *s)
			}
		case p.is(s.slot, s.actor):
			l.sightAgain(role, s, &p.seen)
		default:
			arena.PrefetchLines(b.homes[i], searchLines)
			b.add(*s)
		}
	}
}

func (ts actorTables[ID]) sightOthers(l *live, role int, b *sightBatch) {
	for i := range b.sightings[:b.n] {
		s := &b.sightings[i]
		if p := ts[s.slot/tableSlots].claim(s.slot, s.actor, l.present); p.seen != 0 {
			l.sightAgain(role, s, &p.seen)
		} else {
			l.sightAfter(role, s, &p.seen, never)
		}
	}
	b.n = 0
}

func (l *live) sightAgain(role int, s *sighting, seen *stamp) {
	at, last := event.Second(s.at), seen.last(l.present)
	if last > l.present-kept {
		l.record(min(at, last), actorTally(s.slot, role, -1))
	}
	switch {
	case at < last:
		l.sightBefore(role, s, seen, last)
	case last+shortest > max(at, l.present): // the usual ping: the actor is in every window, and stays there
		*seen = makeStamp(at, seen.run()+at-last)
	default:
		l.sightAfter(role, s, seen, last)
	}
}

// sightAfter takes in a sighting that no other of that actor follows.
func (l *live) sightAfter(role int, s *sighting, seen *stamp, last event.Second) {
	at := event.Second(s.at)
	gap := at - last
	if gap > shortest {
		*seen = makeStamp(at, 0)
		l.noteEarlier(role, s, earlierSighting{last, at})
	} else {
		*seen = makeStamp(at, seen.run()+gap)
	}
	now := edge{slot: s.slot, role: uint8(role)}
	arrival := now
	for w, length := range Lengths {
		if max(at, last+length) <= l.present && l.present < at+length {
			now.change[w] = 1
		}
		if gap > length { // the actor did leave this window: make up for the tally taken back
			arrival.change[w] = 1
			if last+length > l.present-near {
				l.note(last+length, oneEdge(s.slot, role, w, -1))
			}
		}
	}
	l.note(at, arrival)
	l.cross(now)
}

// sightBefore takes in a sighting that was overtaken by a later one.
func (l *live) sightBefore(role int, s *sighting, seen *stamp, last event.Second) {
	at, next, previous := event.Second(s.at), last-seen.run(), never
	if next <= l.present-near || at >= next {
		return
	}
	if e, ok := l.actors.earlier[visitor{s.actor, s.slot, uint32(role)}]; ok {
		previous = e.at
	}
	if at <= previous {
		return
	}
	for w, length := range Lengths {
		from, to := max(at, previous+length), min(at+length, next)
		if from >= to {
			continue
		}
		l.note(from, oneEdge(s.slot, role, w, 1))
		l.note(to, oneEdge(s.slot, role, w, -1))
		if from <= l.present && l.present < to {
			l.cross(oneEdge(s.slot, role, w, 1))
		}
	}
	if next-at <= shortest {
		*seen = makeStamp(last, last-at)
	} else {
		l.noteEarlier(role, s, earlierSighting{at, next})
	}
}

func oneEdge(slot Slot, role, window int, change int8) edge {
	e := edge{slot: slot, role: uint8(role)}
	e.change[window] = change
	return e
}
