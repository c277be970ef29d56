package window

import (
	"maps"
	"math/bits"
	"unsafe"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/state/window/arena"
	"github.com/twinsurge/twinsurge/internal/state/window/piece"
)

const (
	// A part is rebuilt when it is fullPercent full, to a size that it fills to
	// about rebuiltPercent. Few searches then go past searchLines cache lines.
	fullPercent, rebuiltPercent = 85, 66
	searchLines                 = 4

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

// actorPart is a table with linear probing. An entry that is used moves to the
// start of its search, so those of active drivers are found at the first try
// however many departed ones surround them.
type actorPart[ID actorID] struct {
	entries arena.Array[presence[ID]]
	room    int  // entries that can be added before a rebuild
	depth   uint // its hashes agree in this many top bits
	rebuilt event.Second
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
	p := t.part(hash)
	if p.room <= 0 {
		t.rebuild(hash, present)
		p = t.part(hash)
	}
	i := place(hash, p.entries.Len())
	home, e := p.entries.At(i), p.probe(i, slot, actor)
	found := *e
	if found.seen == 0 {
		found.actor[len(found.actor)-1] = uint32(actor >> 32)
		found.actor[0], found.slot = uint32(actor), uint16(slot)
		p.room--
	}
	*e = *home // still within its own search, as no entry between the two is empty
	*home = found
	return home
}

// probe returns the actor's entry or the first empty one, starting at i.
func (p *actorPart[ID]) probe(i uint32, slot Slot, actor uint64) *presence[ID] {
	for {
		run := p.entries.Run(i)
		for j := range run {
			if e := &run[j]; e.seen == 0 || e.actor[0] == uint32(actor) && e.is(slot, actor) {
				return e
			}
		}
		i = (i + uint32(len(run))) % p.entries.Len()
	}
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
		for _, e := range page {
			*p.entries.At(live) = e
			live += oneIf[uint32](e.seen != 0) & oneIf[uint32](present-e.seen.last(present) < kept)
		}
	}
	return live
}

// partition orders the first n entries by the next bit of their hashes, and counts the zeros.
func (p *actorPart[ID]) partition(n uint32) (lower uint32) {
	for i := range n {
		e, first := p.entries.At(i), p.entries.At(lower)
		lower += uint32(^actorHash(e.slot, e.id()) << p.depth >> 63)
		*e, *first = *first, *e
	}
	return lower
}

// refill returns a new part with the entries [from, to) of p.
func (p *actorPart[ID]) refill(from, to uint32, depth uint, present event.Second) *actorPart[ID] {
	fresh, actors := &actorPart[ID]{depth: depth, rebuilt: present}, int(to-from)
	fresh.entries.Grow(uint32(actors*100/rebuiltPercent + 1))
	n := fresh.entries.Len()
	// Parts fill at the same rate. Some stop short, or all would be rebuilt in one call.
	short := int(spread(uint64(actors)) >> 56)
	fresh.room = (int(n)*fullPercent/100 - actors) * (1024 - short) / 1024
	taken := make([]uint64, n/64+1) // finds a place without a branch for each entry passed
	taken[n/64] = ^uint64(0) << (n % 64)
	for ; from < to; from++ {
		e := p.entries.At(from)
		i := place(actorHash(e.slot, e.id()), n)
		for ^taken[i/64]>>(i%64) == 0 {
			if i = i | 63 + 1; i >= n {
				i = 0
			}
		}
		i += uint32(bits.TrailingZeros64(^taken[i/64] >> (i % 64)))
		taken[i/64] |= 1 << (i % 64)
		*fresh.entries.At(i) = *e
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
