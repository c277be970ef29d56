package window

import (
	"slices"

	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/state/window/arena"
)

const (
	// A part is rebuilt when it is fullPercent full, to a size that it fills to
	// about rebuiltPercent. Few searches then go past searchLines cache lines.
	fullPercent, rebuiltPercent = 75, 55
	searchLines                 = 4

	maxPartActors = 24 << 10 // a larger part is split, so that a rebuild stays short
	maxPartDepth  = 14       // past this, parts grow instead

	// sweepEvery is how long a part goes without a rebuild before it gets one
	// anyway. That frees memory after a rush, and keeps 16-bit times from wrapping.
	sweepEvery = 600
)

// presence is what is remembered of one actor in one cell.
type presence struct {
	actor uint64
	slot  Slot   // zero in an empty entry
	last  uint16 // the low bits of the second of the latest sighting
	trail trail
}

// actorTable holds the actors of one role for all of a range's cells, so a
// crowded cell and an empty one cost the same for each event. It is a directory
// of parts, each rebuilt on its own. Entries expire by being left out of a rebuild.
type actorTable struct {
	parts []*actorPart // by the top bits of the hash; a part may appear several times
	depth uint         // the number of those bits
	sweep int
}

// actorPart is a table with linear probing. An entry that is used moves to the
// start of its search, so those of active drivers are found at the first try
// however many departed ones surround them.
type actorPart struct {
	entries arena.Array[presence]
	room    int  // entries that can be added before a rebuild
	depth   uint // its hashes agree in this many top bits
	rebuilt event.Second
}

func actorHash(slot Slot, actor uint64) uint64 {
	return spread(actor + uint64(slot)*0xbf58476d1ce4e5b9)
}

func (t *actorTable) part(hash uint64) *actorPart { return t.parts[hash>>1>>((63-t.depth)%64)] }

// prepare makes a table ready for home and claim.
func (t *actorTable) prepare(present event.Second) {
	if t.parts == nil {
		t.parts = []*actorPart{newActorPart(0, 0, present)}
	}
}

func newActorPart(actors int, depth uint, present event.Second) *actorPart {
	p := &actorPart{depth: depth, rebuilt: present}
	p.entries.Grow(uint32(actors*100/rebuiltPercent + 1))
	// Parts fill at the same rate. Some stop short, or all would be rebuilt in one call.
	short := int(spread(uint64(actors)) >> 56)
	p.room = (int(p.entries.Len())*fullPercent/100 - actors) * (1024 - short) / 1024
	return p
}

// home returns the entry at which the search for a hash starts.
func (t *actorTable) home(hash uint64) *presence {
	p := t.part(hash)
	return p.entries.At(place(hash, p.entries.Len()))
}

// claim returns the actor's entry, which is valid until the next call. If it
// is not known, the entry is new and its times are to be set.
func (t *actorTable) claim(slot Slot, actor uint64, present event.Second) (entry *presence, known bool) {
	hash := actorHash(slot, actor)
	p := t.part(hash)
	if p.room <= 0 {
		t.rebuild(hash, present)
		p = t.part(hash)
	}
	i := place(hash, p.entries.Len())
	home := p.entries.At(i)
	e := p.probe(i, slot, actor)
	found := *e
	if known = found.slot != 0; !known {
		found = presence{actor: actor, slot: slot}
		p.room--
	}
	*e = *home // still within its own search, as no entry between the two is empty
	*home = found
	return home, known
}

// probe returns the actor's entry or the first empty one, starting at i.
func (p *actorPart) probe(i uint32, slot Slot, actor uint64) *presence {
	for ; ; i = 0 {
		for n := p.entries.Len(); i < n; i++ {
			if e := p.entries.At(i); e.slot == 0 || e.actor == actor && e.slot == slot {
				return e
			}
		}
	}
}

// rebuild replaces the part that holds a hash by one or two without its
// expired entries.
func (t *actorTable) rebuild(hash uint64, present event.Second) {
	old := t.part(hash)
	half := func(e *presence) uint64 { return actorHash(e.slot, e.actor) << old.depth >> 63 }
	var live [2]int
	old.each(present, func(e *presence) { live[half(e)]++ })
	var halves [2]*actorPart
	if all := live[0] + live[1]; all <= maxPartActors || old.depth == maxPartDepth {
		halves[0] = newActorPart(all, old.depth, present)
		halves[1] = halves[0]
	} else {
		halves = [2]*actorPart{newActorPart(live[0], old.depth+1, present), newActorPart(live[1], old.depth+1, present)}
	}
	old.each(present, func(e *presence) {
		p := halves[half(e)]
		*p.probe(place(actorHash(e.slot, e.actor), p.entries.Len()), e.slot, e.actor) = *e
	})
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

// each passes fn the entries that some window may still hold.
func (p *actorPart) each(present event.Second, fn func(*presence)) {
	for page := range p.entries.Pages() {
		for i := range page {
			if e := &page[i]; e.slot != 0 && present-e.lastSeen(present) < kept {
				fn(e)
			}
		}
	}
}

func (t *actorTable) double() {
	parts := make([]*actorPart, 0, 2*len(t.parts))
	for _, p := range t.parts {
		parts = append(parts, p, p)
	}
	t.parts = parts
	t.depth++
}

// tick is called once for each second, and looks at one part.
func (t *actorTable) tick(present event.Second) {
	if t.parts == nil {
		return
	}
	t.sweep = (t.sweep + 1) % len(t.parts)
	if present-t.parts[t.sweep].rebuilt >= sweepEvery {
		t.rebuild(uint64(t.sweep)<<(64-t.depth), present)
	}
}

func (t *actorTable) distinctParts() []*actorPart { return slices.Compact(slices.Clone(t.parts)) }

func (t *actorTable) bytes() (total int64) {
	for _, p := range t.distinctParts() {
		total += p.entries.Bytes()
	}
	return total
}

func (t *actorTable) close() {
	for _, p := range t.distinctParts() {
		p.entries.Free()
	}
	*t = actorTable{}
}
