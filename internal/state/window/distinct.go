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

func applyEdge[Count uint32 | uint64](e edge, windows *[len(Lengths)]sumsOf[Count], sign int32) {
	for w, n := range e.change {
		windows[w].distinct[e.role&1] += uint32(sign * int32(n))
	}
}

// trail holds two distances back from an actor's latest sighting: to the start
// of its run (sightings with no gap longer than the shortest window), and to
// the sighting before the run. Each stops at a limit past which it can't matter.
type trail uint16

const (
	runBits = 4
	maxRun  = 1<<runBits - 1
	never   = 1<<(16-runBits) - 1
)

func makeTrail(run, before event.Second) trail {
	return trail(min(run, maxRun) | min(before, never)<<runBits)
}

func (t trail) run() event.Second    { return event.Second(t & maxRun) }
func (t trail) before() event.Second { return event.Second(t >> runBits) }

func (p *presence) lastSeen(present event.Second) event.Second {
	return present + near - event.Second(uint16(present+near)-p.last)
}

func (l *live) edgesAt(at event.Second) *[]edge { return &l.edges[uint64(at)%edgeSeconds] }

// cross applies an edge to the running sums.
func (l *live) cross(e edge) {
	applyEdge(e, &l.cells.state(e.slot).windows, 1)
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

// sight takes in a batch of sightings, of any age, and empties it.
func (l *live) sight(role int, b *sightBatch) {
	l.aim(role, b)
	l.sightRegulars(role, b)
	l.sightOthers(role, b)
}

// aim starts loading the place where the search for each actor begins.
func (l *live) aim(role int, b *sightBatch) {
	if b.n == 0 {
		return
	}
	table := &l.actors[role]
	table.prepare(l.present)
	for i, s := range b.sightings[:b.n] {
		b.homes[i] = unsafe.Pointer(table.home(actorHash(s.slot, s.actor)))
	}
	arena.Prefetch(b.homes[:b.n])
}

// sightRegulars takes in the actors who are found right there, as drivers who
// keep pinging are. For the others it starts loading the rest of the search.
func (l *live) sightRegulars(role int, b *sightBatch) {
	all := b.sightings[:b.n]
	b.n = 0
	for i, s := range all {
		p, at := (*presence)(b.homes[i]), event.Second(s.at)
		switch {
		case !l.onWheel(at):
			if at > l.present {
				w := l.waitingFor(at)
				w.sightings[role] = append(w.sightings[role], s)
			}
		case p.actor == s.actor && p.slot == s.slot:
			l.sightAgain(role, p, at)
		default:
			arena.PrefetchLines(b.homes[i], searchLines)
			b.add(s)
		}
	}
}

func (l *live) sightOthers(role int, b *sightBatch) {
	for _, s := range b.sightings[:b.n] {
		at := event.Second(s.at)
		if p, known := l.actors[role].claim(s.slot, s.actor, l.present); known {
			l.sightAgain(role, p, at)
		} else {
			l.sightAfter(role, p, at, at-never)
		}
	}
	b.n = 0
}

func (l *live) sightAgain(role int, p *presence, at event.Second) {
	last := p.lastSeen(l.present)
	if last > l.present-kept {
		l.record(min(at, last), emptyTally(p.slot)|actorField(role, -1))
	}
	if at >= last {
		l.sightAfter(role, p, at, last)
	} else {
		l.sightBefore(role, p, at, last)
	}
}

// sightAfter takes in a sighting that no other of that actor follows.
func (l *live) sightAfter(role int, p *presence, at, last event.Second) {
	gap := at - last
	if p.last = uint16(at); gap > shortest {
		p.trail = makeTrail(0, gap)
	} else if p.trail = makeTrail(p.trail.run()+gap, p.trail.before()+gap); last+shortest > l.present {
		return // the usual ping: the actor is in every window, and stays there
	}
	now := edge{slot: p.slot, role: uint8(role)}
	arrival := now
	for w, length := range Lengths {
		if max(at, last+length) <= l.present && l.present < at+length {
			now.change[w] = 1
		}
		if gap > length { // the actor did leave this window: make up for the tally taken back
			arrival.change[w] = 1
			if last+length > l.present-near {
				l.note(last+length, oneEdge(p.slot, role, w, -1))
			}
		}
	}
	l.note(at, arrival)
	l.cross(now)
}

// sightBefore takes in a sighting that was overtaken by a later one.
func (l *live) sightBefore(role int, p *presence, at, last event.Second) {
	next, previous := last-p.trail.run(), last-p.trail.before()
	if next <= l.present-near || at >= next || at <= previous {
		return
	}
	for w, length := range Lengths {
		from, to := max(at, previous+length), min(at+length, next)
		if from >= to {
			continue
		}
		l.note(from, oneEdge(p.slot, role, w, 1))
		l.note(to, oneEdge(p.slot, role, w, -1))
		if from <= l.present && l.present < to {
			l.cross(oneEdge(p.slot, role, w, 1))
		}
	}
	if next-at <= shortest {
		p.trail = makeTrail(last-at, p.trail.before())
	} else {
		p.trail = makeTrail(p.trail.run(), last-at)
	}
}

func oneEdge(slot Slot, role, window int, change int8) edge {
	e := edge{slot: slot, role: uint8(role)}
	e.change[window] = change
	return e
}
