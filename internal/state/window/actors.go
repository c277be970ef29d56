package window

import (
	"maps"
	"unsafe"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/state/window/arena"
	"github.com/twinsurge/twinsurge/internal/state/window/piece"
)

const (
	// A part is rebuilt when no place is found in maxMoves, to a size that it fills to about rebuiltPercent.
	maxMoves, rebuiltPercent = 12, 76
	bucketEntries            = 8

	maxPartActors = 24 << 10 // a larger part is split, so that a rebuild stays short
	maxPartDepth  = 12       // past this, parts grow instead

	// sweepEvery is how long a part goes without a rebuild before it gets one
	// anyway. That frees memory after a rush, and keeps a stamp's time from wrapping.
	sweepEvery = 600

	tableSlots = 1 << 16 // share a table, so that an entry needs only a slot's low bits
)

// An actor's id takes one word if it can, and else two. Each width has its own tables.
type (
	narrow  = [1]uint32
	wide    = [2]uint32
	actorID interface{ narrow | wide }
)

// widthOf returns 0 for an actor whose id is narrow, and 1 for a wide one.
func widthOf(actor uint64) int { return oneIf[int](actor>>32 != 0) }

// presence is what is remembered of one actor in one cell. It is the greater
// part of the state, as there is one for nearly every ride request.
type presence[ID actorID] struct {
	actor ID
	slot  uint16
	seen  stamp // zero in an empty entry
}

// actorTable holds the actors of one role for up to tableSlots cells, so a
// crowded cell and an empty one cost the same for each event. It is a directory
// of parts, each rebuilt on its own. Entries expire by being left out of a rebuild.
type actorTable[ID actorID] struct {
	parts []*actorPart[ID] // by the top bits of the hash; a part may appear several times
	depth uint             // the number of those bits
	sweep int
	bytes int64
}

// actorPart is a cuckoo table: an entry is in one of two buckets. The place of one that
// has expired is used again, so at a steady rate nothing has to be rebuilt.
type actorPart[ID actorID] struct {
	entries arena.Array[bucket[ID]]
	depth   uint // its hashes agree in this many top bits
	rebuilt event.Second
}

type bucket[ID actorID] [bucketEntries]presence[ID]

func (p *actorPart[ID]) first(hash uint64) *bucket[ID] {
	return p.entries.At(place(hash, p.entries.Len()))
}
func (p *actorPart[ID]) second(hash uint64) *bucket[ID] {
	return p.entries.At(place(hash*0x9e3779b97f4a7c15, p.entries.Len()))
}

func (b *bucket[ID]) find(slot Slot, actor uint64) *presence[ID] {
	found := -1
	for i := range b {
		if b[i].actor[0]^uint32(actor)|uint32(b[i].slot^uint16(slot)) == 0 {
			found = i
		}
	}
	for ; found >= 0; found-- {
		if b[found].is(slot, actor) {
			return &b[found]
		}
	}
	return nil
}

func (p *presence[ID]) stale(present event.Second) uint32 {
	return oneIf[uint32](p.seen == 0) | oneIf[uint32](present-p.seen.last(present) >= kept)
}

func (b *bucket[ID]) vacancy(present event.Second) *presence[ID] {
	found := -1
	for i := range b {
		if b[i].stale(present) != 0 {
			found = i
		}
	}
	if found < 0 {
		return nil
	}
	return &b[found]
}

// settle finds a place for an entry, moving others. If it fails, e is one that has none.
func (p *actorPart[ID]) settle(e *presence[ID], moves int, present event.Second) bool {
	var from *bucket[ID]
	for n := range moves {
		hash := actorHash(e.slot, e.id())
		a, b := p.first(hash), p.second(hash)
		if a == from {
			a = b
		}
		v := a.vacancy(present)
		if v == nil && from == nil {
			v = b.vacancy(present)
		}
		if v != nil {
			*v = *e
			return true
		}
		v = &a[(hash>>20+uint64(n))%bucketEntries]
		*v, *e, from = *e, *v, a
	}
	return false
}

func (p *presence[ID]) id() uint64 {
	return uint64(p.actor[0]) | uint64(p.actor[len(p.actor)-1])<<32*uint64(len(p.actor)-1)
}

func (p *presence[ID]) is(slot Slot, actor uint64) bool {
	return p.id() == actor && p.slot == uint16(slot) && p.seen != 0
}

func actorHash(slot uint16, actor uint64) uint64 {
	return spread(actor + uint64(slot)*0xbf58476d1ce4e5b9)
}

func (t *actorTable[ID]) part(hash uint64) *actorPart[ID] {
	return t.parts[hash>>1>>((63-t.depth)%64)]
}

// claim returns the actor's entry, which is valid until the next call. If it
// is new, its stamp is zero, and must be set.
func (t *actorTable[ID]) claim(slot Slot, actor uint64, present event.Second) *presence[ID] {
	hash := actorHash(uint16(slot), actor)
	for {
		p := t.part(hash)
		a, b := p.first(hash), p.second(hash)
		if e := a.find(slot, actor); e != nil {
			return e
		}
		if e := b.find(slot, actor); e != nil {
			return e
		}
		v := a.vacancy(present)
		if v == nil {
			v = b.vacancy(present)
		}
		if v != nil {
			v.actor[len(v.actor)-1] = uint32(actor >> 32)
			v.actor[0], v.slot, v.seen = uint32(actor), uint16(slot), 0
			return v
		}
		// Make room by moving one out, with its place held meanwhile.
		v = &a[hash>>20%bucketEntries]
		out := *v
		v.actor[len(v.actor)-1] = uint32(actor >> 32)
		v.actor[0], v.slot, v.seen = uint32(actor), uint16(slot), makeStamp(present, 0)
		for !t.part(actorHash(out.slot, out.id())).settle(&out, maxMoves, present) {
			t.rebuild(actorHash(out.slot, out.id()), present)
		}
		p = t.part(hash)
		if v = p.first(hash).find(slot, actor); v == nil {
			v = p.second(hash).find(slot, actor)
		}
		v.seen = 0
		return v
	}
}

func (p *actorPart[ID]) at(i uint32) *presence[ID] {
	return &p.entries.At(i / bucketEntries)[i%bucketEntries]
}

// rebuild replaces the part that holds a hash by one or two without its
// expired entries.
func (t *actorTable[ID]) rebuild(hash uint64, present event.Second) {
	old := t.part(hash)
	live := old.compact(present)
	var halves [2]*actorPart[ID]
	if live <= maxPartActors || old.depth == maxPartDepth {
		halves[0] = old.refill(0, live, old.depth, present)
		halves[1] = halves[0]
	} else {
		lower := old.partition(live)
		halves = [2]*actorPart[ID]{old.refill(0, lower, old.depth+1, present), old.refill(lower, live, old.depth+1, present)}
	}
	t.bytes += halves[0].entries.Bytes() - old.entries.Bytes()
	if halves[1] != halves[0] {
		t.bytes += halves[1].entries.Bytes()
	}
	old.entries.Free()
	if halves[0].depth > t.depth {
		t.double()
	}
	n := 1 << (t.depth - old.depth)
	shared := t.parts[int(hash>>(64-old.depth))*n:][:n]
	for i := range shared {
		shared[i] = halves[2*i/n]
	}
}

// compact moves the entries that some window may still hold to the front, and counts them.
func (p *actorPart[ID]) compact(present event.Second) (live uint32) {
	for page := range p.entries.Pages() {
		for i := range page {
			for _, e := range page[i] {
				*p.at(live) = e
				live += 1 - e.stale(present)
			}
		}
	}
	return live
}

// partition orders the first n entries by the next bit of their hashes, and counts the zeros.
func (p *actorPart[ID]) partition(n uint32) (lower uint32) {
	for i := range n {
		e, first := p.at(i), p.at(lower)
		lower += uint32(^actorHash(e.slot, e.id()) << p.depth >> 63)
		*e, *first = *first, *e
	}
	return lower
}

// refill returns a new part with the entries [from, to) of p.
func (p *actorPart[ID]) refill(from, to uint32, depth uint, present event.Second) *actorPart[ID] {
	fresh, actors := &actorPart[ID]{depth: depth, rebuilt: present}, int(to-from)
	fresh.entries.Grow(uint32(actors*100/rebuiltPercent/bucketEntries + 1))
	for ; from < to; from++ {
		if e := *p.at(from); !fresh.settle(&e, 1000, present) {
			panic("no place")
		}
	}
	return fresh
}

func (t *actorTable[ID]) double() {
	parts := make([]*actorPart[ID], 0, 2*len(t.parts))
	for _, p := range t.parts {
		parts = append(parts, p, p)
	}
	t.parts = parts
	t.depth++
}

// actorTables holds the actors of one role and width, by slot/tableSlots.
type actorTables[ID actorID] []actorTable[ID]

// prepare makes the tables ready for slots less than that.
func (ts *actorTables[ID]) prepare(slots int, present event.Second) {
	for len(*ts)*tableSlots < slots {
		p := new(actorPart[ID]).refill(0, 0, 0, present)
		*ts = append(*ts, actorTable[ID]{parts: []*actorPart[ID]{p}, bytes: p.entries.Bytes()})
	}
}

// tick is called once for each second, and looks at one part of each table.
func (ts actorTables[ID]) tick(present event.Second) {
	for i := range ts {
		t := &ts[i]
		if t.sweep = (t.sweep + 1) % len(t.parts); present-t.parts[t.sweep].rebuilt >= sweepEvery {
			t.rebuild(uint64(t.sweep)<<(64-t.depth), present)
		}
	}
}

// warm starts loading the way to every entry, unless that is more than so many events will need.
// Otherwise each batch would wait for three misses, one after another, to find its few riders' parts.
func (ts actorTables[ID]) warm(events int) {
	const eventsPerPart = 8
	for i := range ts {
		if parts := ts[i].parts; len(parts)*eventsPerPart <= events {
			for _, p := range parts {
				p.entries.Warm()
			}
		}
	}
}

func (ts actorTables[ID]) bytes() (total int64) {
	for i := range ts {
		total += ts[i].bytes
	}
	return total
}

func (ts *actorTables[ID]) close() {
	for _, t := range *ts {
		for _, p := range t.parts {
			p.entries.Free()
		}
	}
	*ts = nil
}

// actors holds all the actors of a range's cells.
type actors struct {
	narrow [piece.Roles]actorTables[narrow]
	wide   [piece.Roles]actorTables[wide]
	// earlier has, while an actor's latest run began near the present, its sighting before that
	// run. Few actors have one, and few sightings come out of order to ask for it.
	earlier map[visitor]earlierSighting
}

func (a *actors) tick(present event.Second) {
	for role := range piece.Roles {
		a.narrow[role].tick(present)
		a.wide[role].tick(present)
	}
	maps.DeleteFunc(a.earlier, func(_ visitor, e earlierSighting) bool { return e.runStart <= present-near })
	if len(a.earlier) == 0 {
		a.earlier = nil // a map never shrinks
	}
}

func (a *actors) warm(events int) {
	for role := range piece.Roles {
		a.narrow[role].warm(events)
		a.wide[role].warm(events)
	}
}

func (a *actors) bytes() (total int64) {
	for role := range piece.Roles {
		total += a.narrow[role].bytes() + a.wide[role].bytes()
	}
	return total + int64(len(a.earlier))*int64(unsafe.Sizeof(visitor{})+unsafe.Sizeof(earlierSighting{}))
}

func (a *actors) close() {
	for role := range piece.Roles {
		a.narrow[role].close()
		a.wide[role].close()
	}
	a.earlier = nil
}
