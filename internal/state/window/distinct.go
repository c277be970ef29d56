package window

import (
	"maps"
	"slices"
	"unsafe"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/state/window/arena"
	"github.com/twinsurge/twinsurge/internal/state/window/roster"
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
type sighting = roster.Key

// edge changes a cell's distinct counts as the present reaches some second.
type edge struct {
	slot   Slot
	role   uint8
	change [len(Lengths)]int8
}

// stamp holds the low bits of the second of an actor's latest sighting, and one more than
// the distance back from there to the start of its run: sightings with no gap longer than
// the shortest window. That stops at maxRun, where the start can't be near any more.
type stamp = roster.Stamp

const maxRun = 1<<roster.CallerBits - 2

func makeStamp(last, run event.Second) stamp {
	return stamp(last<<roster.CallerBits | (min(run, maxRun) + 1))
}

func runOf(s stamp) event.Second { return event.Second(s%(1<<roster.CallerBits)) - 1 }

func lastOf(s stamp, present event.Second) event.Second { return s.Second(present + near) }

// span is the seconds whose sightings have stamps.
func (l *live) span() roster.Span { return roster.Span{Newest: l.present + near, Life: kept + near} }

func (l *live) tickActors() {
	for role := range l.actors {
		l.actors[role].Tick(l.span())
	}
	maps.DeleteFunc(l.earlier, func(_ visitor, e earlierSighting) bool { return e.runStart <= l.present-near })
	if l.returns = slices.DeleteFunc(l.returns, func(n earlierNote) bool { return n.runStart <= l.present-near }); cap(l.returns) > 4*len(l.returns)+256 {
		l.returns = slices.Clone(l.returns)
	}
	if len(l.earlier) == 0 {
		l.earlier = nil // a map never shrinks
	}
}

func (l *live) actorBytes() int64 {
	return l.actors[drivers].Bytes() + l.actors[riders].Bytes() + int64(len(l.earlier)+cap(l.returns))*int64(unsafe.Sizeof(earlierNote{}))
}

func (l *live) forgetActors() {
	l.actors[drivers].Free()
	l.actors[riders].Free()
	l.earlier, l.returns = nil, nil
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
	l.returns = append(l.returns, earlierNote{visitor{s.Actor, s.Slot, uint32(role)}, e})
}

type earlierNote struct {
	visitor
	earlierSighting
}

// earlierOf returns the second of a visitor's earlierSighting, or never.
func (l *live) earlierOf(v visitor) event.Second {
	if l.earlier == nil {
		l.earlier = map[visitor]earlierSighting{}
	}
	for _, note := range l.returns {
		l.earlier[note.visitor] = note.earlierSighting
	}
	l.returns = l.returns[:0]
	if e, ok := l.earlier[v]; ok {
		return e.at
	}
	return never
}

// never stands for a sighting too long ago to matter.
const never event.Second = -2 * kept

func (l *live) edgesAt(at event.Second) *[]edge { return &l.edges[uint64(at)%edgeSeconds] }

// cross applies an edge to the running sums.
func (l *live) cross(e edge) {
	distinct := &l.cells.state(e.slot).distinct[e.role&1]
	for w, n := range e.change {
		distinct[w] += uint32(n)
	}
	l.cells.changed.add(e.slot)
}

// note keeps an edge for reads near the present, and for the steps to come.
func (l *live) note(at event.Second, e edge) {
	if at > l.present-near {
		*l.edgesAt(at) = append(*l.edgesAt(at), e)
	}
}

// sight takes in up to a roster.Batch of sightings, of any age, none of which is of a regular. It uses the slice as scratch space.
func (l *live) sight(b *round, role int, all []sighting) {
	n, states, newest := 0, l.cells.states.View(), l.present+near
	for _, s := range all {
		if at := event.Second(s.At); at > newest {
			w := l.waitingFor(at)
			w.sightings[role] = append(w.sightings[role], s)
		} else if at > l.present-kept {
			all[n], b.lines[n] = s, unsafe.Pointer(states.At(uint32(s.Slot)))
			n++
		}
	}
	l.actors[role].Claim(all[:n], l.span(), &b.claims)
	arrival := edge{role: uint8(role), change: [len(Lengths)]int8{1, 1, 1}}
	for i := range all[:n] {
		arena.Ahead(b.lines[:n], i)
		s, seen := &all[i], b.claims.Stamps[i]
		at := event.Second(s.At)
		if !seen.New() {
			l.sightAgain(b, role, s, seen)
			continue
		}
		l.record(at, actorTally(s.Slot, role, 1))
		if uint64(l.present-at) >= shortest {
			l.sightAfter(role, s, seen, never)
			continue
		}
		// This is sightAfter for the usual newcomer, who enters every window.
		*seen = makeStamp(at, 0)
		distinct := &(*cellState)(b.lines[i]).distinct[role&1]
		distinct[0], distinct[1], distinct[2] = distinct[0]+1, distinct[1]+1, distinct[2]+1
		l.cells.changed.add(s.Slot)
		arrival.slot = s.Slot
		l.note(at, arrival)
	}
}

func (l *live) sightAgain(b *round, role int, s *sighting, seen *stamp) {
	at, last := event.Second(s.At), lastOf(*seen, l.present)
	if at > last {
		l.record(at, actorTally(s.Slot, role, 1))
		l.record(last, actorTally(s.Slot, role, -1))
	}
	switch {
	case at < last:
		l.sightBefore(role, s, seen, last)
	case last+shortest > max(at, l.present): // the actor is in every window, and stays there
		*seen = makeStamp(at, runOf(*seen)+at-last)
		if role == drivers && at-last <= regularGap && at >= l.regulars.floor && at-runOf(*seen) <= l.present-near {
			b.again = append(b.again, *s)
		}
	default:
		l.sightAfter(role, s, seen, last)
	}
}

// sightAfter takes in a sighting that no other of that actor follows.
func (l *live) sightAfter(role int, s *sighting, seen *stamp, last event.Second) {
	at := event.Second(s.At)
	gap := at - last
	if gap > shortest {
		*seen = makeStamp(at, 0)
		l.noteEarlier(role, s, earlierSighting{last, at})
	} else {
		*seen = makeStamp(at, runOf(*seen)+gap)
	}
	now := edge{slot: s.Slot, role: uint8(role)}
	arrival := now
	for w, length := range Lengths {
		if max(at, last+length) <= l.present && l.present < at+length {
			now.change[w] = 1
		}
		if gap > length { // the actor did leave this window: make up for the tally taken back
			arrival.change[w] = 1
			if last+length > l.present-near {
				l.note(last+length, oneEdge(s.Slot, role, w, -1))
			}
		}
	}
	l.note(at, arrival)
	l.cross(now)
}

// sightBefore takes in a sighting that was overtaken by a later one.
func (l *live) sightBefore(role int, s *sighting, seen *stamp, last event.Second) {
	at, next := event.Second(s.At), last-runOf(*seen)
	if next <= l.present-near || at >= next {
		return
	}
	previous := l.earlierOf(visitor{s.Actor, s.Slot, uint32(role)})
	if at <= previous {
		return
	}
	for w, length := range Lengths {
		from, to := max(at, previous+length), min(at+length, next)
		if from >= to {
			continue
		}
		l.note(from, oneEdge(s.Slot, role, w, 1))
		l.note(to, oneEdge(s.Slot, role, w, -1))
		if from <= l.present && l.present < to {
			l.cross(oneEdge(s.Slot, role, w, 1))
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
